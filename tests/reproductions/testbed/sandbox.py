"""Runs one test function in private mount, network and PID namespaces, and cleans up after it.

`run_in_sandbox` starts this module as the first process of the namespaces. That process forks the
test, so that a test which blocks in the kernel cannot prevent the cleanup. Files are on a private
tmpfs, and loop devices are detached at their unmount, so both end with the namespaces.
"""

import contextlib
import ctypes
import dataclasses
import faulthandler
import fcntl
import importlib
import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from typing import Any

import pytest

from harness.command import REPOSITORY, run_program
from harness.files import open_descriptor
from testbed.cluster import SCRATCH_DIRECTORY
from testbed.outcome import CONTROL_VARIABLE, BugReproduced
from testbed.processes import signal_processes
from testbed.timing import poll_until

TEST_TIMEOUT_S = 400
CLEANUP_TIMEOUT_S = 120
LOG_TAIL_LINE_COUNT = 20
FITHAW = 0xC0045878
MNT_FORCE = 1


@dataclasses.dataclass(frozen=True)
class Result:
    kind: str  # "passed", "reproduced", "skipped" or "error".
    message: str
    output: str = ""
    duration_s: float = 0


def run_in_sandbox(module_name: str, function_name: str, arguments: dict[str, Any],
                   is_control: bool, stopping: threading.Event) -> Result:
    """Setting `stopping` ends the test early."""
    environment = {**os.environ, **({CONTROL_VARIABLE: "1"} if is_control else {}),
                   "PYTHONPATH": os.pathsep.join(sys.path)}
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="cleat-sandbox-") as directory:
        result_path, output_path = Path(directory) / "result", Path(directory) / "output"
        with output_path.open("ab") as output:
            # In the caller's session, a paused node can make the kernel send SIGHUP to all tests.
            process = subprocess.Popen(
                ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
                 sys.executable, "-uBm", __name__, result_path, module_name, function_name,
                 json.dumps(arguments)],
                stdin=subprocess.DEVNULL, stdout=output, stderr=output, cwd=REPOSITORY,
                env={**environment, "TMPDIR": directory}, start_new_session=True)
        poll_until(lambda: process.poll() is not None or stopping.is_set(),
                   TEST_TIMEOUT_S + CLEANUP_TIMEOUT_S)
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGTERM)
        exit_status = process.wait(2 * CLEANUP_TIMEOUT_S)
        kind, message = (json.loads(result_path.read_text()) if exit_status == 0
                         else ("error", f"the sandbox exited with {exit_status}"))
        return Result(kind, message, output_path.read_text(errors="replace"),
                      time.monotonic() - start_time)


def store_result(path: Path, kind: str, message: str) -> None:
    path.with_suffix(".new").write_text(json.dumps([kind, message]))
    path.with_suffix(".new").rename(path)


def run_test(result_path: Path, module_name: str, function_name: str, arguments: str) -> None:
    errors = []
    threading.excepthook = lambda failure: errors.append(
        "".join(traceback.format_exception(failure.exc_value)))
    faulthandler.enable()
    faulthandler.dump_traceback_later(TEST_TIMEOUT_S - 1)
    kind, message = "passed", ""
    try:
        getattr(importlib.import_module(module_name), function_name)(**json.loads(arguments))
    except BugReproduced as error:
        kind, message = "reproduced", str(error)
    except pytest.skip.Exception as error:
        kind, message = "skipped", str(error)
    except Exception:
        errors.append(traceback.format_exc())
    if errors:
        kind, message = "error", "\n".join([*errors, message])
    store_result(result_path, kind, message)


def list_test_pids() -> list[int]:
    """/proc shows only this PID namespace, in which the test has started every other process."""
    return [int(name) for name in os.listdir("/proc") if name.isdigit() and name != "1"]


def release_mounts() -> None:
    """End the uninterruptible waits on frozen file systems and on FUSE connections."""
    for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
        _, path, file_system = line.split()[:3]
        if not Path(path).is_relative_to(SCRATCH_DIRECTORY):
            continue
        if file_system.startswith("fuse"):
            ctypes.CDLL(None).umount2(path.encode(), MNT_FORCE)
        else:
            with contextlib.suppress(OSError), open_descriptor(Path(path), os.O_RDONLY) as root:
                fcntl.ioctl(root, FITHAW)


def end_test_processes() -> bool:
    """Return whether none was left."""
    pids = list_test_pids()
    signal_processes(pids, signal.SIGKILL)
    release_mounts()
    return not pids


def print_log_tails() -> None:
    for pattern in ("*/cluster/c*/log", "*/*.log"):
        for path in sorted(SCRATCH_DIRECTORY.glob(pattern)):
            for line in path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]:
                print(f"{path.parent.name if path.name == 'log' else path.stem}: {line[:400]}")


def main() -> None:
    assert os.getpid() == 1, "only run_in_sandbox may start this module"
    result_path = Path(sys.argv[1])
    run_program("ip", "link", "set", "lo", "up")
    run_program("mount", "-t", "tmpfs", "tmpfs", SCRATCH_DIRECTORY)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    # A shell's background job inherits these as ignored, and so would every program of the test.
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT):
        signal.signal(signal_number, signal.SIG_DFL)
    if (test_pid := os.fork()) == 0:
        try:
            run_test(result_path, *sys.argv[2:5])
        finally:
            os._exit(0)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # Reaps the test and the orphaned daemons.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if not poll_until(lambda: result_path.exists() or test_pid not in list_test_pids(),
                          TEST_TIMEOUT_S):
            store_result(result_path, "error", f"timeout after {TEST_TIMEOUT_S} s")
        elif not result_path.exists():
            store_result(result_path, "error", "the test's process has crashed")
        result = result_path.read_text()
        print_log_tails()
    finally:
        assert poll_until(end_test_processes, CLEANUP_TIMEOUT_S), (
            f"processes {list_test_pids()} remain after {CLEANUP_TIMEOUT_S} s")
    result_path.write_text(result)  # A test that timed out may have stored another since.


if __name__ == "__main__":
    main()
