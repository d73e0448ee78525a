"""Another storage system, which a script starts. bench/README.md describes its interface."""

import shlex
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .cleat_cluster import CHUNK_GIB
from .cleat_load import LoadProcess, start_load_process
from .fio_peer import FioPeer
from .model import BenchmarkError, Interface, Load, RunResult, RunSettings, System
from .processes import Command, measure_cores, run_command

LIBRARY_OPTION = "--library"


class LibraryPeer:
    """A peer with an implementation of Cleat's C API, which `load_command` loads."""

    def __init__(self, name: str, script: Path, directory: Path, load_command: Command,
                 server_pids: Sequence[int], settings: RunSettings,
                 client_stack: ExitStack) -> None:
        self.name = name
        self._script = script
        self._directory = directory
        self._load_command = load_command
        self._server_pids = server_pids
        self._settings = settings
        self._client_stack = client_stack
        self._client: LoadProcess | None = None

    def supports_load(self, load: Load) -> bool:
        return (load.runs_on_peers and load.fault is None
                and load.volumes.interface is Interface.C_API)

    def prepare_volumes(self, load: Load) -> None:
        self._client_stack.close()
        names = [f"bench-{index}" for index in range(load.volumes.volume_count)]
        run_command(self._script, "create", self._directory,
                    load.volumes.chunks_per_volume * CHUNK_GIB, *names)
        self._client = self._client_stack.enter_context(start_load_process(
            self._load_command, names, load.volumes,
            self._settings.scale_to_load(load).working_set_mib, self._directory / "workload.toml"))

    def run_load(self, load: Load) -> RunResult:
        assert self._client is not None
        settings = self._settings.scale_to_load(load)
        self._client.start_load(load, settings)
        server_cores = measure_cores(self._server_pids, 0.9 * settings.duration_s)
        result = self._client.finish_load()
        result.server_cores = server_cores
        return result

    def release_volumes(self) -> None:
        self._client_stack.close()


@contextmanager
def start_scripted_peer(name: str, script: Path, load_program: Path, directory: Path,
                        settings: RunSettings) -> Iterator[System]:
    directory.mkdir()
    try:
        output = run_command(script, "start", directory, settings.working_set_mib)
        try:
            argument_line, pid_line = output.splitlines()
            arguments, pids = shlex.split(argument_line), [int(pid) for pid in pid_line.split(",")]
        except ValueError as error:
            raise BenchmarkError(f"{script} printed {output!r}; expected a line of arguments and a "
                                 "line of comma-separated process IDs") from error
        if len(arguments) != 2 or arguments[0] != LIBRARY_OPTION:
            yield FioPeer(name, arguments, pids.copy, settings)
            return
        load_command: Command = ["env", f"LD_LIBRARY_PATH={arguments[1]}", load_program,
                                 "--config", directory / "client.toml", "--no-verify"]
        with ExitStack() as client_stack:
            yield LibraryPeer(name, script, directory, load_command, pids, settings, client_stack)
    finally:
        run_command(script, "stop", directory)
