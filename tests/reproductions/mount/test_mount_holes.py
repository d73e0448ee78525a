"""Other calls beside a series of punched holes."""

import os
import random
import time

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python, start_thread
from testbed.timing import measure_call
from testbed.units import GIB, KIB, MIB

LARGE_PUNCH_SOURCE = """
import ctypes, os, sys
PUNCH_HOLE_KEEP_SIZE = 3
libc, descriptor = ctypes.CDLL(None), os.open(sys.argv[1], os.O_RDWR)
print("started")
for index in range(1000):
    assert libc.fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, ctypes.c_long(index * (8 << 20)),
                          ctypes.c_long(6 << 20)) == 0
"""


def test_punch_in_fragmented_file_stalls_commits():
    """K193: a sparse file of 8 GiB is written in random order, and gets 1,000 holes of 6 MiB,
    beside commits to another file. Control: the file is preallocated, and has few extents."""
    file_size, duration_s, max_median_s = 8 * GIB, 10, 0.05
    cluster = start_cluster("--log-size", "256MiB")
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    descriptor = os.open(path / "image", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, file_size)
    if IS_CONTROL:
        run_program("fallocate", "--length", file_size, path / "image")
    offsets = range(0, file_size, 64 * KIB)
    for offset in random.sample(offsets, len(offsets)):
        os.pwrite(descriptor, b"x" * 512, offset)
    os.fsync(descriptor)
    extent_count = cluster.query_json("fsck", "db")["extent_count"]
    log_descriptor = os.open(path / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
    puncher = start_python(LARGE_PUNCH_SOURCE, path / "image")
    puncher.stdout.readline()
    latencies_s, deadline = [], time.monotonic() + duration_s
    while time.monotonic() < deadline:
        latencies_s.append(measure_call(os.write, log_descriptor, os.urandom(4096))[1])
        time.sleep(0.005)
    assert not puncher.poll(), puncher.stdout.read()
    median_s = sorted(latencies_s)[len(latencies_s) // 2]
    check_outcome(
        median_s < max_median_s,
        f"expected a median commit latency under {max_median_s} s; got {median_s:.4f} s, with"
        f" {len(latencies_s)} commits in {duration_s} s, beside a file of {extent_count} extents",
    )


PUNCH_SOURCE = """
import ctypes, os, sys, time
PUNCH_HOLE_KEEP_SIZE, HOLE_BYTES = 3, 65536
libc, descriptor = ctypes.CDLL(None), os.open(sys.argv[1], os.O_RDWR)
os.posix_fallocate(descriptor, 0, 2 << 30)
os.fsync(descriptor)
print("started")
offset, deadline = 16 << 20, time.monotonic() + 15
while time.monotonic() < deadline:
    assert libc.fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, ctypes.c_long(offset),
                          ctypes.c_long(HOLE_BYTES)) == 0
    offset += HOLE_BYTES
    time.sleep(0.001)
"""


def test_punched_holes_starve_reads():
    """K193: on disks of 10 ms, a hole is punched each millisecond, while both mounts read another
    part of the file. Control: the holes are in another file."""
    max_latency_s = 1
    cluster = start_cluster("--disk-latency", "10ms")
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    for name in ("image", "other"):
        write_and_sync(writer_path / name, os.urandom(16 * MIB))
    wait_for_empty_logs(cluster)
    puncher = start_python(PUNCH_SOURCE, writer_path / ("other" if IS_CONTROL else "image"))
    puncher.stdout.readline()
    latencies_s = {writer_path: [], reader_path: []}

    def measure_reads(path):
        descriptor = os.open(path / "image", os.O_RDONLY)
        while puncher.poll() is None:
            latencies_s[path].append(measure_call(os.pread, descriptor, 128 * KIB, 0)[1])

    for thread in [start_thread(measure_reads, path) for path in latencies_s]:
        thread.join()
    assert puncher.returncode == 0, puncher.stdout.read()
    check_outcome(
        all(max(values) < max_latency_s for values in latencies_s.values()),
        f"expected each read of 128 KiB to take under {max_latency_s} s; in 15 s, " + "; ".join(
            f"the {path.name} completed {len(values)}, the longest in {max(values):.2f} s"
            for path, values in latencies_s.items()),
    )
