"""Statuses of libcleat, and its effect on the application's process."""

import collections
import contextlib
import ctypes
import os
import random
import signal
import subprocess
import sys
import time

import pytest

from harness.command import BUILD_DIRECTORY, CLEAT, run_program
from testbed.client import Queue, Volume
from testbed.cluster import CHUNKSERVERS, SCRATCH_DIRECTORY, start_cluster
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import (
    get_output, get_program, pause_processes, signal_processes, start_python)
from testbed.timing import poll_until
from testbed.units import GIB, MIB


def test_retry_reports_busy_for_applied_write():
    """K71: a write times out, and is retried while other requests hold the handle at its limit of
    256 MiB. Control: no other requests."""
    cluster = start_cluster()
    cluster.create_volume()
    volume, queue, buffer = Volume(is_writer=True), Queue(), ctypes.create_string_buffer(MIB)
    volume.write_checked(0, b"OLD!")
    pids = [cluster.get_pid(name) for name in cluster.get_backups()]
    pause_processes(pids)
    volume.set_timeout(1)
    status, request_id = volume.write_with_id(0, b"NEW!")
    assert status.startswith("timeout"), status
    volume.set_timeout(30)
    for index in range(0 if IS_CONTROL else 256):
        assert volume.submit_read(queue, GIB + index * MIB, buffer) == "ok"
    volume.set_timeout(1)
    status = volume.retry_request(request_id)
    signal_processes(pids, signal.SIGCONT)
    volume.set_timeout(30)
    is_applied = poll_until(lambda: volume.read_range(0, 4)[1] == b"NEW!", 20)
    summary = (
        f"cleat_retry gave '{status}', and the write is {'applied' if is_applied else 'absent'}"
    )
    check_outcome(
        not (status.startswith("busy") and is_applied),
        f"expected timeout for a write that continues; {summary}",
    )


def test_allocation_failure_aborts_application():
    """K76: a program submits writes of 32 MiB with 16 MiB of address space left. Control: 4 GiB."""
    cluster = start_cluster()
    cluster.create_volume()
    result = run_program(
        get_program("submit_under_memory_limit"), 4096 if IS_CONTROL else 16, check=False
    )
    summary = (
        f"expected a status and exit status 0; got exit status {result.returncode}:"
        f" {result.stdout}{result.stderr}"
    )
    check_outcome(result.returncode == 0, summary)


def test_forked_child_hangs_on_new_handles():
    """K78: a process forks while another of its threads connects or opens. Control: a mutex
    separates the two."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    result = run_program(get_program("fork_beside_connect"), 50, int(IS_CONTROL), check=False)
    assert result.returncode in (0, 1), get_output(result)
    outcome = (
        "expected each child to open the volume within the timeout of 5 s;"
        f" {result.stdout or result.stderr[-200:]}"
    )
    check_outcome(result.returncode == 0, outcome)


CONNECT_SOURCE = """
import ctypes, sys
library, client = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p()
sys.exit(library.cleat_connect(sys.argv[2].encode(), ctypes.byref(client)))
"""


def test_deep_toml_key_crashes():
    """K102: a configuration file has a key of 200,000 parts. Control: 100 parts."""
    config = SCRATCH_DIRECTORY / "client.toml"
    config.write_text(".".join("a" * (100 if IS_CONTROL else 200_000)) + " = 1\n")
    statuses = [
        run_program(CLEAT, "status", "--config", config, check=False).returncode,
        start_python(CONNECT_SOURCE, BUILD_DIRECTORY / "lib" / "libcleat.so", config).wait(),
    ]
    check_outcome(
        all(status > 0 for status in statuses),
        f"expected an error from cleat and cleat_connect, got the exit statuses {statuses}",
    )


def test_fenced_handle_calls_succeed():
    """K117: after a new writer's open, the old handle makes only calls that reach no chunk.
    Control: it reads one byte first."""
    cluster = start_cluster()
    cluster.create_volume()
    old = Volume(is_writer=True)
    request_id = old.write_with_id(0, b"data")[1]
    Volume(is_writer=True)
    if IS_CONTROL:
        old.read_range(0, 1)
    statuses = {
        "cleat_get_size": old.query_size()[0], "cleat_retry": old.retry_request(request_id),
        "empty cleat_write": old.write_range(0, b""),
    }
    summary = f"expected fenced; got {statuses}"
    check_outcome(all(status.startswith("fenced") for status in statuses.values()), summary)


WRITE_SOURCE = """
import ctypes, sys
library, client, volume = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
assert library.cleat_connect(sys.argv[2].encode(), ctypes.byref(client)) == 0
timeout_us = ctypes.c_int64(20_000_000)
assert library.cleat_open(client, b"db", 1, timeout_us, ctypes.byref(volume)) == 0
for line in sys.stdin:
    offset, length = ctypes.c_uint64(0), ctypes.c_size_t(4)
    print(library.cleat_write(volume, offset, b"data", length, None), flush=True)
"""


def start_with_pipes(*command):
    return subprocess.Popen(
        list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        stderr=subprocess.PIPE, text=True, bufsize=1,
    )


@contextlib.contextmanager
def truncate_temporarily(paths):
    contents = {path: path.read_bytes() for path in paths}
    for path in paths:
        path.write_bytes(b"")
    yield
    for path, data in contents.items():
        path.write_bytes(data)


@pytest.mark.parametrize("variant", ["library", "mount", "chunkservers"])
def test_unwritable_stderr_aborts_client(variant):
    """K109: a process's stderr has no reader, and its credential file is briefly empty. Control:
    the pipe keeps its reader."""
    cluster = start_cluster()
    create_file_system(cluster)
    bundle = cluster.root / "writer"
    cluster.run("credentials", "issue", "--role", "writer", "--volume", "db", "--output", bundle)
    credentials = [bundle / "credential.pem"]
    if variant == "chunkservers":
        directories, processes = [cluster.directory / name for name in CHUNKSERVERS], []
        for directory in directories:
            cluster.stop_node(directory.name)
            processes.append(
                start_with_pipes(CLEAT, "chunkserver", "--config", directory / "config.toml")
            )
        cluster.wait_until_healthy()
        credentials = [next(directory.rglob("credential.pem")) for directory in directories]
    elif variant == "mount":
        (path := cluster.root / "data").mkdir()
        with (bundle / "client.toml").open("a") as config:
            config.write("allow_unguarded_mounts = true\n")
        processes = [
            start_with_pipes(CLEAT, "mount", "db", path, "--config", bundle / "client.toml")
        ]
        next(line for line in processes[0].stderr if "ready" in line)
    else:
        processes = [
            start_with_pipes(
                sys.executable, "-c", WRITE_SOURCE, BUILD_DIRECTORY / "lib/libcleat.so",
                bundle / "client.toml",
            )
        ]
        print(file=processes[0].stdin)
        assert processes[0].stdout.readline() == "0\n"
    if not IS_CONTROL:
        for process in processes:
            process.stderr.close()
    with truncate_temporarily(credentials):
        if variant != "chunkservers":
            cluster.stop_node(cluster.get_primary())
            if variant == "mount":
                run_program("touch", path / "file", check=False)
            else:
                print(file=processes[0].stdin)
        time.sleep(3)
    exit_statuses = [process.poll() for process in processes]
    summary = f"expected running processes, got the exit statuses {exit_statuses}"
    check_outcome(set(exit_statuses) == {None}, summary)


@pytest.mark.parametrize("variant", ["reads", "final-write"])
def test_exit_crashes_application_that_uses_openssl(variant):
    """K110: an application that has initialized OpenSSL exits with reads in progress, or writes
    from an atexit handler. Control: it does not use OpenSSL."""
    has_final_write = variant == "final-write"
    cluster = start_cluster()
    cluster.create_volume(size="40GiB")
    cluster.wait_until_healthy()
    command = [get_program("exit_with_open_volume"), int(not IS_CONTROL), int(has_final_write)]
    counts = collections.Counter(
        run_program(*command, check=False).returncode for _ in range(10 if has_final_write else 100)
    )
    summary = f"expected exit status 0 from every run, got these counts by status: {dict(counts)}"
    check_outcome(set(counts) == {0}, summary)


def test_retry_timeout_cancels_queued_write():
    """K127: a write without a timeout waits behind 256 MiB, and a `cleat_retry` of it times out.
    Control: no retry."""
    cluster = start_cluster("--log-size", "256MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume, queue, data = Volume(is_writer=True, timeout_s=0.01), Queue(1), os.urandom(4 * MIB)
    pids = [cluster.get_pid(name) for name in CHUNKSERVERS]
    pause_processes(pids)
    for index in range(64):
        assert volume.write_range(index * 4 * MIB, data).startswith("timeout")
    volume.set_timeout(-1)
    status, request_id = volume.submit_write_with_id(queue, GIB, b"data")
    assert status == "ok", status
    if not IS_CONTROL:
        volume.set_timeout(0.1)
        log_step(volume.retry_request(request_id))
    signal_processes(pids, signal.SIGCONT)
    statuses = queue.collect_completions(1, 60)
    volume.set_timeout(-1)
    data = volume.read_range(GIB, 4)[1]
    check_outcome(
        (statuses, data) == (["ok"], b"data"),
        f"expected the write without a timeout to succeed; got {statuses} and {data}",
    )


def test_fork_starves_beside_connecting_threads():
    """K150: a process forks while 16 threads on 3 cores keep connecting. Control: one thread."""
    timeout_s = 20
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    program = get_program("fork_beside_many_connects")
    cores = ",".join(
        map(str, sorted(os.sched_getaffinity(0), key=lambda core: random.random())[:3])
    )
    start = time.monotonic()
    result = run_program(
        "taskset", "-c", cores, program, 1 if IS_CONTROL else 16, timeout_s, check=False
    )
    assert result.returncode in (0, -signal.SIGALRM), result
    summary = (
        f"expected 10 forks within {timeout_s} s, got {len(result.stdout)} in"
        f" {time.monotonic() - start - 1:.1f} s"
    )
    check_outcome(result.returncode == 0, summary)


@pytest.mark.parametrize("variant", ["data", "address-space", "tiny-writes", "full-heap"])
def test_small_writes_abort_under_memory_limit(variant):
    """K76: a program submits pages with 8 to 40 MiB left under its limit on data or on address
    space. They may be writes of 64 bytes, or it then allocates all that is left. Control: 4 GiB."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    program = get_program("submit_pages_under_memory_limit")
    margins_mib = [4096] if IS_CONTROL else range(8, 41, 4)
    results = [
        run_program(
            "timeout", 40, program, margin, int(variant == "address-space"),
            64 if variant == "tiny-writes" else 16384, int(variant == "full-heap"), check=False,
        )
        for margin in margins_mib
    ]
    summary = (
        f"expected exit status 0 for each limit, got {[result.returncode for result in results]}: "
        f"{next((result.stderr[-150:] for result in results if result.returncode), '')}"
    )
    check_outcome(not any(result.returncode for result in results), summary)


LATE_LOAD_SOURCE = """
import ctypes, os, ssl, sys, time
ssl.create_default_context()
library = ctypes.CDLL(sys.argv[1])
client, volume, queue = (ctypes.c_void_p() for _ in range(3))
assert library.cleat_connect(None, ctypes.byref(client)) == 0
timeout_us = ctypes.c_int64(20_000_000)
assert library.cleat_open(client, b"db", 0, timeout_us, ctypes.byref(volume)) == 0
assert library.cleat_create_queue(64, ctypes.byref(queue)) == 0
library.malloc.restype = ctypes.c_void_p
size = ctypes.c_size_t(1 << 20)
for index in range(8):
    offset, buffer = ctypes.c_uint64(index % 4 * 10 << 30), ctypes.c_void_p(library.malloc(size))
    assert library.cleat_submit_read(volume, queue, offset, buffer, size, None) == 0
time.sleep(os.getpid() % 3000 / 1e6)
library.exit(0)
"""


def test_exit_crashes_application_that_loads_library_late():
    """K110: an application initializes OpenSSL, loads libcleat with dlopen, and exits with reads in
    progress. Control: the library is preloaded."""
    cluster = start_cluster()
    cluster.create_volume(size="40GiB")
    cluster.wait_until_healthy()
    path = BUILD_DIRECTORY / "lib/libcleat.so"
    launcher = ["env", f"LD_PRELOAD={path}"] if IS_CONTROL else []
    counts = collections.Counter(
        run_program(*launcher, sys.executable, "-c", LATE_LOAD_SOURCE, path, check=False).returncode
        for _ in range(60)
    )
    assert 1 not in counts, "the application has raised an exception"
    summary = f"expected exit status 0 from every run, got these counts by status: {dict(counts)}"
    check_outcome(set(counts) == {0}, summary)


def test_timed_out_writes_exhaust_memory_reserve():
    """K76: with 16 MiB of memory left, writes with a timeout of 50 ms meet an outage of 20 s.
    Control: the timeout is 60 s."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    program = get_program("time_out_under_memory_limit")
    application = cluster.spawn_process(program, 16, 60_000_000 if IS_CONTROL else 50_000)
    application.wait_until_ready(lambda: "started" in application.read_log())
    pids = [cluster.get_pid(name) for name in CHUNKSERVERS]
    pause_processes(pids)
    poll_until(lambda: application.poll() is not None, 20)
    signal_processes(pids, signal.SIGCONT)
    exit_status = application.wait(40)
    check_outcome(
        exit_status == 0,
        f"expected exit status 0, got {exit_status}: {application.read_log()[-200:]}",
    )


@pytest.mark.parametrize("variant", ["brief", "lasting", "competing"])
def test_exhausted_reserve_aborts_application(variant):
    """K76: a program opens a volume while no memory is left, for 2 or 25 s. In "competing", another
    thread takes the reserve as it is released. Control: for an instant."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    exhaustion_s = 0 if IS_CONTROL else 2 if variant == "brief" else 25
    result = run_program(
        "timeout", 80, get_program("compete_for_memory"), exhaustion_s,
        *(["take-freed"] if variant == "competing" else []), check=False
    )
    assert result.returncode in (0, -signal.SIGABRT), result
    check_outcome(
        result.returncode == 0,
        f"expected exit status 0, got {result.returncode}: {result.stderr[-150:]}",
    )


def test_exhausted_reserve_exceeds_timeout():
    """K980: a program opens a volume with a timeout of 2 s, while another thread takes all memory
    that is freed, for 12 s. Control: for an instant."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    start_time = time.monotonic()
    result = run_program(get_program("compete_for_memory"), 0 if IS_CONTROL else 12, "take-freed",
                         2, check=False)
    duration_s = time.monotonic() - start_time
    assert result.returncode in (0, 3), result
    check_outcome(duration_s < 10, f"expected a result within 10 s; it took {duration_s:.1f} s")


def test_close_at_exit_completes_no_request():
    """K110: an exit handler that follows OpenSSL's cleanup closes a volume, and polls for its
    outstanding read. Control: the library is preloaded."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    program = get_program("close_at_exit")
    path = BUILD_DIRECTORY / "lib/libcleat.so"
    launcher = ["env", f"LD_PRELOAD={path}"] if IS_CONTROL else []
    result = run_program(*launcher, program, path).stdout.strip()
    check_outcome(
        result in ("ok", "cancelled"),
        f"expected the read's completion within 10 s of cleat_close, got {result}",
    )
