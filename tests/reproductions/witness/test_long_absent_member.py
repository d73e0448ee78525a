"""A wait for a witness that the argument of K651 does not cover."""

from testbed.client import Volume
from testbed.cluster import start_cluster
from testbed.conditions import wait_until_out_of_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python
from testbed.units import PAGE_SIZE

WRITER_SOURCE = """
import sys
from testbed.client import Volume, make_page
volume = Volume(is_writer=True)
while True:
    print(volume.write_range(0, make_page("new")))
    sys.stdin.readline()
"""


def test_chunk_waits_for_member_that_exited_earlier():
    """K651: one backup is killed, and the other two members acknowledge a write. The writer is
    killed, and the primary's process is killed and restarted. Control: the other backup's is."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer = start_python(WRITER_SOURCE)
    assert writer.stdout.readline().strip() == "ok"
    absent = cluster.get_backups()[0]
    cluster.kill_node(absent)
    wait_until_out_of_sync(cluster, absent)
    writer.stdin.write("write\n")
    assert writer.stdout.readline().strip() == "ok"
    writer.kill()
    writer.wait()
    (backup,) = set(cluster.get_backups()) - {absent}
    name = backup if IS_CONTROL else cluster.get_primary()
    cluster.kill_node(name)
    cluster.start_node(name)
    status = Volume(timeout_s=15).read_range(0, PAGE_SIZE)[0]
    check_outcome(status == "ok", f"expected a read within 15 s; got {status}")
