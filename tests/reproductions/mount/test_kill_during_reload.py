"""SIGKILL to a read-only mount whose child process waits for a reply, on Linux 6.1."""

import shlex
import shutil
import tempfile
from pathlib import Path

from harness.command import BUILD_DIRECTORY
from harness.guest import fetch_kernel, run_in_guest
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome

# The sandbox has no network, so the import downloads the kernel.
fetch_kernel("6.1")

TRUNCATION_SOURCE = """
import os, time
descriptor = os.open("/run/writer/table", os.O_WRONLY)
while True:
    for size in (16384, 8192):
        os.ftruncate(descriptor, size)
        time.sleep(0.03)
"""
SEEK_SOURCE = """
import os
descriptor = os.open("/run/reader/table", os.O_RDONLY)
open("/run/started", "w")
while True:
    os.lseek(descriptor, 0, os.SEEK_END)
"""
SCRIPT = """export CLEAT_CONFIG={config} PATH={build}/bin:$PATH
start_mount() {{
  mkdir /run/$1
  cleat mount db /run/$1 $2 2> /run/$1.log &
  until grep -qs ' info ready' /run/$1.log; do sleep 0.1; done
}}
start_mount writer
dd if=/dev/zero of=/run/writer/table bs=16K count=1 conv=fsync status=none
start_mount reader --read-only
mount_pid=$!
python3 -c {truncation_source} &
python3 -c {source} &
caller_pid=$!
until test -e /run/started; do sleep 0.1; done
for attempt in $(seq 40); do
  sleep 1
  ip route add blackhole 127.0.0.1/32
  sleep 1
  children=$(pgrep --parent $mount_pid)
  if test {test_flag} "$children"; then
    kill -KILL $mount_pid
    for _ in $(seq 100); do test -d /proc/$caller_pid && sleep 0.2; done
    echo "result: $(test -d /proc/$caller_pid && echo "waits in $(cat /proc/$caller_pid/wchan)" \\
      || echo ended)"
    exit
  fi
  ip route del blackhole 127.0.0.1/32
  sleep 1
done
"""


def test_kill_of_reader_ends_waiting_calls_in_guest():
    """K941: a file is truncated while a reader's process calls lseek(SEEK_END). The link fails
    during a reload, and the mount is killed. Control: the link fails between reloads."""
    cluster = start_cluster("--plaintext", "--controllers", 1)
    create_file_system(cluster)
    config = shutil.copy(cluster.config, tempfile.gettempdir())  # The guest has its own /dev.
    script = SCRIPT.format(config=config, build=BUILD_DIRECTORY, source=shlex.quote(SEEK_SOURCE),
                           truncation_source=shlex.quote(TRUNCATION_SOURCE),
                           test_flag="-z" if IS_CONTROL else "-n")
    _, output = run_in_guest("bash", "-c", script, kernel_version="6.1",
                             shared_directories=[Path(config).parent])
    [result] = [line.partition("result: ")[2] for line in output.splitlines() if "result: " in line]
    check_outcome(result.startswith("ended"), f"expected lseek to fail after the kill; it {result}")
