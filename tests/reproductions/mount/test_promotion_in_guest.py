"""Descriptors that precede their mount's promotion, on Debian's kernels. The cluster runs on the
host."""

import json
import os
import re
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

from harness.guest import fetch_kernel, run_in_guest
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome

KERNEL_VERSIONS = ("6.1", "6.12")

# The sandbox has no network, so the import downloads the kernels.
for version in KERNEL_VERSIONS:
    fetch_kernel(version)


def run_guest_steps(name, kernel_version):
    cluster = start_cluster("--plaintext", "--controllers", 1)
    create_file_system(cluster)
    config = shutil.copy(cluster.config, tempfile.gettempdir())  # The guest has its own /dev.
    status, output = run_in_guest(
        "env", f"CLEAT_CONFIG={config}", f"PYTHONPATH={os.pathsep.join(sys.path)}", sys.executable,
        Path(__file__).with_name("promotion_in_guest.py"), name,
        *(["--control"] if IS_CONTROL else []),
        kernel_version=kernel_version, shared_directories=[Path(config).parent])
    assert status == 0, output
    return json.loads(re.findall(r"result: (.*)", output)[0])


def test_aio_write_leaves_stale_size_after_promotion():
    """K813: a descriptor with O_RDWR, O_DIRECT and passthrough extends its file by 8 KiB with Linux
    AIO. A second descriptor then reads with AIO, appends, or fails an AIO write. Control: the first
    descriptor is opened after the promotion."""
    byte_counts = run_guest_steps("aio", "6.12")
    check_outcome(list(byte_counts.values()) == [8192] * 3,
                  f"expected the 8192 written bytes after each operation; got {byte_counts}")


@pytest.mark.parametrize("kernel_version", KERNEL_VERSIONS)
def test_append_across_promotion_in_guest(kernel_version):
    """K810: an append on a reader waits in a page fault while the writer appends and the reader is
    promoted. Control: it starts after the promotion."""
    contents = run_guest_steps("append", kernel_version)
    check_outcome(list(contents.values()) == ["first;second;"] * 2,
                  f"expected both records in each file; got {contents}")
