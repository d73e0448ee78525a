"""Commits through the file API beside full file queues."""

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.file_daemon import start_file_daemon
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program

MAX_MEDIAN_LATENCY_MS = 200


def test_commit_passes_page_writes_to_many_files():
    """K734: trigger: eight full queues overwrite pages of 500 files, as a checkpoint does. No
    fault. Control: the same pages are in 8 files."""
    cluster = start_cluster()
    create_file_system(cluster)
    program = get_program("commit_beside_queues")
    socket_path, _ = start_file_daemon(cluster, "writer")
    median_ms, commit_count, page_rate = run_program(program, socket_path,
                                                     8 if IS_CONTROL else 500).stdout.split()
    check_outcome(float(median_ms) < MAX_MEDIAN_LATENCY_MS, f"""
        expected a median commit latency under {MAX_MEDIAN_LATENCY_MS} ms; it was {median_ms} ms,
        for {commit_count} commits beside {page_rate} page writes/s""")
