"""A metadata dump on a full cluster."""

import os
import time

from harness.command import run_program
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import list_free_mib, restart_on_disk
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread
from testbed.timing import poll_until

DIRECTORY_COUNT = 4
DELETION_TIMEOUT_S = 40


def test_metadata_dump_blocks_deletions_on_full_cluster():
    """K732: with a `log_size` of 16 MiB, a file system has 110 MiB of metadata, and a file fills
    the cluster. The user deletes the small entries, and then that file. Long symbolic links stand
    for 800,000 empty files. Control: it has 16 MiB of metadata."""
    link_count = 4_000 if IS_CONTROL else 28_000
    cluster = start_cluster("--log-size", "16MiB")
    disks = [restart_on_disk(cluster, name, 340) for name in CHUNKSERVERS]
    create_file_system(cluster)
    path, _ = start_mount(cluster, "writer")
    directories = [path / f"directory-{index}" for index in range(DIRECTORY_COUNT)]

    def create_links(directory):
        directory.mkdir()
        for index in range(link_count // DIRECTORY_COUNT):
            os.symlink("t" * 4000, directory / str(index))

    for thread in [start_thread(create_links, directory) for directory in directories]:
        thread.join()
    fill = run_program("dd", "if=/dev/urandom", f"of={path}/large", "bs=1M", "oflag=direct",
                       check=False)
    assert "No space left" in fill.stderr, fill.stderr
    removals = [cluster.spawn_process("rm", "-r", directory) for directory in directories]
    poll_until(lambda: all(removal.poll() == 0 for removal in removals), DELETION_TIMEOUT_S)
    removals.append(cluster.spawn_process("rm", path / "large"))
    poll_until(lambda: all(removal.poll() == 0 for removal in removals), DELETION_TIMEOUT_S)
    time.sleep(5)
    statuses, free_mib = [removal.poll() for removal in removals], list_free_mib(disks)
    check_outcome(statuses == [0] * len(removals) and min(free_mib) > 100,
                  f"expected each rm to exit with 0, and over 100 free MiB on each disk; got the "
                  f"statuses {statuses} and {free_mib} MiB")
