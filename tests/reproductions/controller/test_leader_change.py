"""Side effects of a change of the controller leader."""

import ctypes
import signal
import time

import pytest

from testbed.client import Queue, Volume, fill_range
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_copy_start
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, MIB


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGTERM"])
def test_leader_change_ends_delayed_stop(signal_name):
    """K757: a chunkserver delays its stop because another replica copies 100 MiB at 1 MiB/s. The
    leading controller then gets `signal_name`. Control: a standby gets it."""
    cluster = start_cluster("--log-size", "8MiB", "--copy-rate", "1MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True)
    lagging_name, stopping_name = cluster.get_backups()
    cluster.stop_node(lagging_name)
    fill_range(writer, 100 * MIB, MIB)
    cluster.start_node(lagging_name)
    wait_for_copy_start(cluster, lagging_name)
    cluster.signal_node(stopping_name, signal.SIGTERM)
    assert poll_until(lambda: "delaying the stop" in cluster.read_log(stopping_name), 10)
    leader = cluster.get_leader()
    standby = next(name for name in cluster.list_names("controller") if name != leader)
    cluster.kill_node(standby if IS_CONTROL else leader, getattr(signal, signal_name))
    start_time = time.monotonic()
    has_exited = poll_until(lambda: not cluster.get_node(stopping_name).running, 10)
    delay_s = time.monotonic() - start_time
    check_outcome(
        not has_exited,
        f"expected {stopping_name} to run until {lagging_name} has caught up; exited ="
        f" {has_exited} after {delay_s:.1f} s; in sync: {cluster.list_chunks()[0]['in_sync']}")


def sum_epochs(cluster):
    return sum(chunk["epoch"] for chunk in cluster.list_chunks())


def read_sectors(reader, offsets, delay_s):
    time.sleep(delay_s)
    queue, buffers = Queue(), [ctypes.create_string_buffer(512) for _ in offsets]
    for offset, buffer in zip(offsets, buffers):
        assert reader.submit_read(queue, offset, buffer) == "ok"
        time.sleep(0.002)
    assert queue.collect_completions(len(offsets), 30) == ["ok"] * len(offsets)


def test_leader_change_moves_primaries():
    """K758: the leader stops answering, up to twelve times, while eight readers need new routes for
    some chunks. Control: they have refreshed their routes before."""
    cluster = start_cluster("--chunkservers", 24, "--racks", 6, "--log-size", "4MiB",
                            "--balance-interval", "1h")
    cluster.create_volume(size="12000GiB")
    cluster.wait_until_healthy()
    new_epoch_count = 0
    for round_index in range(12):
        readers, chunks = [Volume(timeout_s=30) for _ in range(8)], cluster.list_chunks()
        cluster.restart_nodes(f"chunkserver-{2 * round_index + index}" for index in (1, 2))
        time.sleep(1)
        offsets = [chunk["index"] * CHUNK_SIZE for chunk, current
                   in zip(chunks, cluster.list_chunks()) if chunk["primary"] != current["primary"]]
        for reader in readers if IS_CONTROL else []:
            read_sectors(reader, offsets, 0)
        cluster.wait_until_healthy()
        epoch_sum, leader = sum_epochs(cluster), cluster.get_leader()
        cluster.signal_node(leader, signal.SIGSTOP)
        for index, reader in enumerate(readers):
            start_thread(read_sectors, reader, offsets, 0.3 * index)
        time.sleep(7)
        cluster.kill_node(leader)
        cluster.start_node(leader)
        cluster.wait_until_healthy()
        new_epoch_count = sum_epochs(cluster) - epoch_sum
        log_step(f"round {round_index}: {new_epoch_count} new epochs")
        if new_epoch_count > 0:
            break
    causes = {line.rpartition(": ")[2] for line in cluster.read_log(cluster.get_leader())
              .rpartition("leading cluster")[2].splitlines() if "granting epoch" in line}
    check_outcome(new_epoch_count == 0,
                  f"expected no new epoch; got {new_epoch_count}, with the causes {sorted(causes)}")
