"""SIGTERM to a promoted mount, while a child process looks up its outdated names."""

import os

from harness.command import CLEAT
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import measure_call

PROMOTION_COUNT = 4
DIRECTORY_COUNT = 1000
MAX_STOP_TIME_S = 10
# Its first successful mkdir(2) shows that the mount is the writer.
PROBER_SOURCE = """
import os, sys, time
print("started")
while True:
    try:
        os.mkdir(sys.argv[1])
        break
    except OSError:
        time.sleep(0.001)
print("promoted")
"""


def test_stop_waits_for_lookups_of_promotion():
    """K1444: a reader has looked up 1,000 directories. It is promoted, and gets SIGTERM as soon as
    it accepts a change.

    Trigger: the previous writer has renamed them. Control: it has not."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    for index in range(PROMOTION_COUNT):
        writer, _ = start_mount(cluster, f"writer-{index}")
        reader, mount = start_mount(cluster, f"reader-{index}", "--read-only")
        parent = f"parent-{index}"
        (writer / parent).mkdir()
        for name in map(str, range(DIRECTORY_COUNT)):
            (writer / parent / name).mkdir()
            os.stat(reader / parent / name)
            if not IS_CONTROL:
                (writer / parent / name).rename(writer / parent / f"renamed-{name}")
        prober = start_python(PROBER_SOURCE, reader / f"probe-{index}")
        assert prober.stdout.readline() == "started\n"
        cluster.spawn_process(CLEAT, "promote", reader)
        assert prober.stdout.readline() == "promoted\n"
        mount.terminate()
        status, stop_time_s = measure_call(lambda: mount.wait(100))
        assert status == 0
        check_outcome(stop_time_s < MAX_STOP_TIME_S, f"""expected an exit within {MAX_STOP_TIME_S}
                      s; after promotion {index + 1}, it took {stop_time_s:.1f} s""")
