"""A series of overlapping writes under a volume limit, after a short stall."""

import ctypes
import os
import signal
import threading
import time

from testbed.client import Queue, Volume
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, GIB, KIB

READER_COUNT = 5
READ_DEPTH = 64
WRITE_RATE = 160
WRITE_SIZE = 16 * KIB
PAUSE_TIME_S = 2
OBSERVATION_TIME_S = 40
STALL_BOUND_S = 15


def repeat_reads(volume):
    queue, buffer = Queue(), ctypes.create_string_buffer(BLOCK_SIZE)
    statuses = ["ok"] * READ_DEPTH
    while True:
        for status in statuses:
            assert status == volume.submit_read(queue, GIB, buffer) == "ok"
        statuses = queue.poll_completions(0.1)


def repeat_writes(volume, submit_times, latencies_s):
    """Each write overlaps the previous one, so they complete in order."""
    queue, data, start_time = Queue(), os.urandom(WRITE_SIZE), time.monotonic()
    while True:
        while len(submit_times) < (time.monotonic() - start_time) * WRITE_RATE:
            offset = len(submit_times) * 512
            submit_times.append(time.monotonic())
            assert volume.submit_write(queue, offset, data) == "ok"
        for status in queue.poll_completions(0.005):
            assert status == "ok"
            latencies_s.append(time.monotonic() - submit_times[len(latencies_s)])


def test_overlapping_series_falls_behind_after_short_stall():
    """K1461: under 4,000 IOPS, five readers and the writer repeat reads. The writer also submits
    160 overlapping writes a second, which is under a quarter of its share.

    Trigger: both backups are paused once, for 2 s. Control: they are not."""
    cluster = start_cluster("--controllers", 1, "--log-size", "256MiB")
    cluster.run("volume", "create", "db", "--size", "10GiB", "--iops", 4000)
    cluster.wait_until_healthy()
    writer, submit_times, latencies_s = Volume(is_writer=True, timeout_s=300), [], []
    threads = [threading.Thread(target=repeat_reads, args=(volume,), daemon=True) for volume in
               [writer, *(Volume(timeout_s=300) for _ in range(READER_COUNT))]]
    threads.append(threading.Thread(target=repeat_writes, daemon=True,
                                    args=(writer, submit_times, latencies_s)))
    for thread in threads:
        thread.start()
    assert poll_until(lambda: len(latencies_s) > 5 * WRITE_RATE, 60)
    log_step(f"at first, the longest write took {max(latencies_s):.2f} s")
    if not IS_CONTROL:
        backups = cluster.get_backups()
        for name in backups:
            cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(PAUSE_TIME_S)
        for name in backups:
            cluster.signal_node(name, signal.SIGCONT)
    for _ in range(OBSERVATION_TIME_S // 5):
        completed_count = len(latencies_s)
        time.sleep(5)
        log_step(f"{(len(latencies_s) - completed_count) // 5} writes/s; the last took "
                 f"{latencies_s[-1]:.2f} s")
    assert all(thread.is_alive() for thread in threads)
    cluster.wait_until_healthy()
    check_outcome(max(latencies_s) < STALL_BOUND_S, f"""expected each write within {STALL_BOUND_S}
                  s; the longest took {max(latencies_s):.1f} s, and the last {latencies_s[-1]:.1f}
                  s, in epoch {cluster.get_epoch()}""")
