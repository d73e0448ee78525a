"""One build of Cleat as a system under test."""

import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from . import cleat_faults
from .cleat_cluster import CHUNK_GIB, CleatCluster
from .cleat_load import LoadProcess, start_load_process
from .costs import measure_cost_rates
from .fio_peer import FioPeer
from .model import (BASELINE_NAME, ROOFLINE_PRESET, BenchmarkError, Cost, Fault, Interface, Load,
                    RunResult, RunSettings, VolumeSet)
from .mounts import run_fuse_program
from .processes import (Command, read_cpu_seconds, read_disk_request_counts, read_disk_usage_mib,
                        read_max_resident_mib, run_command, start_command, wait_until)
from .recovery import compute_recovery_seconds

# The load generator is paused for this long, so that the requests of that time are due at once.
BURST_BACKLOG_S = 0.5


class CleatSystem:
    """Every build is measured with the same `load_program`, and with its own libcleat."""

    def __init__(self, name: str, bin_directory: Path, load_program: Path, directory: Path,
                 settings: RunSettings) -> None:
        self.name = name
        self._directory = directory
        self._settings = settings
        self._cluster = CleatCluster(bin_directory / "cleat", directory / "cluster")
        library_directory = bin_directory.resolve().parent / "lib"
        if not (library_directory / "libcleat.so").exists():
            raise BenchmarkError(f"{library_directory} has no libcleat.so; build cleat_products")
        self._load_command = ["env", f"LD_LIBRARY_PATH={library_directory}", str(load_program)]
        self._gateway_pids: list[int] = []
        self._volume_names: list[str] = []
        self._client_stack = ExitStack()
        self._client: LoadProcess | FioPeer | None = None

    @contextmanager
    def start_cluster(self, options: Sequence[str]) -> Iterator["CleatSystem"]:
        self._directory.mkdir()
        with self._cluster.start_cluster(options), self._client_stack:
            yield self

    def supports_load(self, load: Load) -> bool:
        return (load.preset != ROOFLINE_PRESET
                and (load.runs_on_baseline or self.name != BASELINE_NAME))

    def prepare_volumes(self, load: Load) -> None:
        volumes, settings = load.volumes, self._settings.scale_to_load(load)
        self._volume_names = self._cluster.create_volumes(volumes.volume_count,
                                                          volumes.chunks_per_volume)
        self._cluster.wait_until_healthy()
        self._gateway_pids = []
        if volumes.interface is Interface.NBD_WITH_FIO:
            self._client = self._start_fio_client(load)
        else:
            command = [*self._load_command, *self._start_interface(volumes)]
            self._client = self._client_stack.enter_context(start_load_process(
                command, self._volume_names, volumes, settings.working_set_mib,
                self._directory / "workload.toml"))
        self._cluster.wait_until_healthy()

    def get_volume_names(self) -> list[str]:
        return self._volume_names

    def run_client(self, *arguments: str) -> None:
        run_command(*self._cluster.client_command, *arguments)

    def release_volumes(self) -> None:
        client, self._client = self._client, None
        with self._client_stack:
            if isinstance(client, LoadProcess):
                client.read_back()
        self._cluster.delete_volumes(self._volume_names)

    def run_load(self, load: Load) -> RunResult:
        assert self._client is not None
        if isinstance(self._client, FioPeer):
            return self._client.run_load(load)
        if load.fault is None:
            return self._run_without_fault(self._client, load)
        result = self._run_with_fault(self._client, load)
        self._cluster.wait_until_healthy()
        run_command(*self._cluster.client_command, "volume", "verify", self._volume_names[0])
        return result

    def _run_without_fault(self, client: LoadProcess, load: Load) -> RunResult:
        settings, pids = self._settings.scale_to_load(load), self._cluster.list_server_pids()
        client.start_load(load, settings)
        sampled_s = 0.9 * settings.duration_s
        disk_counts = [read_disk_request_counts(self._directory)] if load.runs_on_bare_log else []
        gateway_cpu_s = -read_cpu_seconds(self._gateway_pids)
        with ThreadPoolExecutor() as executor:
            server_costs, client_costs = executor.map(
                lambda group: measure_cost_rates(group, sampled_s),
                (pids, [client.get_pid(), *client.list_worker_pids(), *self._gateway_pids]))
        gateway_cpu_s += read_cpu_seconds(self._gateway_pids)
        disk_counts += [read_disk_request_counts(self._directory) for _ in disk_counts]
        result = client.finish_load()
        result.server_costs, result.client_costs = server_costs, client_costs
        result.server_cores = server_costs[Cost.CPU_SECONDS]
        result.server_resident_mib = read_max_resident_mib(pids)
        result.gateway_cores = gateway_cpu_s / sampled_s
        if disk_counts:
            result.disk_writes_per_second, result.disk_flushes_per_second = (
                (end - start) / sampled_s for start, end in zip(*disk_counts))
        return result

    def _run_with_fault(self, client: LoadProcess, load: Load) -> RunResult:
        cluster, settings = self._cluster, self._settings.scale_to_load(load)
        primary = cluster.find_primary(self._volume_names[0])
        if load.fault is Fault.REBUILD:
            directory = cleat_faults.replace_disk(cluster, primary)
            client.start_load(load, settings)
            initial_mib = read_disk_usage_mib(directory)
            result = client.finish_load()
            copied_mib = read_disk_usage_mib(directory) - initial_mib
            result.rebuild_mib_per_second = copied_mib / settings.duration_s
            return result
        alone = self._run_without_fault(client, load) if load.fault is Fault.LIGHT_VOLUME else None
        with ExitStack() as faults:
            if load.fault is Fault.SLOW_DISK:
                faults.enter_context(cleat_faults.slow_down_disk(cluster, primary))
            if load.fault is Fault.FLOOD:
                faults.enter_context(cleat_faults.load_other_volume(cluster, "--workload", "flood"))
            if load.fault is Fault.LIGHT_VOLUME:
                faults.enter_context(cleat_faults.load_other_volume(
                    cluster, "--workload", "database", "--rate", "200"))
            client.start_load(load, settings)
            event_start_s = event_end_s = settings.duration_s / 4
            time.sleep(event_start_s)
            if load.fault is Fault.BURST:
                with cleat_faults.pause_processes(client.list_worker_pids()):
                    time.sleep(BURST_BACKLOG_S)
                event_end_s += BURST_BACKLOG_S
            if load.fault is Fault.KILL:
                faults.enter_context(cleat_faults.kill_node(cluster, primary))
            if load.fault is Fault.PAUSE:
                faults.enter_context(cleat_faults.pause_node(cluster, primary))
            result = client.finish_load()
        result.result_without_fault = alone
        if load.rate and load.fault in (Fault.KILL, Fault.BURST):
            result.recovery_s = compute_recovery_seconds(result.timeline, event_start_s,
                                                         event_end_s)
        return result

    def _start_interface(self, volumes: VolumeSet) -> Command:
        """Returns the options of `cleat-load` that select it."""
        if volumes.interface is Interface.NBD:
            return ["--nbd-socket", self._start_gateway("nbd")]
        if volumes.interface is Interface.NBD_WITH_ONE_CONNECTION:
            return ["--nbd-socket", self._start_gateway("nbd"), "--one-connection"]
        if volumes.interface is Interface.MOUNT:
            return ["--directory", self._start_mount(), "--file-count", volumes.chunks_per_volume]
        if volumes.interface is Interface.FILE_LIBRARY:
            run_command(*self._cluster.client_command, "mkfs", self._volume_names[0])
            return ["--file-socket", self._start_gateway("files"),
                    "--file-count", volumes.chunks_per_volume]
        return ["--config", self._cluster.config_path]

    def _start_mount(self) -> Path:
        """--ignore-syncfs gives any user the write mode that root has by default."""
        path, command = self._directory / "mount", self._cluster.client_command
        run_command(*command, "mkfs", self._volume_names[0])
        self._gateway_pids = [self._client_stack.enter_context(run_fuse_program(
            [*command, "mount", self._volume_names[0], path, "--ignore-syncfs"], path))]
        return path

    def _start_gateway(self, subcommand: str) -> Path:
        path = self._directory / "gateway.sock"
        path.unlink(missing_ok=True)
        server = self._client_stack.enter_context(start_command(
            [*self._cluster.client_command, subcommand, self._volume_names[0], "--socket", path]))
        wait_until(lambda: path.exists() or server.poll() is not None, "the gateway listens")
        self._gateway_pids = [server.pid]
        return path

    def _start_fio_client(self, load: Load) -> FioPeer:
        """Each of fio's jobs gets a connection and a chunk of its own."""
        arguments = ["--ioengine=nbd", f"--uri=nbd+unix:///?socket={self._start_gateway('nbd')}",
                     f"--offset_increment={CHUNK_GIB}g"]
        peer = FioPeer(self.name, arguments, self._gateway_pids.copy, self._settings,
                       region_count=load.volumes.chunks_per_volume)
        peer.prepare_volumes(load)
        return peer
