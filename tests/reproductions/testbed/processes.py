"""Child processes and signals. The sandbox ends every process that a test leaves."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import traceback
from pathlib import Path
from typing import Any, Callable, Iterable, Sequence

from harness.command import BUILD_DIRECTORY, Argument
from testbed.timing import poll_until


class LoggedProcess(subprocess.Popen[bytes]):
    """A process whose output is appended to `log_path`."""

    def __init__(self, command: Sequence[Argument], log_path: Path, **options: Any) -> None:
        self.log_path = log_path
        with log_path.open("ab") as log:
            super().__init__([str(word) for word in command], stdout=log, stderr=log, **options)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def get_last_log_line(self) -> str:
        return (self.read_log().splitlines() or [""])[-1][-300:]

    def wait_until_ready(self, is_ready: Callable[[], object]) -> None:
        poll_until(lambda: self.poll() is not None or is_ready(), interval_s=0.005)
        assert self.poll() is None and is_ready(), f"{self.args!r} is not ready: {self.read_log()}"


def get_program(name: str) -> Path:
    """Return the path of a program that tests/reproductions/CMakeLists.txt builds."""
    return BUILD_DIRECTORY / "bin" / name


def get_output(result: subprocess.CompletedProcess[str]) -> str:
    return " ".join((result.stdout + result.stderr).split())


def start_python(source: str, *arguments: object) -> subprocess.Popen[str]:
    """Start a Python program with line-buffered pipes."""
    return subprocess.Popen(
        [sys.executable, "-uBc", source, *map(str, arguments)], stdin=subprocess.PIPE,
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, bufsize=1)


def start_thread(function: Callable[..., object], *arguments: Any) -> threading.Thread:
    """An exception in the thread fails the test."""
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def run_in_child(function: Callable[..., object], *arguments: Any) -> int:
    """Call `function` in a forked process, and return its process ID."""
    if (pid := os.fork()) == 0:
        try:
            function(*arguments)
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(0)
    return pid


def signal_processes(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def get_thread_states(pid: int) -> list[str]:
    states = []
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            states.append(path.read_text().rpartition(")")[2].split()[0])
    return states


def pause_processes(pids: Sequence[int]) -> None:
    """A thread of a mount can stay in uninterruptible sleep instead of stopping."""
    signal_processes(pids, signal.SIGSTOP)
    poll_until(lambda: all(set(get_thread_states(pid)) <= {"T", "D"} for pid in pids), 2, 0.002)


def resume_processes(pids: Iterable[int]) -> None:
    signal_processes(pids, signal.SIGCONT)
