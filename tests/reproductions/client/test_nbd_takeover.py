"""An NBD successor that is killed before or just after it reads its first acknowledgment."""

import time

import nbd
import pytest

from testbed.client import describe_page, make_page
from testbed.cluster import start_cluster
from testbed.nbd_client import connect_nbd, export_over_tcp, export_volume
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.units import PAGE_SIZE

# Reads the reply to its write, but not the one to its read.
SUCCESSOR_SOURCE = """
import sys, time, nbd
from testbed.client import make_page
from testbed.nbd_client import connect_nbd, make_buffer
handle, page = connect_nbd(sys.argv[1]), make_page("successor")
handle.pwrite(page, 0) if sys.argv[2] == "read-all" else None
cookies = [handle.aio_pwrite(make_buffer(page), 0), handle.aio_pread(make_buffer(8 << 20), 1 << 30)]
while not handle.aio_command_completed(cookies[0]):
    handle.poll(100)
print("acknowledged")
time.sleep(100)
"""
# Waits until the reply to its write has arrived, and does not read it.
HUNG_CLIENT_SOURCE = """
import select, sys, time
from testbed.client import make_page
from testbed.nbd_client import connect_nbd, make_buffer
handle = connect_nbd(sys.argv[1])
for _ in range(int(sys.argv[2])):
    handle.aio_pwrite(make_buffer(make_page("unread")), 0)
select.select([handle.aio_get_fd()], [], [])
print("unread", flush=True)
time.sleep(100)
"""


def test_killed_successor_loses_acknowledged_write():
    """K1032: a successor sends a write and a read over the Unix socket, gets the acknowledgment of
    the write, and is killed with the read's reply unread. The earlier client then writes that page.
    Control: the successor has completed one write before."""
    cluster = start_cluster("--controllers", "1", "--disk-latency", "1ms")
    cluster.create_volume()
    uri = export_volume(cluster)
    earlier = connect_nbd(uri)
    earlier.pwrite(make_page("first"), 0)
    successor = start_python(SUCCESSOR_SOURCE, uri, "read-all" if IS_CONTROL else "pipelined")
    assert successor.stdout.readline().strip() == "acknowledged"
    time.sleep(1)
    successor.kill()
    successor.wait()
    time.sleep(0.5)
    try:
        earlier.pwrite(make_page("delayed"), 0)
    except nbd.Error:
        pass
    label = describe_page(bytes(earlier.pread(PAGE_SIZE, 0)))
    check_outcome(label == "'successor'", f"expected the page 'successor'; got {label}")


@pytest.mark.parametrize("variant", ["one-request", "two-requests", "tcp"])
def test_hung_client_takes_over_without_acknowledgment(variant):
    """K1053: beside a running client on the Unix socket, another sends one write, reads nothing,
    and is killed 10 s after the reply. The running client then writes that page. The variants add
    a second write, or use TCP. Control: it is killed at once, and uses the Unix socket."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    uri = (export_over_tcp if variant == "tcp" and not IS_CONTROL else export_volume)(cluster)
    running = connect_nbd(uri)
    running.pwrite(make_page("first"), 0)
    hung = start_python(HUNG_CLIENT_SOURCE, uri, "2" if variant == "two-requests" else "1")
    assert hung.stdout.readline().strip() == "unread"
    time.sleep(0 if IS_CONTROL else 10)
    hung.kill()
    hung.wait()
    try:
        running.pwrite(make_page("second"), 0)
        result = "ok"
    except nbd.Error as error:
        assert error.errno == "EPERM"
        result = error.errno
    check_outcome(result == "ok", f"expected the running client's write to succeed; got {result}")
