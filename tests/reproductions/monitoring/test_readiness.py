"""`/readyz` of `cleat nbd` and `cleat mount`."""

import contextlib
import os

import pytest

from harness.command import CLEAT
from harness.prometheus import get_page
from testbed.client import Volume
from testbed.cluster import start_cluster
from testbed.nbd_client import connect_nbd, export_volume, make_buffer, wait_for_command
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until

METRICS_ADDRESS = "127.0.0.1:7201"
DETECTION_TIMEOUT_S = 30


def check_not_ready(description):
    poll_until(lambda: get_page(METRICS_ADDRESS, "/readyz")[0] != 200, DETECTION_TIMEOUT_S, 0.5)
    status, text = get_page(METRICS_ADDRESS, "/readyz")
    check_outcome(status == 503, f"expected 503 within {DETECTION_TIMEOUT_S} s {description}; "
                                 f"got {status} {text}")


def write_block(handle):
    return wait_for_command(handle, handle.aio_pwrite(make_buffer(4096), 0), 20)


@pytest.mark.parametrize("front_end", ["nbd", "mount"])
def test_idle_fenced_writer_stays_ready(front_end):
    """K693: another writer opens the volume of an idle one. Control: the first then gets a
    request."""
    cluster = start_cluster("--controllers", "1")
    cluster.run("mkfs", cluster.create_volume())
    mount_point = cluster.root / "mount"
    if front_end == "nbd":
        handle = connect_nbd(export_volume(cluster, "db", "--metrics-listen", METRICS_ADDRESS))
    else:
        mount_point.mkdir()
        mount = cluster.spawn_process(CLEAT, "mount", "db", mount_point,
                                      "--metrics-listen", METRICS_ADDRESS)
        mount.wait_until_ready(lambda: os.path.ismount(mount_point))
    assert poll_until(lambda: get_page(METRICS_ADDRESS, "/readyz")[0] == 200)
    Volume(is_writer=True)
    if IS_CONTROL and front_end == "nbd":
        write_block(handle)
    elif IS_CONTROL:
        with contextlib.suppress(OSError):
            (mount_point / "file").touch()
    check_not_ready("of the fence")


def test_revoked_writer_stays_ready():
    """K693: the server's credential is revoked, and its requests fail. Control: it is fenced
    instead."""
    cluster = start_cluster("--controllers", "1")
    bundle = cluster.root / "writer"
    cluster.run("credentials", "issue", "--role", "writer", "--volume", cluster.create_volume(),
                "--output", bundle)
    config = bundle / "client.toml"
    config.write_text(config.read_text() + "polling = false\n")
    handle = connect_nbd(export_volume(cluster, "db", "--config", config,
                                       "--metrics-listen", METRICS_ADDRESS))
    if IS_CONTROL:
        Volume(is_writer=True)
    else:
        cluster.run("credentials", "revoke", bundle)
    assert poll_until(lambda: write_block(handle) == "EPERM")
    check_not_ready("of a write that gave EPERM")
