"""Mounts on Debian 12's default kernel, Linux 6.1, in a guest. The cluster runs on the host."""

import errno
import os
import shlex
import shutil
import tempfile
from pathlib import Path

import pytest

from harness.command import BUILD_DIRECTORY
from harness.guest import fetch_kernel, run_in_guest
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.units import MIB

# The sandbox has no network, so the import downloads the kernel.
fetch_kernel("6.1")
fetch_kernel("6.12")

SCRIPT_HEADER = """export CLEAT_CONFIG={config} PATH={build}/bin:$PATH
wait_until_ready() {{ until grep -qs ' info ready' "$1"; do sleep 0.05; done; }}
start_mount() {{
  mkdir -p /run/$1
  cleat mount db /run/$1 $2 2> /run/$1.log &
  wait_until_ready /run/$1.log
}}
report() {{ echo "result:" "$@"; }}
"""
# The first process of the container is a shell, as in test_killed_container_exits. The hang needs
# the I/O thread to exit last, which happens after about one kill in ten without SCHED_IDLE.
CONTAINER_SCRIPT = """mkdir /run/data
for round in $(seq 5); do
  : > /run/log
  unshare --pid --fork --kill-child unshare --mount-proc --propagation=slave \\
    sh -c '"$@" & wait' sh cleat mount db /run/data {flags} 2> /run/log &
  launcher_pid=$!
  wait_until_ready /run/log
  init_pid=$(pgrep --parent $launcher_pid)
  mount_pid=$(pgrep --parent $init_pid)
  io_thread=$(dirname $(grep -lx cleat-client /proc/$mount_pid/task/*/comm))
  chrt --idle --pid 0 ${{io_thread##*/}}
  kill -KILL $init_pid
  for _ in $(seq 100); do test -d /proc/$init_pid && sleep 0.2; done
  if test -d /proc/$init_pid; then
    cat /proc/$mount_pid/task/*/stack
    sync &
    sleep 10
    report "container $round has not exited after 20 s;" \\
      "its mount waits in $(grep -ho 'fuse_send_destroy' /proc/$mount_pid/task/*/stack);" \\
      "sync(1) $(test -d /proc/$! && echo 'has not returned after 10 s' || echo 'has returned')"
    exit
  fi
done
report exited
"""
CLOSED_RING_SOURCE = """
import ctypes, fcntl, mmap, os, sys
os.close(ctypes.CDLL(None).syscall(425, 1, ctypes.create_string_buffer(120)))  # io_uring_setup
descriptor = os.open("/run/writer/table", int(sys.argv[1]))
fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
for transfer in (os.pwritev, os.preadv):
    try:
        print(transfer(descriptor, [mmap.mmap(-1, 4096)], 0))
    except OSError as error:
        print(-error.errno)
"""


def run_script(script, kernel_version="6.1"):
    """Return the text of each call of the script's function `report`."""
    cluster = start_cluster("--plaintext", "--controllers", 1)
    create_file_system(cluster)
    config = shutil.copy(cluster.config, tempfile.gettempdir())  # The guest has its own /dev.
    header = SCRIPT_HEADER.format(config=config, build=BUILD_DIRECTORY)
    _, output = run_in_guest("bash", "-c", header + script, kernel_version=kernel_version,
                             shared_directories=[Path(config).parent])
    return [line.partition("result:")[2].strip() for line in output.splitlines()
            if "result:" in line]


def make_transfer_command(path, access, operation, method, count, length=4096):
    """The command reports the results of `count` io_uring calls with O_DIRECT."""
    flags, prefix = (access | os.O_DIRECT, "") if IS_CONTROL else (access, "set-direct ")
    first_line = 2 if prefix else 1
    return (f"report $(transfer_at_position {path} {flags} {operation} {length} "
            f"{prefix}{f'{method} ' * count} | tail -n +{first_line} | tr ' ' :)\n")


def make_user_script(user, script):
    """The result runs `script` as `user`, who may write the file system's root directory."""
    return ("start_mount setup; chmod 777 /run /run/setup /dev/fuse\n"
            "install --mode=644 $CLEAT_CONFIG /run/config; CLEAT_CONFIG=/run/config\n"
            "mkdir /run/bin; cp $(which cleat transfer_at_position transfer_with_hidden_ring) "
            "/run/bin; PATH=/run/bin:$PATH\n"
            "export -f wait_until_ready start_mount report\n"
            f"setpriv --reuid={user} bash -c {shlex.quote(script)}")


def parse_transfers(result):
    """Return the return value of each call, with the first byte of its buffer."""
    return [tuple(map(int, pair.split(":"))) for pair in result.split()]


@pytest.mark.parametrize("mount_name", ["writer", "reader"])
def test_io_uring_repeats_short_read_on_stable_kernel(mount_name):
    """K720: io_uring reads 4 KiB at the explicit offset 0 of a file of 10 bytes.

    Trigger: fcntl(2) sets O_DIRECT. Control: open(2) sets it."""
    [result] = run_script(
        "start_mount writer; start_mount reader --read-only\n"
        "printf 0123456789 > /run/writer/table\n"
        + make_transfer_command(f"/run/{mount_name}/table", os.O_RDONLY, "read", "rewind", 1))
    [(length, _)] = parse_transfers(result)
    check_outcome(length in (10, -errno.EINVAL), f"expected 10 bytes or EINVAL; got {length}")


def test_io_uring_overwrites_at_position_on_stable_kernel():
    """K720: io_uring writes three blocks at the file position, each after the previous has
    completed.

    Trigger: fcntl(2) sets O_DIRECT. Control: open(2) sets it."""
    transfers, contents = run_script(
        "start_mount writer\n"
        + make_transfer_command("/run/writer/log", os.O_WRONLY | os.O_CREAT, "write", "position", 3)
        + "report blocks $(od -An -v -tu1 -w4096 /run/writer/log | awk '{print $1}')\n")
    acknowledged = [value for length, value in parse_transfers(transfers) if length == 4096]
    stored = [int(value) for value in contents.split()[1:]]
    check_outcome(stored == acknowledged,
                  f"expected the acknowledged blocks {acknowledged}; the file has {stored}")


def test_io_uring_confirms_unwritten_bytes_on_stable_kernel():
    """K720: io_uring writes 3 MiB at the explicit offset 0 of a new file, with 1.5 MiB of free
    space.

    Trigger: fcntl(2) sets O_DIRECT. Control: open(2) sets it."""
    transfers, size = run_script(
        "start_mount writer\n"
        "free_bytes=$(( $(stat --file-system --format '%a * %S' /run/writer) ))\n"
        f"fallocate --length $(( free_bytes - {3 * MIB // 2} )) /run/writer/filler\n"
        + make_transfer_command("/run/writer/table", os.O_WRONLY | os.O_CREAT | os.O_DSYNC,
                                "write", "rewind", 1, 3 * MIB)
        + "report $(stat --format %s /run/writer/table)\n")
    [(length, _)] = parse_transfers(transfers)
    check_outcome(length <= int(size), "expected ENOSPC or a short count; the write returned "
                  f"{length}, and the file has {size} bytes")


def test_io_uring_is_recognized_in_other_call_on_stable_kernel():
    """K720: io_uring starts a write at the file position while its thread is in write(2) on a pipe.
    Other calls on such a descriptor must work.

    Trigger: fcntl(2) sets O_DIRECT. Control: open(2) sets it."""
    flags = os.O_RDWR | os.O_CREAT
    transfers, contents, *other_transfers = run_script(
        "start_mount writer\n"
        + make_transfer_command("/run/writer/log", flags, "write", "after-pipe", 3)
        + "report blocks $(od -An -v -tu1 -w4096 /run/writer/log | awk '{print $1}')\n"
        + "".join(make_transfer_command("/run/writer/table", flags, operation, method, 1)
                  for operation in ("write", "read") for method in ("aio", "synchronous")))
    assert [parse_transfers(result)[0][0] for result in other_transfers] == [4096] * 4
    acknowledged = [value for length, value in parse_transfers(transfers) if length == 4096]
    stored = [int(value) for value in contents.split()[1:]]
    check_outcome(stored == acknowledged,
                  f"expected the acknowledged blocks {acknowledged}; the file has {stored}")


@pytest.mark.parametrize("user", ["root", "nobody"])
def test_io_uring_passes_as_write_to_same_file(user):
    """K850: io_uring starts a write at the file position when its thread's write(2) to that file
    returns, twice. `user` runs the mount and the caller. Only a mount without root may also refuse
    that write(2), and it must serve a process that has no ring.

    Trigger: fcntl(2) sets O_DIRECT. Control: open(2) sets it."""
    script = ("start_mount writer\n"
              + make_transfer_command("/run/writer/log", os.O_WRONLY | os.O_CREAT, "write",
                                      "after-write", 2)
              + "report $(stat --format %s /run/writer/log)\n"
              + "export WITHOUT_RING=1\n"
              + "".join(make_transfer_command("/run/writer/table", os.O_RDWR | os.O_CREAT,
                                              operation, method, 2)
                        for operation in ("write", "read") for method in ("aio", "synchronous")))
    transfers, size, *other_transfers = run_script(make_user_script(user, script))
    assert [length for length, _ in parse_transfers(" ".join(other_transfers))] == [4096] * 8
    assert (user != "root" and not IS_CONTROL) or len(parse_transfers(transfers)) == 2
    expected = sum(4096 + max(length, 0) for length, _ in parse_transfers(transfers))
    check_outcome(int(size) == expected, f"expected {expected} bytes; the file has {size}")


@pytest.mark.parametrize("variant", ["guard", "no-guard", "guard-no-mmap"])
def test_hidden_ring_misplaces_linked_transfer(variant):
    """K850: on a mount without root, io_uring starts a transfer at the file position when its
    thread's read(2) or write(2) returns. The process has unmapped its ring. With `no-mmap`, it uses
    IORING_SETUP_NO_MMAP and O_NONBLOCK on Linux 6.12. A process without a ring must be served.

    Trigger: fcntl(2) sets O_DIRECT. Control: open(2) sets it."""
    version, ring, flags = (("6.12", "no-mmap", os.O_DIRECT | os.O_NONBLOCK)
                            if variant == "guard-no-mmap" else ("6.1", "unmapped", os.O_DIRECT))
    open_flags = os.O_RDWR | (flags if IS_CONTROL else 0)
    script = "start_mount writer; truncate --size=64K /run/writer/log; export WITHOUT_RING=1\n"
    for operation in ("write", "read"):
        script += (f"report $(transfer_with_hidden_ring /run/writer/log {open_flags} {flags} "
                   f"{operation} {ring})\n"
                   + make_transfer_command("/run/writer/log", os.O_RDWR, operation, "aio", 1))
    setup = "" if variant == "no-guard" else "cleat-guard start || exit\n"
    results = run_script(setup + make_user_script("nobody", script), version)
    assert [parse_transfers(result)[0][0] for result in results[1::2]] == [4096] * 2
    pairs = [result.split() for result in results[::2]]
    check_outcome(all(confirmed_bytes == position for confirmed_bytes, position in pairs),
                  f"expected equal confirmed bytes and positions for writes and reads; got {pairs}")


def test_thread_with_closed_ring_is_refused():
    """K1173: on a guarded mount without root, a process creates a ring and closes it. It then calls
    pwritev(2) and preadv(2).

    Trigger: fcntl(2) sets O_DIRECT. Control: open(2) sets it."""
    open_flags = os.O_RDWR | os.O_CREAT | (os.O_DIRECT if IS_CONTROL else 0)
    script = ("start_mount writer\n"
              f"report $(/usr/bin/python3 -c {shlex.quote(CLOSED_RING_SOURCE)} {open_flags})\n")
    [result] = run_script("cleat-guard start || exit\n" + make_user_script("nobody", script))
    write_result, read_result = map(int, result.split())
    check_outcome(write_result == read_result == 4096,
                  f"expected 4096 from pwritev and preadv; got {write_result} and {read_result}")


def test_killed_container_blocks_sync_on_stable_kernel():
    """K731: up to five containers, each with an idle mount, get SIGKILL.

    Trigger: the mount is root's writer, and so has the type fuseblk. Control: it is read-only."""
    [result] = run_script(CONTAINER_SCRIPT.format(flags="--read-only" if IS_CONTROL else ""))
    check_outcome(result == "exited", f"expected every container to exit; {result}")
