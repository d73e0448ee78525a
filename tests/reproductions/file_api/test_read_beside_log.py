"""Reads of a file beside a writer that keeps rewriting and extending its last block."""

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.file_daemon import start_file_daemon
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program

LOAD_DURATION_S = 30
MAX_READ_DURATION_S = 5


def test_read_of_unchanged_bytes_ends_beside_padded_appends():
    """K729: trigger: a log's writer pads each append to 4 KiB, so the next one rewrites that block
    and extends the file. A reader's daemon reads the first 16 MiB, which never change. No fault.
    Control: the writer appends the same records without padding."""
    cluster = start_cluster()
    create_file_system(cluster)
    program = get_program("read_beside_log")
    writer_socket, _ = start_file_daemon(cluster, "writer")
    reader_socket, _ = start_file_daemon(cluster, "reader", "--read-only")
    max_duration_s, read_count, write_count = run_program(
        program, writer_socket, reader_socket, "exact" if IS_CONTROL else "padded",
        LOAD_DURATION_S).stdout.split()
    check_outcome(float(max_duration_s) < MAX_READ_DURATION_S, f"""
        expected each read to end within {MAX_READ_DURATION_S} s; the longest of {read_count} took
        {max_duration_s} s, beside {write_count} appends in {LOAD_DURATION_S} s""")
