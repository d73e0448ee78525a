"""A volume that an import has only created, after a restore of the metadata."""

from harness.command import CLEAT
from testbed.client import describe_page, try_open_writer, write_and_close
from testbed.cluster import start_cluster
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.proxy import TcpProxy
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE


def test_restore_unlocks_volume_of_killed_import():
    """K894: a full import is killed between its volume's creation and its guard. The metadata is
    then backed up, lost and restored. Control: no loss and no restore."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "2s")
    write_and_close({0: "monday"}, cluster.create_volume())
    cluster.run("snapshot", "create", "db", "monday")
    cluster.run("snapshot", "export", "db@monday", path := cluster.root / "monday.cleat")
    proxy = TcpProxy(cluster.get_port("controller-1"))
    proxy.delay_s = 0.25  # Delays the guard until the kill.
    config = cluster.directory / "proxied.toml"
    config.write_text(cluster.config.read_text().replace(
        cluster.get_node("controller-1").address, proxy.address))
    importer = cluster.spawn_process(CLEAT, "--config", config, "snapshot", "import", path, "copy")
    assert poll_until(lambda: "copy" in cluster.run("volume", "list").stdout, interval_s=0)
    importer.kill()
    assert "has not finished" in try_open_writer("copy")[1]
    cluster.wait_until_healthy()
    backup_path = back_up_metadata(cluster)
    if not IS_CONTROL:
        replace_etcd(cluster)
        restore_metadata(cluster, backup_path)
        cluster.wait_until_healthy()
    writer, error = try_open_writer("copy")
    result = describe_page(writer.read_range(0, PAGE_SIZE)[1]) if writer else error
    check_outcome("has not finished" in result,
                  f"expected the killed import to block the volume; a writer read {result}")
