"""The elementary faults, from which scenarios are built, and the history of what was done."""

import contextlib
import random
import signal
import time
from collections import Counter
from pathlib import Path
from typing import Callable, Iterable, Iterator

from harness.command import wait_until
from outside import replicas
from outside.cluster import Chunk, Cluster
from outside.deployment import CHUNKSERVER
from outside.load import SITES, VolumeLoad, get_time_us
from outside.network import Link, NamespaceNetwork, list_links_between

# The default lease + 5 s. The checker has the same default.
STALL_LIMIT_US = 15_000_000


class Nemesis:
    def __init__(self, cluster: Cluster, loads: list[VolumeLoad], history: Path, seed: int) -> None:
        self.cluster = cluster
        self.loads = loads
        self.library_loads = [load for load in loads if load.uses_library]
        self.random = random.Random(seed)
        self.fault_counts: Counter[str] = Counter()
        self._sites_with_quorum = set(SITES)
        self._volume_ids = {load.volume: cluster.query("volume", "info", load.volume)["volume_id"]
                            for load in loads}
        self._history = history.open("w", buffering=1)
        self._history.write("cleat-history 1\n")

    def log(self, message: str) -> None:
        print(f"{time.strftime('%T')} {get_time_us()} {message}", flush=True)

    def count_fault(self, kind: str, description: object) -> None:
        self.fault_counts[kind] += 1
        self.log(f"  {kind} {description}")

    @contextlib.contextmanager
    def record_interval(self, event_type: str, name: str) -> Iterator[None]:
        start_us = get_time_us()
        try:
            yield
        finally:
            self._history.write(f"{event_type} {start_us} {get_time_us()} {name}\n")

    def excuse_stalls(self, reason: str) -> contextlib.AbstractContextManager[None]:
        """For faults under which no progress is promised. All other checks still apply."""
        return self.record_interval("outage", reason)

    @contextlib.contextmanager
    def declare_isolation(self, site: str) -> Iterator[None]:
        """No request from `site` may succeed."""
        self._sites_with_quorum.remove(site)
        with self.record_interval("isolation", site):
            yield
        self._sites_with_quorum.add(site)

    # Choosing targets

    def list_chunks(self) -> list[Chunk]:
        def query_chunks() -> list[Chunk]:
            chunks = self.cluster.list_chunks(*self._volume_ids)
            is_complete = len(chunks) == sum(load.options.chunk_count for load in self.loads)
            return chunks if is_complete and all(chunk.primary for chunk in chunks) else []

        return wait_until(query_chunks, "every chunk to have a primary")

    def pick_chunk(self) -> Chunk:
        """Of the busy volumes. The front ends' chunks are on the same chunkservers."""
        volumes = [load.volume for load in self.library_loads]
        return self.random.choice(
            [chunk for chunk in self.list_chunks() if chunk.volume in volumes])

    def pick_node(self, role: str, excluded: Iterable[str] = ()) -> str:
        return self.random.choice(sorted(set(self.cluster.list_names(role)) - set(excluded)))

    def find_leader(self) -> str:
        return wait_until(lambda: str(self.cluster.get_status().get("controller_leader", "")),
                          "a controller leader")

    def list_links_to_rest(self, *names: str) -> set[Link]:
        return list_links_between(names, {*self.cluster.nodes, *SITES} - set(names))

    # Waiting

    def sleep_between(self, minimum_s: float, maximum_s: float) -> None:
        time.sleep(self.random.uniform(minimum_s, maximum_s))

    def wait_for_progress(self, is_excused: Callable[[], bool] = lambda: False) -> None:
        """Return once reads and writes have resumed or have exceeded the stall limit, so that
        ending a fault never hides a stall."""
        start_us = get_time_us()

        def has_resumed() -> bool:
            self.cluster.check_processes()
            return (is_excused() or get_time_us() > start_us + STALL_LIMIT_US + 2_000_000 or
                    all(load.has_progressed(start_us + 500_000, self._sites_with_quorum)
                        for load in self.loads))

        wait_until(has_resumed, "the stall limit")

    def hold_fault(self, maximum_s: float = 2) -> None:
        self.sleep_between(0, maximum_s)
        self.wait_for_progress()

    # Faults, which end with the `with` block

    @contextlib.contextmanager
    def stop_nodes(self, *names: str,
                   signal_number: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        self.count_fault("kill" if signal_number == signal.SIGKILL else "terminate", names)
        self.cluster.stop_nodes(list(names), signal_number)
        yield
        self._start_nodes(names)

    @contextlib.contextmanager
    def cut_power(self, *names: str) -> Iterator[None]:
        self.count_fault("power_loss", names)
        self.cluster.cut_power(list(names))
        yield
        self._start_nodes(names)

    def _start_nodes(self, names: tuple[str, ...]) -> None:
        self.log(f"  starting {names}")
        for name in names:
            self.cluster.start_node(name)

    def restart_node(self, name: str, signal_number: signal.Signals = signal.SIGKILL) -> None:
        with self.stop_nodes(name, signal_number=signal_number):
            pass

    @contextlib.contextmanager
    def pause_nodes(self, *names: str) -> Iterator[None]:
        self.count_fault("pause", names)
        for name in names:
            self.cluster.signal_node(name, signal.SIGSTOP)
        yield
        self.log(f"  resuming {names}")
        for name in names:
            self.cluster.signal_node(name, signal.SIGCONT)

    def stop_or_pause_nodes(self, *names: str) -> contextlib.AbstractContextManager[None]:
        return self.stop_nodes(*names) if self.random.random() < 0.5 else self.pause_nodes(*names)

    @contextlib.contextmanager
    def cut_links(self, links: set[Link], loss_percent: int = 100,
                  min_packet_bytes: int = 0) -> Iterator[None]:
        assert isinstance(self.cluster.network, NamespaceNetwork)
        is_partition = loss_percent == 100 and min_packet_bytes == 0
        self.count_fault("partition" if is_partition else "packet_loss",
                         " ".join(f"{source}>{target}" for source, target in sorted(links)))
        with self.cluster.network.drop_packets(links, loss_percent, min_packet_bytes):
            yield
        self.log("  links restored")

    @contextlib.contextmanager
    def falsify_clock(self, name: str) -> Iterator[None]:
        """Far outside the drift margin. A step of CLOCK_BOOTTIME is permanent."""
        drift_ppm = self.random.choice([-999_000, -500_000, -100_000, 0, 100_000, 2_000_000])
        step_s = self.random.choice([0, 0, 1, 12, 100]) if drift_ppm else 12
        wall_offset_s = self.random.choice([-600, 0, 86400])
        self.count_fault("clock", f"{name} {drift_ppm=} {step_s=} {wall_offset_s=}")
        clock = self.cluster.clocks[name]
        clock.change(drift_ppm, step_s, wall_offset_s)
        wait_until(clock.is_seen_by_process, f"{name} to read its false clock")
        yield
        clock.change()

    def replace_writer(self, load: VolumeLoad, site: str | None = None,
                       floods: bool = False) -> None:
        self.count_fault("new_writer", load.volume)
        load.start_writer(site or self.random.choice(SITES), floods)
        load.wait_for_open_writer()

    def record_copies(self) -> dict[tuple[str, int], dict[str, Path]]:
        """All chunkservers are stopped. Return the files by volume and chunk, then by node."""
        time_us = get_time_us()
        loads = {self._volume_ids[load.volume]: load for load in self.library_loads}
        directories = {volume_id: load.directory for volume_id, load in loads.items()}
        copies: dict[tuple[str, int], dict[str, Path]] = {}
        for name in self.cluster.list_names(CHUNKSERVER):
            for (volume_id, index), path in replicas.record_copies(
                    self.cluster.get_data_directory(name), directories, self.loads[0].options,
                    time_us).items():
                copies.setdefault((loads[volume_id].volume, index), {})[name] = path
        expected_volumes = {load.volume for load in self.library_loads}
        assert {volume for volume, _ in copies} == expected_volumes, f"copies: {copies}"
        return copies
