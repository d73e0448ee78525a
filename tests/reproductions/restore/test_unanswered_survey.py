"""`volume force-recover --merge-only` while its sources do not answer the leader's query."""

import time

from harness.command import CLEAT, COMMAND_TIMEOUT_S
from testbed.client import write_and_close
from testbed.cluster import Cluster, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.metadata import (FORCED_RECOVERY_COMMAND, back_up_metadata, replace_etcd,
                              restore_metadata)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, resume_processes
from testbed.timing import poll_until

SURVEY_TIMEOUT_S = 2  # kReplicaLogsTimeout.
MARGIN_S = 0.2
LISTING_DURATION_S = 1


def list_snapshot_names(cluster: Cluster) -> list[str]:
    snapshots = cluster.wait_for_field("snapshots", "snapshot", "list", "db")
    return [snapshot["name"] for snapshot in snapshots]


def test_unanswered_survey_deletes_all_snapshots():
    """K681: after a restore with one lost node, both sources pause for 2.2 s between the command's
    listing and its execution. An unrelated node's pause prolongs the listing, so that the test can
    hit that moment. Control: only the unrelated node pauses."""
    cluster = start_cluster("--lease-duration", "2s", "--chunkservers", "4", "--racks", "4")
    cluster.create_volume()
    for name in ("monday", "tuesday"):
        write_and_close({0: name})
        cluster.run("snapshot", "create", "db", name)
    wait_for_empty_logs(cluster)
    backup_path = back_up_metadata(cluster)
    lost_node, *sources = cluster.list_chunks()[0]["replicas"]
    (other_node,) = set(cluster.list_names("chunkserver")) - {lost_node, *sources}

    cluster.kill_nodes(cluster.list_names("chunkserver"))
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.try_start_nodes([*sources, other_node])
    cluster.run("node", "remove", lost_node, "--no-wait")
    assert poll_until(lambda: FORCED_RECOVERY_COMMAND in cluster.get_status_text())
    source_pids = [] if IS_CONTROL else [cluster.get_pid(name) for name in sources]
    other_pid = cluster.get_pid(other_node)

    pause_processes([other_pid])
    command = cluster.spawn_process(CLEAT, *FORCED_RECOVERY_COMMAND.split())
    time.sleep(LISTING_DURATION_S)
    pause_processes(source_pids)
    resume_processes([other_pid])
    time.sleep(SURVEY_TIMEOUT_S + MARGIN_S)
    resume_processes(source_pids)
    command.wait(COMMAND_TIMEOUT_S)
    # A source that counted as down has made the command skip the chunk.
    if not poll_until(cluster.is_healthy, 20):
        cluster.run(*FORCED_RECOVERY_COMMAND.split())
    cluster.wait_until_healthy()
    names = list_snapshot_names(cluster)
    check_outcome(names == ["monday", "tuesday"],
                  f"expected the snapshots monday and tuesday; got {names} after the output: "
                  f"{command.read_log()}")
