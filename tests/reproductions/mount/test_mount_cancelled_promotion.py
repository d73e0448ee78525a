"""A promotion whose command has been interrupted."""

import signal
import time

from harness.command import CLEAT
from testbed.cluster import get_group_id, start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import filter_packets, match_ports
from testbed.outcome import IS_CONTROL, check_outcome


def test_interrupted_promotion_fences_later_writer():
    """K669: `cleat promote` waits on a reader that reaches no controller. The operator interrupts
    it, promotes another reader, and the link returns. Control: the first command is not run."""
    cluster = start_cluster()
    create_file_system(cluster)
    group_id = get_group_id("reader")
    first_path, _ = start_mount(cluster, "first", "--read-only",
                                launcher=["setpriv", "--regid", group_id, "--clear-groups"])
    second_path, _ = start_mount(cluster, "second", "--read-only")
    with filter_packets("link", f"meta skgid {group_id} {match_ports(cluster, 'controller')}"):
        if not IS_CONTROL:
            command = cluster.spawn_process(CLEAT, "promote", first_path)
            time.sleep(5)
            command.send_signal(signal.SIGINT)
            assert command.wait(5) == -signal.SIGINT
        cluster.run("promote", second_path)
        write_and_sync(second_path / "table", b"rows")
        time.sleep(3)
    time.sleep(20)
    try:
        write_and_sync(second_path / "table", b"more")
        result = "success"
    except OSError as error:
        result = error.strerror
    check_outcome(result == "success",
                  f"expected the mount that was promoted last to accept a write; got {result}")
