"""Crashes, pauses and false clocks of daemons and writers."""

import os
import signal
import time

from outside.deployment import CHUNKSERVER, CONTROLLER, ETCD
from outside.load import SITES, list_child_process_ids
from outside.nemesis import Nemesis
from outside.scenario import register_scenario


@register_scenario(weight=3)
def kill_primary(nemesis: Nemesis) -> None:
    with nemesis.stop_nodes(nemesis.pick_chunk().primary):
        nemesis.hold_fault()


@register_scenario()
def delay_exit_report(nemesis: Nemesis) -> None:
    """The failover gets no report. It arrives when the chunkserver's next process is running."""
    name = nemesis.pick_chunk().primary
    watcher_id, _ = list_child_process_ids(nemesis.cluster.get_process_id(name))
    nemesis.count_fault("pause_watcher", name)
    os.kill(watcher_id, signal.SIGSTOP)
    with nemesis.stop_nodes(name):
        nemesis.hold_fault()
    nemesis.cluster.wait_until_healthy()
    with nemesis.stop_or_pause_nodes(nemesis.pick_node(CHUNKSERVER, [name])):
        nemesis.hold_fault(0)
        os.kill(watcher_id, signal.SIGCONT)
        nemesis.hold_fault()


@register_scenario(weight=2)
def pause_primary(nemesis: Nemesis) -> None:
    with nemesis.pause_nodes(nemesis.pick_chunk().primary):
        nemesis.hold_fault()


@register_scenario()
def restart_primary_repeatedly(nemesis: Nemesis) -> None:
    name = nemesis.pick_chunk().primary
    for _ in range(nemesis.random.randint(1, 4)):
        nemesis.restart_node(name)
        nemesis.sleep_between(0, 1)


@register_scenario()
def terminate_primary(nemesis: Nemesis) -> None:
    with nemesis.stop_nodes(nemesis.pick_chunk().primary, signal_number=signal.SIGTERM):
        nemesis.hold_fault()


@register_scenario(weight=2)
def kill_primary_of_lagging_backup(nemesis: Nemesis) -> None:
    chunk = nemesis.pick_chunk()
    with nemesis.stop_or_pause_nodes(nemesis.random.choice(chunk.backups)):
        nemesis.hold_fault(4)
    nemesis.sleep_between(0, 0.5)
    with nemesis.stop_nodes(chunk.primary):
        nemesis.hold_fault()


@register_scenario(weight=2)
def kill_backup_during_failover(nemesis: Nemesis) -> None:
    chunk = nemesis.pick_chunk()
    with nemesis.stop_nodes(chunk.primary):
        nemesis.sleep_between(0, 0.7)
        nemesis.restart_node(nemesis.random.choice(chunk.backups))
        nemesis.hold_fault()


@register_scenario()
def lose_quorum(nemesis: Nemesis) -> None:
    """Then a different pair of replicas is the quorum."""
    first, second, third = nemesis.random.sample(nemesis.pick_chunk().replicas, 3)
    with nemesis.stop_nodes(first):
        with nemesis.excuse_stalls("two_replicas_down"), nemesis.stop_nodes(second):
            nemesis.sleep_between(0.5, 3)
        nemesis.hold_fault()
    with nemesis.stop_nodes(third):
        nemesis.hold_fault()


@register_scenario()
def kill_everything(nemesis: Nemesis) -> None:
    """Records what is on the disks, for the check that acknowledged writes have two copies."""
    with nemesis.excuse_stalls("all_down"), nemesis.stop_nodes(*reversed(nemesis.cluster.nodes)):
        nemesis.record_copies()


@register_scenario()
def kill_all_while_backup_is_down(nemesis: Nemesis) -> None:
    """As kill_everything, but some writes have only two copies."""
    absent_name = nemesis.random.choice(nemesis.pick_chunk().backups)
    others = [name for name in nemesis.cluster.list_names(CHUNKSERVER) if name != absent_name]
    with nemesis.stop_nodes(absent_name):
        nemesis.hold_fault()
        with nemesis.excuse_stalls("all_down"), nemesis.stop_nodes(*others):
            nemesis.record_copies()
        nemesis.hold_fault()


@register_scenario(weight=2)
def fail_controller_leader_and_primary(nemesis: Nemesis) -> None:
    primary = nemesis.pick_chunk().primary
    with nemesis.stop_or_pause_nodes(nemesis.find_leader()):
        nemesis.sleep_between(0, 3)
        with nemesis.stop_or_pause_nodes(primary):
            nemesis.hold_fault()


@register_scenario()
def fail_etcd_member_and_primary(nemesis: Nemesis) -> None:
    primary = nemesis.pick_chunk().primary
    with nemesis.stop_or_pause_nodes(nemesis.pick_node(ETCD)), nemesis.stop_nodes(primary):
        nemesis.hold_fault()


@register_scenario()
def lose_control_plane(nemesis: Nemesis) -> None:
    """Sometimes for longer than a lease."""
    names = nemesis.cluster.list_names(nemesis.random.choice([CONTROLLER, ETCD]))
    with nemesis.excuse_stalls("no_controller"), nemesis.stop_or_pause_nodes(*names):
        time.sleep(nemesis.random.choice([2, 12]))


@register_scenario(weight=2)
def replace_running_writer(nemesis: Nemesis) -> None:
    """During a failover, so that the old writer has writes in flight when the fence arrives."""
    with nemesis.stop_or_pause_nodes(nemesis.pick_chunk().primary):
        for load in nemesis.loads:
            nemesis.replace_writer(load)
        nemesis.hold_fault(1)
    for load in nemesis.loads:
        nemesis.replace_writer(load)


@register_scenario()
def replace_paused_writer(nemesis: Nemesis) -> None:
    load = nemesis.random.choice(nemesis.loads)
    writer = load.writer
    nemesis.count_fault("pause_writer", load.volume)
    writer.signal_group(signal.SIGSTOP)
    nemesis.replace_writer(load)
    nemesis.hold_fault(1)
    writer.signal_group(signal.SIGCONT)


@register_scenario()
def kill_writer(nemesis: Nemesis) -> None:
    """The second one dies at about the time at which it opens the volume."""
    load = nemesis.random.choice(nemesis.loads)
    for maximum_s in (0.05, 0.0):
        nemesis.count_fault("kill_writer", load.volume)
        load.kill_writer()
        nemesis.sleep_between(0, 0.3)
        load.start_writer(nemesis.random.choice(SITES))
        nemesis.sleep_between(0, maximum_s)
    load.wait_for_open_writer()


@register_scenario(weight=2)
def falsify_primary_clock(nemesis: Nemesis) -> None:
    """Then the primary is paused, and so may wake with a lease that it believes to be valid."""
    name = nemesis.pick_chunk().primary
    with nemesis.falsify_clock(name):
        nemesis.hold_fault()
        with nemesis.pause_nodes(name):
            nemesis.hold_fault(1)
        nemesis.hold_fault(1)


@register_scenario()
def falsify_several_clocks(nemesis: Nemesis) -> None:
    """Leases may then overlap, or none may be granted."""
    chunk = nemesis.pick_chunk()
    with (nemesis.excuse_stalls("false_clocks"), nemesis.falsify_clock(nemesis.find_leader()),
          nemesis.falsify_clock(chunk.primary), nemesis.falsify_clock(chunk.backups[0])):
        nemesis.sleep_between(1, 5)


@register_scenario(weight=0)
def pause_briefly(nemesis: Nemesis) -> None:
    """Shorter than the support period, so it should cause no failover."""
    with nemesis.pause_nodes(nemesis.pick_node(CHUNKSERVER)):
        nemesis.sleep_between(0.05, 0.3)


@register_scenario(weight=0)
def pause_all_chunkservers(nemesis: Nemesis) -> None:
    """Like a stall of a shared host or switch."""
    with nemesis.pause_nodes(*nemesis.cluster.list_names(CHUNKSERVER)):
        nemesis.sleep_between(0.3, 2)


@register_scenario(weight=0)
def kill_primary_after_long_absence(nemesis: Nemesis) -> None:
    """The backup lacks 60 s of writes, and has to serve as a partial replica (P2)."""
    backup = nemesis.random.choice(nemesis.pick_chunk().backups)
    with nemesis.stop_nodes(backup):
        time.sleep(60)
        primary = nemesis.random.choice(
            [chunk.primary for chunk in nemesis.list_chunks() if backup in chunk.replicas])
    with nemesis.stop_nodes(primary):
        nemesis.wait_for_progress()


@register_scenario(weight=0)
def inject_nothing(nemesis: Nemesis) -> None:
    time.sleep(5)
