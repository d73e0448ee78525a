"""A reader's modes, while a process on it repeats a refused truncation."""

import collections
import errno
import fcntl
import os
import signal
import time
from pathlib import Path

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, resume_processes, start_python
from testbed.timing import poll_until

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
TRUNCATION_SOURCE = "import os, sys; os.truncate(sys.argv[1], 0)"
# SCHED_DEADLINE defers a thread that wakes after its deadline of 0.1 s to its next period of 4 s.
STARVED_CALLER_SOURCE = f"""
import contextlib, ctypes, os, struct, sys
descriptor = os.open(sys.argv[1], os.O_PATH)
print("opened")
input()
with contextlib.suppress(OSError):
    os.fstat(descriptor)  # After its ESTALE, the next reply to this thread is the reload.
print("ready")
input()
attributes = struct.pack("IIQiIQQQ", 48, 6, 0, 0, 0, 10**7, 10**8, 4 * 10**9)
if ctypes.CDLL(None).syscall(314, 0, attributes, 0) != 0:
    sys.exit(print("unsupported"))
os.setresuid({NOBODY_ID}, {NOBODY_ID}, {NOBODY_ID})
path, is_permitted = f"/proc/self/fd/{{descriptor}}", False
with contextlib.suppress(OSError):
    is_permitted = os.access(path, os.R_OK) if sys.argv[2] == "access" else os.open(path, 0) >= 0
print("permitted" if is_permitted else "refused")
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


@pytest.mark.parametrize("call", ["open", "access"])
def test_first_truncation_discards_new_mode(call):
    """K944: on a reader whose mount point has moved, a truncate(2) has passed its access check, and
    waits for a lease. After a chmod 600, another user's call gets the new mode, but does not run
    until that truncation has begun. Control: the lease is kept."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    write_and_sync(writer / "table", b"secret")
    reader, mount = start_mount(cluster, "parent/reader", "--read-only")
    path = reader.parent.rename(cluster.root / "renamed") / "reader/table"
    with pytest.raises(OSError, match=os.strerror(errno.EOPNOTSUPP)):
        os.getxattr(path, "user.name")  # After ENOSYS, the kernel would send no further request.
    caller = start_python(STARVED_CALLER_SOURCE, path, call)
    assert caller.stdout.readline() == "opened\n"
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    lease = os.open(path, os.O_RDONLY)
    fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    start_python(TRUNCATION_SOURCE, path)
    assert poll_until(lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) == fcntl.F_UNLCK)
    (writer / "table").chmod(0o600)
    caller.stdin.write("\n")
    assert caller.stdout.readline() == "ready\n"
    pause_processes([mount.pid])
    caller.stdin.write("\n")
    wchan = Path(f"/proc/{caller.pid}/wchan")

    def is_waiting():
        return caller.poll() is None and wchan.read_text() == "request_wait_answer"

    assert poll_until(lambda: is_waiting() or caller.poll() is not None)
    time.sleep(0.2)  # Beyond the caller's deadline.
    resume_processes([mount.pid])
    assert poll_until(lambda: not is_waiting())
    pause_processes([mount.pid])
    if not IS_CONTROL:
        fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    assert poll_until(lambda: is_waiting() or caller.poll() is not None)
    resume_processes([mount.pid])
    result = caller.stdout.readline().strip()
    if result == "unsupported":
        pytest.skip("needs SCHED_DEADLINE, and so an affinity to all CPUs")
    check_outcome(result == "refused", f"expected a refusal of {call}(2); it was {result}")
