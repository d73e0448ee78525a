"""Appends through a descriptor that precedes its mount's promotion."""

import os

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, start_reader, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome


def test_append_fails_after_promotion():
    """K432: A reader with passthrough opens a file with O_RDWR and O_APPEND, and is promoted.
    Control: it opens the file with O_WRONLY."""
    cluster = start_cluster()
    create_file_system(cluster)
    write_and_sync(start_mount(cluster, "writer")[0] / "log", b"old")
    path, _ = start_reader(cluster)
    descriptor = os.open(path / "log", os.O_APPEND | (os.O_WRONLY if IS_CONTROL else os.O_RDWR))
    cluster.run("promote", path)
    try:
        result = f"{os.write(descriptor, b'new')} written bytes"
    except OSError as error:
        result = str(error)
    actual = ((path / "log").read_bytes(), os.lseek(descriptor, 0, os.SEEK_CUR))
    check_outcome(actual == (b"oldnew", 6),
                  f"expected b'oldnew' and position 6; got {actual} after {result}")
