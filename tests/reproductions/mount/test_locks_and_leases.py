"""Record locks and leases on mounts."""

import errno
import fcntl
import os
import select
import signal
import time

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import poll_until

LOCKER_SOURCE = """
import errno, fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
for line in sys.stdin:
    try:
        fcntl.lockf(descriptor, getattr(fcntl, line.strip()))
        print("ok")
    except OSError as error:
        print(errno.errorcode[error.errno])
"""


def test_deadlock_is_missed_after_third_holder_unlocks():
    """K1223: three processes hold a shared lock. Two ask for the exclusive one with F_SETLKW, and
    the third then unlocks.

    Trigger: the file is on a mount. Control: it is on tmpfs."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    path = (cluster.root if IS_CONTROL else start_mount(cluster, "writer")[0]) / "table"
    path.touch()
    third, *upgraders = processes = [start_python(LOCKER_SOURCE, path) for _ in range(3)]
    for process in processes:
        process.stdin.write("LOCK_SH\n")
        assert process.stdout.readline() == "ok\n"
    for process in upgraders:
        process.stdin.write("LOCK_EX\n")
        time.sleep(0.5)
    third.stdin.write("LOCK_UN\n")
    assert third.stdout.readline() == "ok\n"
    outputs = select.select([process.stdout for process in upgraders], [], [], 30)[0]
    results = [output.readline().strip() for output in outputs]
    check_outcome(errno.errorcode[errno.EDEADLK] in results,
                  f"expected EDEADLK for one of the two; got {results} after up to 30 s")


def test_reader_keeps_exclusive_lease_beside_write():
    """K15, K1224: without the guard, a process takes an exclusive lease.
    Another then overwrites the file.

    Trigger: the lease is on a read-only mount. Control: it is on the writer's."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    path = writer if IS_CONTROL else start_mount(cluster, "reader", "--read-only")[0]
    write_and_sync(writer / "table", b"old")
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    descriptor = os.open(path / "table", os.O_RDONLY)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    except OSError:
        return
    process = start_python("import sys; open(sys.argv[1], 'w').write('new')", writer / "table")
    poll_until(lambda: process.poll() is not None, 3 if IS_CONTROL else 60)
    has_lease = fcntl.fcntl(descriptor, fcntl.F_GETLEASE) == fcntl.F_WRLCK
    contents = os.pread(descriptor, 3, 0)
    check_outcome(not has_lease or contents == b"old", f"""expected a refused or broken lease, or
                  no write; lease held: {has_lease}, contents: {contents}, the writing process's
                  status: {process.poll()}""")
