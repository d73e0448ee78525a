"""A snapshot whose command has ended stays pending, and no command shows that."""

import time

from harness.command import CLEAT
from testbed.client import write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output, pause_processes, resume_processes
from testbed.timing import poll_until

SNAPSHOT_TIMEOUT_S = 20


def start_cluster_without_quorum():
    """Return the cluster, and the process IDs of the two paused members."""
    cluster = start_cluster("--log-size", "8MiB")
    cluster.create_volume()
    write_and_close({0: "monday"})
    cluster.run("snapshot", "create", "db", "first")
    pids = [cluster.get_pid(name) for name in CHUNKSERVERS[:2]]
    pause_processes(pids)
    return cluster, pids


def list_snapshot_names(cluster):
    return [entry["name"] for entry in cluster.get_report("snapshot", "list", "db")["snapshots"]]


def test_snapshot_appears_after_timeout_and_list():
    """K668: two members are paused. `snapshot create db monday` starts 1 s after another creation,
    waits behind it for 20 s, and times out after 30 s. `snapshot list` is run, as the manual says,
    and the members then resume. Control: without the other creation."""
    cluster, pids = start_cluster_without_quorum()
    if not IS_CONTROL:
        cluster.spawn_process(CLEAT, "snapshot", "create", "db", "hourly")
        time.sleep(1)
    result = cluster.run("snapshot", "create", "db", "monday", check=False)
    log_step(get_output(result))
    assert result.returncode == 1
    early_names = list_snapshot_names(cluster)
    resume_processes(pids)
    poll_until(lambda: "monday" in list_snapshot_names(cluster), SNAPSHOT_TIMEOUT_S)
    final_names = list_snapshot_names(cluster)
    check_outcome(
        ("monday" in early_names) == ("monday" in final_names),
        f"""expected `snapshot list` to show whether the failed command's snapshot exists; it listed
        {early_names} after the failure, and later {final_names}""")


def test_repetition_reports_snapshot_that_never_exists():
    """K668: two members are paused. `snapshot create db monday` is interrupted after 1 s, and
    repeated. The members resume after the snapshot's timeout. Control: without the interrupted
    command."""
    cluster, pids = start_cluster_without_quorum()
    if not IS_CONTROL:
        command = cluster.spawn_process(CLEAT, "snapshot", "create", "db", "monday")
        time.sleep(1)
        command.terminate()
    output = get_output(cluster.run("snapshot", "create", "db", "monday", check=False))
    poll_until(lambda: any("has timed out" in cluster.read_log(name)
                           for name in cluster.list_names("controller")), 2 * SNAPSHOT_TIMEOUT_S)
    resume_processes(pids)
    cluster.wait_until_healthy()
    names = list_snapshot_names(cluster)
    check_outcome(
        ("already exists" in output) == ("monday" in names),
        f"""expected `already exists` only for a snapshot that exists; the command said "{output}",
        nothing was deleted, and the snapshots are {names}""")
