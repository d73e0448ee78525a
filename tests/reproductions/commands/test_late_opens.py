"""A command checks a volume, and then opens it for writing by name, without a condition."""

import contextlib

from harness.command import CLEAT, run_program
from testbed.client import Volume, make_page
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.proxy import TcpProxy
from testbed.timing import poll_until
from testbed.units import MIB

WRITER_OPEN_BYTES = b"a writer in"


class FailingProxy(TcpProxy):
    """Closes all connections at the first open of a writer, which it does not forward."""

    def __init__(self, cluster):
        self.has_failed = False
        super().__init__(cluster.get_port("controller-1"))
        self.config = cluster.directory / "proxied.toml"
        self.config.write_text(cluster.config.read_text().replace(
            cluster.get_node("controller-1").address, self.address))

    def fail_link(self):
        self.has_failed = True
        self.close_connections()

    def receive_segments(self, source, segments):
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                if WRITER_OPEN_BYTES in data and not self.has_failed:
                    return self.fail_link()
                segments.put((0, data))
        segments.put((0, b""))


def test_delayed_mkfs_erases_later_file_system():
    """K661: the link between one `mkfs` and the controller fails just before its open. Meanwhile,
    another `mkfs` succeeds, and a mount syncs a file. The link then returns. Neither has --force.
    Control: the link fails before that `mkfs` starts."""
    cluster = start_cluster("--plaintext", "--controllers", "1", "--log-size", "8MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    proxy = FailingProxy(cluster)
    if IS_CONTROL:
        proxy.fail_link()
    delayed_mkfs = cluster.spawn_process(CLEAT, "--config", proxy.config, "mkfs", "db")
    assert poll_until(lambda: proxy.has_failed)
    log_step("the link has failed")
    cluster.run("mkfs", "db")
    path, _ = start_mount(cluster, "writer")
    write_and_sync(path / "table", b"committed")
    log_step("the file is synced, and the link returns")
    proxy.is_forwarding = True
    exit_status = delayed_mkfs.wait(60)
    run_program("umount", "--lazy", path)
    names = sorted(entry.name for entry in start_mount(cluster, "later")[0].iterdir())
    check_outcome(
        "table" in names,
        f"""expected `mkfs` without --force to keep the synced file; it exited with {exit_status}
        ("{delayed_mkfs.get_last_log_line()}"), and the volume has the files {names}""")


def test_delayed_promotion_fences_writer_of_later_volume():
    """K670: the link between a read-only mount and the controller fails just before the open of its
    promotion. Meanwhile, the volume is deleted, a new one gets its name, and a writer opens that.
    The link then returns. Control: it returns before the deletion."""
    cluster = start_cluster("--plaintext", "--controllers", "1", "--log-size", "8MiB")
    create_file_system(cluster)
    proxy = FailingProxy(cluster)
    path, _ = start_mount(cluster, "reader", "--read-only", "--config", proxy.config)
    promotion = cluster.spawn_process(CLEAT, "promote", path)
    assert poll_until(lambda: proxy.has_failed)
    if IS_CONTROL:
        proxy.is_forwarding = True
        promotion.wait(60)
    cluster.run("volume", "delete", "db", "--force")
    cluster.create_volume()
    writer = Volume(is_writer=True)
    writer.write_checked(0, make_page("first"))
    proxy.is_forwarding = True
    exit_status = promotion.wait(60)
    status = writer.write_range(0, make_page("second"))
    check_outcome(
        status == "ok",
        f"""expected the reader of a deleted volume to fence nobody; `promote` exited with
        {exit_status} ("{promotion.get_last_log_line()}"), and the new volume's only writer gets
        {status}""")
