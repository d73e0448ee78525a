"""A program that repeats changes of names on a full cluster."""

import errno

from harness.command import run_program, wait_until
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import list_free_mib, restart_on_disk
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import poll_until

STEP_TIMEOUT_S = 40
# Creates and deletes the link sys.argv[1], sys.argv[2] times. Exits with the first error's number.
RETRY_SOURCE = """
import os, sys
try:
    for _ in range(int(sys.argv[2])):
        os.symlink("t" * 4000, sys.argv[1])
        os.unlink(sys.argv[1])
except OSError as error:
    sys.exit(error.errno)
"""


def test_temporary_files_block_deletions():
    """K1077: `dd` fills the cluster. A process then repeatedly creates and deletes a name, and the
    large file is deleted. A long symbolic link stands for ten temporary files. Control: 5 times."""
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB")
    disks = [restart_on_disk(cluster, name, 340) for name in CHUNKSERVERS]
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    fill = run_program("dd", "if=/dev/urandom", f"of={path}/large", "bs=1M", "oflag=direct",
                       check=False)
    assert "No space left" in fill.stderr, fill.stderr
    retries = start_python(RETRY_SOURCE, path / "temporary", 5 if IS_CONTROL else 30_000)
    poll_until(lambda: retries.poll() is not None, STEP_TIMEOUT_S)
    removal = cluster.spawn_process("rm", path / "large")
    poll_until(lambda: removal.poll() == 0 and min(list_free_mib(disks)) > 100, STEP_TIMEOUT_S)
    statuses, free_mib = [retries.poll(), removal.poll()], list_free_mib(disks)
    check_outcome(statuses[0] in (0, errno.ENOSPC) and statuses[1] == 0 and min(free_mib) > 100,
                  f"expected the retries to end, and rm to free over 100 MiB; got the statuses "
                  f"{statuses} and {free_mib} MiB")
    # The chunkservers sample their free space every 100 ms.
    wait_until(lambda: run_program("mkdir", path / "new", check=False).returncode == 0,
               "a creation after the deletion")
