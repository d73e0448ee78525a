"""The runbook's rolling restart, which waits for `cleat status --check` after each machine."""

import time

import pytest

from testbed.cluster import start_cluster
from testbed.loads import create_serving_chunks, start_write_probe
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import STALL_BOUND_S

CHECK_TIMEOUT_S = 15
RESTART_DURATION_S = 30
UNUSED_ADDRESS = "127.0.0.1:7002"


def wait_for_check(cluster):
    return poll_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
                      CHECK_TIMEOUT_S)


def restart_controllers(cluster):
    """Return the number of restarts after which the check succeeded."""
    for passed_count, name in enumerate(cluster.list_names("controller")):
        cluster.stop_node(name)
        if not IS_CONTROL:
            cluster.set_node_option(name, "etcd.addresses", [UNUSED_ADDRESS])
        log_step(cluster.run("dev", "start", "--dir", cluster.directory, name).stdout.strip())
        if not wait_for_check(cluster):
            return passed_count
    return 3


def restart_machines(cluster):
    """Restart two machines, each with a controller and an etcd member. Return as above."""
    cluster.stop_nodes(["controller-1", "etcd-1"])
    cluster.try_start_nodes(["controller-1", "etcd-1"] if IS_CONTROL else ["controller-1"])
    if not wait_for_check(cluster):
        return 0
    cluster.stop_nodes(["controller-2", "etcd-2"])
    time.sleep(RESTART_DURATION_S)
    cluster.try_start_nodes(["etcd-2", "controller-2"])
    return 1 + wait_for_check(cluster)


@pytest.mark.parametrize("variant", ["controllers", "machines"])
def test_check_passes_while_restarts_take_the_control_plane_down(variant):
    """K690: each restarted controller cannot reach etcd, or the first restarted machine's etcd
    member does not start. The procedure stops at the first failed check. Control: every process
    works."""
    cluster = start_cluster()
    probe = start_write_probe(create_serving_chunks(cluster, 1))
    passed_count = (restart_controllers if variant == "controllers" else restart_machines)(cluster)
    probe.wait_for_successes(10, STALL_BOUND_S)
    stall_s = probe.get_longest_wait_s()
    check_outcome(stall_s <= STALL_BOUND_S,
                  f"expected no stall over {STALL_BOUND_S} s; got {stall_s:.1f} s, after "
                  f"`status --check` had succeeded for {passed_count} restarts")
