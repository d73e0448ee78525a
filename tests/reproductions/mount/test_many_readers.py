"""More read-only mounts of one volume than the controller lists."""

import os
import time

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome

MAX_LISTED_READER_COUNT = 64
REPORT_DELAY_S = 3
DELETION_DELAY_S = 6
CONTENTS = b"contents"


def try_call(function, *arguments):
    try:
        function(*arguments)
        return "ok"
    except OSError as error:
        return error.strerror


def test_65th_reader_loses_deleted_open_file():
    """K736: the 65th reader has a file open that the writer deletes, and then opens another with
    O_RDWR. Control: it is the 64th."""
    cluster = start_cluster("--controllers", "1")
    create_file_system(cluster)
    writer_path = start_mount(cluster, "writer")[0]
    for name in ("deleted", "kept"):
        write_and_sync(writer_path / name, CONTENTS)
    for index in range(MAX_LISTED_READER_COUNT + (0 if IS_CONTROL else 1)):
        reader_path, reader = start_mount(cluster, f"reader-{index}", "--read-only")
    descriptor = os.open(reader_path / "deleted", os.O_RDONLY)
    time.sleep(REPORT_DELAY_S)
    (writer_path / "deleted").unlink()
    time.sleep(DELETION_DELAY_S)
    log_line = reader.get_last_log_line()
    results = [try_call(os.pread, descriptor, len(CONTENTS), 0),
               try_call(os.open, reader_path / "kept", os.O_RDWR)]
    check_outcome(results == ["ok", "ok"],
                  f"expected a successful read and open, got {results}; before them, the reader's "
                  f"log ended with: {log_line}")
