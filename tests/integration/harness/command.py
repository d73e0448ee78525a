"""Runs the `cleat` executable of the build that CLEAT_BUILD_DIRECTORY names."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Callable, TypeVar

REPOSITORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = REPOSITORY / os.environ.get("CLEAT_BUILD_DIRECTORY", "build")
CLEAT = BUILD_DIRECTORY / "bin" / "cleat"
COMMAND_TIMEOUT_S = 300

Argument = str | int | Path
T = TypeVar("T")


def run_program(*arguments: Argument, check: bool = True) -> subprocess.CompletedProcess[str]:
    """Run a program to its end. With `check`, assert that its exit status is 0."""
    result = subprocess.run(
        [str(argument) for argument in arguments], stdin=subprocess.DEVNULL, capture_output=True,
        text=True, errors="replace", timeout=COMMAND_TIMEOUT_S)
    assert not check or result.returncode == 0, (
        f"{result.args} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def run_cleat(*arguments: Argument, check: bool = True) -> subprocess.CompletedProcess[str]:
    return run_program(CLEAT, *arguments, check=check)


def get_report(*arguments: Argument) -> Any:
    """Run a command with --json and return its report."""
    return json.loads(run_cleat(*arguments, "--json").stdout)


def get_error(*arguments: Argument) -> str:
    """Run a command that must fail without crashing, and return its standard error."""
    result = run_cleat(*arguments, check=False)
    assert result.returncode in (1, 2), (
        f"{result.args} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stderr


def wait_until(get_value: Callable[[], T | None], description: str, timeout_s: float = 120,
               interval_s: float = 0.1) -> T:
    """Poll `get_value` until it returns a true value, and return that value."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s waiting for {description}"
        time.sleep(interval_s)
    return value


def pause_processes(*pids: int) -> None:
    """A thread keeps running until the one that takes SIGSTOP has been scheduled."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all("State:\tT" in path.read_text() for pid in pids
                           for path in Path(f"/proc/{pid}/task").glob("*/status")),
               f"every thread of processes {pids} to stop", interval_s=0.001)
