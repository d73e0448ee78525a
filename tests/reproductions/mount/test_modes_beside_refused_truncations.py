"""A reader's modes, while a process on it repeats a refused truncation."""

import collections
import errno
import os
import time

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python

NOBODY_ID = 65534
DURATION_S = 15
REFUSAL_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
print("ready", flush=True)
while True:
    try:
        os.pwrite(descriptor, b"x", 0) if sys.argv[2] == "write" else os.ftruncate(descriptor, 0)
    except OSError:
        pass
"""


def start_mounts(is_parent_renamed):
    """Return the file's paths on the writer and on the reader, and the refused process."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    write_and_sync(writer / "table", b"secret")
    reader, _ = start_mount(cluster, "parent/reader", "--read-only")
    if is_parent_renamed:
        reader = reader.parent.rename(cluster.root / "renamed") / "reader"
    process = start_python(REFUSAL_SOURCE, reader / "table", "write" if IS_CONTROL else "truncate")
    process.stdout.readline()
    return writer / "table", reader / "table", process


def read_as_nobody(path):
    os.seteuid(NOBODY_ID)
    try:
        return path.read_bytes().decode()
    except OSError as error:
        return errno.errorcode[error.errno]
    finally:
        os.seteuid(0)


@pytest.mark.parametrize("is_parent_renamed", [False, True])
def test_mode_is_enforced_beside_refused_truncations(is_parent_renamed):
    """K944: a process on a reader repeats a refused ftruncate. After each chmod 600 on the writer,
    another user reads the file on the reader. Control: it repeats a refused write."""
    writer_path, reader_path, process = start_mounts(is_parent_renamed)
    os.setgroups([])
    results, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline and results["secret"] < 3:
        writer_path.chmod(0o644)
        any(read_as_nobody(reader_path) == "secret" for _ in range(50))
        writer_path.chmod(0o600)
        for _ in range(50):
            results[result := read_as_nobody(reader_path)] += 1
            if result != "ESTALE":
                break
    check_outcome(results["secret"] == 0, f"expected no read after chmod 600; got {dict(results)}")
    if not is_parent_renamed:
        process.kill()
        process.wait()
        assert read_as_nobody(reader_path) == "EACCES"
        writer_path.chmod(0o644)
        assert read_as_nobody(reader_path) == "secret"
