"""Requests that run in the background while a test injects its fault."""

import itertools
import os
import random
import threading
import time
from typing import Any, Callable, Sequence

import nbd

from testbed.client import Queue, Volume
from testbed.cluster import Cluster
from testbed.nbd_client import connect_nbd, export_volume
from testbed.processes import start_thread
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, MIB, PAGE_SIZE


class Probe:
    """Calls `request` every `interval_s`, and measures the wait for each successful call."""

    def __init__(self, request: Callable[[], str], interval_s: float = 0.02) -> None:
        self.success_count, self.success_time = 0, time.monotonic()
        self.errors: list[str] = []
        self.longest_wait_s = self.wait_start_time = 0.0
        self.stopping = threading.Event()
        start_thread(self.run_requests, request, interval_s)

    def run_requests(self, request: Callable[[], str], interval_s: float) -> None:
        while not self.stopping.wait(interval_s):
            self.wait_start_time = self.wait_start_time or time.monotonic()
            if (status := request()) != "ok":
                self.errors.append(status)
                continue
            self.longest_wait_s, self.wait_start_time = self.get_longest_wait_s(), 0
            self.success_count, self.success_time = self.success_count + 1, time.monotonic()

    def get_longest_wait_s(self) -> float:
        """The wait that is in progress counts too."""
        start_time = self.wait_start_time
        return max(self.longest_wait_s, time.monotonic() - start_time if start_time else 0)

    def wait_for_successes(self, count: int, timeout_s: float) -> bool:
        expected_count = self.success_count + count
        return poll_until(lambda: self.success_count >= expected_count, timeout_s)


def start_write_probe(volume: Volume, offset: int = 0, length: int = BLOCK_SIZE,
                      interval_s: float = 0.01, span_bytes: int = 1) -> Probe:
    """Write `length` bytes at a time, in order, to the `span_bytes` that begin at `offset`."""
    data, offsets = os.urandom(length), itertools.cycle(range(offset, offset + span_bytes, length))
    return Probe(lambda: volume.write_range(next(offsets), data), interval_s)


class PageLoad:
    """Writes up to `rate` random pages a second, with at most `depth` in progress."""

    def __init__(self, volume: Volume, rate: int, region_size: int, depth: int = 64,
                 stride: int = PAGE_SIZE) -> None:
        self.success_count = 0
        start_thread(self.run_writes, volume, rate, range(0, region_size, stride), depth)

    def run_writes(self, volume: Volume, rate: int, offsets: range, depth: int) -> None:
        queue, page = Queue(depth), os.urandom(PAGE_SIZE)
        pending_count, next_time = 0, time.monotonic()
        while True:
            next_time = max(next_time, time.monotonic() - 0.05)
            while pending_count < depth and next_time <= time.monotonic():
                pending_count += volume.submit_write(queue, random.choice(offsets), page) == "ok"
                next_time += 1 / rate
            statuses = queue.poll_completions(
                0.01 if pending_count >= depth else max(0.0005, next_time - time.monotonic()))
            pending_count -= len(statuses)
            self.success_count += statuses.count("ok")


class ModelLoad:
    """For each base offset, writes overlapping ranges over NBD and compares reads with a model."""

    def __init__(self, uri: str, base_offsets: Sequence[int], region_size: int = 8 * MIB,
                 interval_s: float = 0.003,
                 sizes: Sequence[int] = (512, 4096, 5000, 16384, 65536, 300000)) -> None:
        self.uri, self.interval_s, self.sizes = uri, interval_s, sizes
        self.models = {offset: bytearray(region_size) for offset in base_offsets}
        self.errors: list[str] = []
        self.latencies_s: list[float] = []
        self.start_times: dict[int, float] = {}
        self.threads: list[threading.Thread] = []
        self.stopping = threading.Event()

    def fill_regions(self) -> None:
        handle = connect_nbd(self.uri)
        for base, model in self.models.items():
            for offset in range(0, len(model), MIB):
                model[offset:offset + MIB] = data = os.urandom(MIB)
                handle.pwrite(data, base + offset)

    def start_load(self) -> None:
        self.threads = [start_thread(self.run_writes, base) for base in self.models]

    def run_writes(self, base: int) -> None:
        handle, model = connect_nbd(self.uri), self.models[base]
        while not self.stopping.wait(self.interval_s):
            size = random.choice(self.sizes)
            offset, data = random.randrange(len(model) - size), random.randbytes(size)
            self.start_times[base] = time.monotonic()
            while True:
                try:
                    handle.pwrite(data, base + offset)
                    self.latencies_s.append(time.monotonic() - self.start_times[base])
                    model[offset:offset + size] = data
                    self.check_range(handle, base, random.randrange(len(model) - size), size)
                    break
                except nbd.Error as error:
                    self.errors.append(str(error))
                    if self.stopping.wait(0.2):
                        return
            del self.start_times[base]

    def check_range(self, handle: Any, base: int, offset: int, length: int) -> None:
        expected = self.models[base][offset:offset + length]
        assert handle.pread(len(expected), base + offset) == expected, (
            f"wrong data in the {length} bytes at offset {base + offset}")

    def collect_stall_s(self) -> float:
        """Return the longest wait since the previous call, incomplete requests included."""
        latencies_s, self.latencies_s = self.latencies_s, []
        waits_s = [time.monotonic() - start_time for start_time in list(self.start_times.values())]
        return round(max([0, *latencies_s, *waits_s]), 2)

    def stop_load(self) -> None:
        self.stopping.set()
        assert poll_until(lambda: not any(thread.is_alive() for thread in self.threads), 30), (
            "a request is incomplete after 30 s")
        assert not self.errors, f"{len(self.errors)} I/O errors: {self.errors[0]}"

    def audit_regions(self) -> None:
        handle = connect_nbd(self.uri)
        for base, model in self.models.items():
            for offset in range(0, len(model), 4 * MIB):
                self.check_range(handle, base, offset, 4 * MIB)


def start_verified_load(cluster: Cluster, chunk_count: int, **options: Any) -> ModelLoad:
    """Create the volume `db`, and start a ModelLoad with `options` on each of its chunks."""
    cluster.create_volume(size=f"{10 * chunk_count}GiB")
    load = ModelLoad(export_volume(cluster), range(0, chunk_count * CHUNK_SIZE, CHUNK_SIZE),
                     **options)
    load.fill_regions()
    load.start_load()
    cluster.wait_until_healthy()
    return load


def finish_verified_load(cluster: Cluster, load: ModelLoad) -> None:
    load.stop_load()
    load.audit_regions()
    cluster.wait_until_healthy()
    cluster.verify_volume()


def create_serving_chunks(cluster: Cluster, chunk_count: int) -> Volume:
    """Create the volume `db`, give each of its chunks a primary, and return its writer."""
    cluster.wait_until_healthy()
    volume = Volume(cluster.create_volume(size=f"{10 * chunk_count}GiB"), is_writer=True,
                    timeout_s=600)
    for chunk_index in range(chunk_count):
        volume.write_checked(chunk_index * CHUNK_SIZE, bytes(BLOCK_SIZE))
    cluster.wait_until_healthy()
    return volume
