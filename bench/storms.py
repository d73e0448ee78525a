#!/usr/bin/python3
"""Runs a whole fleet of real processes on one machine, measures it, and then injects faults under
verified load. Prints one line of figures for each stage. Exits with status 1 if a request fails or
returns wrong data, or if the loss of a leader costs a lease or an epoch, or stalls a request.

Needs root, and the build target cleat_fleet. See bench/README.md.
"""

import argparse
import os
import resource
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path
from typing import Any

from fleet.clients import ClientProcess, plan_volumes, run_client_command
from fleet.cluster import MAX_VOLUME_CHUNKS, FleetCluster, Node, get_time_s
from suite.model import BenchmarkError
from suite.processes import read_cpu_seconds, read_max_resident_mib, run_command, wait_until

# The namespaces confine the packet filters, and end every process together with this one.
UNSHARE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
LEASE_S = 10
MAX_STALL_S = 0.5
LEASE_LOSS_MESSAGE = "the lease had expired"
LEADER_STORMS = [f"{fault}-{role}" for role in ("controller", "etcd")
                 for fault in ("kill", "pause", "partition")]
STORMS = [*LEADER_STORMS, "outage", "restart-clients", "lose-rack"]

Fault = Callable[[list[Node]], AbstractContextManager[None]]


def print_figures(stage: str, **figures: float) -> None:
    print(stage, *(f"{name}={round(value, 2)}" for name, value in figures.items()), flush=True)


def measure_seconds(action: Callable[[], object]) -> float:
    start_s = get_time_s()
    action()
    return get_time_s() - start_s


def count_descriptors(pid: int) -> tuple[int, int]:
    """Returns the numbers of sockets and of other descriptors."""
    targets = [os.path.realpath(path) for path in Path(f"/proc/{pid}/fd").iterdir()]
    socket_count = sum("socket:[" in target for target in targets)
    return socket_count, len(targets) - socket_count


def count_tcp_segments() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


class Experiment:
    def __init__(self, cluster: FleetCluster, options: argparse.Namespace) -> None:
        self._cluster = cluster
        self._options = options
        self._clients: list[ClientProcess] = []
        self.failed_storms: list[str] = []

    def command_clients(self, command: str, **arguments: object) -> dict[str, Any]:
        return run_client_command(self._clients, command, **arguments)

    def sum_epochs(self) -> int:
        return int(self.command_clients("inspect", nodes=[])["epoch_sum"])

    def create_fleet(self) -> None:
        cluster, options = self._cluster, self._options
        # Balancing is off, so that every change of an epoch is due to a fault.
        start_s = measure_seconds(partial(
            cluster.run_dev_command, "up", "--chunkservers", options.nodes, "--racks",
            options.racks, "--log-size", options.log_size, "--polling=false",
            "--balance-interval", "1h", *(["--plaintext"] if options.plaintext else [])))
        largest, *others = plan_volumes(options.volumes, options.chunks, options.max_volume_chunks,
                                        options.write_rate)
        process_count = options.client_processes
        self._clients = [ClientProcess(cluster.config_path, others[index::process_count])
                         for index in range(process_count)]
        create_all_s = measure_seconds(partial(self.command_clients, "create"))
        cluster.wait_until_healthy()
        writer = [ClientProcess(cluster.config_path, [largest])]
        create_s = measure_seconds(partial(run_client_command, writer, "create"))
        open_s = measure_seconds(partial(run_client_command, writer, "open", handles_per_volume=1,
                                         handles_per_client=1))
        run_client_command(writer, "open", handles_per_volume=0, handles_per_client=1)
        self._clients += writer
        cluster.wait_until_healthy()
        print_figures("create", start_s=start_s, all_s=create_all_s, largest_s=create_s,
                      open_largest_s=open_s, status_s=measure_seconds(cluster.get_status),
                      extra_epochs=self.sum_epochs() - options.chunks)

    def measure_cold_start(self) -> None:
        cluster = self._cluster
        epoch_sum = self.sum_epochs()
        control_nodes = cluster.list_nodes("etcd") + cluster.list_nodes("controller")
        cluster.assign_groups(control_nodes)
        cluster.run_dev_command("down")
        start_s = get_time_s()
        cluster.start_nodes(control_nodes)
        cluster.run_dev_command("up")
        cluster.wait_until_healthy()
        print_figures("cold-start", healthy_s=get_time_s() - start_s,
                      epochs=self.sum_epochs() - epoch_sum)

    def measure_steady_state(self, stage: str) -> None:
        cluster, duration_s = self._cluster, self._options.steady_seconds
        leader = [cluster.find_controller_leader().pid]
        servers = [node.pid for node in cluster.list_nodes("chunkserver")]

        def read_counters() -> list[float]:
            status = cluster.get_status()
            return [get_time_s(), read_cpu_seconds(leader), read_cpu_seconds(servers),
                    status["heartbeat_count"], status["transaction_count"], count_tcp_segments()]

        self.command_clients("report")
        before = read_counters()
        time.sleep(duration_s)
        elapsed_s, leader_s, server_s, heartbeat_count, transaction_count, segment_count = (
            after - earlier for after, earlier in zip(read_counters(), before))
        load = self.command_clients("report")
        sample = [count_descriptors(pid)[0] for pid in servers[::max(1, len(servers) // 30)]]
        print_figures(
            stage, leader_cpu_percent=100 * leader_s / elapsed_s,
            leader_mib=round(read_max_resident_mib(leader)),
            leader_sockets=count_descriptors(leader[0])[0],
            heartbeat_rate=round(heartbeat_count / elapsed_s), etcd_writes=transaction_count,
            server_cpu_percent=100 * server_s / elapsed_s / len(servers),
            server_mib=round(read_max_resident_mib(servers)), server_sockets=max(sample),
            packet_rate=round(segment_count / elapsed_s),
            request_rate=round((load["write_count"] + load["read_count"]) / elapsed_s),
            stall_s=load["longest_latency_s"])

    def restart_clients(self, stage: str) -> None:
        epoch_sum = self.sum_epochs()
        open_s = measure_seconds(partial(
            self.command_clients, "open", handles_per_volume=self._options.handles_per_volume,
            handles_per_client=self._options.handles_per_client))
        print_figures(stage, all_open_s=open_s, epochs=self.sum_epochs() - epoch_sum)

    def run_leader_storm(self, storm: str) -> None:
        cluster = self._cluster
        fault_name, role = storm.split("-")
        fault: Fault = getattr(cluster, f"{fault_name}_nodes")
        leader = cluster.find_etcd_leader() if role == "etcd" else cluster.find_controller_leader()
        epoch_sum, loss_count = self.sum_epochs(), cluster.count_log_lines(LEASE_LOSS_MESSAGE)
        with fault([leader]):
            time.sleep(LEASE_S)
        cluster.wait_until_healthy()
        stall_s = self.command_clients("report")["longest_latency_s"]
        epoch_count = self.sum_epochs() - epoch_sum
        loss_count = cluster.count_log_lines(LEASE_LOSS_MESSAGE) - loss_count
        print_figures(storm, stall_s=stall_s, epochs=epoch_count, lost_leases=loss_count)
        if epoch_count > 0 or loss_count > 0 or stall_s > MAX_STALL_S:
            self.failed_storms.append(storm)

    def run_outage(self) -> None:
        cluster = self._cluster
        epoch_sum = self.sum_epochs()
        with cluster.kill_nodes(cluster.list_nodes("controller")):
            time.sleep(1.3 * LEASE_S)
            end_s = get_time_s()
        cluster.wait_until_healthy()
        healthy_s = get_time_s() - end_s
        load = self.command_clients("report")
        print_figures("outage", writes_resumed_s=load["last_write_stall_end_s"] - end_s,
                      all_resumed_s=load["last_stall_end_s"] - end_s, healthy_s=healthy_s,
                      epochs=self.sum_epochs() - epoch_sum)

    def run_rack_loss(self) -> None:
        cluster = self._cluster
        servers = cluster.list_nodes("chunkserver")
        rack = [node for node in servers if node.rack == servers[0].rack]
        before = self.command_clients("inspect", nodes=[node.name for node in rack])
        # As after a power loss, the rack's connections are not closed.
        with cluster.pause_nodes(rack):
            written_s = measure_seconds(partial(self.command_clients, "write-selected"))
            wait_until(lambda: not cluster.get_status()["unavailable_chunk_count"],
                       "every chunk has a primary")
            epoch_count = self.sum_epochs() - before["epoch_sum"]
        print_figures("lose-rack", chunks=before["selected_chunk_count"], all_written_s=written_s,
                      epochs=epoch_count,
                      healthy_after_return_s=measure_seconds(cluster.wait_until_healthy))

    def run_all_stages(self) -> None:
        self.create_fleet()
        self.measure_cold_start()
        self.measure_steady_state("idle")
        self.restart_clients("open")
        self.measure_steady_state("loaded")
        others: dict[str, Callable[[], None]] = {
            "outage": self.run_outage, "lose-rack": self.run_rack_loss,
            "restart-clients": partial(self.restart_clients, "restart-clients")}
        for storm in self._options.storms:
            others.get(storm, partial(self.run_leader_storm, storm))()
        print_figures("verify", reads=self.command_clients("verify")["read_count"])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=600)
    parser.add_argument("--racks", type=int, default=30)
    parser.add_argument("--volumes", type=int, help="default: 20 for every 3 nodes")
    parser.add_argument("--chunks", type=int, help="default: 20 for each volume")
    parser.add_argument("--log-size", default="4MiB", help="about 1 MiB for each 100 replicas")
    parser.add_argument("--handles-per-volume", type=int, default=6)
    parser.add_argument("--handles-per-client", type=int, default=2,
                        help="the controller needs one file descriptor for each client")
    parser.add_argument("--client-processes", type=int, default=32)
    parser.add_argument("--write-rate", type=float, help="default: 1 a second for each volume")
    parser.add_argument("--steady-seconds", type=float, default=5)
    parser.add_argument("--storms", nargs="*", choices=STORMS, default=STORMS)
    parser.add_argument("--plaintext", action="store_true")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"),
                        help="the parent of the temporary cluster")
    options = parser.parse_args()
    options.volumes = options.volumes or options.nodes * 20 // 3
    options.chunks = options.chunks or options.volumes * 20
    options.write_rate = options.write_rate or options.volumes
    options.max_volume_chunks = min(MAX_VOLUME_CHUNKS, options.chunks // 4)
    if not 2 <= options.volumes <= options.chunks - options.max_volume_chunks:
        parser.error(f"cannot divide {options.chunks} chunks among {options.volumes} volumes")
    return options


def main() -> int:
    options = parse_options()
    if os.getpid() != 1:
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv])
    run_command("ip", "link", "set", "lo", "up")
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with tempfile.TemporaryDirectory(dir=options.directory) as temporary:
        os.environ["TMPDIR"] = temporary
        cluster = FleetCluster(Path(temporary) / "cluster")
        experiment = Experiment(cluster, options)
        try:
            experiment.run_all_stages()
        except BenchmarkError as error:
            print(f"error: {error}", file=sys.stderr)
            return 1
        finally:
            cluster.run_dev_command("down")
    if experiment.failed_storms:
        print("error: a lost lease, a new epoch or a stall in", *experiment.failed_storms,
              file=sys.stderr)
    return 1 if experiment.failed_storms else 0


if __name__ == "__main__":
    sys.exit(main())
