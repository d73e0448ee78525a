"""Layer lists that fill a small log."""

from testbed.client import Queue, Volume
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.units import CHUNK_SIZE, KIB, STALL_BOUND_S

CHUNK_COUNT, SNAPSHOT_COUNT = 380, 80


def test_layer_lists_fill_log():
    """K708: logs of 1 MiB hold 381 replicas, which is within their limit. Each chunk of one volume
    gets a sector before each of 80 snapshots, or until one is refused.
    Another volume then gets the largest write. Control:
    the same writes, without snapshots."""
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "1MiB")
    cluster.create_volume("large", f"{CHUNK_COUNT * 10}GiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer, queue = Volume("large", is_writer=True, timeout_s=60), Queue()
    other_writer = Volume(is_writer=True, timeout_s=2 * STALL_BOUND_S)
    for snapshot_index in range(SNAPSHOT_COUNT):
        for chunk_index in range(CHUNK_COUNT):
            assert writer.submit_write(queue, chunk_index * CHUNK_SIZE, b"x" * 512) == "ok"
        assert queue.collect_completions(CHUNK_COUNT, 60) == ["ok"] * CHUNK_COUNT
        if not IS_CONTROL:
            result = cluster.run("snapshot", "create", "large", f"s{snapshot_index}", check=False)
            if result.returncode != 0:
                assert "no room for the state of more snapshots" in result.stderr, result.stderr
                assert snapshot_index >= 20, f"snapshot {snapshot_index} was refused needlessly"
                log_step(f"snapshot {snapshot_index} was refused")
                break
    first_epoch = cluster.get_epoch()
    status = other_writer.write_range(0, b"y" * 256 * KIB)
    log_step(cluster.get_status_text())
    check_outcome(status == "ok", f"expected a write on an idle cluster; got '{status[:70]}' and "
                                  f"{cluster.get_epoch() - first_epoch} failovers")
