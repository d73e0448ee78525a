"""What a read-only or fenced mount returns."""

import contextlib
import ctypes
import errno
import fcntl
import json
import mmap
import os
import select
import signal
import struct
import termios
import time

import pytest

from harness.command import CLEAT, run_program
from harness.files import sync_path
from harness.mount import WITHOUT_PASSTHROUGH
from testbed.aio import LIBC, AioContext
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.mounts import (
    WITHOUT_PTRACE, create_file_system, require_passthrough, start_mount, start_reader,
    write_and_sync)
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import (
    get_program, pause_processes, resume_processes, start_python, start_thread)
from testbed.timing import poll_until

SYS_SCHED_SETATTR, SCHED_DEADLINE = 314, 6


@pytest.mark.parametrize("variant", ["passthrough", "no-passthrough", "copy-file-range", "ioctl"])
def test_reader_size_lags(variant):
    """K14: sendfile and splice, and copy_file_range or FIONREAD in its variant, read what the
    writer has just appended and synced, also during an outage. An error is a correct answer.
    Control: fstat comes first."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = (start_mount(cluster, "reader", "--read-only") if variant == "copy-file-range"
                      else start_reader(cluster, variant != "no-passthrough"))
    pids = [cluster.get_pid(name) for name in CHUNKSERVERS]
    write_and_sync(writer_path / "log", b"x" * 100)
    reader, size = os.open(reader_path / "log", os.O_RDONLY), 100
    target = os.open(writer_path / "copy", os.O_WRONLY | os.O_CREAT)
    _, pipe_input = os.pipe()
    calls = {
        "sendfile": lambda offset: os.sendfile(pipe_input, reader, offset, 100),
        "splice": lambda offset: os.splice(reader, pipe_input, 100, offset),
    }
    if variant == "copy-file-range":
        calls["copy_file_range"] = lambda offset: os.copy_file_range(reader, target, 100, offset, 0)
    if variant == "ioctl":
        calls["FIONREAD"] = lambda offset: max(
            struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))[0] - offset, 0)

    def append_record():
        nonlocal size
        write_and_sync(writer_path / "log", b"x" * 100, size)
        size += 100
        if IS_CONTROL:
            os.fstat(reader)

    def reports_end(call):
        with contextlib.suppress(OSError):
            return call(size - 100) == 0
        return False

    counts = dict.fromkeys(calls, 0)
    for name, call in list(calls.items()) * 20:
        append_record()
        counts[name] += reports_end(call)
    append_record()
    pause_processes(pids)
    time.sleep(5)
    outage_results = []
    outage_call = start_thread(lambda: outage_results.append(reports_end(calls["sendfile"])))
    time.sleep(1)
    resume_processes(pids)
    outage_call.join()
    summary = (
        f"expected no false end of file in 20 calls each, got {counts}; 5 s into an outage:"
        f" {any(outage_results)}"
    )
    check_outcome(not any(counts.values()) and not any(outage_results), summary)


@pytest.mark.parametrize("variant", ["passthrough", "no-passthrough"])
def test_reader_false_end_of_file(variant):
    """K14: io_uring with O_NONBLOCK, or AIO with O_DIRECT from fcntl, reads what the writer has
    just appended and synced. Control: plain io_uring, and O_DIRECT from open."""
    cluster = start_cluster()
    create_file_system(cluster)
    program = get_program("read_after_append")
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_reader(cluster, variant != "no-passthrough")
    modes = ["uring", "aio_open_direct"] if IS_CONTROL else ["uring_nonblock", "aio_fcntl_direct"]
    counts = {
        mode: int(run_program(program, writer_path / mode, reader_path / mode, mode).stdout)
        for mode in modes
    }
    summary = f"expected no false end of file in 100 reads of synced data, got {counts}"
    check_outcome(not any(counts.values()), summary)


@pytest.mark.parametrize("variant", ["passthrough", "no-passthrough"])
def test_direct_read_misses_synced_data(variant):
    """K14: a pread with O_DIRECT follows a truncation, a write and a sync, while other threads call
    fstat. Control: no other threads."""
    cluster = start_cluster()
    create_file_system(cluster)
    program = get_program("read_after_truncation")
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_reader(cluster, variant != "no-passthrough")
    short_count, read_count = map(
        int,
        run_program(
            program, writer_path / "file", reader_path / "file", 0 if IS_CONTROL else 8
        ).stdout.split(),
    )
    summary = (
        f"expected no false end of file in {read_count} preads of synced data, got {short_count}"
    )
    check_outcome(short_count == 0, summary)


# The kernel accesses the mapping, and so reports EFAULT instead of SIGBUS.
CACHED_READ_SOURCE = """
import mmap, os, sys
descriptor, method = os.open(sys.argv[1], os.O_RDONLY), sys.argv[2]
pipe_output, pipe_input = os.pipe()
mapping, flags = None, mmap.MAP_SHARED if method == "shm" else mmap.MAP_PRIVATE
for _ in sys.stdin:
    try:
        if method == "sendfile":
            length = os.sendfile(pipe_input, descriptor, 0, 3)
        else:
            mapping = mapping or memoryview(mmap.mmap(descriptor, 4096, flags, mmap.PROT_READ))
            length = os.write(pipe_input, mapping[:3])
        print(os.read(pipe_output, length).decode() or "end")
    except OSError:
        print("fails")
"""


def read_through_client(client, timeout_s=2):
    print(file=client.stdin)
    if not select.select([client.stdout], [], [], timeout_s)[0]:
        return "waits"
    line = client.stdout.readline().strip()
    assert line in ("old", "new", "end", "fails"), line
    return line


@pytest.mark.no_control
def test_frozen_mount_serves_stale_pages():
    """K13: a mount and any children are paused or killed, and a new writer overwrites pages that
    programs have tried to load into the kernel's cache."""
    file_names = {"mmap": "mapped", "sendfile": "sent", "shm": "db-shm"}
    cluster = start_cluster()
    create_file_system(cluster)
    results = {}
    for fault in ("paused", "killed"):
        path, mount = start_mount(cluster, f"old-{fault}")
        for name in file_names.values():
            write_and_sync(path / name, b"old".ljust(4096))
        clients = {
            method: start_python(CACHED_READ_SOURCE, path / name, method)
            for method, name in file_names.items()
        }
        for client in clients.values():
            assert read_through_client(client, timeout_s=60) in ("old", "fails")
        with open(f"/proc/{mount.pid}/task/{mount.pid}/children") as children:
            pids = [*map(int, children.read().split()), mount.pid]
        pause_processes(pids)
        try:
            for pid in pids if fault == "killed" else []:
                os.kill(pid, signal.SIGKILL)
            new_path, _ = start_mount(cluster, f"new-{fault}")
            for name in file_names.values():
                write_and_sync(new_path / name, b"new")
            results[fault] = {
                method: read_through_client(client) for method, client in clients.items()
            }
        finally:
            resume_processes(pids if fault == "paused" else [])
    summary = f"expected new bytes, a wait or a failure, got {results}"
    check_outcome(all("old" not in values.values() for values in results.values()), summary)


def test_forced_unmount_serves_stale_pages():
    """K13: `umount -f` aborts a mount with a mapped page, which a new writer overwrites. Control:
    the mount is killed."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "old")
    write_and_sync(path / "table", b"old".ljust(4096))
    client = start_python(CACHED_READ_SOURCE, path / "table", "mmap")
    assert read_through_client(client, timeout_s=60) in ("old", "fails")
    if IS_CONTROL:
        mount.kill()
    else:
        run_program("umount", "-f", path, check=False)
    mount.wait(40)
    write_and_sync(start_mount(cluster, "new")[0] / "table", b"new")
    result = read_through_client(client)
    check_outcome(result != "old", f"expected new bytes or a failure, got {result}")


def test_reader_resolves_old_parent():
    """K72: the writer moves a directory that a reader holds open, and the reader opens `../label`.
    Control: it looks up the new path first."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    for parent in ("old", "new"):
        (writer_path / parent).mkdir()
        (writer_path / parent / "label").write_text(parent)
    (writer_path / "old/segments").mkdir()
    run_program("sync", "-f", writer_path)
    directory = os.open(reader_path / "old/segments", os.O_RDONLY)
    os.rename(writer_path / "old/segments", writer_path / "new/segments")
    run_program("sync", "-f", writer_path)
    time.sleep(5)
    if IS_CONTROL:
        os.stat(reader_path / "new/segments")
    try:
        result = os.read(os.open("../label", os.O_RDONLY, dir_fd=directory), 16).decode()
    except OSError as error:
        result = errno.errorcode[error.errno]
    summary = f"expected ../label to give 'new' or an error 5 s after the rename, got {result!r}"
    check_outcome(result != "old", summary)


STAT_SOURCE = """
import os, sys
while True:
    for path in sys.argv[1:]:
        os.path.exists(path)
"""


PERMISSION_SOURCE = """
import os, sys
os.chdir(sys.argv[2])
descriptor, wrong_count = os.open(sys.argv[1], os.O_RDONLY), 0
os.fchown(descriptor, 65534, 65534)
os.setgid(65534); os.setuid(65534)
for is_allowed in [True, False] * 300:
    os.fchmod(descriptor, 0o700 if is_allowed else 0)
    os.fsync(descriptor)
    wrong_count += os.access(sys.argv[3], os.R_OK) != is_allowed
print(wrong_count)
"""


def start_unreachable_reader(cluster):
    """Return the mount point of a reader that knows it only by an earlier path."""
    path, _ = start_mount(cluster, "parent/reader", "--read-only")
    return path.parent.rename(cluster.root / "renamed") / "reader"


@pytest.mark.parametrize("variant", ["root", "directory", "file"])
def test_reader_checks_stale_permissions(variant):
    """K190: the writer changes and syncs a mode, and a reader tests its access while others
    call stat. Control: no other processes."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    (writer_path / "directory").mkdir()
    write_and_sync(writer_path / "file", b"row")
    name = "." if variant == "root" else variant
    for _ in range(0 if IS_CONTROL else 3):
        start_python(STAT_SOURCE, reader_path / name)
    arguments = (reader_path, name) if variant == "file" else (reader_path / name, ".")
    wrong_count = int(start_python(PERMISSION_SOURCE, writer_path / name, *arguments).stdout.read())
    check_outcome(wrong_count == 0, f"expected no wrong result in 600 changes, got {wrong_count}")


def test_reader_resolves_old_parent_beside_lookup():
    """K190: the writer moves a directory, and a reader opens `../label` from it while other
    processes look up its paths. Control: they look up the parents."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    parents, results = ["first", "second"], []
    for parent in parents:
        (writer_path / parent).mkdir()
        (writer_path / parent / "label").write_text(parent)
    (writer_path / "first/batch").mkdir()
    writer_directory = os.open(writer_path / "first/batch", os.O_RDONLY)
    os.fsync(writer_directory)
    directory = os.open(reader_path / "first/batch", os.O_RDONLY)
    for _ in range(3):
        start_python(
            STAT_SOURCE, *(reader_path / name / ("" if IS_CONTROL else "batch") for name in parents)
        )
    for _ in range(1000):
        parents.reverse()
        os.rename(writer_path / parents[1] / "batch", writer_path / parents[0] / "batch")
        os.fsync(writer_directory)
        with contextlib.suppress(OSError):
            with open(os.open("../label", os.O_RDONLY, dir_fd=directory)) as file:
                results.append(file.read() == parents[0])
    assert results, "every open has failed"
    summary = f"expected no old parent in {len(results)} opens, got {results.count(False)}"
    check_outcome(all(results), summary)


VECTORED_WRITE_SOURCE = """
import errno, os, sys
descriptor, buffer_count = os.open(sys.argv[1], os.O_WRONLY | os.O_DSYNC), int(sys.argv[2])
print("started")
for version in range(1_000_000):
    buffers = [bytes([version % 255 + 1]) * (16384 // buffer_count)] * buffer_count
    try:
        assert os.pwritev(descriptor, buffers, 0) == 16384
    except OSError as error:
        assert error.errno == errno.EINVAL and buffer_count > 128
"""


def try_lock(path):
    with contextlib.suppress(OSError):
        fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


def test_vectored_write_tears_page():
    """K15: pwritev writes one page from 512 buffers while a reader reads it. The call may fail
    with EINVAL. Control: 128 buffers."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    write_and_sync(writer_path / "page", b"x" * 16384)
    writer = start_python(VECTORED_WRITE_SOURCE, writer_path / "page", 128 if IS_CONTROL else 512)
    writer.stdout.readline()
    reader = os.open(reader_path / "page", os.O_RDONLY)
    torn_count = sum(len(set(os.pread(reader, 16384, 0))) > 1 for _ in range(2000))
    assert writer.poll() is None, "pwritev failed"
    check_outcome(torn_count == 0, f"expected 0 torn pages in 2000 reads, got {torn_count}")


@pytest.mark.parametrize("fault", ["paused", "killed"])
def test_stopped_mount_reports_end_of_file(fault):
    """K13: a new mount appends to a log, and sendfile starts at its old end on a paused or killed
    mount. Control: the old mount keeps running."""
    cluster = start_cluster()
    create_file_system(cluster)
    path, mount = start_mount(cluster, "old")
    write_and_sync(path / "log", b"")
    client = start_python(CACHED_READ_SOURCE, path / "log", "sendfile")
    assert read_through_client(client, timeout_s=60) == "end"
    if not IS_CONTROL:
        mount.send_signal(signal.SIGSTOP if fault == "paused" else signal.SIGKILL)
    write_and_sync(start_mount(cluster, "new")[0] / "log", b"new")
    check_outcome(poll_until(lambda: read_through_client(client) != "end", 2),
                  "expected new bytes, a wait or a failure, got the end of the file")


def test_directory_lock_is_local():
    """K15: two mounts lock one directory. Control: a file."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    (writer_path / "directory").mkdir()
    write_and_sync(writer_path / "file", b"x")
    holder_count = sum(
        try_lock(path / ("file" if IS_CONTROL else "directory"))
        for path in (writer_path, reader_path)
    )
    check_outcome(holder_count == 1, f"expected 1 holder of an exclusive lock, got {holder_count}")


def list_read_errors(descriptor, read_count):
    """Read the second page repeatedly, through libc because Python would hide EINTR."""
    page = (ctypes.c_char * 4096).from_buffer(mmap.mmap(-1, 4096))
    return [errno.errorcode[ctypes.get_errno()] for _ in range(read_count)
            if LIBC.pread(descriptor, page, 4096, ctypes.c_long(4096)) < 0]


TRUNCATION_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_DSYNC)
print("started")
for _ in range(1_000_000):
    os.ftruncate(descriptor, 4096)
    os.fsync(descriptor)
    os.pwrite(descriptor, b"x" * 4096, 4096)
"""


@pytest.mark.parametrize("variant", ["passthrough", "no-passthrough"])
def test_direct_read_fails_beside_truncation(variant):
    """K73: a reader uses O_DIRECT on a page that the writer truncates and appends again. Control:
    no O_DIRECT."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_reader(cluster, variant != "no-passthrough")
    write_and_sync(writer_path / "table", b"x" * 8192)
    start_python(TRUNCATION_SOURCE, writer_path / "table").stdout.readline()
    reader = os.open(reader_path / "table", os.O_RDONLY | (0 if IS_CONTROL else os.O_DIRECT))
    errors = list_read_errors(reader, read_count=2000)
    summary = f"expected no error in 2000 preads, got {len(errors)} {sorted(set(errors))}"
    check_outcome(not errors, summary)


@pytest.mark.parametrize("variant", ["passthrough", "no-passthrough"])
def test_reader_fails_after_clearing_direct_flag(variant):
    """K178: fcntl clears O_DIRECT of a reader's descriptor. Control: it keeps the flag."""
    cluster = start_cluster()
    create_file_system(cluster)
    write_and_sync(start_mount(cluster, "writer")[0] / "table", b"x" * 8192)
    reader_path, _ = start_reader(cluster, variant != "no-passthrough")
    reader = os.open(reader_path / "table", os.O_RDONLY | os.O_DIRECT)
    fcntl.fcntl(reader, fcntl.F_SETFL, os.O_DIRECT if IS_CONTROL else 0)
    result = get_result(lambda: len(os.pread(reader, 4096, 0)))
    check_outcome(result == 4096, f"expected a read of 4096 bytes, got {result}")


RENAME_SOURCE = """
import os, sys
os.chdir(sys.argv[1])
print("started")
for version in range(200_000):
    descriptor = os.open("next", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    os.write(descriptor, b"%d" % version)
    os.close(descriptor)
    if sys.argv[2] == "True":
        os.link("current", f"version{version}")
    os.rename("next", "current")
"""


def test_replaced_name_gives_estale():
    """K73: a reader opens a name onto which the writer keeps renaming files. Control: each replaced
    file keeps another link."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    write_and_sync(writer_path / "current", b"0")
    start_python(RENAME_SOURCE, writer_path, IS_CONTROL).stdout.readline()
    errors = []
    for _ in range(3000):
        try:
            os.close(os.open(reader_path / "current", os.O_RDONLY))
        except OSError as error:
            errors.append(errno.errorcode[error.errno])
    summary = (
        "expected no error in 3000 opens of a name that always exists, got"
        f" {len(errors)} {sorted(set(errors))}"
    )
    check_outcome(not errors, summary)


def read_with_aio(descriptor, length, offset):
    context = AioContext(capacity=1)
    context.submit_read(descriptor, length, offset)
    return context.wait_for_result()


def get_result(call):
    try:
        return call()
    except OSError as error:
        return errno.errorcode[error.errno]


@pytest.mark.parametrize("variant", ["reads", "exit-status"])
def test_fenced_mount_reports_end_of_file(variant):
    """K106: a new mount appends to a log, and the fenced one reads at the old end. With
    `exit-status`, the fenced one is idle and gets SIGTERM. Control: pread; a stat before the
    signal."""
    cluster = start_cluster()
    create_file_system(cluster)
    old_path, old_mount = start_mount(cluster, "old")
    write_and_sync(old_path / "log", b"a" * 8192)
    if variant == "exit-status":
        time.sleep(1)
        start_mount(cluster, "new")
        if IS_CONTROL:
            get_result(lambda: os.stat(old_path / "log"))
        old_mount.terminate()
        summary = f"expected exit status 1, got {old_mount.wait(40)}"
        check_outcome(old_mount.returncode == 1, summary)
        log_step(summary)
        return
    buffered, direct = os.open(old_path / "log", os.O_RDONLY), os.open(
        old_path / "log", os.O_RDONLY | os.O_DIRECT
    )
    copy = os.open(old_path / "copy", os.O_WRONLY | os.O_CREAT)
    new_path, _ = start_mount(cluster, "new")
    write_and_sync(new_path / "log", b"b" * 8192, 8192)
    time.sleep(2)
    calls = {"pread": lambda: len(os.pread(buffered, 8192, 8192))}
    if not IS_CONTROL:
        calls |= {
            "sendfile": lambda: os.sendfile(os.memfd_create("output"), buffered, 8192, 8192),
            "direct AIO": lambda: read_with_aio(direct, 8192, 8192),
            "copy_file_range": lambda: os.copy_file_range(buffered, copy, 8192, 8192, 0),
        }
    results = {name: get_result(call) for name, call in calls.items()}
    summary = f"expected EIO from each read of the fenced mount, got {results}"
    check_outcome(set(results.values()) == {"EIO"}, summary)


FOLLOW_SIZE_SOURCE = """
import contextlib, os, sys
while True:
    with contextlib.suppress(OSError), open(sys.argv[1], "rb", buffering=0) as file:
        while True:
            os.fstat(file.fileno())
"""


def test_truncate_and_unlink_crashes_reader():
    """K192: the writer truncates and deletes a file, while a reader calls fstat on its descriptor.
    Control: it deletes the file without a truncation."""
    max_deletion_count = 500
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, reader_mount = start_mount(cluster, "reader", "--read-only")
    start_python(FOLLOW_SIZE_SOURCE, reader_path / "table")
    deletion_count = 0
    while deletion_count < max_deletion_count and reader_mount.poll() is None:
        write_and_sync(writer_path / "table", b"x" * 8192)
        time.sleep(0.02)
        if not IS_CONTROL:
            os.truncate(writer_path / "table", 0)
        time.sleep(0.0003 * (deletion_count % 10))
        os.unlink(writer_path / "table")
        deletion_count += 1
    check_outcome(
        reader_mount.poll() is None,
        f"expected the read-only mount to keep running; its exit status is {reader_mount.poll()}"
        f" after {deletion_count} deletions",
    )


LAUNCHERS = {"private-root": ["setpriv", "--bounding-set=-all,+sys_admin"],
             "ignored-sigchld": ["env", "--ignore-signal=CHLD", *WITHOUT_PASSTHROUGH],
             "private-root-no-ptrace": ["setpriv", "--bounding-set=-all,+sys_admin",
                                        *WITHOUT_PASSTHROUGH],
             "renamed-parent-no-passthrough": WITHOUT_PASSTHROUGH}


@pytest.mark.parametrize("variant", [*LAUNCHERS, "renamed-parent"])
def test_reader_cannot_reload_attributes(variant):
    """K73: O_DIRECT reads beside truncations, if the mount may not search the root of mode
    0700, has inherited an ignored SIGCHLD, or its mount point has moved. Control: none of these."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    os.chown(writer_path, 1234, 1234)
    writer_path.chmod(0o700)
    reader_path = cluster.root / "parent" / "reader"
    reader_path.mkdir(parents=True)
    launcher = [] if IS_CONTROL else LAUNCHERS.get(variant, [])
    mount = cluster.spawn_process(*launcher, CLEAT, "mount", "db", reader_path, "--read-only")
    mount.wait_until_ready(lambda: " ready\n" in mount.read_log())
    if variant in ("private-root", "renamed-parent"):
        require_passthrough(mount)
    if variant.startswith("renamed-parent") and not IS_CONTROL:
        reader_path = reader_path.parent.rename(cluster.root / "renamed") / "reader"
    write_and_sync(writer_path / "table", b"x" * 8192)
    start_python(TRUNCATION_SOURCE, writer_path / "table").stdout.readline()
    descriptor = os.open(reader_path / "table", os.O_RDONLY | os.O_DIRECT)
    errors = list_read_errors(descriptor, read_count=1000)
    check_outcome(
        not errors, f"expected no error in 1000 preads, got {len(errors)} {sorted(set(errors))}")


ATTRIBUTE_CHANGE_SOURCE = """
import collections, errno, json, os, sys
writer, reader = (os.open(path, os.O_RDONLY) for path in sys.argv[1:3])
output, source = os.open("file", os.O_WRONLY, dir_fd=writer), os.open("file", 0, dir_fd=reader)
os.fchown(output, 65534, 65534)
os.setgid(65534); os.setuid(65534)

def read_value():
    if sys.argv[3] == "size":
        return os.lseek(source, 0, os.SEEK_END)
    try:
        os.close(os.open(f"/proc/self/fd/{source}", os.O_RDONLY))  # Without a lookup.
        return 0o400
    except PermissionError:
        return 0o200

results = collections.Counter()
for value in [0o400, 0o200] * 150:
    if sys.argv[3] == "size":
        os.ftruncate(output, value)
    else:
        os.fchmod(output, value)
        os.write(output, b"row")  # A size notification makes the kernel discard a reply.
    os.fsync(output)
    for _ in range(10):
        try:
            results["correct" if read_value() == value else "wrong"] += 1
            break
        except OSError as error:
            assert error.errno == errno.ESTALE
print(json.dumps(results))
"""


@pytest.mark.parametrize("attribute", ["mode", "size"])
def test_unreachable_reader_uses_stale_attributes(attribute):
    """K73: the writer changes and syncs an attribute, and a reader whose mount point has moved uses
    it while others call stat. A call is repeated after ESTALE. Control: no other processes."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path = start_unreachable_reader(cluster)
    write_and_sync(writer_path / "file", b"row")
    for _ in range(0 if IS_CONTROL else 3):
        start_python(STAT_SOURCE, reader_path / "file")
    results = json.load(
        start_python(ATTRIBUTE_CHANGE_SOURCE, writer_path, reader_path, attribute).stdout)
    check_outcome(results == {"correct": 300}, f"expected 300 correct results, got {results}")


def test_unreachable_reader_discards_new_mode():
    """K73: a size notification overlaps the access check of a reader whose mount point has moved.
    A short outage orders them. Control: the file does not grow."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path = start_unreachable_reader(cluster)
    pids = [cluster.get_pid(name) for name in CHUNKSERVERS]
    write_and_sync(writer_path / "file", b"x")
    path = f"/proc/self/fd/{os.open(reader_path / 'file', os.O_RDONLY)}"
    expected, results = [True, False] * 5, []
    for size, is_executable in enumerate(expected, 1):
        (writer_path / "file").chmod(0o700 if is_executable else 0o600)
        write_and_sync(writer_path / "file", b"x", 0 if IS_CONTROL else size)
        pause_processes(pids)
        time.sleep(0.1)
        check = start_thread(lambda: results.append(os.access(path, os.X_OK)))
        time.sleep(0.05)
        resume_processes(pids)
        check.join()
    check_outcome(results == expected, f"expected {expected}, got {results}")


@pytest.mark.parametrize("is_hidden", [False, True])
def test_starved_thread_gets_stale_size(is_hidden):
    """K73: on a reader whose mount point has moved, a thread does not run for 3 s after the reply
    to its SEEK_END, while the truncated file grows. SCHED_DEADLINE defers a thread that wakes after
    its deadline to its next period. K881: the mount's /proc hides that thread, which may then get
    ESTALE. Control: the default policy."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    write_and_sync(writer_path / "file", b"x" * 1000)
    reader_path, reader = start_mount(cluster, "parent/reader", "--read-only",
                                      launcher=WITHOUT_PTRACE if is_hidden else [])
    if is_hidden:
        run_program("mount", "-o", "remount,hidepid=ptraceable", "/proc")  # That of the sandbox.
    descriptor = os.open(reader_path / "file", os.O_RDONLY)
    assert os.lseek(descriptor, 0, os.SEEK_END) == 1000
    reader_path.parent.rename(cluster.root / "renamed")
    os.truncate(writer_path / "file", 10)
    sync_path(writer_path / "file")
    pause_processes([reader.pid])

    def resume_and_append():
        time.sleep(0.5)
        resume_processes([reader.pid])
        time.sleep(0.5)
        write_and_sync(writer_path / "file", b"x" * 10, 10)

    start_thread(resume_and_append)
    # struct sched_attr: a runtime of 10 ms, a deadline of 100 ms, and a period of 4 s.
    attributes = struct.pack("IIQiIQQQ", 48, SCHED_DEADLINE, 0, 0, 0, 10**7, 10**8, 4 * 10**9)
    if not IS_CONTROL and LIBC.syscall(SYS_SCHED_SETATTR, 0, attributes, 0) != 0:
        pytest.skip("needs SCHED_DEADLINE, and so an affinity to all CPUs")
    try:
        size = os.lseek(descriptor, 0, os.SEEK_END)
    except OSError as error:
        assert is_hidden and error.errno == errno.ESTALE
        return
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    check_outcome(size in (10, 20), f"expected a size of 10 or 20, got {size}")


@pytest.mark.no_control
def test_unreachable_reader_follows_moved_directory():
    """K73: a reader whose mount point has moved opens `../label` from a directory that the writer
    moves, while other processes look up its paths."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path = start_unreachable_reader(cluster)
    parents = ["first", "second"]
    for parent in parents:
        (writer_path / parent).mkdir()
        (writer_path / parent / "label").write_text(parent)
    (writer_path / "first/batch").mkdir()
    run_program("sync", "-f", writer_path)
    directory = os.open(reader_path / "first/batch", os.O_RDONLY)
    for _ in range(3):
        start_python(STAT_SOURCE, *(reader_path / name / "batch" for name in parents))
    for _ in range(5):
        parents.reverse()
        os.rename(writer_path / parents[1] / "batch", writer_path / parents[0] / "batch")
        run_program("sync", "-f", writer_path)
        assert os.listdir(reader_path / parents[0] / "batch") == []
        label = os.read(os.open("../label", os.O_RDONLY, dir_fd=directory), 16).decode()
        check_outcome(label == parents[0], f"expected the label {parents[0]!r}, got {label!r}")


READ_OWN_FILE_SOURCE = """
import pathlib, sys
path = pathlib.Path(sys.argv[1])
print("started")
print(sum(path.read_text() != path.name for _ in range(int(sys.argv[2]))))
"""


@pytest.mark.no_control
def test_passthrough_separates_callers_without_thread_ids():
    """K14: callers outside a reader's PID namespace open different files at once, and some are
    killed meanwhile."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    reader_path, _ = start_reader(cluster, launcher=["unshare", "--pid", "--kill-child"])
    for index in range(7):
        write_and_sync(writer_path / str(index), b"%d" % index)
    clients = [start_python(READ_OWN_FILE_SOURCE, reader_path / str(index), 500)
               for index in range(6)]
    for _ in range(30):
        victim = start_python(READ_OWN_FILE_SOURCE, reader_path / "6", 10**9)
        victim.stdout.readline()
        time.sleep(0.01)
        victim.kill()
    wrong_counts = [int(client.stdout.read().split()[1]) for client in clients]
    check_outcome(not any(wrong_counts), f"expected no other file's bytes, got {wrong_counts}")


def test_reader_keeps_forgotten_inodes():
    """K274: a reader calls stat on 100 directories at a time. The writer then renames their parent,
    so that the reader's kernel forgets them. Control: stat on the parent."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer", "--ignore-syncfs")
    # Freed large buffers would otherwise stay in the heap and hide a leak, as would a new dump.
    reader_path, reader = start_mount(cluster, "reader", "--read-only",
                                      launcher=["env", "MALLOC_MMAP_THRESHOLD_=16384"])
    names, sizes_kib = [f"{index:0255}" for index in range(100)], []
    for parent in names[:60]:
        for name in names:
            (writer_path / parent / name).mkdir(parents=True)
        sync_path(writer_path / parent)
        reader_path.stat()
    for index, parent in enumerate(names[:60]):
        for name in names:
            os.stat(reader_path / parent / ("" if IS_CONTROL else name))
        (writer_path / parent).rename(writer_path / str(index))
        sync_path(writer_path)
        assert not (reader_path / parent).exists()
        with open(f"/proc/{reader.pid}/status") as status:
            sizes_kib.append(int(status.read().partition("RssAnon:")[2].split()[0]))
    growth_kib = sizes_kib[-1] - sizes_kib[9]
    check_outcome(growth_kib < 1000,
                  f"expected under 1,000 KiB for 5,000 directories, got {growth_kib}")


def test_truncation_hangs_busy_reader():
    """K254: the writer truncates a file while 1,500 threads call fstat on a reader.
    Control: 900 threads."""
    cluster = start_cluster()
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    for name in ("table", "other"):
        write_and_sync(writer_path / name, b"x" * 100)
    reader_path, reader = start_mount(cluster, "reader", "--read-only")
    program = get_program("stat_in_threads")
    load = cluster.spawn_process(program, reader_path / "table", 900 if IS_CONTROL else 1500)
    load.wait_until_ready(lambda: "started" in load.read_log())
    for truncation_count in range(1, 11):
        os.truncate(writer_path / "table", 100 - truncation_count)
        sync_path(writer_path / "table")
        time.sleep(0.5)
        probe = cluster.spawn_process("cat", reader_path / "other")
        check_outcome(poll_until(lambda: probe.poll() == 0, 45),
                      f"expected cat of another file to succeed within 45 s after truncation"
                      f" {truncation_count}; last log line: {reader.get_last_log_line()}")
