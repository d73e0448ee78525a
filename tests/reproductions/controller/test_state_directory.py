"""Faults of a controller's state directory."""

import signal
import time

import pytest

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.disks import format_medium, mount_loop_device
from testbed.loads import create_serving_chunks, start_write_probe
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import SETUP_TIMEOUT_S, poll_until
from testbed.units import STALL_BOUND_S


@pytest.mark.parametrize("signal_name", ["none", "SIGKILL"])
def test_hung_state_directory(signal_name):
    """K242: the file system of the controller's `state_directory` hangs, and the controller is
    restarted. Control: the file system does not hang."""
    cluster, name = start_cluster("--controllers", 1, "--lease-duration", "3s"), "controller-1"
    mount_point = cluster.root / "state"
    mount_point.mkdir()
    mount_loop_device(format_medium(cluster.root / "state.img", 32, "ext4"), mount_point)
    cluster.restart_as_children([name], {"state_directory": str(mount_point / name)})
    probe = start_write_probe(create_serving_chunks(cluster, 1), interval_s=0.1)
    assert probe.wait_for_successes(10, SETUP_TIMEOUT_S)
    if not IS_CONTROL:
        run_program("fsfreeze", "--freeze", mount_point)
    try:
        time.sleep(4)
        if signal_name != "none":
            process = cluster.child_nodes[name]
            process.send_signal(signal.Signals[signal_name])
            log_step("has exited:", poll_until(lambda: process.poll() is not None, 5))
            process.kill()
            time.sleep(1)
            cluster.start_child_node(name)
        probe.wait_for_successes(100, 25)
        wait_s = probe.get_longest_wait_s()
        check_outcome(wait_s <= STALL_BOUND_S,
                      f"expected each write within {STALL_BOUND_S} s; one took {wait_s:.1f} s;"
                      f" log: {cluster.get_log_tail(name)}")
    finally:
        run_program("fsfreeze", "--unfreeze", mount_point, check=False)
