"""Write errors of an export that appear only at writeback."""

import subprocess

from harness.command import CLEAT, run_program
from testbed.client import Volume, fill_range
from testbed.cluster import start_cluster
from testbed.disks import format_medium, mount_loop_device
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.units import MIB


def test_export_to_standard_output_ignores_write_error():
    """K970: the standard output is a file on a thinly provisioned disk, which has no space for the
    export. Control: it has space."""
    cluster = start_cluster("--controllers", "1")
    fill_range(Volume(cluster.create_volume(), is_writer=True), 16 * MIB)
    cluster.run("snapshot", "create", "db", "monday")
    pool, mount_point = cluster.root / "pool", cluster.root / "disk"
    for path in (pool, mount_point):
        path.mkdir()
    run_program("mount", "-t", "tmpfs", "-o", f"size={80 if IS_CONTROL else 12}M", "tmpfs", pool)
    mount_loop_device(format_medium(pool / "medium", 64, "ext4"), mount_point)
    with open(mount_point / "monday", "wb") as output:
        result = subprocess.run([CLEAT, "snapshot", "export", "db@monday", "-"], stdout=output,
                                stderr=subprocess.PIPE, text=True, check=False)
    check_outcome(result.returncode == (0 if IS_CONTROL else 1),
                  f"got the exit code {result.returncode}: {result.stderr}")
    assert IS_CONTROL or "cannot write -" in result.stderr, result.stderr
