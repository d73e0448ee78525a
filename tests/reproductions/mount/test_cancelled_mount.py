"""A mount(8) that was interrupted must not mount later."""

import os
import time

import pytest

from harness.command import CLEAT
from testbed.cluster import get_group_id, start_cluster
from testbed.mount_commands import install_mount_helper, list_mount_entries, mount_volume
from testbed.mounts import create_file_system, write_and_sync
from testbed.network import add_packet_filter, filter_packets, match_ports, remove_packet_filter
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until


def check_first_host_stays_out(first, second):
    time.sleep(10)
    try:
        write_and_sync(second / "log", b"second commit")
        commit = "ok"
    except OSError as error:
        commit = os.strerror(error.errno)
    check_outcome(commit == "ok" and not list_mount_entries(first),
                  f"""expected a commit of the second host, and no mount on the first; got {commit}
                  and the mounts {list_mount_entries(first)}""")


@pytest.mark.parametrize("target", ["group", "process"])
def test_cancelled_mount_fences_no_later_writer(target):
    """K669: a host's link is down, so `timeout` ends its mount command after 3 s, with SIGTERM to
    the whole process group or only to that process. Another host then becomes the writer, and the
    first link returns.

    Trigger: the command is `mount -t cleat`. Control: it is `cleat mount`."""
    cluster = start_cluster()
    create_file_system(cluster)
    install_mount_helper(cluster)
    (first := cluster.root / "first").mkdir()
    command = ([CLEAT, "mount", "db", first] if IS_CONTROL else
               ["mount", "--no-mtab", "-t", "cleat", "-o", f"config={cluster.config}", "db", first])
    flags = ["--foreground"] if target == "process" else []
    with filter_packets("link", f"meta skgid {get_group_id('writer')}"):
        status = cluster.spawn_process("timeout", *flags, "3", *command,
                                       group=get_group_id("writer")).wait(30)
        assert status == 124 and not list_mount_entries(first), status
        second, _ = mount_volume(cluster, "db")
        write_and_sync(second / "log", b"first commit")
    check_first_host_stays_out(first, second)


@pytest.mark.no_control
def test_mount_cancelled_in_open_fences_no_later_writer():
    """K943: a host's link to the controllers fails between the two opens of `mount -t cleat`. That
    command is terminated, another host becomes the writer, and the link returns."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    install_mount_helper(cluster)
    (first := cluster.root / "first").mkdir()
    sender = f"meta skgid {get_group_id('writer')}"
    # This delays the read of the superblock, which lies between the opens.
    add_packet_filter("delay", f"{sender} {match_ports(cluster, 'chunkserver')}")
    command = cluster.spawn_process("mount", "--no-mtab", "-t", "cleat", "db", first,
                                    group=get_group_id("writer"))
    assert poll_until(lambda: any("a reader" in user for user
                                  in cluster.wait_for_field("users", "volume", "info", "db")))
    with filter_packets("link", f"{sender} {match_ports(cluster, 'controller')}"):
        remove_packet_filter("delay")
        assert poll_until(lambda: list_mount_entries(first)), command.read_log()
        command.terminate()
        command.wait(30)
        second, _ = mount_volume(cluster, "db")
        write_and_sync(second / "log", b"first commit")
    check_first_host_stays_out(first, second)
