"""Reads that repeat for as long as a writer appends to their file."""

import os
import time

from testbed.cluster import get_group_id, start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import limit_client_bandwidth
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import measure_call
from testbed.units import MIB

LOAD_TIME_S = 25
MAX_LATENCY_S = 3
APPENDER_SOURCE = """
import os, sys, time
descriptor, overlap_bytes = os.open(sys.argv[1], os.O_RDWR), int(sys.argv[2])
size, deadline = os.fstat(descriptor).st_size, time.monotonic() + float(sys.argv[3])
print("started")
while time.monotonic() < deadline:
    size += os.pwrite(descriptor, b",1]", size - overlap_bytes) - overlap_bytes
    time.sleep(0.001)
"""


def test_appends_over_trailer_starve_reads():
    """K729: each append of the writer replaces the file's last byte, as for a JSON array or an
    archive's trailer. A reader on a link of 250 Mbit/s reads the first MiB, which never changes.
    Control: the appends start at the end of the file."""
    check_reads_beside_appends(4 * MIB)


def test_appends_over_trailer_starve_reads_of_end():
    """K851: the same, but the read includes the end of the file."""
    check_reads_beside_appends(MIB * 3 // 4)


def test_appends_over_trailer_starve_slow_reader():
    """K851: the same, with a file of 32 KiB and a link of 8 Mbit/s."""
    check_reads_beside_appends(MIB // 32, link_mbit=8)


def check_reads_beside_appends(initial_size, link_mbit=250):
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    write_and_sync(writer_path / "records", os.urandom(initial_size) + b"]")
    group_id = get_group_id("reader")
    limit_client_bandwidth(f"meta skgid {group_id}", link_mbit)
    path, _ = start_mount(cluster, "reader", "--read-only",
                          launcher=["setpriv", "--regid", group_id, "--clear-groups"])
    descriptor = os.open(path / "records", os.O_RDONLY)
    appender = start_python(APPENDER_SOURCE, writer_path / "records", int(not IS_CONTROL),
                            LOAD_TIME_S)
    appender.stdout.readline()
    latencies_s = []
    while appender.poll() is None:
        latencies_s.append(measure_call(os.pread, descriptor, MIB, 0)[1])
        time.sleep(0.1)
    assert appender.returncode == 0, appender.stdout.read()
    check_outcome(max(latencies_s) < MAX_LATENCY_S,
                  f"expected each read of 1 MiB to take under {MAX_LATENCY_S} s; in {LOAD_TIME_S} "
                  f"s the reader completed {len(latencies_s)}, the longest in "
                  f"{max(latencies_s):.2f} s")
