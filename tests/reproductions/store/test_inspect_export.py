"""`cleat inspect --export` as the last copy of a replica."""

import os

import pytest

from harness.command import CLEAT, run_program
from testbed.client import describe_page, make_page, write_and_close
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import format_medium, mount_loop_device
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.store_files import TABLE_SIZE, find_pattern, read_file_range, write_file_range
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, KIB, MIB, PAGE_SIZE

NODE = "chunkserver-1"
# The first summary slot follows the table, both slots of each block, and the guard block.
SUMMARY_OFFSET = TABLE_SIZE + 2 * CHUNK_SIZE + BLOCK_SIZE
LABELS_BY_OFFSET = {0: "before", 4 * MIB: "after"}


def stop_when_checkpointed(cluster):
    wait_for_empty_logs(cluster)
    cluster.stop()
    return cluster.get_data_directory(NODE)


def export_replicas(cluster, output_directory):
    report = cluster.query_json("inspect", cluster.get_data_directory(NODE), "--export",
                                output_directory, "--range", "0+8MiB")
    log_step(report["errors"])
    return [entry for entry in report["replicas"] + report["images"] if "export_file" in entry]


def read_labels(paths):
    return [{offset: describe_page(read_file_range(path, offset, PAGE_SIZE)).strip("'")
             for offset in LABELS_BY_OFFSET} for path in paths]


def test_damaged_summary_hides_intact_blocks():
    """K685: eight bytes of both copies of the summary of a snapshot's layer are damaged, and every
    block is intact. Control: the log is missing too."""
    cluster = start_cluster("--controllers", "1")
    write_and_close({0: "before"}, cluster.create_volume())
    cluster.run("snapshot", "create", "db", "nightly")
    write_and_close({4 * MIB: "after"})
    data_directory = stop_when_checkpointed(cluster)
    (layer_path,) = [path for path in data_directory.glob("*.image")
                     if find_pattern(path, make_page("before")[:BLOCK_SIZE]) is not None]
    for slot_index in range(2):
        write_file_range(layer_path, SUMMARY_OFFSET + slot_index * 64 * KIB + 8, b"corrupt!")
    if IS_CONTROL:
        (data_directory / "shard-0.log").unlink()
    entries = export_replicas(cluster, cluster.root / "export")
    labels = read_labels((cluster.root / "export").iterdir())
    check_outcome(labels == [LABELS_BY_OFFSET],
                  f"expected {LABELS_BY_OFFSET}, got {labels} and the missing ranges "
                  f"{[entry['missing_ranges'] for entry in entries]}")


@pytest.mark.parametrize("variant", ["written", "unwritten"])
def test_salvaged_clone_lacks_unlisted_blocks(variant):
    """K685: the log of a directory with a clone is lost. Control: the log is intact."""
    cluster = start_cluster("--controllers", "1")
    write_and_close({0: "before"}, cluster.create_volume())
    cluster.run("snapshot", "create", "db", "nightly")
    clone_id = cluster.get_report("volume", "clone", "db@nightly", "clone")["volume_id"]
    write_and_close({0: "source"})
    if variant == "written":
        write_and_close({4 * MIB: "after"}, "clone")
    data_directory = stop_when_checkpointed(cluster)
    if not IS_CONTROL:
        (data_directory / "shard-0.log").unlink()
    entries = export_replicas(cluster, cluster.root / "export")
    missing_ranges = [entry["missing_ranges"] for entry in entries
                      if f"volume-{clone_id}-" in entry["export_file"]]
    labels = [labels[0] for labels in read_labels((cluster.root / "export").iterdir())]
    check_outcome("before" in labels or any(missing_ranges),
                  f"expected the clone's first page 'before' in an export, or in its missing "
                  f"ranges; got the first pages {labels} and the missing ranges {missing_ranges}")


def test_export_is_not_durable():
    """K685: the machine with the export loses power when the command has succeeded, which a copy of
    its device stands for. Control: its file system is synced first."""
    cluster = start_cluster("--controllers", "1")
    write_and_close(LABELS_BY_OFFSET, cluster.create_volume())
    stop_when_checkpointed(cluster)
    medium = format_medium(cluster.root / "medium", 64, "ext4")
    mount_point, copy_mount_point = cluster.root / "disk", cluster.root / "copy"
    for path in (mount_point, copy_mount_point):
        path.mkdir()
    mount_loop_device(medium, mount_point)
    cluster.run("inspect", cluster.get_data_directory(NODE), "--export", mount_point / "export",
                "--range", "0+8MiB")
    if IS_CONTROL:
        run_program("sync", "-f", mount_point)
    run_program("cp", "--sparse=always", medium, medium.with_suffix(".copy"))
    mount_loop_device(medium.with_suffix(".copy"), copy_mount_point)
    labels = read_labels(copy_mount_point.glob("export/*"))
    check_outcome(labels == [LABELS_BY_OFFSET],
                  f"expected {LABELS_BY_OFFSET}, got {labels}; the disk has "
                  f"{os.listdir(copy_mount_point)}")


def test_concurrent_exports_share_directory():
    """K971: two nodes, whose replicas differ, are exported to one directory at once. Control: one
    after the other."""
    cluster = start_cluster("--controllers", "1")
    write_and_close({0: "before"}, cluster.create_volume())
    cluster.stop_node(NODE)
    write_and_close({0: "after"})
    cluster.stop()
    exports = []
    for name in (NODE, "chunkserver-2"):
        exports.append(cluster.spawn_process(CLEAT, "inspect", cluster.get_data_directory(name),
                                             "--export", cluster.root / "export"))
        if IS_CONTROL:
            exports[-1].wait()
    codes = [export.wait() for export in exports]
    check_outcome(sorted(codes) == [0, 1], f"expected one refusal; got the exit codes {codes}")
    (path,) = (cluster.root / "export").iterdir()
    assert read_file_range(path, 0, PAGE_SIZE) == make_page(["before", "after"][codes.index(0)])
