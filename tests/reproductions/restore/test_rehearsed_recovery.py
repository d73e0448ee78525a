"""A real restore after a rehearsal that forced a recovery."""

import shutil

from harness.command import run_cleat, run_program
from testbed.client import Volume, describe_page, make_page, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import (FORCED_RECOVERY_COMMAND, back_up_metadata, replace_etcd,
                              restore_metadata)
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE


def rehearse_restore(cluster):
    """Restore on copies of all node directories, with a separate configuration file. Then discard
    the copies and that file's records, and start the original cluster."""
    backup_path, names = back_up_metadata(cluster), cluster.list_names()
    cluster.stop_nodes(CHUNKSERVERS)
    cluster.kill_nodes(names)
    for name in names:
        run_program("cp", "-a", cluster.directory / name, cluster.root / name)
    for name in cluster.list_names("etcd"):
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.try_start_nodes([name for name in names if name not in CHUNKSERVERS])
    cluster.get_leader()
    config_path = shutil.copy(cluster.config, cluster.directory / "rehearsal.toml")
    run_cleat("--config", config_path, "metadata", "restore", backup_path, cluster.get_nodes_flag())
    cluster.try_start_nodes(CHUNKSERVERS[:2])
    run_cleat("--config", config_path, "node", "remove", CHUNKSERVERS[2], "--no-wait")
    assert poll_until(lambda: FORCED_RECOVERY_COMMAND in cluster.get_status_text())
    if not IS_CONTROL:
        run_cleat("--config", config_path, *FORCED_RECOVERY_COMMAND.split())
    cluster.kill_nodes(names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
        (cluster.root / name).rename(cluster.directory / name)
    for path in cluster.directory.glob("rehearsal.toml*"):
        path.unlink()
    cluster.start()
    cluster.wait_until_healthy()


def test_rehearsed_recovery_stops_real_restore():
    """K1450: a rehearsal runs `force-recover --merge-only` with its own configuration file. The
    real cluster later loses etcd, and restores a new backup with three intact replicas.
    Control: the rehearsal forces no recovery."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "3s", "--log-size", "16MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    rehearse_restore(cluster)
    write_and_close({0: "written"})
    backup_path = back_up_metadata(cluster)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    check_outcome(poll_until(cluster.is_healthy, 60),
                  f"expected a healthy cluster; got {cluster.get_status_text()}")
    status, data = Volume().read_range(0, PAGE_SIZE)
    check_outcome(data == make_page("written"),
                  f"expected the page 'written'; got {status} and {describe_page(data)}")
