"""The mounts of several volumes fill the disks that they share."""

import os

from harness.command import CLEAT
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import list_free_mib, restart_on_disk
from testbed.mounts import write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import MIB

STEP_TIMEOUT_S = 20
LOG_MIB = 16
VOLUME_COUNT = 10


def mount_new_volume(cluster, name):
    cluster.create_volume(name)
    cluster.run("mkfs", name)
    path = cluster.root / name
    path.mkdir()
    mount = cluster.spawn_process(CLEAT, "mount", name, path)
    mount.wait_until_ready(lambda: " ready\n" in mount.read_log())
    return path


def test_several_mounts_hang_full_cluster():
    """K1076: each volume has a mount with an old file, and one `dd` that writes until the disks are
    full. Every old file is then deleted. Control: only one of the mounts has a `dd`."""
    cluster = start_cluster("--controllers", "1", "--log-size", f"{LOG_MIB}MiB")
    disks = [restart_on_disk(cluster, name, 400 + 3 * LOG_MIB) for name in CHUNKSERVERS]
    paths = [mount_new_volume(cluster, f"volume-{index}") for index in range(VOLUME_COUNT)]
    for path in paths:
        write_and_sync(path / "old", os.urandom((100 + LOG_MIB) * MIB // VOLUME_COUNT))
    fills = [cluster.spawn_process("dd", "if=/dev/urandom", f"of={path}/new", "bs=1M")
             for path in paths[:1 if IS_CONTROL else None]]
    poll_until(lambda: all(fill.poll() is not None for fill in fills), STEP_TIMEOUT_S)
    log_step("dd:", [fill.poll() for fill in fills], "free MiB:", list_free_mib(disks))
    removals = [cluster.spawn_process("rm", path / "old") for path in paths]
    poll_until(lambda: all(process.poll() is not None for process in fills + removals),
               STEP_TIMEOUT_S)
    statuses = [removal.poll() for removal in removals]
    check_outcome(statuses == [0] * VOLUME_COUNT and all(fill.poll() == 1 for fill in fills),
                  f"""expected each dd to fail and each rm to succeed; got the statuses
                  {[fill.poll() for fill in fills]} and {statuses}, with {list_free_mib(disks)}
                  MiB free""")
