"""Records and replicas that do not fit in a log."""

import os
import signal
import time

import pytest

from testbed.client import Volume, make_page, try_open_writer, write_pages
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.loads import ModelLoad
from testbed.nbd_client import export_volume
from testbed.outcome import IS_CONTROL, START_TIME, check_outcome, log_step
from testbed.processes import get_output
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, KIB, MIB, PAGE_SIZE


def test_oversized_record_blocks_failover():
    """K91: a member with a small log misses a record above its limit, and the primary is then lost.
    Control: a smaller record."""
    cluster = start_cluster("--network-threads", "0", "--log-size", "256MiB")
    small_node = "chunkserver-3"
    cluster.stop_node(small_node)
    cluster.replace_disk(small_node)
    cluster.restart_as_children([small_node], {"log_size": "64MiB"})
    poll_until(lambda: cluster.get_status_field("live_node_count") == 3, 20)
    cluster.create_volume(size="30GiB")
    cluster.wait_until_healthy()
    index = next(
        chunk["index"] for chunk in cluster.list_chunks() if chunk["primary"] == small_node
    )
    writer = Volume(is_writer=True, timeout_s=60)
    cluster.kill_node(small_node)
    writer.write_checked(index * CHUNK_SIZE, bytes(4096))
    primary = cluster.list_chunks()[index]["primary"]
    primary_pid = cluster.get_pid(primary)
    data = os.urandom((15 if IS_CONTROL else 20) * MIB)
    status = writer.write_range(index * CHUNK_SIZE, data)
    if status.startswith("too large"):
        log_step(f"the write was refused: {status}")
        return
    assert status == "ok", status
    os.kill(primary_pid, signal.SIGKILL)
    cluster.start_child_node(small_node)
    start_time = time.monotonic()
    status, result = writer.read_range(index * CHUNK_SIZE, len(data))
    stall_s = time.monotonic() - start_time
    summary = (
        f"expected the chunk to serve within 15 s from its two intact replicas; got '{status[:80]}'"
        f" after {stall_s:.1f} s"
    )
    check_outcome(status == "ok" and result == data and stall_s <= 15, summary)


def test_large_write_starves_beside_light_volume():
    """K92: writes of the largest size that the log allows, beside another volume's 512 bytes every
    10 ms. Control: no other volume."""
    write_timeout_s = 30
    cluster = start_cluster("--controllers", "1", "--log-size", "128MiB")
    cluster.create_volume(size="20GiB")
    cluster.create_volume("light")
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        ModelLoad(export_volume(cluster, "light"), [0], sizes=(512,), interval_s=0.01).start_load()
        time.sleep(1)
    volume, data = Volume(is_writer=True, timeout_s=write_timeout_s), os.urandom(32 * MIB)
    longest_wait_s, status = 0, "ok"
    # A pause of 100 ms in the small writes ends a wait, so there are several attempts.
    for index in range(16):
        start_time = time.monotonic()
        status = volume.write_range(index % 2 * CHUNK_SIZE, data)
        longest_wait_s = max(longest_wait_s, time.monotonic() - start_time)
        if longest_wait_s > 15 or time.monotonic() - START_TIME > 80:
            break
    failover_count = cluster.count_log_lines("released epoch")
    summary = (
        "expected each 32 MiB write to complete within 15 s without a failover, got"
        f" {status.split(':')[0]} after {longest_wait_s:.1f} s and {failover_count} failovers"
    )
    check_outcome(status == "ok" and longest_wait_s <= 15 and failover_count == 0, summary)


def test_resize_beyond_log_capacity_disables_volume():
    """K93: a resize takes each disk from 4,097 to 8,192 replicas, more than a log of 16 MiB holds.
    Control: a log of 64 MiB."""
    cluster = start_cluster("--log-size", "64MiB" if IS_CONTROL else "16MiB")
    cluster.create_volume("other", "40TiB")
    cluster.create_volume("db", "10GiB")
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "committed"})
    writer.close_volume()
    cluster.wait_until_healthy()
    resize = cluster.run("volume", "resize", "db", "--size", "40TiB", check=False)
    outcome = f"the resize exited with {resize.returncode}"
    if not poll_until(cluster.is_healthy, 20, 0.5):
        cluster.run("volume", "delete", "other")
        time.sleep(3)
        chunkservers = cluster.list_names("chunkserver")
        cluster.stop_nodes(chunkservers)
        cluster.try_start_nodes(chunkservers)
        time.sleep(5)
        recovery = cluster.run("volume", "force-recover", "db", "--accept-data-loss", check=False)
        outcome += (
            "; after deleting the other volume and a restart, force-recover gave"
            f" '{get_output(recovery)[:65]}'"
        )
    writer, error = try_open_writer()
    check_outcome(
        writer, f"expected a refusal or a writable volume; {outcome}; the open gave '{error[:110]}'"
    )
    assert writer.read_range(0, PAGE_SIZE) == ("ok", make_page("committed"))
    write_pages(writer, {writer.get_size() - PAGE_SIZE: "last"})


@pytest.mark.parametrize("variant", ["390", "500"])
def test_replica_state_fills_small_log(variant):
    """K93: a volume of `variant` chunks, on logs of 1 MiB. Control: 100 chunks."""
    chunk_count = 100 if IS_CONTROL else int(variant)
    cluster = start_cluster("--controllers", "1")
    for name in CHUNKSERVERS:
        cluster.stop_node(name)
        cluster.replace_disk(name)
        cluster.set_node_option(name, "log_size", "1MiB")
        cluster.try_start_node(name)
    if (
        cluster.run(
            "volume", "create", "db", "--size", f"{chunk_count * 10}GiB", check=False
        ).returncode
        != 0
    ):
        log_step("expected and got a refusal of the volume")
        return
    volume, status = try_open_writer()
    check_outcome(volume, f"expected a writer to open the new volume; got '{status[:110]}'")
    volume.set_timeout(30)
    for index in range(chunk_count):
        volume.write_checked((index + 1) * CHUNK_SIZE - BLOCK_SIZE, os.urandom(BLOCK_SIZE))
    status = volume.write_range(0, os.urandom(128 * KIB))
    check_outcome(
        status == "ok",
        f"expected a 128 KiB write to succeed; got '{status[:70]}', with"
        f" healthy={cluster.is_healthy()}",
    )


def test_replica_limit_blocks_rebuild():
    """K93: each node has the 401 replicas that a log of 1 MiB allows, and one disk is replaced.
    Control: 400 replicas."""
    chunk_count = 400 if IS_CONTROL else 401
    cluster = start_cluster("--controllers", "1", "--network-threads", "0", "--log-size", "1MiB")
    cluster.create_volume(size=f"{10 * chunk_count}GiB")
    cluster.wait_until_healthy()
    Volume(is_writer=True).write_checked(0, os.urandom(BLOCK_SIZE))
    cluster.stop_node(CHUNKSERVERS[2])
    cluster.replace_disk(CHUNKSERVERS[2])
    cluster.start_node(CHUNKSERVERS[2])
    is_healthy = poll_until(cluster.is_healthy, 45, 1)
    check_outcome(
        is_healthy,
        f"expected a rebuild of {chunk_count} chunks within 45 s; got {cluster.get_status_text()}",
    )
