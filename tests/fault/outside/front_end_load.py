"""Loads that reach their volume through a gateway. See front_end_client.py."""

import sys
from pathlib import Path
from typing import Callable

from harness.command import run_cleat
from harness.mount import mount_volume
from outside.load import LoadOptions, VolumeLoad, get_time_us

NBD = "nbd"
MOUNT = "mount"
FILES = "files"


class FrontEndLoad(VolumeLoad):
    """The volume has the name of its front end. The rates of `options` do not apply."""

    uses_library = False
    reader_count = 2

    def __init__(self, volume: str, client_config: Path, directory: Path, options: LoadOptions,
                 get_command_prefix: Callable[[str], list[str]]) -> None:
        if volume != NBD:
            run_cleat("mkfs", volume, "--config", client_config)
            with mount_volume(client_config, volume) as mount:
                (mount.path / "pages").touch()
        self._start_time_us = get_time_us()
        super().__init__(volume, client_config, directory, options, get_command_prefix)

    def build_client_command(self, command: str) -> list[str]:
        # The mount namespace, and with it the server's mount and files, ends with the client.
        script = 'mount -t tmpfs tmp /run && TMPDIR=/run exec "$@"'
        return ["unshare", "--mount", "sh", "-c", script, "sh", sys.executable, "-m",
                "outside.front_end_client", self.volume, command,
                f"--start-time={self._start_time_us}", f"--chunk-count={self.options.chunk_count}"]

    def record_forced_recovery(self, start_us: int) -> None:
        """It ends the readers of a file system, which keep going until they find that out."""
        if self.volume != NBD:
            self._get_history_path(next(self._client_ids)).write_text(
                f"cleat-history 1\nrecovery {start_us}\n")
            self._readers.clear()

    def list_workload_flags(self, is_writer: bool, floods: bool) -> list[str]:
        return []
