"""The parent of a moved directory, beside calls that lock its earlier parent."""

import errno
import os

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import poll_until

MOVE_COUNT = 10
CREATOR_SOURCE = """
import os, sys
print("started")
while True:
    try:
        os.mkdir(f"{sys.argv[1]}/{os.urandom(8).hex()}")
    except OSError:
        pass
"""


def read_file(path, directory=None):
    """Return the contents, or the name of the errno value."""
    try:
        with open(os.open(path, os.O_RDONLY, dir_fd=directory)) as file:
            return file.read()
    except OSError as error:
        return errno.errorcode[error.errno]


@pytest.mark.parametrize("variant", ["promotion", "reader", "moved-mount-point"])
def test_moved_directory_keeps_earlier_parent(variant):
    """K1345, K1346: a reader has `old/work` open, which the writer moves to `new/work`. Two
    processes repeat creations in `old` while the reader is promoted, or tries the new path.
    "../owner" is then read through the descriptor. With `moved-mount-point`, the reader cannot
    reach its own mount point. Control: the creations are in `other`."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    for index in range(MOVE_COUNT):
        reader, _ = start_mount(cluster, f"parent-{index}/reader", "--read-only")
        if variant == "moved-mount-point":
            reader = reader.parent.rename(cluster.root / f"renamed-{index}") / "reader"
        old, new, other = (f"{name}-{index}" for name in ("old", "new", "other"))
        for name in old, new, other:
            (writer / name).mkdir()
            (writer / name / "owner").write_text(name)
        (writer / old / "work").mkdir()
        directory = os.open(reader / old / "work", os.O_RDONLY)
        (writer / old / "work").rename(writer / new / "work")
        creators = [start_python(CREATOR_SOURCE, reader / (other if IS_CONTROL else old))
                    for _ in range(2)]
        for creator in creators:
            assert creator.stdout.readline() == "started\n"
        if variant == "promotion":
            cluster.run("promote", reader)
            writer = reader
        else:
            read_file(reader / new / "work/../owner")
        results = [read_file("../owner", directory)]
        for creator in creators:
            creator.kill()
            creator.wait()
        results.append(read_file("../owner", directory))
        assert set(results) <= {new, old, "ESTALE"}
        check_outcome(set(results) <= {new, "ESTALE"}, f"""expected each read of "../owner" to give
                      {new!r} or ESTALE; after move {index + 1}, got {results}""")
        if variant != "moved-mount-point":
            assert poll_until(lambda: read_file(reader / new / "work/../owner") == new)
            assert poll_until(lambda: read_file("../owner", directory) == new)
