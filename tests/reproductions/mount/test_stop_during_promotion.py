"""A read-only mount that is stopped while its promotion waits for the controller."""

import os
import signal
import time

from harness.command import CLEAT
from testbed.cluster import get_group_id, start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import filter_packets, match_ports
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until


def test_stopped_mount_promotes_no_more():
    """K1024: a host's link to the controller is down, so its promotion waits. Its mount gets
    SIGTERM, another host becomes the writer, and the link returns. Control: SIGKILL."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    group_id = get_group_id("reader")
    first, mount = start_mount(cluster, "first", "--read-only", launcher=[
        "setpriv", f"--regid={group_id}", "--clear-groups"])
    second, _ = start_mount(cluster, "second", "--read-only")
    with filter_packets("link", f"meta skgid {group_id} {match_ports(cluster, 'controller')}"):
        promotion = cluster.spawn_process(CLEAT, "promote", first)
        time.sleep(2)  # The promotion then waits for the controller.
        mount.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        assert poll_until(lambda: mount.poll() is not None or "stopping" in mount.read_log())
        log_step("mount:", mount.poll(), "promotion:", promotion.poll())
        cluster.run("promote", second)
        write_and_sync(second / "log", b"first commit")
    poll_until(lambda: mount.poll() is not None, 10)
    log_step("mount:", mount.poll(), "promotion:", promotion.poll(), promotion.read_log())
    try:
        write_and_sync(second / "log", b"second commit")
        commit = "ok"
    except OSError as error:
        commit = os.strerror(error.errno)
    check_outcome(commit == "ok", f"expected a commit of the second host, and got {commit}")
