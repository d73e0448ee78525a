"""Reads that the mount takes for io_uring or for a part of a split call, on Linux 6.12."""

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
KERNEL_DIRECTORY = fetch_kernel("6.12")

SCRIPT_HEADER = """export CLEAT_CONFIG={config} PATH={build}/bin:$PATH
start_mount() {{
  mkdir /run/$1
  cleat mount db /run/$1 $2 2> /run/$1.log &
  until grep -qs ' info ready' /run/$1.log; do sleep 0.1; done
}}
cleat-guard start || exit
start_mount writer
dd if=/dev/urandom of=/run/writer/table bs=512K count=1 conv=fsync status=none
"""
CONCURRENT_READS_SOURCE = """
import collections, os, signal, sys
from harness.split_calls import IOCB_CMD_PREADV, transfer_with_aio
descriptor = os.open("/run/writer/table", os.O_RDONLY)
if (child := os.fork()) == 0:
    while True:
        os.preadv(descriptor, [bytearray(4096) for _ in range(int(sys.argv[1]))], 0)
results = [transfer_with_aio(descriptor, IOCB_CMD_PREADV, 16) for _ in range(100)]
assert os.waitpid(child, os.WNOHANG) == (0, 0)
os.kill(child, signal.SIGKILL)
print("result:", dict(collections.Counter(results)))
"""


def run_script(script):
    """Run `script` in a guest with the guard and a writer's mount. Return its one result."""
    cluster = start_cluster("--plaintext", "--controllers", 1)
    create_file_system(cluster)
    config = shutil.copy(cluster.config, tempfile.gettempdir())  # The guest has its own /dev.
    header = SCRIPT_HEADER.format(config=config, build=BUILD_DIRECTORY)
    _, output = run_in_guest("bash", "-c", header + script,
                             shared_directories=[Path(config).parent])
    [result] = [line.partition("result: ")[2] for line in output.splitlines() if "result: " in line]
    return result.strip()


def test_overlay_on_reader_is_readable():
    """K904: a read-only mount is the lower layer of an overlay with `xino=on`, and a file is
    read through that. Control: `xino=off`."""
    [module] = KERNEL_DIRECTORY.rglob("overlay.ko.xz")
    options = "lowerdir=/run/reader,upperdir=/run/upper,workdir=/run/work,xino="
    result = run_script(f"""start_mount reader --read-only
        xz -dc {module} > /run/overlay.ko; {KERNEL_DIRECTORY}/bin/busybox insmod /run/overlay.ko
        mkdir /run/upper /run/work /run/merged
        mount -t overlay -o {options}{"off" if IS_CONTROL else "on"} none /run/merged || exit
        echo result: $(cmp /run/writer/table /run/merged/table 2>&1 && echo equal)""")
    check_outcome(result == "equal", f"expected the file's contents; got {result!r}")


def test_aio_read_succeeds_beside_vectored_read():
    """K905: one process repeats an AIO read of a file's first 512 bytes, while another repeats a
    preadv(2) of 80 pages at that offset. Neither is split. Control: the preadv has 60 pages."""
    result = run_script(f"PYTHONPATH=tests/integration python3 -c "
                        f"{shlex.quote(CONCURRENT_READS_SOURCE)} {60 if IS_CONTROL else 80}")
    check_outcome(result == "{512: 100}",
                  f"expected 100 reads of 512 bytes; got these counts by result: {result}")
