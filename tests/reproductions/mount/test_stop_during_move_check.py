"""SIGTERM to a promoted mount, while a child process checks a directory's move."""

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import measure_call

PROMOTION_COUNT = 8
MAX_STOP_TIME_S = 10
CALLER_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[2], os.O_RDONLY)
print("opened")
sys.stdin.readline()
is_first_call = True
while True:
    try:
        if sys.argv[1] == "mkdir":
            os.mkdir(os.urandom(8).hex(), dir_fd=descriptor)
        else:
            os.fstat(descriptor)
    except OSError:
        pass
    if is_first_call:
        print("started")
        is_first_call = False
"""


def test_stop_waits_for_child_of_move_check():
    """K1443: a process has `old/work` open on a reader, and the writer moves it to `new/work`. Two
    processes repeat creations. After the promotion has returned, the first process repeats
    fstat(2), and the mount gets SIGTERM.

    Trigger: the creations are in `old`. Control: they are in `other`."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    for index in range(PROMOTION_COUNT):
        writer, _ = start_mount(cluster, f"writer-{index}")
        reader, mount = start_mount(cluster, f"reader-{index}", "--read-only")
        old, new, other = (f"{name}-{index}" for name in ("old", "new", "other"))
        for name in old, new, other, f"{old}/work":
            (writer / name).mkdir()
        callers = [start_python(CALLER_SOURCE, call, reader / name) for call, name in
                   [("mkdir", other if IS_CONTROL else old)] * 2 + [("fstat", f"{old}/work")]]
        for caller in callers:
            assert caller.stdout.readline() == "opened\n"
        (writer / old / "work").rename(writer / new / "work")
        for caller in callers:
            if caller is callers[-1]:
                cluster.run("promote", reader)
            caller.stdin.write("\n")
            assert caller.stdout.readline() == "started\n"
        mount.terminate()
        status, stop_time_s = measure_call(lambda: mount.wait(100))
        for caller in callers:
            caller.kill()
        assert status == 0
        check_outcome(stop_time_s < MAX_STOP_TIME_S, f"""expected an exit within {MAX_STOP_TIME_S}
                      s; after promotion {index + 1}, it took {stop_time_s:.1f} s""")
