"""The balancing of cloned replicas that share no block."""

import pytest

from testbed.client import write_and_close
from testbed.cluster import start_cluster
from testbed.metadata import back_up_metadata, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until


@pytest.mark.parametrize("variant", ["known-source", "unknown-source"])
def test_clone_without_source_is_never_balanced(variant):
    """K801: A volume is replaced with its clone, and deleted. A new node then gets none of the
    clone's replicas. K897: with `unknown-source`, a restore finds the clone only on the nodes, so
    its record names no source, as in release 0.3.0.
    Control: the source volume stays, and there is no clone."""
    cluster = start_cluster("--controllers", "1", "--log-size", "8MiB", "--balance-interval", "1s")
    cluster.create_volume("db", "200GiB")
    write_and_close({index * (10 << 30): "page" for index in range(20)})
    if not IS_CONTROL:
        cluster.run("snapshot", "create", "db", "first")
        backup_path = back_up_metadata(cluster)
        cluster.run("volume", "clone", "db@first", "restored")
        if variant == "unknown-source":
            cluster.wait_until_healthy()
            restore_metadata(cluster, backup_path, "--overwrite")
            cluster.wait_until_healthy()
        cluster.run("volume", "delete", "db", "--force")
    cluster.wait_until_healthy()
    new_node = cluster.add_chunkserver("rack-4")

    def get_replica_counts():
        return {name: node["replica_count"] for name, node in cluster.get_node_states().items()}

    check_outcome(poll_until(lambda: get_replica_counts().get(new_node, 0) >= 10, 60),
                  f"expected at least 10 replicas on {new_node}; got {get_replica_counts()}")
