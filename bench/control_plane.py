#!/usr/bin/python3
"""Measures real controllers and etcd against stub chunkservers, and prints the results as JSON.

Needs the build target cleat_fleet. See bench/README.md.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from fleet.cluster import BINARY_DIRECTORY, MAX_VOLUME_CHUNKS, FleetCluster
from suite.cleat_cluster import CHUNK_GIB
from suite.processes import format_arguments, read_cpu_seconds, read_max_resident_mib, wait_until

STEADY_STATE_S = 12  # Longer than a lease.


class Experiment:
    def __init__(self, cluster: FleetCluster, fleet: "subprocess.Popen[str]") -> None:
        self._cluster = cluster
        self._fleet = fleet
        self.results: dict[str, Any] = {}

    def command_fleet(self, command: str) -> int:
        assert self._fleet.stdin is not None and self._fleet.stdout is not None
        print(command, file=self._fleet.stdin, flush=True)
        return int(self._fleet.stdout.readline())

    def record_seconds(self, name: str, action: Callable[[], object]) -> None:
        start = time.monotonic()
        action()
        self.results[name] = round(time.monotonic() - start, 2)

    def create_volume(self, name: str, chunk_count: int) -> None:
        self._cluster.run_cleat("volume", "create", name, "--size",
                                f"{chunk_count * CHUNK_GIB}GiB")

    def measure_creation(self, volume_count: int, chunk_count: int) -> None:
        size, remainder = divmod(chunk_count - MAX_VOLUME_CHUNKS, volume_count - 1)
        with ThreadPoolExecutor(32) as pool:
            self.record_seconds("create_all_s", lambda: list(pool.map(
                lambda index: self.create_volume(f"v{index}", size + (index < remainder)),
                range(volume_count - 1))))
        self.record_seconds("create_40tib_s", lambda: self.create_volume("big", MAX_VOLUME_CHUNKS))
        self._cluster.wait_until_healthy()
        self.record_seconds("status_s", self._cluster.get_status)

    def measure_steady_state(self) -> None:
        time.sleep(STEADY_STATE_S)  # Any balancing finishes.
        leader = self._cluster.find_controller_leader().pid
        before, cpu_before = self._cluster.get_status(), read_cpu_seconds([leader])
        time.sleep(STEADY_STATE_S)
        after, cpu_after = self._cluster.get_status(), read_cpu_seconds([leader])
        controllers = [node.pid for node in self._cluster.list_nodes("controller")]
        self.results.update(
            leader_cpu_percent=round(100 * (cpu_after - cpu_before) / STEADY_STATE_S, 1),
            heartbeats_per_second=(after["heartbeat_count"] - before["heartbeat_count"])
            // STEADY_STATE_S,
            steady_transactions=after["transaction_count"] - before["transaction_count"],
            leader_mib=round(read_max_resident_mib([leader])),
            standby_mib=round(read_max_resident_mib(set(controllers) - {leader})))

    def measure_leader_failure(self) -> None:
        self.command_fleet("renewal-gap")
        with self._cluster.kill_nodes([self._cluster.find_controller_leader()]):
            self.record_seconds("failover_until_healthy_s", self._cluster.wait_until_healthy)
        time.sleep(STEADY_STATE_S)
        self.results.update(failover_longest_renewal_gap_s=self.command_fleet("renewal-gap") / 1000,
                            failover_epoch_changes=self._cluster.get_status()["grant_count"])

    def measure_controller_outage(self) -> None:
        with self._cluster.kill_nodes(self._cluster.list_nodes("controller")):
            time.sleep(STEADY_STATE_S)
            start = time.monotonic()
        wait_until(lambda: self.command_fleet("expired-count") == 0, "every lease is renewed")
        self.results["outage_end_until_renewed_s"] = round(time.monotonic() - start, 2)
        self._cluster.wait_until_healthy()
        self.results["outage_end_until_healthy_s"] = round(time.monotonic() - start, 2)
        self.results["outage_epoch_changes"] = self._cluster.get_status()["grant_count"]

    def measure_rack_loss(self) -> None:
        grant_count = self._cluster.get_status()["grant_count"]

        def has_recovered() -> bool:
            status = self._cluster.get_status()
            return bool(status["grant_count"] > grant_count
                        and status["unavailable_chunk_count"] == 0)

        self.command_fleet("lose-rack")
        self.record_seconds("rack_loss_until_serving_s",
                            lambda: wait_until(has_recovered, "every chunk has a primary"))
        self.results["rack_loss_grants"] = self._cluster.get_status()["grant_count"] - grant_count

    def measure_all(self, options: argparse.Namespace) -> None:
        # `cleat dev` needs one real chunkserver, which must not get chunks.
        self._cluster.run_cleat("node", "remove", "chunkserver-1")
        wait_until(lambda: bool(self._cluster.get_status()["live_node_count"] == options.nodes),
                   "every node is up")
        self.measure_creation(options.volumes, options.chunks)
        self.measure_steady_state()
        self.measure_leader_failure()
        self.measure_controller_outage()
        self.measure_rack_loss()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=600)
    parser.add_argument("--racks", type=int, default=30)
    parser.add_argument("--volumes", type=int, default=4000)
    parser.add_argument("--chunks", type=int, default=80_000)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"),
                        help="the parent of the temporary cluster")
    options = parser.parse_args()
    if options.volumes < 2 or options.chunks < MAX_VOLUME_CHUNKS + options.volumes:
        parser.error(f"expected at least 2 volumes, and {MAX_VOLUME_CHUNKS} more chunks than that")

    with tempfile.TemporaryDirectory(dir=options.directory) as temporary:
        cluster = FleetCluster(Path(temporary) / "cluster")
        try:
            cluster.run_dev_command("up", "--plaintext", "--chunkservers", 1, "--racks", 1)
            command = format_arguments([
                BINARY_DIRECTORY / "cleat-fleet-nodes", "--config", cluster.config_path,
                "--nodes", options.nodes, "--racks", options.racks])
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                  text=True) as fleet:
                experiment = Experiment(cluster, fleet)
                try:
                    experiment.measure_all(options)
                finally:
                    print(json.dumps(experiment.results, indent=2))
        finally:
            cluster.run_dev_command("down")


if __name__ == "__main__":
    main()
