"""Power loss on chunkservers, whose disks then drop or tear every unflushed write."""

import contextlib

from outside.deployment import CHUNKSERVER
from outside.disk_scenarios import drain_node
from outside.nemesis import Nemesis
from outside.scenario import register_scenario


def cut_power_of_all(nemesis: Nemesis, names: list[str]) -> None:
    """`names` are the running chunkservers. Records what is on the disks afterwards."""
    with nemesis.excuse_stalls("all_down"), nemesis.cut_power(*names):
        nemesis.record_copies()


@register_scenario(weight=2, needs_volatile_disks=True)
def cut_power_of_primary(nemesis: Nemesis) -> None:
    with nemesis.cut_power(nemesis.pick_chunk().primary):
        nemesis.hold_fault()


@register_scenario(weight=3, needs_volatile_disks=True)
def cut_power_of_quorum(nemesis: Nemesis) -> None:
    """The two replicas that have the latest writes fail. One returns, with the lagging third."""
    lagging, first, second = nemesis.random.sample(nemesis.pick_chunk().replicas, 3)
    with contextlib.ExitStack() as lag:
        lag.enter_context(nemesis.pause_nodes(lagging))
        nemesis.hold_fault(1)
        with nemesis.excuse_stalls("two_replicas_down"), nemesis.cut_power(first, second):
            lag.close()
    with nemesis.stop_nodes(second):
        nemesis.hold_fault()


@register_scenario(weight=3, needs_volatile_disks=True)
def cut_power_of_all_chunkservers(nemesis: Nemesis) -> None:
    """Sometimes again during the recovery."""
    for _ in range(nemesis.random.randint(1, 2)):
        nemesis.sleep_between(0, 1.5)
        cut_power_of_all(nemesis, nemesis.cluster.list_names(CHUNKSERVER))


@register_scenario(weight=2, needs_volatile_disks=True)
def cut_power_after_restart(nemesis: Nemesis) -> None:
    """A process that was only killed reads back writes that the disk has not flushed."""
    names = nemesis.cluster.list_names(CHUNKSERVER)
    with nemesis.excuse_stalls("all_down"), nemesis.stop_nodes(*names):
        pass
    nemesis.sleep_between(0, 2)
    cut_power_of_all(nemesis, names)


@register_scenario(weight=2, needs_volatile_disks=True)
def cut_power_while_backup_is_down(nemesis: Nemesis) -> None:
    """Some writes then have only two copies, and both must have been flushed."""
    absent_name = nemesis.random.choice(nemesis.pick_chunk().backups)
    others = [name for name in nemesis.cluster.list_names(CHUNKSERVER) if name != absent_name]
    with nemesis.cut_power(absent_name):
        nemesis.hold_fault()
        cut_power_of_all(nemesis, others)
        nemesis.hold_fault()


@register_scenario(weight=2, needs_volatile_disks=True)
def cut_power_beside_partial_replica(nemesis: Nemesis) -> None:
    """A backup misses a flood, and copies slowly while the other backup is down. The second copy of
    each new write is then in the log of a replica whose image is incomplete."""
    chunk = nemesis.pick_chunk()
    load = next(load for load in nemesis.library_loads if load.volume == chunk.volume)
    deployment = nemesis.cluster.deployment
    partial_name, absent_name = nemesis.random.sample(chunk.backups, 2)
    others = [name for name in nemesis.cluster.list_names(CHUNKSERVER) if name != absent_name]
    with nemesis.stop_nodes(partial_name):
        nemesis.count_fault("flood", load.volume)
        nemesis.replace_writer(load, floods=True)
        nemesis.sleep_between(3, 5)
        nemesis.replace_writer(load)
        deployment.write_config(nemesis.cluster.nodes[partial_name], 'copy_rate = "4MiB"')
    with nemesis.cut_power(absent_name):
        nemesis.hold_fault(1)
        deployment.write_config(nemesis.cluster.nodes[partial_name])
        cut_power_of_all(nemesis, others)
        nemesis.hold_fault()


@register_scenario(weight=2, needs_volatile_disks=True, min_chunkserver_count=4)
def cut_power_during_drain(nemesis: Nemesis) -> None:
    name = nemesis.random.choice(nemesis.pick_chunk().replicas)
    nemesis.cluster.run_command("node", "drain", name, "--no-wait")
    nemesis.sleep_between(0, 3)
    cut_power_of_all(nemesis, nemesis.cluster.list_names(CHUNKSERVER))
    nemesis.wait_for_progress()
    drain_node(nemesis, name)
