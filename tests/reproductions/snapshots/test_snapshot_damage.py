"""Damage in the frozen layers of snapshots."""

import time

from harness.prometheus import get_samples
from testbed.client import OpenError, Volume, make_page, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs, wait_until_out_of_sync
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.store_files import TABLE_SIZE, write_file_range
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, MIB

# The first summary slot follows the table, both slots of each block, and the guard block.
SUMMARY_OFFSET = TABLE_SIZE + 2 * CHUNK_SIZE + BLOCK_SIZE


def start_cluster_with_snapshot(*flags):
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", *flags)
    cluster.create_volume()
    cluster.wait_until_healthy()
    write_and_close({0: "kept"})
    cluster.run("snapshot", "create", "db", "nightly")
    write_and_close({4 * MIB: "later"})
    wait_for_empty_logs(cluster)
    return cluster


def find_first_layer(cluster, name):
    """The name of a later layer has its number too."""
    return min(cluster.get_data_directory(name).glob("*.image"), key=lambda path: len(path.name))


def count_scrubs(cluster):
    return sum(value for node in cluster.list_nodes("chunkserver")
               for series, value in get_samples(node.metrics_address).items()
               if series.startswith("cleat_scrubs_total"))


def test_scrub_misses_layer_summary():
    """K700: eight bytes of the snapshot's summary are damaged on one replica. Scrubs and `volume
    verify` run until the cluster is healthy, and the same then happens to the next replica. The
    chunkservers restart at the end. Control: the bytes are in the snapshot's first block."""
    cluster = start_cluster_with_snapshot("--scrub-interval", "2s")
    reports = []
    for name in CHUNKSERVERS:
        offset = TABLE_SIZE if IS_CONTROL else SUMMARY_OFFSET + 8
        write_file_range(find_first_layer(cluster, name), offset, b"corrupt!")
        scrub_count = count_scrubs(cluster)
        assert poll_until(lambda: count_scrubs(cluster) >= scrub_count + 2), "no scrub has ended"
        reports.append(cluster.try_verify()[0])
        cluster.wait_until_healthy()
    cluster.stop_nodes(CHUNKSERVERS)
    cluster.try_start_nodes(CHUNKSERVERS)
    try:
        status, data = Volume(timeout_s=20).read_range(4 * MIB, BLOCK_SIZE)
    except OpenError as error:
        status, data = str(error), b""
    log_step(cluster.get_status_text())
    check_outcome(data == make_page("later")[:BLOCK_SIZE],
                  f"expected the volume's page after `volume verify` exited with {reports}; got "
                  f"'{status[:120]}', and {cluster.count_log_lines('is unusable')} unusable "
                  "replicas")


def test_snapshot_read_fails_beside_absent_member():
    """K711: a block is damaged on the primary and one backup. The other backup has it intact, and
    is down for 5 s. The block is read from the snapshot. Control: it is read from the volume."""
    cluster = start_cluster_with_snapshot()
    damaged_backup, intact_backup = cluster.get_backups()
    reader = Volume("db" if IS_CONTROL else "db@nightly", timeout_s=40)
    cluster.kill_node(intact_backup)
    wait_until_out_of_sync(cluster, intact_backup)
    for name in (cluster.get_primary(), damaged_backup):
        write_file_range(find_first_layer(cluster, name), TABLE_SIZE, b"corrupt!")
    start_thread(lambda: (time.sleep(5), cluster.start_node(intact_backup)))
    status, data = reader.read_range(0, BLOCK_SIZE)
    check_outcome(status == "ok" and data == make_page("kept")[:BLOCK_SIZE],
                  f"expected the read to wait for {intact_backup}; got '{status[:120]}'")


def test_deleted_snapshot_keeps_chunk_damaged():
    """K705: only a snapshot has a block, which is damaged on each replica. One backup's disk is
    replaced, and its rebuild waits for the end of the damage. The snapshot is then deleted.
    Control: it is deleted just before the disk is replaced."""
    cluster = start_cluster_with_snapshot()
    write_and_close({0: "newer"})
    wait_for_empty_logs(cluster)
    replaced_backup = cluster.get_backups()[0]
    for name in CHUNKSERVERS:
        write_file_range(find_first_layer(cluster, name), TABLE_SIZE, b"corrupt!")
    assert Volume("db@nightly").read_range(0, BLOCK_SIZE)[0].startswith("corrupt data")
    if IS_CONTROL:
        cluster.run("snapshot", "delete", "db", "nightly")
        wait_for_empty_logs(cluster)
    cluster.kill_node(replaced_backup)
    cluster.replace_disk(replaced_backup)
    cluster.start_node(replaced_backup)
    cluster.wait_for_second_boot(replaced_backup)
    if not IS_CONTROL:
        cluster.run("snapshot", "delete", "db", "nightly")
    check_outcome(poll_until(cluster.is_healthy, 60, 1),
                  f"expected a rebuild within 60 s of the deletion; got "
                  f"{cluster.list_chunks()[0]['in_sync']} in sync, and "
                  f"{cluster.get_status_text().partition('Chunks:')[2]}")
