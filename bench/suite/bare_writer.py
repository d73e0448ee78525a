"""Measures a disk beside a load, to separate its own stalls from those of the system."""

import mmap
import os
import statistics
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

BLOCK_BYTES = 4096
WRITE_INTERVAL_S = 0.02


def write_until_stopped(path: Path, stop_event: threading.Event, latencies_ms: list[float]) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC, 0o600)
    with open(descriptor, "wb"), mmap.mmap(-1, BLOCK_BYTES) as block:
        os.pwrite(descriptor, block, 0)  # Allocates the block.
        while not stop_event.wait(WRITE_INTERVAL_S):
            start_time = time.monotonic()
            os.pwrite(descriptor, block, 0)
            latencies_ms.append(1000 * (time.monotonic() - start_time))


@contextmanager
def run_bare_writer(path: Path) -> Iterator[list[float]]:
    """Overwrites one block of `path` durably, in a closed loop. Yields the latencies in ms."""
    stop_event = threading.Event()
    latencies_ms: list[float] = []
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_until_stopped, path, stop_event, latencies_ms)
        try:
            yield latencies_ms
        finally:
            stop_event.set()
        writer.result()


def compute_p99(values: list[float]) -> float:
    return statistics.quantiles(values, n=100, method="inclusive")[-1]
