"""State entries of replicas whose written blocks are far apart."""

from testbed.client import Queue, Volume
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, KIB, MIB

CHUNK_COUNT = 200
WRITES_PER_CHUNK = 80
WRITE_TIMEOUT_S = 40


def test_scattered_writes_fill_log_with_bitmaps():
    """K708: logs of 1 MiB hold half of the replicas that they admit. Each chunk gets 80 blocks, 128
    MiB apart like the block groups of ext4. Another volume then gets a write of the largest size.

    Control: the blocks are 2 MiB apart, so as many table pages are written."""
    stride = 2 * MIB if IS_CONTROL else 128 * MIB
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "1MiB")
    cluster.create_volume("scattered", f"{CHUNK_COUNT * 10}GiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer, queue = Volume("scattered", is_writer=True, timeout_s=WRITE_TIMEOUT_S), Queue()
    for chunk_index in range(CHUNK_COUNT):
        for index in range(WRITES_PER_CHUNK):
            offset = chunk_index * CHUNK_SIZE + index * stride
            assert writer.submit_write(queue, offset, b"x" * BLOCK_SIZE) == "ok"
        statuses = queue.collect_completions(WRITES_PER_CHUNK, 2 * WRITE_TIMEOUT_S)
        assert statuses == ["ok"] * WRITES_PER_CHUNK, f"chunk {chunk_index}: {set(statuses)}"
    writer.close_volume()
    status = Volume(is_writer=True, timeout_s=WRITE_TIMEOUT_S).write_range(0, bytes(256 * KIB))
    log_step(cluster.get_status_text())
    check_outcome(status == "ok", f"expected a write on an idle cluster; got '{status[:150]}'")
