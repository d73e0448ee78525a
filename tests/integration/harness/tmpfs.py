"""Resizes a mounted tmpfs."""

import shutil
from pathlib import Path

from harness.command import run_program


def shrink_to_used_size(mount_point: Path) -> None:
    """Leave no free space in the tmpfs at `mount_point`, which may be in use."""
    # The kernel refuses a size below the usage, which may grow between the two calls.
    for slack_bytes in [0] * 20 + list(range(1 << 20, 1 << 30, 1 << 20)):
        size_bytes = shutil.disk_usage(mount_point).used + slack_bytes
        result = run_program("mount", "-o", f"remount,size={size_bytes}", mount_point, check=False)
        if result.returncode == 0:
            return
    raise AssertionError(f"cannot shrink {mount_point} to {size_bytes} bytes: {result.stderr}")
