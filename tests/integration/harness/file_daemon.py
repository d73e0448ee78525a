"""Runs `cleat files`."""

import contextlib
import dataclasses
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Iterator

from harness.command import CLEAT, Argument, wait_until


@dataclasses.dataclass(frozen=True)
class FileDaemon:
    process: subprocess.Popen[bytes]
    socket: Path  # libpfsd finds it if CLEAT_SOCKET_DIRECTORY is its parent.
    log: Path


@contextlib.contextmanager
def serve_files(config: Path, volume: str, *flags: Argument) -> Iterator[FileDaemon]:
    """Serve in a new directory that every user can reach. At the end, kill the daemon."""
    with tempfile.TemporaryDirectory(prefix="cleat-files-") as directory:
        os.chmod(directory, 0o755)
        socket, log = Path(directory) / f"{volume}.sock", Path(directory) / "log"
        command = [str(word) for word in
                   (CLEAT, "--config", config, "files", volume, "--socket", socket, *flags)]
        with log.open("wb") as output:
            process = subprocess.Popen(command, stdout=output, stderr=output)

        def is_ready() -> bool:
            assert process.poll() is None, f"{command} exited: {log.read_text()}"
            return " ready\n" in log.read_text()

        try:
            wait_until(is_ready, "the file daemon", interval_s=0.02)
            yield FileDaemon(process, socket, log)
        finally:
            process.kill()
            process.wait()
            print(log.read_text())  # Shown only if the test fails.
