"""Changes that a reader refuses with EROFS, beside reloads of its kernel's attributes."""

import os
import subprocess
import time
from pathlib import Path

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import measure_call

OTHER_USER_ID = 1234
APPENDER_SOURCE = """
import errno, os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print("started")
if sys.argv[2] == "wait":
    input()
while True:
    try:
        eval(sys.argv[3])
        break
    except OSError as error:
        assert error.errno == errno.EROFS, error
"""
CHANGES = {"write": "os.write(descriptor, b'new')", "truncate": "os.ftruncate(descriptor, 0)"}


def start_appender(path, change="write"):
    """Open `path`, and repeat one change until it succeeds. The control first waits for a line."""
    appender = start_python(APPENDER_SOURCE, path, "wait" if IS_CONTROL else "retry",
                            CHANGES[change])
    assert appender.stdout.readline() == "started\n"
    return appender


def test_retried_append_lands_at_stale_size_after_promotion():
    """K721: programs on a reader each repeat an append until it no longer gets EROFS. The writer
    truncates their files, a stat on the reader shows that, and the reader is promoted. Control: the
    programs start their attempts after the promotion."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    path, _ = start_mount(cluster, "reader", "--read-only")
    appenders = {}
    for name in (f"log-{index}" for index in range(4)):
        write_and_sync(writer_path / name, b"old" * 1000)
        appenders[name] = start_appender(path / name)
        time.sleep(0.1)
        os.truncate(writer_path / name, 3)
        assert (path / name).stat().st_size == 3
    cluster.run("promote", path)
    for appender in appenders.values():
        appender.communicate("\n" if IS_CONTROL else None, 30)
        assert appender.returncode == 0
    successor_path, _ = start_mount(cluster, "successor")
    contents = [(successor_path / name).read_bytes() for name in appenders]
    check_outcome(set(contents) == {b"oldnew"},
                  "expected b'oldnew' in each file; got " + ", ".join(
                      f"{len(data)} bytes with {data.count(0)} zeros" for data in contents))


@pytest.mark.parametrize("change", CHANGES)
def test_reader_keeps_revoked_mode_beside_refused_writes(change):
    """K721: a program on a reader repeats a write that fails with EROFS. The writer changes the
    file's mode from 644 to 600, and another user then opens it on the reader. Control: the program
    only keeps the file open."""
    round_count = 10
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    path, _ = start_mount(cluster, "reader", "--read-only")
    write_and_sync(writer_path / "table", b"secret")
    appender = start_appender(path / "table", change)

    def read_as_other_user(mode: int) -> bytes:
        (writer_path / "table").chmod(mode)
        return subprocess.run(["cat", path / "table"], user=OTHER_USER_ID, group=OTHER_USER_ID,
                              extra_groups=[], capture_output=True).stdout

    results = [(read_as_other_user(0o600), read_as_other_user(0o644)) for _ in range(round_count)]
    assert appender.poll() is None
    assert change != "write" or all(granted == b"secret" for _, granted in results), results
    leak_count = sum(revoked == b"secret" for revoked, _ in results)
    check_outcome(leak_count == 0,
                  f"expected user {OTHER_USER_ID} never to read root's file with mode 600; it did "
                  f"in {leak_count} of {round_count} rounds")


def test_refused_link_deadlocks_reader():
    """K730: the writer changes the mode of a file that a reader has looked up. A user then tries to
    link it into the reader's root directory, and another file is read. Control: the mode stays."""
    max_latency_s = 10
    if Path("/proc/sys/fs/protected_hardlinks").read_text().strip() != "1":
        pytest.skip("needs fs.protected_hardlinks = 1, which is Debian's default")
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    path, _ = start_mount(cluster, "reader", "--read-only")
    for name in ("table", "other"):
        write_and_sync(writer_path / name, b"rows")
    (path / "table").stat()
    if not IS_CONTROL:
        (writer_path / "table").chmod(0o640)
    cluster.spawn_process("link", path / "table", path / "link")
    time.sleep(1)
    data, latency_s = measure_call((path / "other").read_bytes)
    assert data == b"rows"
    check_outcome(latency_s < max_latency_s,
                  f"expected to read another file within {max_latency_s} s; it took "
                  f"{latency_s:.1f} s")
