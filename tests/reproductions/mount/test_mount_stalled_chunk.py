"""A mount writes to an unavailable chunk and to a healthy one."""

import os
import select
import time

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, resume_processes, start_python
from testbed.units import KIB, MIB

FILE_COUNT = 44
WRITER_SOURCE = """import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_DSYNC)
os.pwrite(descriptor, os.urandom(int(sys.argv[2])), 0)
print("ok")
sys.stdin.read()
"""


def has_returned(process, timeout_s=0):
    return bool(select.select([process.stdout], [], [], timeout_s)[0])


def test_stalled_chunk_blocks_write_to_other_chunk():
    """K1306: two replicas of the second chunk are paused, and three processes write 1 MiB each to
    it. Another overwrites 256 KiB in the first chunk. Control: no replica is paused then."""
    cluster = start_cluster("--controllers", 1, "--log-size", "16MiB")
    for rack in ("rack-1", "rack-2", "rack-3"):
        cluster.add_chunkserver(rack)
    create_file_system(cluster, "20GiB")
    path, _ = start_mount(cluster, "writer")
    files = [path / f"f{index}" for index in range(FILE_COUNT)]
    for file in files:
        write_and_sync(file, os.urandom(MIB))
    first, second = (set(chunk["replicas"]) for chunk in cluster.list_chunks())
    pids = [cluster.get_pid(name) for name in sorted(second - first)[:2]]
    assert len(pids) == 2
    # Finds each file's chunk.
    pause_processes(pids)
    probes = {file: start_python(WRITER_SOURCE, file, 512) for file in files}
    assert select.select([probe.stdout for probe in probes.values()], [], [], 60)[0]
    time.sleep(3)
    stalled_files = [file for file, probe in probes.items() if not has_returned(probe)]
    resume_processes(pids)
    assert all(probe.stdout.readline() == "ok\n" for probe in probes.values())
    cluster.wait_until_healthy()
    healthy_file = next(file for file in files if file not in stalled_files)
    assert len(stalled_files) >= 3
    time.sleep(1)
    pause_processes([] if IS_CONTROL else pids)
    writers = [start_python(WRITER_SOURCE, file, MIB) for file in stalled_files[:3]]
    time.sleep(3)
    writers.append(start_python(WRITER_SOURCE, healthy_file, 256 * KIB))
    check_outcome(has_returned(writers[-1], 12),
                  "expected the write to the healthy chunk to return within 12 s")
