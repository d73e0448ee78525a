"""Calls on a read-only mount that span its promotion."""

import concurrent.futures
import errno
import os
import subprocess
import time

import pytest

from harness.files import open_descriptor
from harness.mount import WITHOUT_PASSTHROUGH
from testbed.cluster import start_cluster
from testbed.mounts import (create_file_system, prepare_promotion, start_mount, start_reader,
                            write_and_sync)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.page_faults import AbsentPage
from testbed.processes import get_program
from testbed.timing import poll_until

FILE_COUNT, ROUND_COUNT = 128, 15


def try_append(descriptor, data):
    """Return the number of written bytes, which is 0 after EROFS."""
    try:
        return os.pwritev(descriptor, [data], 0, os.RWF_APPEND)
    except OSError as error:
        assert error.errno == errno.EROFS
        return 0


@pytest.mark.parametrize("has_passthrough, open_flags, call_flags", [
    (True, os.O_APPEND, 0), (False, os.O_APPEND, 0), (False, 0, os.RWF_APPEND)])
def test_append_across_promotion_overwrites_synced_record(has_passthrough, open_flags, call_flags):
    """K810: an append on a reader waits in a page fault while the writer appends a synced
    record and the reader is promoted. No write was refused before. Control: the write starts after
    the promotion, and waits in the same page fault."""
    def start_append():
        append = pool.submit(os.pwritev, standby_descriptor, [memoryview(page.buffer)[:8]], 0,
                             call_flags)
        page.wait_for_fault()
        return append

    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    primary_descriptor = os.open(writer_path / "log",
                                 os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
    os.write(primary_descriptor, b"commit1;")
    reader_path, _ = start_reader(cluster, has_passthrough)
    promote_mount = prepare_promotion(reader_path)
    standby_descriptor = os.open(reader_path / "log", os.O_WRONLY | open_flags)
    other_descriptors = [os.open(path / "other", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
                         for path in (writer_path, reader_path)]
    page, pool = AbsentPage(), concurrent.futures.ThreadPoolExecutor()
    append = None if IS_CONTROL else start_append()
    os.write(primary_descriptor, b"commit2;")
    os.write(other_descriptors[0], b"commit1;")
    promote_mount()
    os.write(other_descriptors[1], b"commit2;")
    assert (reader_path / "other").read_bytes() == b"commit1;commit2;"
    append = append or start_append()
    page.load_data(b"commit3;")
    expected = b"commit1;commit2;" + (b"" if append.exception() else b"commit3;")
    contents = (reader_path / "log").read_bytes()
    check_outcome(contents == expected, f"expected {expected!r}; the file has {contents!r}")
    assert poll_until(lambda: try_append(standby_descriptor, b"commit4;"))
    assert (reader_path / "log").read_bytes() == expected + b"commit4;"


def test_promoted_mount_frees_file_that_grew_while_open():
    """K810: the promotion looks such a file up by a hidden name, which must not keep it."""
    def count_used_blocks():
        usage = os.statvfs(reader_path)
        return usage.f_blocks - usage.f_bfree

    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    (writer_path / "log").touch()
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    with open_descriptor(reader_path / "log", os.O_WRONLY):
        write_and_sync(writer_path / "log", b"commit1;")
        cluster.run("promote", reader_path)
    assert count_used_blocks() > 0
    (reader_path / "log").unlink()
    assert poll_until(lambda: count_used_blocks() == 0)


def find_lost_bytes(method, launcher=()):
    """Fail over up to ROUND_COUNT times, and describe the files of the first round with a loss."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, writer = start_mount(cluster, "writer")
    write_and_sync(writer_path / "table", b"page")
    for round_index in range(ROUND_COUNT):
        name = f"round{round_index}"
        (writer_path / name).mkdir()
        reader_path, reader = start_mount(cluster, name, "--read-only", launcher=launcher)
        table_descriptor = os.open(reader_path / "table", os.O_RDWR)
        load = subprocess.Popen(
            [get_program("write_beside_promotion"), writer_path / name, reader_path / name,
             str(FILE_COUNT), method],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert load.stdout.readline() == "ready\n"
        if not IS_CONTROL:
            load.stdin.close()
        time.sleep(0.2)
        cluster.run("promote", reader_path)
        load.stdin.close()
        acknowledged_counts = [int(line) for line in load.stdout]
        assert load.wait() == 0
        os.close(table_descriptor)
        losses = []
        for index, count in enumerate(acknowledged_counts):
            contents = (reader_path / name / f"log{index}").read_bytes()[:count]
            if contents != b"P" * count:
                losses.append(f"{name}/log{index} starts with {contents!r}, not {count} of b'P'")
        if losses:
            return losses
        writer.kill()
        writer_path, writer = reader_path, reader
    return []


def test_retried_append_overwrites_synced_bytes():
    """K810: a standby repeats O_APPEND writes until its mount is promoted, while the primary
    appends with O_SYNC. No file shrinks. Control: the standby starts after the promotion."""
    losses = find_lost_bytes("append")
    check_outcome(not losses, f"expected every acknowledged byte after the promotion; {losses}")


def test_refused_direct_write_truncates_file_after_promotion():
    """K811: a standby without passthrough repeats O_DIRECT writes at offset 1 MiB until its mount
    is promoted, while the primary appends with O_SYNC below that offset. Control: the standby
    starts after the promotion."""
    losses = find_lost_bytes("direct", launcher=WITHOUT_PASSTHROUGH)
    check_outcome(not losses, f"expected every acknowledged byte after the promotion; {losses}")
