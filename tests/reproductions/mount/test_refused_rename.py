"""A refused change on a reader holds a directory's lock, which the reload of a directory needs."""

import os

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import measure_call, poll_until

CALL_TIMEOUT_S = 10


@pytest.mark.parametrize("has_reloaded_move", [True, False])
def test_refused_rename_deadlocks_reader(has_reloaded_move):
    """K942: the writer moves a directory, and later changes its mode. A process on the reader tries
    to move it back, while another reads a log that has grown. Unless `has_reloaded_move`, the
    reader has only looked up the new name. Control: the mode is unchanged."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    (writer / "staging" / "batch").mkdir(parents=True)
    (writer / "archive").mkdir()
    write_and_sync(writer / "log", b"commit1;")
    reader, _ = start_mount(cluster, "reader", "--read-only")
    os.listdir(reader / "staging" / "batch")
    (writer / "staging" / "batch").rename(writer / "archive" / "batch")
    if has_reloaded_move or IS_CONTROL:
        os.listdir(reader / "archive" / "batch")
    else:
        os.close(os.open(reader / "archive" / "batch", os.O_PATH))  # Only a lookup.
    if not IS_CONTROL:
        (writer / "archive" / "batch").chmod(0o700)
    rename = cluster.spawn_process(
        "python3", "-c", "import os, sys; print('started', flush=True); os.rename(*sys.argv[1:])",
        reader / "archive" / "batch", reader / "staging" / "batch")
    assert poll_until(lambda: "started" in rename.read_log())
    poll_until(lambda: rename.poll() is not None, 1)
    contents, read_time_s = measure_call((reader / "log").read_bytes)
    assert contents == b"commit1;"
    rename.wait(120)
    check_outcome(read_time_s < CALL_TIMEOUT_S, f"""expected the read of another file within
                  {CALL_TIMEOUT_S} s; it took {read_time_s:.1f} s, and the rename gave
                  {rename.get_last_log_line()[:40]!r}""")


@pytest.mark.parametrize("change", ["append", "chmod"])
def test_refused_rename_delays_other_opens(change):
    """K1132: the writer moves a directory and changes its mode. A process on the reader tries to
    move it back, while another keeps appending to a log on the writer and opening it on the reader.
    With `chmod`, it also changes the log's mode. Control: there is no such process."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    (writer / "staging" / "batch").mkdir(parents=True)
    (writer / "archive").mkdir()
    reader, _ = start_mount(cluster, "reader", "--read-only")
    os.listdir(reader / "staging" / "batch")
    (writer / "staging" / "batch").rename(writer / "archive" / "batch")
    os.close(os.open(reader / "archive" / "batch", os.O_PATH))
    (writer / "archive" / "batch").chmod(0o700)
    rename = cluster.spawn_process(
        "python3", "-c", "pass" if IS_CONTROL else "import os, sys; os.rename(*sys.argv[1:])",
        reader / "archive" / "batch", reader / "staging" / "batch")
    times_s = []
    while not times_s or rename.poll() is None:
        write_and_sync(writer / "log", b"x", len(times_s))
        if change == "chmod":
            (writer / "log").chmod(0o600 + len(times_s) % 2)
        times_s.append(measure_call((reader / "log").read_bytes)[1])
    check_outcome(max(times_s) < 0.5, f"expected reads within 0.5 s; one took {max(times_s):.1f} s")
