"""A read-only mount that follows the journal under a low volume limit."""

import os

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, resume_processes
from testbed.timing import measure_call

LINK_COUNT = 3500


def test_reader_call_waits_for_journal_under_limit():
    """K885: the writer journals 14 MB while a reader is paused. The reader resumes under a limit of
    1 MiB/s. Control: no limit."""
    cluster = start_cluster("--controllers", "1")
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, reader = start_mount(cluster, "reader", "--read-only")
    pause_processes([reader.pid])
    for index in range(LINK_COUNT):
        os.symlink("x" * 4000, writer_path / str(index))
    if not IS_CONTROL:
        cluster.run("volume", "limit", "db", "--bandwidth", "1MiB")
    resume_processes([reader.pid])
    _, latency_s = measure_call(os.lstat, reader_path / str(LINK_COUNT - 1))
    check_outcome(latency_s < 10, f"expected lstat within 10 s; it took {latency_s:.1f} s")
