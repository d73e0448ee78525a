"""The writer and the readers of one volume, and their history files."""

import itertools
import json
import os
import re
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

from harness.command import BUILD_DIRECTORY, run_program, wait_until

CLEAT_HISTORY = BUILD_DIRECTORY / "bin" / "cleat_history"
CHUNK_BYTES = 10 << 30
SITES = ["site-1", "site-2"]
READER_COUNT = 5
EXIT_TIMEOUT_S = 120
FLOOD_FLAGS = ["--rate=1000000", "--depth=1024"]


def get_time_us() -> int:
    """The clock of the histories."""
    return time.monotonic_ns() // 1000


def list_child_process_ids(process_id: int) -> list[int]:
    """Only those that the main thread started."""
    path = Path(f"/proc/{process_id}/task/{process_id}/children")
    return [int(word) for word in path.read_text().split()]


@dataclass(frozen=True)
class LoadOptions:
    chunk_count: int
    region_mib: int
    write_rate: int  # Requests per second of the writer.
    read_rate: int  # Of each reader.
    depth: int
    uses_only_pages: bool
    seed: int

    def get_layout_flags(self) -> list[str]:
        return [f"--chunk-count={self.chunk_count}", f"--region-mib={self.region_mib}"]


@dataclass
class Client:
    process: subprocess.Popen[bytes]
    history: Path
    site: str

    def signal_group(self, signal_number: signal.Signals) -> None:
        """Reaches the client's NBD server or mount too."""
        os.killpg(self.process.pid, signal_number)

    def kill(self) -> None:
        if self.process.poll() is None:
            self.signal_group(signal.SIGKILL)
        self.process.wait()

    def get_progress_time_us(self) -> int:
        """Every request issued before this time has finished. 0 until the volume is open."""
        tail = self._read_tail(1_000_000)
        match = re.match(rb"progress \d+ (\d+)\n", tail[max(0, tail.rfind(b"progress ")):])
        return int(match[1]) if match else 0

    def count_requests(self, start_us: int, end_us: int) -> int:
        """Count the requests that were issued and succeeded within this recent interval."""
        tail = self._read_tail(16_000_000)
        issue_times = dict(re.findall(rb"\n(?:write|discard) (\d+) (\d+) ", tail))
        writes = {index for index, end in re.findall(rb"\nresult (\d+) \d+ (\d+) \d+ 0(?=\n)", tail)
                  if int(issue_times.get(index, 0)) >= start_us and int(end) <= end_us}
        reads = re.findall(rb"\nread (\d+) (\d+) \d+ \d+ 0 ", tail)
        return len(writes) + sum(start_us <= int(start) <= int(end) <= end_us
                                 for start, end in reads)

    def _read_tail(self, max_bytes: int) -> bytes:
        if not self.history.exists():
            return b""
        with self.history.open("rb") as file:
            file.seek(max(0, self.history.stat().st_size - max_bytes))
            return file.read()


class VolumeLoad:
    uses_library = True
    reader_count = READER_COUNT

    def __init__(self, volume: str, client_config: Path, directory: Path, options: LoadOptions,
                 get_command_prefix: Callable[[str], list[str]]) -> None:
        self.volume = volume
        self.directory = directory
        self.options = options
        self._client_config = client_config
        self._get_command_prefix = get_command_prefix
        self._client_ids = itertools.count(1)
        self._clients: list[Client] = []
        directory.mkdir(parents=True)
        self._readers: list[Client] = []
        self.start_missing_readers()
        self.start_writer(SITES[0])

    def build_client_command(self, command: str) -> list[str]:
        return [str(CLEAT_HISTORY), command, *self.options.get_layout_flags()]

    def list_workload_flags(self, is_writer: bool, floods: bool) -> list[str]:
        options = self.options
        rate, depth = (options.write_rate, options.depth) if is_writer else (options.read_rate, 16)
        flags = FLOOD_FLAGS if floods else [f"--rate={rate}", f"--depth={depth}"]
        return flags + (["--pages"] if options.uses_only_pages else [])

    def start_writer(self, site: str, floods: bool = False) -> None:
        """The previous writer must be open or dead. It keeps going until it finds itself fenced."""
        self.writer = self._start_client(site, is_writer=True, floods=floods)

    def start_missing_readers(self) -> None:
        self._readers += [self._start_client(SITES[index % len(SITES)], is_writer=False)
                          for index in range(len(self._readers), self.reader_count)]

    def record_forced_recovery(self, start_us: int) -> None:
        """`start_us` precedes the command. The readers of a block volume must continue."""

    def record_outside_fence(self) -> None:
        """Tell the checker that something other than a client may fence the writer from now on."""
        client_id = next(self._client_ids)
        self._get_history_path(client_id).write_text(
            f"cleat-history 1\nclient {client_id} writer none {get_time_us()}\n")

    def wait_for_open_writer(self) -> None:
        wait_until(self.get_progress_time_us, f"a writer to open {self.volume}")

    def kill_writer(self) -> None:
        self.check_processes()
        self.writer.kill()
        self._clients.remove(self.writer)

    def get_progress_time_us(self) -> int:
        self.check_processes()
        return self.writer.get_progress_time_us()

    def has_progressed(self, time_us: int, reader_sites: set[str]) -> bool:
        """Return whether the writer, and the readers at `reader_sites`, have completed every
        request that they issued before `time_us`."""
        readers = [reader for reader in self._readers if reader.site in reader_sites]
        return (self.get_progress_time_us() > time_us and
                all(reader.get_progress_time_us() > time_us for reader in readers))

    def count_requests(self, start_us: int, end_us: int) -> int:
        """Of the writer and all readers. See Client.count_requests."""
        return sum(client.count_requests(start_us, end_us)
                   for client in (self.writer, *self._readers))

    def check_processes(self) -> None:
        for client in self._clients:
            status = client.process.poll()
            may_exit = client is not self.writer and client not in self._readers
            assert status is None or (status == 0 and may_exit), (
                f"the client of {client.history} exited with status {status}")

    def stop(self) -> None:
        """Let the clients finish their requests, and then read everything back."""
        self.check_processes()
        for client in self._clients:
            client.process.terminate()
        for client in self._clients:
            status = client.process.wait(EXIT_TIMEOUT_S)
            assert status == 0, f"the client of {client.history} exited with status {status}"
        self._clients.clear()
        run_program(*self.build_client_command("scan"), *self._allocate_client()[1])

    def scan_snapshot(self, name: str, request_us: int, completion_us: int) -> None:
        client_id, flags = self._allocate_client(f"@{name}")
        run_program(*self.build_client_command("scan"), *flags)
        with self._get_history_path(client_id).open("a") as history:
            history.write(f"created {request_us} {completion_us}\n")

    def close(self) -> None:
        for client in self._clients:
            client.kill()

    def check_history(self, fault_history: Path) -> Any:
        """Return the checker's report."""
        result = subprocess.run(
            [CLEAT_HISTORY, "check", fault_history, *sorted(self.directory.glob("*.history"))],
            capture_output=True, text=True)
        assert result.stdout, f"the checker exited with {result.returncode}: {result.stderr}"
        return json.loads(result.stdout)

    def _allocate_client(self, volume_suffix: str = "") -> tuple[int, list[str]]:
        client_id = next(self._client_ids)
        return client_id, [
            f"--config={self._client_config}", f"--volume={self.volume}{volume_suffix}",
            f"--client-id={client_id}", f"--history={self._get_history_path(client_id)}"]

    def _get_history_path(self, client_id: int) -> Path:
        return self.directory / f"client-{client_id}.history"

    def _start_client(self, site: str, is_writer: bool, floods: bool = False) -> Client:
        client_id, client_flags = self._allocate_client()
        command = [*self._get_command_prefix(site), *self.build_client_command("record"),
                   *client_flags, *self.list_workload_flags(is_writer, floods), f"--site={site}",
                   f"--seed={self.options.seed * 1_000_000 + client_id}",
                   *(["--writer"] if is_writer else [])]
        with (self.directory / "clients.log").open("ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                       process_group=0)
        self._clients.append(Client(process, self._get_history_path(client_id), site))
        return self._clients[-1]
