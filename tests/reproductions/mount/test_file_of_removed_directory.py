"""The space of a deleted file that a promoted mount had open."""

import os
import shutil

import pytest

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until

FILE_GIB = 6


def get_free_gib(path):
    return shutil.disk_usage(path).free >> 30


@pytest.mark.parametrize("variant", ["closed-after-promotion", "closed-before-promotion"])
def test_promoted_mount_keeps_file_of_removed_directory(variant):
    """K1344: a reader has a file of 6 GiB open, which the writer deletes. The reader is promoted,
    and nothing has the file open any more.

    Trigger: the writer has removed the file's directory too. Control: the directory remains."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    reader, _ = start_mount(cluster, "reader", "--read-only")
    (writer / "database").mkdir()
    run_program("fallocate", "-l", f"{FILE_GIB}G", writer / "database/table")
    descriptor = os.open(reader / "database/table", os.O_RDONLY)
    (writer / "database/table").unlink()
    if not IS_CONTROL:
        (writer / "database").rmdir()
    if variant == "closed-before-promotion":
        assert (reader / "database").exists() == IS_CONTROL
        os.close(descriptor)
    cluster.run("promote", reader)
    if variant == "closed-after-promotion":
        os.close(descriptor)
    poll_until(lambda: get_free_gib(reader) > FILE_GIB, 60)
    free_gib = get_free_gib(reader)
    result = run_program("fallocate", "-l", f"{FILE_GIB}G", reader / "new", check=False)
    check_outcome(result.returncode == 0, f"""expected the deleted file's space to be free within
                  60 s; {free_gib} GiB are free, and fallocate printed {result.stderr!r}""")
