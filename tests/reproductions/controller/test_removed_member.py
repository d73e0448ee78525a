"""The status's advice for a lost machine, in a cluster of three racks."""

import signal
import time

from testbed.client import Volume, write_pages
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output, run_in_child, signal_processes
from testbed.timing import poll_until

LOST_NODE = "chunkserver-3"
REBUILD_TIMEOUT_S = 40


def test_reinstalled_node_is_never_rebuilt():
    """K691: after a power loss, one machine stays down, and the operator runs `node remove`, as the
    status says. It is then reinstalled with its name and an empty disk, and the operator runs `node
    replace-disk`, as the status says. Control: the operator does not run `node remove`."""
    cluster = start_cluster("--lease-duration", "2s")
    cluster.create_volume()
    marker_path = cluster.root / "written"

    def write_and_wait() -> None:
        write_pages(Volume(is_writer=True), {0: "data"})
        marker_path.touch()
        time.sleep(200)

    writer_pid = run_in_child(write_and_wait)
    assert poll_until(marker_path.exists)
    signal_processes([writer_pid], signal.SIGKILL)
    cluster.kill_all_nodes()
    cluster.try_start_nodes(name for name in cluster.list_names() if name != LOST_NODE)
    removal_command = f"node remove {LOST_NODE} --no-wait"
    assert poll_until(lambda: removal_command in cluster.get_status_text())
    if not IS_CONTROL:
        cluster.run(*removal_command.split())
        assert poll_until(lambda: "1 degraded" in cluster.get_status_text())

    cluster.wipe_node(LOST_NODE)
    cluster.try_start_node(LOST_NODE)
    cluster.wait_until_refused(LOST_NODE)
    output = get_output(cluster.run("node", "replace-disk", LOST_NODE))
    is_healthy = poll_until(cluster.is_healthy, REBUILD_TIMEOUT_S)
    status_text = cluster.get_status_text()
    check_outcome(is_healthy or "--cancel" in status_text,
                  f"expected a rebuild, or a status with the remedy, within {REBUILD_TIMEOUT_S} s "
                  f"of '{output}'; got: {status_text}")
