"""A mount that is detached while its writer's open waits for the controller."""

import time

from harness.command import CLEAT
from testbed.cluster import get_group_id, start_cluster
from testbed.mount_commands import list_mount_entries
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import add_packet_filter, filter_packets, match_ports, remove_packet_filter
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until


def try_commit(directory):
    try:
        write_and_sync(directory / "log", b"second commit")
    except OSError as error:
        return error.strerror
    return None


def test_detached_mount_fences_no_later_writer():
    """K1052: a host's link to the controllers fails between the two opens of `cleat mount`, and
    `ls` waits for the mount. The directory is unmounted with `fusermount3 -uz`, another host
    becomes the writer, and the link returns. Control: no `ls`."""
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
        if not IS_CONTROL:
            cluster.spawn_process("ls", first)
        time.sleep(1)
        unmount = cluster.spawn_process("fusermount3", "-uz", first)
        assert unmount.wait(10) == 0, unmount.read_log()
        assert poll_until(lambda: not list_mount_entries(first))
        second, _ = start_mount(cluster, "second")
        write_and_sync(second / "log", b"first commit")
    error = poll_until(lambda: try_commit(second), 20)
    check_outcome(not error, f"expected commits of the second host; got {error}")
