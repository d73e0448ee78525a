"""Repeated refused renames of a moved directory on a reader."""

import errno
import os

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_python
from testbed.timing import measure_call

RENAME_COUNT = 6
MAX_READ_TIME_S = 0.8
RENAMER_SOURCE = f"""
import errno, os, sys, time
for _ in range({RENAME_COUNT}):
    start_time = time.monotonic()
    try:
        os.rename(*sys.argv[1:])
    except OSError as error:
        print(errno.errorcode[error.errno], round(time.monotonic() - start_time, 1))
"""


def try_read(path):
    """A reload can fail with ESTALE beside a refused change of a name."""
    try:
        path.read_bytes()
    except OSError as error:
        assert error.errno == errno.ESTALE


def test_each_refused_rename_stalls_reader():
    """K1440: the writer moves `staging/batch` to `archive`. A process on the reader looks the new
    name up, and tries 6 times to move it back. Another reads a file whose mode keeps changing.

    Trigger: the lookup is an open with O_PATH. Control: it is a stat(2)."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    (writer / "staging/batch").mkdir(parents=True)
    (writer / "archive").mkdir()
    write_and_sync(writer / "log", b"x")
    reader, _ = start_mount(cluster, "reader", "--read-only")
    os.listdir(reader / "staging/batch")
    (writer / "staging/batch").rename(writer / "archive/batch")
    os.close(os.open(reader / "archive/batch", os.O_PATH))
    if IS_CONTROL:
        os.stat(reader / "archive/batch")
    renamer = start_python(RENAMER_SOURCE, reader / "archive/batch", reader / "staging/batch")
    read_times_s = []
    while renamer.poll() is None:
        (writer / "log").chmod(0o600 + len(read_times_s) % 2)
        read_times_s.append(measure_call(lambda: try_read(reader / "log"))[1])
    results = renamer.stdout.read().splitlines()
    slow_times_s = [round(time_s, 1) for time_s in read_times_s if time_s > MAX_READ_TIME_S]
    log_step(results, slow_times_s, len(read_times_s))
    error_names = [result.split()[0] for result in results]
    assert len(error_names) == RENAME_COUNT and set(error_names) <= {"EROFS", "ESTALE"}
    check_outcome(error_names[2:] == ["EROFS"] * (RENAME_COUNT - 2),
                  f"""expected EROFS at least from the third rename on; got {results}, and
                  slow reads of {slow_times_s} s""")
