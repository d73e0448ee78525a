"""Runs `cleat mount`."""

import contextlib
import dataclasses
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Iterator, Sequence

from harness.command import (BUILD_DIRECTORY, CLEAT, COMMAND_TIMEOUT_S, Argument, run_program,
                             wait_until)

CAN_MOUNT = os.access("/dev/fuse", os.R_OK | os.W_OK)
# A launcher with which the mount cannot create its block device, as without root.
WITHOUT_DEVICE = (BUILD_DIRECTORY / "bin" / "run_without_system_call", "memfd_create")
# A launcher with which a read-only mount has no FUSE passthrough, as without root or Linux 6.12.
WITHOUT_PASSTHROUGH = (BUILD_DIRECTORY / "bin" / "run_without_system_call", "fsopen")
# A launcher with which a mount's probe fails, as if its kernel lost the offsets of io_uring calls.
WITHOUT_IO_URING_SUPPORT = (BUILD_DIRECTORY / "bin" / "run_without_system_call", "close_range")


@dataclasses.dataclass(frozen=True)
class Mount:
    process: subprocess.Popen[bytes]
    path: Path
    log: Path

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def terminate(self) -> int:
        """Send SIGTERM and return the exit status."""
        self.process.terminate()
        return self.process.wait(COMMAND_TIMEOUT_S)


@contextlib.contextmanager
def mount_volume(config: Path, volume: str, *flags: Argument,
                 launcher: Sequence[Argument] = (), parent: Path | None = None) -> Iterator[Mount]:
    """Mount on a new directory that every user can reach. `launcher` precedes the command.

    At the end, assert that the process, unless its exit was awaited, exits cleanly on SIGTERM."""
    with tempfile.TemporaryDirectory(prefix="cleat-mount-") as directory:
        os.chmod(directory, 0o755)
        path, log = (parent or Path(directory)) / "mount", Path(directory) / "log"
        path.mkdir()
        command = [str(word) for word in
                   (*launcher, CLEAT, "--config", config, "mount", volume, path, *flags)]
        with log.open("wb") as output:
            mount = Mount(subprocess.Popen(command, stdout=output, stderr=output), path, log)

        def is_ready() -> bool:
            assert mount.process.poll() is None, f"{command} exited: {log.read_text()}"
            return " ready\n" in log.read_text()

        try:
            wait_until(is_ready, "the mount")
            yield mount
            if mount.process.returncode is None:
                assert mount.terminate() == 0
        finally:
            mount.kill()
            run_program("fusermount3", "-uzq", path, check=False)
            print(log.read_text())  # Shown only if the test fails.
