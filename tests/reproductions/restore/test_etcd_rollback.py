"""Metadata that returns to an earlier state, so that a writer epoch could be reused."""

import socket
import struct
import time

import pytest

from harness.command import CLEAT, run_program
from testbed.client import Volume, make_page, write_and_close, write_pages
from testbed.cluster import start_cluster
from testbed.disks import roll_back_disk
from testbed.metadata import back_up_metadata, replace_etcd, snapshot_etcd
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE
from testbed.transport import encode_first_record, exchange_preambles

PAGE_COUNT = 20


def check_next_writer(first_writer):
    """A writer that reuses the epoch of `first_writer` has its writes taken for retries."""
    write_pages(
        Volume(is_writer=True),
        {index * PAGE_SIZE: f"second-{index}" for index in range(PAGE_COUNT)},
    )
    reader = Volume()
    lost_count = sum(
        reader.read_range(index * PAGE_SIZE, PAGE_SIZE) != ("ok", make_page(f"second-{index}"))
        for index in range(PAGE_COUNT)
    )
    stale_status = first_writer.write_range(0, make_page("stale"))
    check_outcome(
        lost_count == 0 and stale_status != "ok",
        f"expected no loss and a fenced old writer; {lost_count} of {PAGE_COUNT} acknowledged"
        f" writes are absent, and the old writer's write gave {stale_status[:30]}",
    )


@pytest.mark.parametrize("variant", ["running", "restart"])
def test_etcd_rollback_undetected_drops_writes(variant):
    """K11: etcd is restored from a snapshot from before a writer's open, after 15 s. With
    `restart`, the chunkservers restart meanwhile. Control: etcd keeps its data."""
    cluster = start_cluster("--plaintext")
    members, chunkservers = cluster.list_names("etcd"), cluster.list_names("chunkserver")
    cluster.create_volume()
    cluster.wait_until_healthy()
    copy_paths = snapshot_etcd(cluster)
    first_writer = Volume(is_writer=True, timeout_s=5)
    write_pages(first_writer, {index * PAGE_SIZE: f"first-{index}" for index in range(PAGE_COUNT)})
    for index in range(10 if variant == "restart" else 0):
        cluster.run("volume", "limit", "db", "--iops", 100_000 + index)
    time.sleep(3)  # Each chunkserver has had heartbeat responses with the latest version.

    cluster.kill_nodes(members + (chunkservers if variant == "restart" else []))
    for name in [] if IS_CONTROL else members:
        roll_back_disk(cluster, name, copy_paths[name])
    time.sleep(15)
    cluster.try_start_nodes(members + (chunkservers if variant == "restart" else []))
    if not poll_until(cluster.is_healthy, 30):
        status_text = cluster.get_status_text()
        assert "metadata restore" in status_text and not IS_CONTROL, status_text
        log_step("the controller detected the rollback")
        return

    check_next_writer(first_writer)


@pytest.mark.parametrize("variant", ["snapshot", "force-new-cluster"])
def test_fast_etcd_restore_drops_writes(variant):
    """K11: etcd returns to an earlier state, through a snapshot or a stale member, while a
    transaction is in progress. Control: etcd stays down for 12 s."""
    lost_transaction_count = 20
    cluster = start_cluster("--plaintext")
    members = cluster.list_names("etcd")
    cluster.create_volume()
    cluster.create_volume("other")
    cluster.wait_until_healthy()
    if variant == "force-new-cluster":
        cluster.create_volume("third")  # A member saves its commit index only with a later entry.
        cluster.kill_nodes(members[:1])
        time.sleep(4)
    else:
        copy_paths = snapshot_etcd(cluster)
    first_writer = Volume(is_writer=True, timeout_s=5)
    write_pages(first_writer, {index * PAGE_SIZE: f"first-{index}" for index in range(PAGE_COUNT)})
    for index in range(lost_transaction_count):
        cluster.run("volume", "limit", "db", "--iops", 100_000 + index)
    time.sleep(3)  # Each chunkserver has had a heartbeat response with the latest version.

    cluster.kill_nodes(members)
    stop_time = time.monotonic()
    command = cluster.spawn_process(CLEAT, "volume", "limit", "other", "--iops", 5000)
    time.sleep(12 if IS_CONTROL else 0.5)
    for name in members[:1] if variant == "force-new-cluster" else members:
        directory = cluster.directory / name
        if variant == "force-new-cluster":
            (directory / "config.yaml").write_text(
                (directory / "config.yaml").read_text() + "force-new-cluster: true\n"
            )
        else:
            roll_back_disk(cluster, name, copy_paths[name])
        cluster.start_child_node(name)
    log_step(
        "volume limit exited with", command.wait(),
        f"{time.monotonic() - stop_time:.1f} s after etcd stopped",
    )
    time.sleep(6)

    def is_detected():
        return "metadata restore" in cluster.get_status_text()

    assert poll_until(lambda: is_detected() or cluster.is_healthy()), cluster.get_status_text()
    if is_detected():
        log_step("expected and got a controller that waits for `metadata restore`")
        return

    check_next_writer(first_writer)


def test_restore_with_wrong_clock_drops_writes():
    """K11: `metadata restore` runs twice with a clock that was reset to the same date. Control: the
    clock is right."""
    cluster = start_cluster("--lease-duration", "5s", "--plaintext")
    cluster.create_volume()
    cluster.wait_until_healthy()
    backup_path = back_up_metadata(cluster)
    chunkservers = cluster.list_names("chunkserver")
    prefix = (
        []
        if IS_CONTROL
        else [
            "env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-m", "-f", "2020-01-01 00:00:00",
        ]
    )
    for label in ("first", "second"):
        cluster.kill_nodes(chunkservers)
        replace_etcd(cluster)
        restore = run_program(*prefix, CLEAT, "metadata", "restore", backup_path,
                              cluster.get_nodes_flag(), check=IS_CONTROL)
        if restore.returncode == 1 and "clock" in restore.stderr:
            log_step(f"the restore was refused: {get_output(restore)}")
            return
        cluster.try_start_nodes(chunkservers)
        cluster.wait_until_healthy()
        write_and_close({index * PAGE_SIZE: f"{label}-{index}" for index in range(PAGE_COUNT)})
    reader = Volume()
    lost_count = sum(
        reader.read_range(index * PAGE_SIZE, PAGE_SIZE) != ("ok", make_page(f"second-{index}"))
        for index in range(PAGE_COUNT)
    )
    outcome = f"{lost_count} of {PAGE_COUNT} acknowledged writes are absent"
    check_outcome(lost_count == 0, f"expected every write; {outcome}")


HEARTBEAT_METHOD_ID, REQUEST_KIND, KNOWN_VERSION_TAG = 51, 2, 6 << 3


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def send_heartbeat(port, known_version):
    with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
        exchange_preambles(connection, uses_tls=False, thread_index=0)
        header = (
            struct.pack("<HHHBBQ", HEARTBEAT_METHOD_ID, REQUEST_KIND, 0, 0, 0, 1)
            + bytes([KNOWN_VERSION_TAG])
            + encode_varint(known_version)
        )
        connection.sendall(encode_first_record(struct.pack("<II", len(header), 0) + header))
        response = connection.recv(4096)
        assert response, "the controller closed the connection"
        log_step(response)


def test_high_version_freezes_controller():
    """K112: in plaintext mode, the leader gets one heartbeat with no cluster ID, no node ID and a
    high `known_version`. Control: version 1."""
    known_version = 1 if IS_CONTROL else 2**62
    cluster = start_cluster("--plaintext", "--controllers", "1", "--lease-duration", "2s")
    cluster.create_volume()
    writer = Volume(is_writer=True, timeout_s=10)
    write_pages(writer, {0: "before"})
    send_heartbeat(cluster.get_port("controller-1"), known_version)
    time.sleep(3)
    cluster.stop_node("controller-1")
    cluster.try_start_node("controller-1")
    status = writer.write_range(0, make_page("after"))
    outcome = f"a write gave {status[:60]}; status: {cluster.get_status_text()[:500]}"
    check_outcome(status == "ok", f"expected the write to succeed; {outcome}")
