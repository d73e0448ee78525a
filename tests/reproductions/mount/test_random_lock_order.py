"""Deadlock detection for F_SETLKW under load."""

import signal

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import poll_until

LOCKER_SOURCE = """
import errno, fcntl, os, random, signal, sys, time
descriptors = [os.open(f"{sys.argv[1]}/{index}", os.O_RDWR | os.O_CREAT) for index in range(2)]
deadline, round_count, deadlock_count, requests = time.monotonic() + 20, 0, 0, []
def print_requests(*_):
    print("blocked in round", round_count, requests)
    os._exit(0)
signal.signal(signal.SIGUSR1, print_requests)
while time.monotonic() < deadline:
    requests = []
    try:
        for _ in range(3):
            requests.append((random.randrange(2), random.randrange(3), random.choice(("SH", "EX"))))
            index, offset, mode = requests[-1]
            fcntl.lockf(descriptors[index], getattr(fcntl, "LOCK_" + mode), 1, offset)
    except OSError as error:
        assert error.errno == errno.EDEADLK
        deadlock_count += 1
    for descriptor in random.sample(descriptors, 2):
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
    round_count += 1
print(round_count, "rounds,", deadlock_count, "deadlocks")
"""


def test_random_locks_end():
    """K1302: eight single-threaded processes take three locks in random order for 20 s, and release
    all at EDEADLK. Trigger: the files are on a mount. Control: tmpfs."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    path = cluster.root if IS_CONTROL else start_mount(cluster, "writer")[0]
    processes = [start_python(LOCKER_SOURCE, path) for _ in range(8)]
    poll_until(lambda: all(process.poll() is not None for process in processes), 90)
    blocked = [process for process in processes if process.poll() is None]
    for process in blocked:
        process.send_signal(signal.SIGUSR1)
    outputs = [process.communicate()[0].strip() for process in processes]
    check_outcome(not blocked, f"expected all to end; {len(blocked)} are blocked: {outputs}")
    assert all(process.returncode == 0 for process in processes), outputs
