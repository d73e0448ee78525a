"""The atomicity of a hole punch."""

import os

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_fragments
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import KIB

EXTENT_COUNT = 4000
EXTENT_SPACING = 128 * KIB


def test_killed_mount_leaves_partial_punch():
    """K736: a hole is punched over 4,000 extents, within 1 s of another hole in that file, and the
    mount is killed once a reader sees the first zero. Control: there is no earlier hole."""
    cluster = start_cluster("--disk-latency", "2ms")
    create_file_system(cluster)
    path, mount = start_mount(cluster, "writer", "--ignore-syncfs")
    write_fragments([path / "file"], EXTENT_COUNT + 1)
    reader_path, _ = start_mount(cluster, "reader", "--read-only")
    descriptor = os.open(reader_path / "file", os.O_RDONLY)
    # Without a limit, all discards complete within 0.2 s, and so may precede the kill.
    cluster.run("volume", "limit", "db", "--iops", 200)
    length = EXTENT_COUNT * EXTENT_SPACING
    if not IS_CONTROL:
        run_program("fallocate", "--punch-hole", "--offset", length, "--length", 64 * KIB,
                    path / "file")
    cluster.spawn_process("fallocate", "--punch-hole", "--length", length, path / "file")
    assert poll_until(lambda: os.pread(descriptor, 1, 0) == b"\0", interval_s=0.001)
    mount.kill()
    mount.wait()
    cluster.run("volume", "limit", "db", "--iops", 0)
    descriptor = os.open(start_mount(cluster, "successor")[0] / "file", os.O_RDONLY)
    kept_count = sum(os.pread(descriptor, 1, offset) == b"x"
                     for offset in range(0, length, EXTENT_SPACING))
    check_outcome(kept_count in (0, EXTENT_COUNT),
                  f"expected 0 or {EXTENT_COUNT} extents to keep their data; got {kept_count}")
