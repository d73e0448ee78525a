"""A reader that reaches every chunkserver, but no controller."""

from testbed.cluster import get_group_id, start_cluster
from testbed.mount_commands import unmount_volume
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.network import filter_packets
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until

READ_TIMEOUT_S = 20


def test_reader_without_controller_follows_next_writer():
    """K903: a reader's link to the controller is down, and the writer's mount restarts.
    Control: the writer keeps running."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    group_id = get_group_id("reader")
    writer, writer_mount = start_mount(cluster, "writer")
    write_and_sync(writer / "table", b"old")
    reader, _ = start_mount(cluster, "reader", "--read-only", launcher=[
        "setpriv", f"--regid={group_id}", "--clear-groups"])
    assert (reader / "table").read_bytes() == b"old"
    port = cluster.get_port("controller-1")
    with filter_packets("link", f"meta skgid {group_id} tcp dport {port}"):
        if not IS_CONTROL:
            unmount_volume(writer_mount)
            start_mount(cluster, "writer")
        write_and_sync(writer / "table", b"new")
        read = cluster.spawn_process("cat", reader / "table")
        poll_until(lambda: read.poll() is not None, READ_TIMEOUT_S)
        output = read.read_log()
    check_outcome(output == "new", f"expected 'new' within {READ_TIMEOUT_S} s; got {output!r}")
