"""A change of attributes through a descriptor that was opened before a promotion."""

import ctypes
import errno
import os
import stat

import pytest

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python

NOBODY_ID = 65534
PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP = 28, 4
DIRECTORY_COUNT = 3
PROMOTION_COUNT = 10
CHANGER_SOURCE = f"""
import os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
os.setgroups([]); os.setgid({NOBODY_ID}); os.setuid({NOBODY_ID})
print("opened")
sys.stdin.readline()
print("started")
while True:
    try:
        os.fchmod(descriptor, 0o777)
    except OSError:
        pass
"""


def run_as_nobody(function, keeps_capabilities=False):
    """Return the errno of `function` in a child with that user's IDs, or 0."""
    pid = os.fork()
    if pid == 0:
        if keeps_capabilities:
            ctypes.CDLL(None).prctl(PR_SET_SECUREBITS, ctypes.c_ulong(SECBIT_NO_SETUID_FIXUP))
        os.setgroups([])
        os.setresgid(NOBODY_ID, NOBODY_ID, NOBODY_ID)
        os.setresuid(NOBODY_ID, NOBODY_ID, NOBODY_ID)
        try:
            function()
        except OSError as error:
            os._exit(error.errno)
        os._exit(0)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


@pytest.mark.parametrize("kind", ["directory", "file", "renamed-file"])
def test_former_owner_changes_mode_after_promotion(kind):
    """K1070: a descriptor of a directory, or an O_PATH descriptor of a file, is open on a reader.
    The writer gives the inode from `nobody` to root, and the reader is promoted. `nobody` then
    changes the mode through the descriptor. With `renamed-file`, the writer also renames it.
    Control: the chown follows the promotion."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    reader, _ = start_mount(cluster, "reader", "--read-only")
    if kind == "directory":
        (writer / "target").mkdir(mode=0o700)
    else:
        (writer / "target").touch(mode=0o600)
    os.chown(writer / "target", NOBODY_ID, NOBODY_ID)
    descriptor = os.open(reader / "target", os.O_RDONLY if kind == "directory" else os.O_PATH)
    if not IS_CONTROL:
        os.chown(writer / "target", 0, 0)
    name = "renamed" if kind == "renamed-file" else "target"
    (writer / "target").rename(writer / name)
    cluster.run("promote", reader)
    if IS_CONTROL:
        os.chown(reader / name, 0, 0)
    target = descriptor if kind == "directory" else f"/proc/self/fd/{descriptor}"
    error = run_as_nobody(lambda: os.chmod(target, 0o777))
    attributes = (reader / name).stat()
    check_outcome(error == errno.EPERM,
                  f"""expected EPERM from chmod by uid {NOBODY_ID}; got errno {error}, and the inode
                  has uid {attributes.st_uid} and mode {stat.S_IMODE(attributes.st_mode):o}""")


@pytest.mark.parametrize("variant", ["same-name", "renamed", "moved-mount-point"])
def test_new_owner_changes_mode_after_promotion(variant):
    """K1070, K1131: an O_PATH descriptor of a file is open on a reader. The writer gives the file
    to `nobody`, and may rename it. After the promotion, `nobody` changes the mode through the
    descriptor. Control: fstat(2) precedes that."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    reader, _ = start_mount(cluster, "parent/reader", "--read-only")
    if variant == "moved-mount-point":
        reader = reader.parent.rename(cluster.root / "renamed") / "reader"
    (writer / "target").touch()
    descriptor = os.open(reader / "target", os.O_PATH)
    os.chown(writer / "target", NOBODY_ID, NOBODY_ID)
    if variant == "renamed":
        (writer / "target").rename(writer / "renamed")
    cluster.run("promote", reader)
    if IS_CONTROL:
        os.fstat(descriptor)
    error = run_as_nobody(lambda: os.chmod(f"/proc/self/fd/{descriptor}", 0o600))
    check_outcome(error == 0, f"expected the owner's chmod to succeed; got errno {error}")


def test_capable_user_changes_mode_after_promotion():
    """K1131: `nobody` has CAP_FOWNER, and changes the mode of root's directory through a descriptor
    from before the promotion. Control: fstat(2) precedes that."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    (start_mount(cluster, "writer")[0] / "target").mkdir()
    reader, _ = start_mount(cluster, "reader", "--read-only")
    descriptor = os.open(reader / "target", os.O_RDONLY)
    cluster.run("promote", reader)
    if IS_CONTROL:
        os.fstat(descriptor)
    error = run_as_nobody(lambda: os.chmod(descriptor, 0o700), keeps_capabilities=True)
    check_outcome(error == 0, f"expected chmod with CAP_FOWNER to succeed; got errno {error}")


def test_former_owner_repeats_fchmod_across_promotion():
    """K1343: `nobody` has a directory open on a reader. The writer gives it to root, and the reader
    is promoted. `nobody` repeats fchmod(2), which must give EROFS and then EPERM.

    Trigger: it starts before the promotion. Control: it starts after it."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    for promotion_index in range(PROMOTION_COUNT):
        reader, _ = start_mount(cluster, f"reader-{promotion_index}", "--read-only")
        names = [f"directory-{promotion_index}-{index}" for index in range(DIRECTORY_COUNT)]
        for name in names:
            (writer / name).mkdir(mode=0o700)
            os.chown(writer / name, NOBODY_ID, NOBODY_ID)
        changers = [start_python(CHANGER_SOURCE, reader / name) for name in names]
        for name, changer in zip(names, changers):
            assert changer.stdout.readline() == "opened\n"
            os.chown(writer / name, 0, 0)
        if IS_CONTROL:
            cluster.run("promote", reader)
        for changer in changers:
            changer.stdin.write("\n")
            assert changer.stdout.readline() == "started\n"
        cluster.run("promote", reader)
        for changer in changers:
            changer.kill()
            changer.wait()
        results = [((status := (reader / name).stat()).st_uid, f"{stat.S_IMODE(status.st_mode):o}")
                   for name in names]
        check_outcome(results == [(0, "700")] * DIRECTORY_COUNT, f"""expected root's directories to
                      keep mode 700; after promotion {promotion_index + 1}, they have {results}""")
        writer = reader


def test_former_owner_keeps_write_access_after_promotion():
    """K1343's fix must not refuse the changes that need only write access. Control: the same."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    reader, _ = start_mount(cluster, "reader", "--read-only")
    changes = {"truncate": lambda descriptor: os.ftruncate(descriptor, 1), "touch": os.utime}
    for name in changes:
        (writer / name).touch()
        os.chown(writer / name, NOBODY_ID, NOBODY_ID)
        os.open(reader / name, os.O_PATH)
        os.chown(writer / name, 0, 0)
        (writer / name).chmod(stat.S_ISUID | 0o666)
    cluster.run("promote", reader)
    for name, change in changes.items():
        descriptor = os.open(reader / name, os.O_WRONLY)
        error = run_as_nobody(lambda: change(descriptor))
        check_outcome(error == 0, f"expected {name} to succeed; got errno {error}")
    assert stat.S_IMODE((reader / "truncate").stat().st_mode) == 0o666
