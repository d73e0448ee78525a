"""The process that reports a chunkserver's exit to the controller."""

import signal
from pathlib import Path

from harness.command import wait_until


def find_watcher(node):
    [pid, _] = Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split()
    return Path(f"/proc/{pid}")


def is_running(process_directory):
    try:
        return "State:\tZ" not in (process_directory / "status").read_text()
    except OSError:
        return False


def is_exit_reported(cluster, node_name):
    return any(f"the process of node {node_name} has exited" in controller.log.read_text()
               for controller in cluster.list_nodes("controller"))


def test_only_an_exit_is_reported(cluster):
    node = cluster.get_node(cluster.get_primary(cluster.create_volume("v")))
    watcher = find_watcher(node)
    cluster.signal_node(node.name, signal.SIGSTOP)
    wait_until(lambda: cluster.get_primary("v") != node.name, "a failover")
    assert not is_exit_reported(cluster, node.name)

    cluster.kill_node(node.name)
    wait_until(lambda: is_exit_reported(cluster, node.name), "the exit report")
    wait_until(lambda: not is_running(watcher), "the watcher to exit")


def test_exit_is_reported_for_every_disk(start_cluster):
    cluster = start_cluster("--disks", 2, "--controllers", 1, "--log-size", "16MiB")
    cluster.create_volume("v", "40GiB")
    cluster.wait_until_healthy()
    watcher = find_watcher(cluster.get_node("chunkserver-1"))

    cluster.kill_node("chunkserver-1")
    wait_until(lambda: not is_running(watcher), "the watcher to exit")
    killed_names = {"chunkserver-1", "chunkserver-1/1"}
    wait_until(lambda: all(is_exit_reported(cluster, name) for name in killed_names),
               f"the exit reports for {killed_names}")
    node_names = {node["name"] for node in cluster.get_report("node", "list")["nodes"]}
    assert {name for name in node_names if is_exit_reported(cluster, name)} == killed_names


def test_shutdown_leaves_no_watcher(cluster):
    node = cluster.get_node("chunkserver-1")
    watcher = find_watcher(node)
    cluster.kill_node(node.name, signal.SIGTERM)
    assert not is_running(watcher)
