"""Partitions, alone and together with crashes."""

import contextlib

from outside.deployment import CONTROLLER, ETCD
from outside.load import SITES
from outside.nemesis import Nemesis
from outside.network import Link, list_links_between
from outside.scenario import register_scenario


def pick_direction(nemesis: Nemesis, name: str, links: set[Link]) -> set[Link]:
    """Return all of `links`, or only those from `name`, or only those to it."""
    outbound = {link for link in links if link[0] == name}
    return nemesis.random.choice([links, outbound, links - outbound])


def isolate_node(nemesis: Nemesis, name: str) -> contextlib.AbstractContextManager[None]:
    return nemesis.cut_links(pick_direction(nemesis, name, nemesis.list_links_to_rest(name)))


@register_scenario(weight=3, needs_namespaces=True)
def isolate_primary(nemesis: Nemesis) -> None:
    with isolate_node(nemesis, nemesis.pick_chunk().primary):
        nemesis.hold_fault()


@register_scenario(weight=2, needs_namespaces=True)
def cut_primary_from_backups(nemesis: Nemesis) -> None:
    """From one or both. Clients and controllers still reach it."""
    chunk = nemesis.pick_chunk()
    backups = nemesis.random.sample(chunk.backups, nemesis.random.randint(1, 2))
    links = list_links_between([chunk.primary], backups)
    with nemesis.cut_links(pick_direction(nemesis, chunk.primary, links)):
        nemesis.hold_fault()


@register_scenario(needs_namespaces=True)
def cut_primary_from_controllers(nemesis: Nemesis) -> None:
    """Until its lease has expired."""
    name = nemesis.pick_chunk().primary
    links = list_links_between([name], nemesis.cluster.list_names(CONTROLLER))
    with nemesis.cut_links(pick_direction(nemesis, name, links)):
        nemesis.sleep_between(10, 11)
        nemesis.wait_for_progress()


@register_scenario(weight=2, needs_namespaces=True)
def split_primary_with_clients(nemesis: Nemesis) -> None:
    """The old primary keeps its writer and some readers, and sometimes has a false clock. The rest
    get a new primary and new writers. Nothing on the old primary's side may succeed."""
    chunk = nemesis.pick_chunk()
    site = next(load.writer.site for load in nemesis.loads if load.volume == chunk.volume)
    with contextlib.ExitStack() as stack:
        if nemesis.random.random() < 0.5:
            stack.enter_context(nemesis.falsify_clock(chunk.primary))
        stack.enter_context(nemesis.cut_links(nemesis.list_links_to_rest(chunk.primary, site)))
        stack.enter_context(nemesis.declare_isolation(site))
        for load in nemesis.loads:
            nemesis.replace_writer(load, next(other for other in SITES if other != site))
        nemesis.hold_fault()


@register_scenario(needs_namespaces=True)
def make_stale_replica_primary(nemesis: Nemesis) -> None:
    """A deposed primary holds records that the next epoch dropped, and lacks that epoch's. Then it
    is the only replica that the controller can choose."""
    chunk = nemesis.pick_chunk()
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as partition:
        partition.enter_context(nemesis.cut_links(
            list_links_between([chunk.primary], nemesis.cluster.nodes)))
        nemesis.hold_fault(3)
        primaries = {(other.volume, other.index): other.primary for other in nemesis.list_chunks()}
        successor, backup = sorted(
            chunk.backups, key=lambda name: name != primaries[chunk.volume, chunk.index])
        with nemesis.excuse_stalls("two_replicas_down"):
            stack.enter_context(nemesis.stop_nodes(successor))
            stack.enter_context(nemesis.cut_links(
                list_links_between([backup], nemesis.cluster.list_names(CONTROLLER))))
            partition.close()
        nemesis.hold_fault()


@register_scenario(needs_namespaces=True)
def cut_clients_from_primary(nemesis: Nemesis) -> None:
    """With only the replies lost, writes commit and are then sent again."""
    name = nemesis.pick_chunk().primary
    links = pick_direction(nemesis, name, list_links_between([name], SITES))
    with nemesis.cut_links(links):
        nemesis.sleep_between(0.5, 4)
        nemesis.wait_for_progress()
    nemesis.restart_node(name)


@register_scenario(needs_namespaces=True)
def drop_large_packets_of_clients(nemesis: Nemesis) -> None:
    """An MTU black hole between the clients and a primary: small packets still pass."""
    name = nemesis.pick_chunk().primary
    links = pick_direction(nemesis, name, list_links_between([name], SITES))
    with nemesis.cut_links(links, min_packet_bytes=1400):
        nemesis.hold_fault()


@register_scenario(weight=2, needs_namespaces=True)
def isolate_control_node_and_kill_primary(nemesis: Nemesis) -> None:
    primary, leader = nemesis.pick_chunk().primary, nemesis.find_leader()
    links_to_etcd = list_links_between([leader], nemesis.cluster.list_names(ETCD))
    partition = nemesis.random.choice([
        isolate_node(nemesis, leader), isolate_node(nemesis, nemesis.pick_node(ETCD)),
        nemesis.cut_links(links_to_etcd)])
    with partition:
        nemesis.sleep_between(0, 2)
        with nemesis.stop_nodes(primary):
            nemesis.hold_fault()


@register_scenario(needs_namespaces=True)
def lose_packets(nemesis: Nemesis) -> None:
    replicas = nemesis.pick_chunk().replicas
    links = list_links_between(replicas, [*replicas, *SITES])
    with nemesis.cut_links(links, loss_percent=10):
        nemesis.sleep_between(1, 4)
