"""Writes that wait behind later requests under a volume limit."""

import functools
import os
import time

import pytest

from testbed.client import Queue, Volume
from testbed.cluster import start_cluster
from testbed.loads import Probe
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, resume_processes
from testbed.units import BLOCK_SIZE, KIB, MIB

STALL_BOUND_S = 15


def submit_writes(writer, ranges):
    """Submit a write for each (offset, length) on a new completion queue, and return that queue."""
    queue, data = Queue(len(ranges)), os.urandom(max(length for _, length in ranges))
    for offset, length in ranges:
        assert writer.submit_write(queue, offset, data[:length]) == "ok"
    return queue


def check_writes_complete(queue, write_count):
    start_time = time.monotonic()
    statuses = queue.collect_completions(write_count, STALL_BOUND_S)
    check_outcome(statuses == ["ok"] * write_count,
                  f"""expected {write_count} writes within {STALL_BOUND_S} s; {statuses.count('ok')}
                  succeeded in {time.monotonic() - start_time:.1f} s""")


def read_first_range(reader):
    return reader.read_range(0, 64 * KIB)[0]


def test_large_write_completes_beside_readers_at_limit():
    """K1292: two readers use up a limit of 4 MiB/s. A writer that has not learned of the limit
    sends two writes of 8 MiB, and the primary refuses the second. Control: no readers."""
    cluster = start_cluster("--controllers", "1", "--log-size", "128MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=120)
    writer.write_checked(0, os.urandom(64 * KIB))
    cluster.run("volume", "limit", "db", "--bandwidth", "4MiB")
    for reader in [] if IS_CONTROL else [Volume(), Volume()]:
        probes = [Probe(functools.partial(read_first_range, reader), 0) for _ in range(4)]
        assert probes[0].wait_for_successes(10, 60)
    pids = [cluster.get_pid(name) for name in (cluster.get_primary(), cluster.get_leader())]
    pause_processes(pids)  # An answer from either would report the limit between the writes.
    queue = submit_writes(writer, [(8 * MIB, 8 * MIB), (16 * MIB, 8 * MIB)])
    resume_processes(pids)
    check_writes_complete(queue, 2)


def test_bulk_write_passes_debt_of_largest_write():
    """K1292: under a limit of 1 MiB/s, a write of 256 KiB follows a completed one of 30 MiB.
    Control: the first has 1 MiB."""
    cluster = start_cluster("--controllers", "1", "--log-size", "128MiB")
    cluster.run("volume", "create", "db", "--size", "10GiB", "--bandwidth", "1MiB")
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=120)
    writer.write_checked(0, os.urandom(MIB if IS_CONTROL else 30 * MIB))
    check_writes_complete(submit_writes(writer, [(64 * MIB, 256 * KIB)]), 1)


@pytest.mark.parametrize("lengths", [[64 * KIB] * 30, [BLOCK_SIZE, 256 * KIB] * 15],
                         ids=["small", "small_and_bulk"])
def test_overlapping_writes_precede_later_writes_under_limit(lengths):
    """K1292: under a limit of 50 IOPS, 30 writes to one offset are followed by 3,000 others.
    Control: the 30 writes do not overlap."""
    cluster = start_cluster("--controllers", "1")
    cluster.run("volume", "create", "db", "--size", "10GiB", "--iops", "50")
    cluster.wait_until_healthy()
    writer = Volume(is_writer=True, timeout_s=120)
    queue = submit_writes(writer, [(index * MIB if IS_CONTROL else 0, length)
                                   for index, length in enumerate(lengths)])
    submit_writes(writer, [(64 * MIB + index * 8 * KIB, BLOCK_SIZE) for index in range(3000)])
    check_writes_complete(queue, len(lengths))
