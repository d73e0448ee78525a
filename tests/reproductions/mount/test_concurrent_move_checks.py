"""Many calls on a promoted mount, in a directory whose move is unconfirmed."""

import os
import time
from pathlib import Path

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_python
from testbed.timing import measure_call

THREAD_COUNT = 300
DURATION_S = 5
# Allows for killed children that have yet to exit. At most one a second is killed.
MAX_CHILD_COUNT = 15
CREATOR_SOURCE = """
import os, sys
print("started")
while True:
    try:
        os.mkdir(f"{sys.argv[1]}/{os.urandom(8).hex()}")
    except OSError:
        pass
"""
CALLER_SOURCE = f"""
import os, sys, threading
descriptor = os.open(sys.argv[1], os.O_RDONLY)
barrier = threading.Barrier({THREAD_COUNT} + 1)
def repeat_fstat():
    barrier.wait()
    while True:
        try:
            os.fstat(descriptor)
        except OSError:
            pass
for _ in range({THREAD_COUNT}):
    threading.Thread(target=repeat_fstat).start()
print("opened")
sys.stdin.readline()
barrier.wait()
"""


def count_children(process_id):
    """Count by parent ID, since not every kernel has /proc/PID/task/TID/children. The list
    precedes the reads, so the result is at most the number at that time."""
    child_count = 0
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            fields = Path(f"/proc/{name}/stat").read_bytes().rpartition(b")")[2].split()
        except OSError:
            continue
        child_count += fields[1:2] == [b"%d" % process_id]
    return child_count


def test_each_call_forks_for_move_check():
    """K1445: a process has `old/work` open on a reader, and the writer moves it to `new/work`. Two
    processes repeat creations. After the promotion, 300 threads repeat fstat(2) of that directory,
    and another process commits to a file in the root.

    Trigger: the creations are in `old`. Control: they are in `other`."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    reader, mount = start_mount(cluster, "reader", "--read-only")
    for name in "old", "new", "other", "old/work":
        (writer / name).mkdir()
    write_and_sync(writer / "log", bytes(100))
    caller = start_python(CALLER_SOURCE, reader / "old/work")
    assert caller.stdout.readline() == "opened\n"
    (writer / "old/work").rename(writer / "new/work")
    for _ in range(2):
        creator = start_python(CREATOR_SOURCE, reader / ("other" if IS_CONTROL else "old"))
        assert creator.stdout.readline() == "started\n"
    cluster.run("promote", reader)
    descriptor = os.open(reader / "log", os.O_WRONLY | os.O_DSYNC)
    caller.stdin.write("\n")
    child_counts, times_s, deadline = [], [], time.monotonic() + DURATION_S
    while not child_counts or time.monotonic() < deadline:
        times_s.append(measure_call(lambda: os.pwrite(descriptor, os.urandom(100), 0))[1])
        child_counts.append(count_children(mount.pid))
    log_step(f"the longest of {len(times_s)} commits took {max(times_s):.2f} s")
    check_outcome(max(child_counts) <= MAX_CHILD_COUNT, f"""expected at most {MAX_CHILD_COUNT}
                  child processes of the mount; got {max(child_counts)}""")
