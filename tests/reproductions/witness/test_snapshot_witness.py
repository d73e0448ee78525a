"""No witness (M5) knows of a snapshot's markers, because no writer gets their acknowledgments."""

import signal

from harness.command import run_program
from testbed.client import OpenError, Volume, describe_page, make_page, write_pages
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_idle_disks, wait_until_out_of_sync
from testbed.disks import roll_back_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import signal_processes
from testbed.units import PAGE_SIZE


def read_snapshot(name):
    try:
        status, data = Volume(name, timeout_s=10).read_range(0, PAGE_SIZE)
    except OpenError as error:
        return str(error)
    return describe_page(data) if status == "ok" else status


def test_rollback_moves_cut_of_snapshot():
    """K643: with one member stopped, a snapshot is created. Both other members then crash, and one
    is rolled back in place to just before the snapshot. It returns with the stopped member, the
    writer overwrites a page, and the intact member returns. Control: there is no rollback."""
    cluster = start_cluster("--controllers", "1", "--log-size", "8MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "before"})
    holder, (rolled_back, lagging) = cluster.get_primary(), cluster.get_backups()
    pids = [cluster.get_pid(name) for name in (holder, rolled_back)]
    cluster.stop_node(lagging)
    wait_until_out_of_sync(cluster, lagging)
    wait_for_idle_disks(cluster)
    run_program("cp", "-a", cluster.get_data_directory(rolled_back), cluster.root / "copy")
    cluster.run("snapshot", "create", "db", "first")
    signal_processes(pids, signal.SIGKILL)
    cluster.kill_nodes([holder, rolled_back])
    if not IS_CONTROL:
        roll_back_disk(cluster, rolled_back, cluster.root / "copy", is_in_place=True)
    cluster.try_start_nodes([rolled_back, lagging])
    log_step("rollback detected:", "rolled back" in cluster.read_log("controller-1"))
    log_step("the write without the intact member gives", writer.write_range(0, make_page("after")))
    cluster.start_node(holder)
    cluster.wait_until_healthy()

    first_result = read_snapshot("db@first")
    cluster.run("snapshot", "create", "db", "second")
    second_result = read_snapshot("db@first")
    check_outcome(first_result == second_result == "'before'",
                  f"""expected snapshot 'first' to have the page 'before'; got {first_result}, and
                  after a second snapshot {second_result}; healthy={cluster.is_healthy()},
                  `volume verify` gives {cluster.try_verify()}""")
