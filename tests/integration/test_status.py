"""`cleat status` names each ordinary failure and its remedy; SIGTERM causes no failure."""

import json
import shutil
import signal

import pytest

from harness.background_load import run_background_load
from harness.command import wait_until
from harness.stored_cluster import call_etcd, encode_key


def wait_for_messages(cluster, key, *fragments):
    """Wait until each fragment is in the status's list `key`, and return that status."""
    def get_matching_status():
        status = json.loads(cluster.run("status", "--json", "--timeout=1s", check=False).stdout)
        text = "\n".join(status.get(key, []))
        return all(fragment in text for fragment in fragments) and status

    return wait_until(get_matching_status, f"{fragments} in {key}")


def test_status_names_failures_and_remedies(cluster):
    cluster.create_volume("orders")
    cluster.wait_until_healthy()

    cluster.kill_node("controller-2")
    cluster.kill_node("etcd-3")
    wait_for_messages(cluster, "warnings",
                      f"controller {cluster.get_node('controller-2').address} does not answer",
                      f"etcd member {cluster.get_node('etcd-3').address} is unavailable")
    cluster.wait_until_healthy()
    assert "stop no controller or etcd member" in cluster.get_error("status", "--check")

    cluster.kill_node("chunkserver-1")
    wait_for_messages(cluster, "reasons", "(of orders) have fewer than three replicas in sync",
                      "node chunkserver-1 has been down", "start it")
    cluster.kill_node("chunkserver-2")
    wait_for_messages(cluster, "reasons", "(of orders) have no serving primary",
                      "node chunkserver-2 has been down")

    cluster.kill_node("etcd-2")
    status = wait_for_messages(cluster, "reasons", "no controller leads", "has no quorum",
                               f"etcd member {cluster.get_node('etcd-2').address} is unavailable")
    assert not status["healthy"] and status["controller_leader"] is None


def test_status_names_lost_metadata(cluster):
    for node in cluster.list_nodes("etcd"):
        cluster.kill_node(node.name)
        shutil.rmtree(node.data_directory)
    for node in cluster.list_nodes("etcd"):
        cluster.start_node(node.name)
    assert not wait_for_messages(cluster, "reasons", "`cleat metadata restore`")["healthy"]


@pytest.mark.sanitizers
def test_rolling_restart_hands_over_every_primary(start_cluster):
    cluster = start_cluster("--balance-interval", "1h")
    with run_background_load(cluster.config, cluster.create_volume("v", "60GiB")) as load:
        for node in cluster.list_nodes("controller"):
            cluster.kill_node(node.name, signal.SIGTERM)
            load.wait_for_writes()
            cluster.start_node_and_wait_until_healthy(node.name)
        for node in cluster.list_nodes("chunkserver"):
            earlier_count = cluster.get_report("status")["handover_count"]
            primaries = [chunk["primary"] for chunk in cluster.list_chunks("v")]
            cluster.kill_node(node.name, signal.SIGTERM)
            load.wait_for_writes()
            handover_count = cluster.get_report("status")["handover_count"] - earlier_count
            assert handover_count >= primaries.count(node.name)
            assert node.name not in [chunk["primary"] for chunk in cluster.list_chunks("v")]
            cluster.start_node_and_wait_until_healthy(node.name)
    cluster.run("volume", "verify", "v")


def test_sigterm_gives_up_leadership_before_the_exit(start_cluster):
    cluster = start_cluster("--plaintext", "--controllers", 1)
    request = {"key": encode_key("/cleat/leader")}
    assert "kvs" in call_etcd(cluster, "range", request)
    cluster.kill_node("controller-1", signal.SIGTERM)
    assert "kvs" not in call_etcd(cluster, "range", request)
