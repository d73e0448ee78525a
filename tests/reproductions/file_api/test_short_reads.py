"""The length of a read of the file API beside appends."""

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.file_daemon import start_file_daemon
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program
from testbed.units import MIB


def test_short_read_ends_at_end_of_file():
    """K723: trigger: a process follows a log with reads of 4 MiB, while another thread appends
    records of 100,001 bytes. No fault. Control: the reads have 1 MiB, which the daemon does not
    split."""
    cluster = start_cluster()
    create_file_system(cluster)
    program = get_program("read_log_tail")
    writer_socket, _ = start_file_daemon(cluster, "writer")
    reader_socket, _ = start_file_daemon(cluster, "reader", "--read-only")
    short_count, wrong_count, first_wrong_end = map(int, run_program(
        program, writer_socket, reader_socket, MIB if IS_CONTROL else 4 * MIB).stdout.split())
    assert short_count > 100
    check_outcome(wrong_count == 0, f"""
        expected each short read to end at a size that the file has had, a multiple of 100,001;
        {wrong_count} of {short_count} ended within a record, the first at {first_wrong_end}""")
