"""Runs commands and reads the resource use of server processes from /proc."""

import os
import shlex
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from .model import BenchmarkError

Command = Sequence[str | Path | int]


def format_arguments(command: Command) -> list[str]:
    return [str(argument) for argument in command]


@contextmanager
def start_command(command: Command,
                  stdin: int = subprocess.DEVNULL) -> Iterator["subprocess.Popen[str]"]:
    """Kills the process if it is still running when the context ends."""
    try:
        process = subprocess.Popen(format_arguments(command), stdin=stdin, text=True,
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    except OSError as error:
        raise BenchmarkError(f"cannot run {command[0]}: {error.strerror}") from error
    with process:
        try:
            yield process
        finally:
            process.kill()


def finish_command(process: "subprocess.Popen[str]", timeout_s: float) -> str:
    """Returns the standard output of a process that exits with status 0."""
    assert isinstance(process.args, list)
    command = shlex.join(process.args)
    try:
        output, errors = process.communicate(timeout=timeout_s)
    except subprocess.TimeoutExpired as error:
        raise BenchmarkError(f"`{command}` did not finish within {timeout_s} s") from error
    if process.returncode != 0:
        raise BenchmarkError(
            f"`{command}` exited with status {process.returncode}: {errors.strip()[-1000:]}")
    return output


def run_command(*command: str | Path | int, timeout_s: float = 300) -> str:
    with start_command(command) as process:
        return finish_command(process, timeout_s)


def install_packages(*names: str) -> None:
    """Installs those of the Debian packages that are missing."""
    statuses = run_command("dpkg-query", "--show", "--showformat=${Package} ${db:Status-Status}\n")
    missing = [name for name in names if f"{name} installed" not in statuses.splitlines()]
    if not missing:
        return
    print(f"Installing {' '.join(missing)}", file=sys.stderr)
    apt_get = [*([] if os.geteuid() == 0 else ["sudo"]),
               "env", "DEBIAN_FRONTEND=noninteractive", "apt-get", "--quiet"]
    run_command(*apt_get, "update")
    run_command(*apt_get, "install", "--yes", "--no-install-recommends", *missing, timeout_s=1800)


def wait_until(condition: Callable[[], bool], description: str, timeout_s: float = 300) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(0.1)


def read_stat_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the state (field 3) on."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError as error:
        raise BenchmarkError(f"cannot inspect server process {pid}: {error.strerror}") from error


def read_cpu_seconds(pids: Iterable[int]) -> float:
    """User and system time of all threads, io_uring's workers included."""
    ticks = sum(int(value) for pid in pids for value in read_stat_fields(pid)[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


def read_max_resident_mib(pids: Iterable[int]) -> float:
    page_count = max(int(read_stat_fields(pid)[21]) for pid in pids)
    return page_count * os.sysconf("SC_PAGE_SIZE") / 2**20


def measure_cores(pids: Sequence[int], duration_s: float) -> float:
    """Sleeps for `duration_s` and returns the mean number of cores that the processes used."""
    start_time, start_cpu_s = time.monotonic(), read_cpu_seconds(pids)
    time.sleep(duration_s)
    return (read_cpu_seconds(pids) - start_cpu_s) / (time.monotonic() - start_time)


def read_disk_request_counts(directory: Path) -> tuple[int, int]:
    """The completed writes and flushes of the block device that holds `directory`."""
    device = directory.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return int(fields[4]), int(fields[15])


def read_disk_usage_mib(directory: Path) -> float:
    """Allocated space of the files under `directory`, which may change meanwhile."""
    block_count = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            block_count += path.stat().st_blocks
    return block_count * 512 / 2**20
