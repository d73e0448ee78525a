"""The order of replies on one NBD connection."""

import time

from testbed.cluster import start_cluster
from testbed.nbd_client import connect_nbd, export_volume, make_buffer
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.units import KIB, MIB

SCAN_DEPTH = 64
SCAN_BYTES = 32 * MIB
# The client handles replies at this rate, which is that of a 1 Gbit/s link.
CLIENT_BYTES_PER_SECOND = 110 * MIB
READ_TIMEOUT_S = 40


def test_large_read_completes_beside_small_reads():
    """K754: trigger: on one connection, a scan keeps 64 reads of 128 KiB in progress, and another
    source reads 256 KiB once. Control: that source reads 128 KiB."""
    scan_length, single_length = 128 * KIB, (128 if IS_CONTROL else 256) * KIB
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    handle = connect_nbd(export_volume(cluster))
    for offset in range(0, SCAN_BYTES, MIB):
        handle.pwrite(b"x" * MIB, offset)
    free_buffers = [make_buffer(scan_length) for _ in range(SCAN_DEPTH)]
    completion_times = []
    issued_count = 0

    def issue_scan_read():
        nonlocal issued_count
        buffer = free_buffers.pop()
        handle.aio_pread(buffer, issued_count * scan_length % SCAN_BYTES,
                         lambda error: free_buffers.append(buffer) or 1)
        issued_count += 1

    def run_scan(duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline and not completion_times:
            new_count = len(free_buffers)
            for _ in range(new_count):
                issue_scan_read()
            time.sleep(new_count * scan_length / CLIENT_BYTES_PER_SECOND)
            handle.poll(20)

    run_scan(2)
    start_time, start_count = time.monotonic(), issued_count
    single_buffer = make_buffer(single_length)
    handle.aio_pread(single_buffer, 0, lambda error: completion_times.append(time.monotonic()) or 1)
    run_scan(READ_TIMEOUT_S)
    passing_count = issued_count - start_count
    while not completion_times:
        handle.poll(20)
    latency_s = completion_times[0] - start_time
    log_step(cluster.get_status_text())
    check_outcome(latency_s < 5, f"""expected the read of {single_length} bytes within 5 s; it took
                  {latency_s:.2f} s, and {passing_count} later reads were issued meanwhile""")
