"""Failovers while requests wait for a volume's limits or for its window."""

import contextlib
import signal
import time
from pathlib import Path

from harness.command import wait_until
from outside.load import READER_COUNT, VolumeLoad, get_time_us
from outside.nemesis import Nemesis
from outside.scenario import register_scenario

# From src/scheduling/README.md.
LIMIT_PROPAGATION_S = 2  # Twice the documented time.
BURST_S = 0.1 + 0.02 * (1 + READER_COUNT)


def set_limits(nemesis: Nemesis, load: VolumeLoad, iops: int, bandwidth_mib: int) -> None:
    nemesis.count_fault("volume_limit", f"{load.volume} {iops=} {bandwidth_mib=}")
    nemesis.cluster.run_command("volume", "limit", load.volume, "--iops", str(iops),
                                "--bandwidth", f"{bandwidth_mib}MiB")


def check_request_rate(nemesis: Nemesis, load: VolumeLoad, iops: int) -> None:
    time.sleep(LIMIT_PROPAGATION_S)
    start_us = get_time_us()
    time.sleep(2)
    end_us = get_time_us()
    request_count = load.count_requests(start_us, end_us)
    max_count = iops * ((end_us - start_us) / 1e6 + BURST_S) + 1 + READER_COUNT
    nemesis.log(f"  {request_count=} {max_count=:.0f}")
    assert request_count <= max_count, (
        f"{load.volume} completed {request_count} requests in [{start_us}, {end_us}] with {iops=}")


@register_scenario()
def change_limits_during_failover(nemesis: Nemesis) -> None:
    """The primary of chunk 0 fails, and with it the token buckets that the handles share."""
    load = nemesis.random.choice(nemesis.library_loads)
    set_limits(nemesis, load, nemesis.random.choice([0, 1000]), 16)
    nemesis.hold_fault()
    primary = next(chunk.primary for chunk in nemesis.list_chunks()
                   if (chunk.volume, chunk.index) == (load.volume, 0))
    iops = nemesis.random.choice([500, 1500])
    with nemesis.stop_or_pause_nodes(primary):
        set_limits(nemesis, load, iops, nemesis.random.choice([0, 64]))
        if nemesis.random.random() < 0.5:
            nemesis.replace_writer(load)
        nemesis.hold_fault()
        check_request_rate(nemesis, load, iops)
    set_limits(nemesis, load, 0, 0)


@register_scenario()
def fail_primary_during_flood(nemesis: Nemesis) -> None:
    """One writer saturates the cluster, and is fenced while it still has a backlog."""
    load = nemesis.random.choice(nemesis.library_loads)
    nemesis.count_fault("flood", load.volume)
    nemesis.replace_writer(load, floods=True)
    nemesis.sleep_between(1, 2)
    with nemesis.stop_or_pause_nodes(nemesis.pick_chunk().primary):
        nemesis.hold_fault(1)
    nemesis.replace_writer(load)


def get_network_thread_times_ns(process_id: int) -> list[int]:
    """The CPU time of each. A chunkserver with fewer than three cores has none."""
    return [int((task / "schedstat").read_text().split()[0])
            for task in Path(f"/proc/{process_id}/task").iterdir()
            if "-net-" in (task / "comm").read_text()]


def wait_for_busy_network_threads(nemesis: Nemesis, name: str) -> None:
    process_id = nemesis.cluster.get_process_id(name)
    if initial_times_ns := get_network_thread_times_ns(process_id):
        min_time_ns = sum(initial_times_ns) + 50_000_000
        wait_until(lambda: sum(get_network_thread_times_ns(process_id)) > min_time_ns,
                   f"the network threads of {name} to run for 50 ms")
        nemesis.count_fault("busy_network_threads", name)


@register_scenario(weight=2)
def fail_nodes_during_bursts(nemesis: Nemesis) -> None:
    """All writers flood, with pauses in which the connections return from the network threads.
    In each burst, a replica fails while those threads are in use."""
    for load in nemesis.library_loads:
        nemesis.count_fault("flood", load.volume)
        nemesis.replace_writer(load, floods=True)
    for _ in range(2):
        chunk = nemesis.pick_chunk()
        name = nemesis.random.choice([chunk.primary, *chunk.replicas])
        for load in nemesis.library_loads:
            load.writer.signal_group(signal.SIGSTOP)
        nemesis.sleep_between(0.2, 0.6)
        for load in nemesis.library_loads:
            load.writer.signal_group(signal.SIGCONT)
        wait_for_busy_network_threads(nemesis, name)
        with nemesis.stop_or_pause_nodes(name):
            nemesis.hold_fault(0.5)
        nemesis.cluster.wait_until_healthy()
    for load in nemesis.library_loads:
        nemesis.replace_writer(load)


@register_scenario()
def recover_lagging_backup_during_flood(nemesis: Nemesis) -> None:
    """The failover needs a backup that lacks many records. With a small `log_size`, they overflow
    its log. The backup is sometimes killed again while it holds them."""
    chunk = nemesis.pick_chunk()
    backup = nemesis.random.choice(chunk.backups)
    for load in nemesis.library_loads:
        nemesis.count_fault("flood", load.volume)
        nemesis.replace_writer(load, floods=True)
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as outage, nemesis.stop_or_pause_nodes(backup):
            nemesis.sleep_between(0.1, 2)
            outage.enter_context(nemesis.excuse_stalls("two_replicas_down"))
            stack.enter_context(nemesis.stop_nodes(chunk.primary))
        if nemesis.random.random() < 0.5:
            nemesis.sleep_between(0.3, 1.2)
            nemesis.restart_node(backup)
        nemesis.hold_fault(1)
    for load in nemesis.library_loads:
        nemesis.replace_writer(load)


@register_scenario()
def restart_nodes_beside_slow_backup(nemesis: Nemesis) -> None:
    """A backup misses a flood and returns on a slow disk as the primary dies, so it serves as a
    partial replica. One of the two survivors then restarts."""
    chunk = nemesis.pick_chunk()
    load = next(load for load in nemesis.library_loads if load.volume == chunk.volume)
    deployment = nemesis.cluster.deployment
    backup = nemesis.cluster.nodes[nemesis.random.choice(chunk.backups)]
    with nemesis.stop_nodes(backup.name):
        nemesis.count_fault("flood", load.volume)
        nemesis.replace_writer(load, floods=True)
        nemesis.sleep_between(2, 4)
        nemesis.replace_writer(load)
        nemesis.count_fault("slow_disk", backup.name)
        deployment.write_config(backup, 'injection.disk_latency = "20ms"')
    with nemesis.stop_nodes(chunk.primary):
        nemesis.hold_fault(0)
        with nemesis.excuse_stalls("two_replicas_down"):
            nemesis.restart_node(nemesis.random.choice(chunk.backups))
        nemesis.sleep_between(0.5, 2)
        deployment.write_config(backup)
        with nemesis.excuse_stalls("two_replicas_down"):
            nemesis.restart_node(backup.name)
        nemesis.wait_for_progress()
