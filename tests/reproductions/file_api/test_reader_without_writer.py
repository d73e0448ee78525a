"""A reader of a snapshot, a clone or an import, on which a process opens a file with O_RDWR."""

import ctypes
import os
import signal

import pytest

from testbed.cluster import start_cluster
from testbed.file_daemon import PFS_RD, PFS_RDWR, load_libpfsd, mount_volume, start_file_daemon
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import run_in_child
from testbed.timing import poll_until

CONTENTS = b"committed"
CALL_TIMEOUT_S = 20


def read_in_child(library, socket_path, flags):
    """Return whether a new process's open and read end, with CONTENTS or with an error. Kill the
    process otherwise."""
    def read_file():
        data = ctypes.create_string_buffer(100)
        assert mount_volume(library, socket_path, PFS_RD) == 0
        descriptor = library.pfsd_open(f"/{socket_path.stem}/table".encode(), flags, 0)
        library.pfsd_pread(descriptor, data, len(data), 0)
        print(f"flags {flags}: descriptor {descriptor}, data {data.value!r}")

    pid = run_in_child(read_file)
    if poll_until(lambda: os.waitpid(pid, os.WNOHANG)[0] == pid, CALL_TIMEOUT_S):
        return True
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
    return False


@pytest.mark.parametrize("source", ["snapshot", "clone", "import"])
def test_read_write_open_does_not_block_reader_without_writer(source):
    """K728: trigger: a process opens a file with O_RDWR on a read-only daemon of a snapshot whose
    volume has had a later writer, of a clone, or of an imported volume. It is killed if it hangs,
    and another process then uses O_RDONLY. Control: the first process also uses O_RDONLY."""
    cluster = start_cluster()
    create_file_system(cluster)
    library = load_libpfsd()
    writer_socket, writer = start_file_daemon(cluster, "writer")
    assert mount_volume(library, writer_socket, PFS_RDWR) == 0
    descriptor = library.pfsd_creat(b"/db/table", 0o644)
    assert library.pfsd_write(descriptor, CONTENTS, len(CONTENTS)) == len(CONTENTS)
    cluster.run("snapshot", "create", "db", "monday")
    volume = "db@monday" if source == "snapshot" else "copy"
    if source == "snapshot":
        writer.terminate()
        writer.wait()
        start_file_daemon(cluster, "writer")
    elif source == "clone":
        cluster.run("volume", "clone", "db@monday", volume)
    else:
        cluster.run("snapshot", "export", "db@monday", cluster.root / "export")
        cluster.run("snapshot", "import", cluster.root / "export", volume)

    reader_socket, reader = start_file_daemon(cluster, "reader", "--read-only", volume=volume)
    assert read_in_child(library, reader_socket, os.O_RDONLY)
    has_first_ended = read_in_child(library, reader_socket,
                                    os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    has_second_ended = read_in_child(library, reader_socket, os.O_RDONLY)
    check_outcome(has_first_ended and has_second_ended, f"""
        expected both processes to finish within {CALL_TIMEOUT_S} s each; the first finished:
        {has_first_ended}; the one with O_RDONLY, after the first had exited or been killed:
        {has_second_ended}; the daemon's log ends with: {reader.get_last_log_line()}""")
