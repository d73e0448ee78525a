"""The balancing of cloned replicas that share no block."""

from testbed.client import write_and_close
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until


def test_clone_without_source_is_never_balanced():
    """K801: A volume is replaced with its clone, and deleted. A new node then gets none of the
    clone's replicas. Control: the source volume stays, and there is no clone."""
    cluster = start_cluster("--controllers", "1", "--log-size", "8MiB", "--balance-interval", "1s")
    cluster.create_volume("db", "200GiB")
    write_and_close({index * (10 << 30): "page" for index in range(20)})
    if not IS_CONTROL:
        cluster.run("snapshot", "create", "db", "first")
        cluster.run("volume", "clone", "db@first", "restored")
        cluster.run("volume", "delete", "db", "--force")
    cluster.wait_until_healthy()
    new_node = cluster.add_chunkserver("rack-4")

    def get_replica_counts():
        return {name: node["replica_count"] for name, node in cluster.get_node_states().items()}

    check_outcome(poll_until(lambda: get_replica_counts().get(new_node, 0) >= 10, 60),
                  f"expected at least 10 replicas on {new_node}; got {get_replica_counts()}")
