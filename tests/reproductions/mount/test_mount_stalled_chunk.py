"""A mount writes to an unavailable chunk and to a healthy one."""

import os
import select
import time
from pathlib import Path

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, start_python
from testbed.timing import poll_until
from testbed.units import KIB, MIB

CHUNK_COUNT = 6
STALLED_WRITE_COUNT = 3
PWRITE_CALL_NUMBER = "18"
WRITER_SOURCE = """import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_DSYNC)
os.pwrite(descriptor, os.urandom(int(sys.argv[2])), int(sys.argv[3]))
print("ok")
sys.stdin.read()
"""


def has_returned(process, timeout_s=0):
    return bool(select.select([process.stdout], [], [], timeout_s)[0])


def is_waiting_in_write(process):
    directory = Path(f"/proc/{process.pid}")
    return ((directory / "syscall").read_text().split()[0] == PWRITE_CALL_NUMBER
            and (directory / "wchan").read_text() == "request_wait_answer")


def check_write_beside_stalled_chunk(stalled_offset, healthy_offset):
    """Each file has 1 MiB, so a write at that offset is an append."""
    cluster = start_cluster("--controllers", 1, "--chunkservers", 6, "--log-size", "16MiB")
    create_file_system(cluster, f"{10 * CHUNK_COUNT}GiB")
    path, _ = start_mount(cluster, "writer")
    files_by_chunk = [[] for _ in range(CHUNK_COUNT)]
    for index in range(STALLED_WRITE_COUNT * CHUNK_COUNT):
        file = path / str(index)
        write_and_sync(file, os.urandom(MIB))
        # As SpaceAllocator::ChoosePreferredOffset.
        files_by_chunk[file.stat().st_ino % CHUNK_COUNT].append(file)
    cluster.wait_until_healthy()
    time.sleep(1)  # A chunk's limit expires after 100 ms without a write.
    replicas = [set(chunk["replicas"]) for chunk in cluster.list_chunks()]
    stalled_index = next(index for index, names in enumerate(replicas)
                         if len(names - replicas[0]) >= 2)
    paused_names = [] if IS_CONTROL else sorted(replicas[stalled_index] - replicas[0])[:2]
    pause_processes([cluster.get_pid(name) for name in paused_names])
    stalled_writers = [start_python(WRITER_SOURCE, file, MIB, stalled_offset)
                       for file in files_by_chunk[stalled_index]]
    assert len(stalled_writers) == STALLED_WRITE_COUNT
    # The mount receives requests in order, so these precede the next write.
    assert IS_CONTROL or poll_until(lambda: all(map(is_waiting_in_write, stalled_writers)), 60)
    writer = start_python(WRITER_SOURCE, files_by_chunk[0][0], 256 * KIB, healthy_offset)
    check_outcome(has_returned(writer, 12) and writer.stdout.readline() == "ok\n",
                  "expected the write to the healthy chunk to return within 12 s")
    assert IS_CONTROL or not any(map(has_returned, stalled_writers))


@pytest.mark.parametrize("variant", ["overwrite", "append"])
def test_stalled_chunk_blocks_write_to_other_chunk(variant):
    """K1306: two replicas of an idle chunk are paused, and three processes write 1 MiB each to it.
    Another writes 256 KiB to the first chunk. Control: no replica is paused."""
    check_write_beside_stalled_chunk(0, MIB if variant == "append" else 0)


def test_stalled_append_blocks_append_to_other_chunk():
    """K1391: as above, but all writes are appends. Control: no replica is paused."""
    check_write_beside_stalled_chunk(MIB, MIB)
