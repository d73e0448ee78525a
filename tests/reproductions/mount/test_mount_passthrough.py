"""Opens on a read-only mount by callers outside its PID namespace, as beside a container."""

import errno
import os
import signal
import time

import pytest

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.mounts import (
    OWN_PID_NAMESPACE, create_file_system, start_mount, start_reader, write_and_sync)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.timing import measure_call, poll_until

CONCURRENT_OPENS_SOURCE = """
import os, sys, threading
path, thread_count, open_count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
barrier = threading.Barrier(thread_count)
def open_repeatedly():
    barrier.wait()
    for _ in range(open_count):
        os.close(os.open(path, os.O_RDONLY))
for _ in range(thread_count):
    threading.Thread(target=open_repeatedly).start()
print("started")
"""


def test_concurrent_opens_deadlock_reader():
    """K236: 1,500 threads outside a reader's PID namespace open a file. Control: 900 threads."""
    cluster = start_cluster()
    create_file_system(cluster)
    write_and_sync(start_mount(cluster, "writer")[0] / "table", b"row")
    path, _ = start_reader(cluster, launcher=OWN_PID_NAMESPACE)
    client = start_python(CONCURRENT_OPENS_SOURCE, path / "table", 900 if IS_CONTROL else 1500, 10)
    has_finished = poll_until(lambda: client.poll() is not None, 60)
    client.kill()
    probe = cluster.spawn_process("cat", path / "table")
    has_answered = poll_until(lambda: probe.poll() is not None, 20)
    check_outcome(has_finished and has_answered,
                  f"expected the opens and a later cat to end; has_finished={has_finished},"
                  f" has_answered={has_answered}, exit status after SIGKILL: {client.poll()}")


def test_waiting_open_delays_reader_exit():
    """K236: a reader gets SIGTERM while eight threads outside its PID namespace open a file.
    Control: one thread."""
    cluster = start_cluster()
    create_file_system(cluster)
    write_and_sync(start_mount(cluster, "writer")[0] / "table", b"row")
    durations_s = []
    while len(durations_s) < 10 and max(durations_s, default=0) < 10:
        path, launcher = start_reader(cluster, launcher=OWN_PID_NAMESPACE)
        client = start_python(CONCURRENT_OPENS_SOURCE, path / "table", 1 if IS_CONTROL else 8,
                              10**9)
        client.stdout.readline()
        time.sleep(0.5)
        with open(f"/proc/{launcher.pid}/task/{launcher.pid}/children") as children:
            os.kill(int(children.read()), signal.SIGTERM)
        durations_s.append(round(measure_call(launcher.wait, 60)[1], 1))
        client.kill()
    check_outcome(max(durations_s) < 10, f"expected exits within 10 s, got {durations_s}")


# Exits with the errno of open("file", O_RDONLY), or with 0.
OPEN_32_BIT_SOURCE = """
void _start(void) {
  int result;
  __asm__ volatile("int $0x80" : "=a"(result) : "a"(5), "b"("file"), "c"(0));
  __asm__ volatile("int $0x80" : : "a"(1), "b"(result < 0 ? -result : 0));
}
"""


@pytest.mark.parametrize("variant", ["alone", "beside-other-open"])
def test_reader_refuses_32_bit_open(variant):
    """K309: a 32-bit program opens a reader's file without O_LARGEFILE. Control: the writer's."""
    cluster = start_cluster()
    source, program = cluster.root / "open_file.c", cluster.root / "open_file"
    source.write_text(OPEN_32_BIT_SOURCE)
    run_program("clang-19", "-m32", "-static", "-nostdlib", "-fno-pie", "-o", program, source)
    if run_program("env", "-C", cluster.root, program, check=False).returncode != errno.ENOENT:
        pytest.skip("needs IA-32 emulation")
    create_file_system(cluster)
    writer_path, _ = start_mount(cluster, "writer")
    write_and_sync(writer_path / "file", b"row")
    path = writer_path if IS_CONTROL else start_reader(cluster)[0]
    if variant == "beside-other-open":
        os.open(path / "file", os.O_RDONLY)
    error = run_program("env", "-C", path, program, check=False).returncode
    assert error in (0, errno.EOVERFLOW)
    check_outcome(error == 0, f"expected open to succeed, got errno {error}")
