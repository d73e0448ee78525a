"""NBD's block status on snapshots."""

from harness.command import run_program
from testbed.client import Queue, Volume
from testbed.cluster import start_cluster
from testbed.nbd_client import export_volume
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import measure_call
from testbed.units import KIB, MIB


def test_sparse_snapshot_converts_as_fast_as_volume():
    """K759: trigger: in 256 MiB, every second page of 8 KiB is written. `qemu-img convert` then
    copies the volume and its snapshot. Control: every page is written."""
    cluster = start_cluster("--controllers", "1", "--log-size", "64MiB")
    cluster.create_volume()
    volume, queue = Volume(is_writer=True), Queue()
    offsets = range(0, 256 * MIB, (8 if IS_CONTROL else 16) * KIB)
    for offset in offsets:
        assert volume.submit_write(queue, offset, b"x" * 8 * KIB) == "ok"
    assert queue.collect_completions(len(offsets), 60) == ["ok"] * len(offsets)
    cluster.run("snapshot", "create", "db", "monday")

    def measure_conversion(name):
        uri = export_volume(cluster, name, "--read-only")
        return measure_call(run_program, "qemu-img", "convert", "-f", "raw", "-O", "raw", uri,
                            cluster.root / "copy")[1]

    volume_s, snapshot_s = measure_conversion("db"), measure_conversion("db@monday")
    check_outcome(snapshot_s < 5 * volume_s + 2, f"""expected the snapshot to take at most 5 times
                  as long as the volume, plus 2 s; got {snapshot_s:.1f} s and {volume_s:.1f} s""")


def test_snapshot_has_block_status_of_its_volume():
    """K759: trigger: the written ranges cover parts of units of 2 MiB. Control: whole units."""
    cluster = start_cluster("--controllers", "1", "--log-size", "64MiB")
    cluster.create_volume()
    volume = Volume(is_writer=True)
    for offset in (0, 2 * MIB, 8 * MIB, 30 * MIB, 32 * MIB, 9000 * MIB):
        volume.write_checked(offset + (0 if IS_CONTROL else MIB + 100),
                             b"x" * (2 * MIB if IS_CONTROL else 8 * KIB))
    cluster.run("snapshot", "create", "db", "monday")
    volume_map, snapshot_map = (
        run_program("nbdinfo", "--map", export_volume(cluster, name, "--read-only")).stdout
        for name in ("db", "db@monday"))
    assert volume_map.count("data") == 4, volume_map
    check_outcome(snapshot_map == volume_map, f"expected {volume_map}; got {snapshot_map}")
