"""An ext4 file system on a disk that loses its unflushed writes at a power loss. Needs root."""

import signal
import subprocess
from pathlib import Path

from harness.command import BUILD_DIRECTORY, run_program, wait_until

CLEAT_VOLATILE_DISK = BUILD_DIRECTORY / "bin" / "cleat_volatile_disk"
DISK_BYTES = 3 << 30


class VolatileDisk:
    def __init__(self, directory: Path) -> None:
        """Create the file system and mount it on `directory`."""
        self._directory = directory
        self._backing_file = directory.with_suffix(".medium")
        self._device_file = directory.with_suffix(".device")
        directory.mkdir(parents=True)
        self._device_file.touch()
        run_program("truncate", "--size", DISK_BYTES, self._backing_file)
        run_program("mkfs.ext4", "-q", "-b", 4096, "-m", 0, self._backing_file)
        self._mount()
        (directory / "lost+found").rmdir()
        run_program("sync", "--file-system", directory)

    def cut_power(self) -> None:
        """From now on no write reaches the medium, and every request hangs."""
        self._process.send_signal(signal.SIGSTOP)

    def fail_requests(self) -> None:
        """Drop the write cache. Killed processes that wait for the disk can then exit."""
        self._process.kill()
        self._process.wait()

    def remount(self) -> None:
        """After fail_requests. ext4 replays its journal."""
        # A killed process's io_uring keeps its files open for a moment.
        wait_until(lambda: run_program("umount", self._directory, check=False).returncode == 0,
                   f"{self._directory} to be unmounted")
        run_program("umount", "--lazy", self._device_file)
        self._mount()

    def close(self) -> None:
        self.fail_requests()
        run_program("umount", "--lazy", self._directory, self._device_file, check=False)

    def _mount(self) -> None:
        self._process = subprocess.Popen(
            [CLEAT_VOLATILE_DISK, self._backing_file, self._device_file], stdin=subprocess.DEVNULL)
        wait_until(lambda: self._device_file.stat().st_size, f"{self._device_file} to be mounted")
        device = run_program("losetup", "--find", "--show", "--sector-size", 4096,
                             self._device_file).stdout.strip()
        try:
            run_program("mount", "-t", "ext4", device, self._directory)
        finally:
            run_program("losetup", "--detach", device)  # It takes effect at the unmount.
