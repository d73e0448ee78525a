"""Resizes a mounted tmpfs."""

import shutil
from pathlib import Path

from harness.command import run_program


def shrink_to_used_size(mount_point: Path) -> None:
    """Leave no free space in the tmpfs at `mount_point`, which may be in use."""
    # The kernel refuses a size below the usage, which may grow between the two calls. A size with
    # slack only limits that growth for the next attempt.
    for slack_bytes in [0] * 20 + [size for mib in range(1, 1024) for size in (mib << 20, 0)]:
        size_bytes = shutil.disk_usage(mount_point).used + slack_bytes
        result = run_program("mount", "-o", f"remount,size={size_bytes}", mount_point, check=False)
        if result.returncode == 0 and slack_bytes == 0:
            return
    raise AssertionError(f"cannot shrink {mount_point} to {size_bytes} bytes: {result.stderr}")
