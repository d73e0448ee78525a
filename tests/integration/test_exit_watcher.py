"""The process that reports a chunkserver's exit to the controller."""

import signal
from pathlib import Path

from harness.command import wait_until


def find_watcher(node):
    [pid] = Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split()
    return Path(f"/proc/{pid}")


def is_running(process_directory):
    try:
        return "State:\tZ" not in (process_directory / "status").read_text()
    except OSError:
        return False


def is_exit_reported(cluster, node):
    return any(f"the process of node {node.name} has exited" in controller.log.read_text()
               for controller in cluster.list_nodes("controller"))


def test_only_an_exit_is_reported(cluster):
    node = cluster.get_node(cluster.get_primary(cluster.create_volume("v")))
    watcher = find_watcher(node)
    cluster.signal_node(node.name, signal.SIGSTOP)
    wait_until(lambda: cluster.get_primary("v") != node.name, "a failover")
    assert not is_exit_reported(cluster, node)

    cluster.kill_node(node.name)
    wait_until(lambda: is_exit_reported(cluster, node), "the exit report")
    wait_until(lambda: not is_running(watcher), "the watcher to exit")


def test_shutdown_leaves_no_watcher(cluster):
    node = cluster.get_node("chunkserver-1")
    watcher = find_watcher(node)
    cluster.kill_node(node.name, signal.SIGTERM)
    assert not is_running(watcher)
