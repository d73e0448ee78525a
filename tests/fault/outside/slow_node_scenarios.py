"""Chunkservers that are slow or restarting, whose primaries move by planned handovers."""

import signal
import time

from outside.deployment import CHUNKSERVER
from outside.nemesis import Nemesis
from outside.scenario import register_scenario

# The controller finds a slow node within this range of seconds, so a kill can hit its handovers.
DETECTION_RANGE_S = (2, 7)


@register_scenario()
def delay_links_of_primary(nemesis: Nemesis) -> None:
    deployment = nemesis.cluster.deployment
    node = nemesis.cluster.nodes[nemesis.pick_chunk().primary]
    latency_ms = nemesis.random.choice([2, 20, 50])
    nemesis.count_fault("slow_link", f"{node.name} by {latency_ms} ms")
    deployment.write_config(node, f'injection.network_latency = "{latency_ms}ms"')
    nemesis.cluster.signal_node(node.name, signal.SIGUSR2)
    nemesis.sleep_between(*DETECTION_RANGE_S)
    with nemesis.stop_nodes(nemesis.pick_node(CHUNKSERVER)):
        nemesis.hold_fault()
    deployment.write_config(node)
    nemesis.restart_node(node.name)


@register_scenario(needs_namespaces=True)
def lose_packets_of_primary(nemesis: Nemesis) -> None:
    links = nemesis.list_links_to_rest(nemesis.pick_chunk().primary)
    with nemesis.cut_links(links, loss_percent=2):
        nemesis.sleep_between(*DETECTION_RANGE_S)
        with nemesis.stop_nodes(nemesis.pick_node(CHUNKSERVER)):
            nemesis.hold_fault()


@register_scenario()
def throttle_primary(nemesis: Nemesis) -> None:
    """As under a CPU quota that is exhausted in each period."""
    name = nemesis.pick_chunk().primary
    nemesis.count_fault("throttled_cpu", name)
    deadline = time.monotonic() + nemesis.random.uniform(*DETECTION_RANGE_S)
    while time.monotonic() < deadline:
        for signal_number, duration_s in ((signal.SIGSTOP, 0.03), (signal.SIGCONT, 0.07)):
            nemesis.cluster.signal_node(name, signal_number)
            time.sleep(duration_s)
    with nemesis.stop_nodes(nemesis.pick_node(CHUNKSERVER)):
        nemesis.hold_fault()


@register_scenario()
def restart_chunkservers_in_turn(nemesis: Nemesis) -> None:
    """Without waiting for a healthy cluster between them."""
    for name in nemesis.cluster.list_names(CHUNKSERVER):
        nemesis.restart_node(name, signal.SIGTERM)
    nemesis.wait_for_progress()
