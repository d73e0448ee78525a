"""A promoted mount moves a directory that the previous writer has moved."""

import errno
import os

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python

PROMOTION_COUNT = 10
RENAME_COUNT = 3
CREATOR_SOURCE = """
import os, sys
print("started")
while True:
    try:
        os.mkdir(f"{sys.argv[1]}/{os.urandom(8).hex()}")
    except OSError:
        pass
"""


def try_rename(source, target):
    """Return the name of the errno value, or None."""
    try:
        return os.rename(source, target)
    except OSError as error:
        return errno.errorcode[error.errno]


def test_idle_promoted_mount_refuses_rename():
    """K1441: a reader has `old/work` open, which the writer moves to `new/work`. Two processes
    repeat creations while the reader is promoted, and then exit. The idle mount, which can reach
    its mount point, then moves `new/work` to `target/work`.

    Trigger: the creations are in `old`. Control: they are in `other`."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    for index in range(PROMOTION_COUNT):
        reader, _ = start_mount(cluster, f"reader-{index}", "--read-only")
        old, new, other, target = (f"{name}-{index}" for name in ("old", "new", "other", "target"))
        for name in old, new, other, target, f"{old}/work":
            (writer / name).mkdir()
        os.open(reader / old / "work", os.O_RDONLY)
        (writer / old / "work").rename(writer / new / "work")
        creators = [start_python(CREATOR_SOURCE, reader / (other if IS_CONTROL else old))
                    for _ in range(2)]
        for creator in creators:
            assert creator.stdout.readline() == "started\n"
        cluster.run("promote", reader)
        for creator in creators:
            creator.kill()
            creator.wait()
        writer = reader
        results = [try_rename(reader / new / "work", reader / target / "work")
                   for _ in range(RENAME_COUNT)]
        assert results[0] in (None, "ESTALE")
        check_outcome(results[0] is None, f"""expected the rename to succeed; after promotion
                      {index + 1}, {RENAME_COUNT} attempts gave {results}""")
