"""A mount that is unmounted while its writer's open waits for the controller."""

import os

from harness.command import CLEAT
from testbed.cluster import get_group_id, start_cluster
from testbed.mount_commands import list_mount_entries
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import add_packet_filter, filter_packets, match_ports, remove_packet_filter
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until


def test_unmounted_mount_fences_no_later_writer():
    """K1025: a host's link to the controllers fails between the two opens of `cleat mount`. The
    directory is unmounted with `fusermount3 -u`, another host becomes the writer, and the link
    returns. Control: SIGTERM instead."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    (first := cluster.root / "first").mkdir()
    sender = f"meta skgid {get_group_id('writer')}"
    # This delays the read of the superblock, which lies between the opens.
    add_packet_filter("delay", f"{sender} {match_ports(cluster, 'chunkserver')}")
    mount = cluster.spawn_process(CLEAT, "mount", "db", first, group=get_group_id("writer"))
    assert poll_until(lambda: any("a reader" in user for user
                                  in cluster.wait_for_field("users", "volume", "info", "db")))
    with filter_packets("link", f"{sender} {match_ports(cluster, 'controller')}"):
        remove_packet_filter("delay")
        assert poll_until(lambda: list_mount_entries(first)), mount.read_log()
        if IS_CONTROL:
            mount.terminate()
        else:
            unmount = cluster.spawn_process("fusermount3", "-u", first)
            assert unmount.wait(10) == 0, unmount.read_log()
        assert poll_until(lambda: not list_mount_entries(first))
        second, _ = start_mount(cluster, "second")
        write_and_sync(second / "log", b"first commit")
    poll_until(lambda: mount.poll() is not None, 10)
    log_step(mount.poll(), mount.read_log())
    try:
        write_and_sync(second / "log", b"second commit")
        commit = "ok"
    except OSError as error:
        commit = os.strerror(error.errno)
    check_outcome(commit == "ok", f"expected a commit of the second host, and got {commit}")
