"""Per-volume IOPS and bandwidth limits, through the CLI, `cleat bench` and NBD."""

import time
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import wait_until
from harness.nbd_server import serve_nbd
from harness.volume_data import GIB, MIB

# A writer and two read-only handles, each on its own client, all saturating 12 chunks.
SATURATING_WORKLOAD = """
    readers = 2
    working_set = "96MiB"
    log_size = "1MiB"
    prefill = false
    warmup = "500ms"
    duration = "2s"

    [[stream]]
    name = "write"
    arrival = "closed-loop"
    depth = 8
    size = "{size}"

    [[stream]]
    name = "read"
    operation = "read"
    read_only_handles = true
    arrival = "closed-loop"
    depth = 8
    size = "{size}"
    """


@pytest.mark.parametrize("option, value, size, field, limit", [
    ("--iops", "500", "4KiB", "requests_per_second", 500),
    ("--bandwidth", "64MiB", "256KiB", "bytes_per_second", 64 * MIB)])
def test_writer_and_readers_share_one_limit_over_all_chunks(
        shared_cluster: Cluster, volume_name: str, directory: Path, option: str, value: str,
        size: str, field: str, limit: int) -> None:
    shared_cluster.run("volume", "create", volume_name, "--size", "120GiB", option, value)
    assert len({chunk["primary"] for chunk in shared_cluster.list_chunks(volume_name)}) == 3
    workload = directory / "workload.toml"
    workload.write_text(SATURATING_WORKLOAD.format(size=size))
    report = shared_cluster.get_report("bench", volume_name, "--workload", workload, "--overwrite")
    rates = [report["streams"][name][field] for name in ("write", "read")]
    assert report["ok"] and all(rates)
    assert sum(rates) <= 1.15 * limit


def test_limit_changes_reach_an_open_handle(shared_cluster: Cluster, volume_name: str) -> None:
    shared_cluster.create_volume(volume_name, "120GiB")
    with serve_nbd(shared_cluster.config, volume_name) as server:
        handle = server.connect()

        def is_throttled() -> bool:
            start_s = time.monotonic()
            for chunk_index in range(12):
                handle.pwrite(b"limited", chunk_index * 10 * GIB)
            return time.monotonic() - start_s >= 0.9  # At 10 IOPS, less the burst and the credit.

        wait_until(lambda: not is_throttled(), "the writes are not throttled")
        shared_cluster.run("volume", "limit", volume_name, "--iops", "10")
        wait_until(is_throttled, "the limit applies")
        assert is_throttled()
        shared_cluster.run("volume", "limit", volume_name, "--iops", "0")
        wait_until(lambda: not is_throttled(), "the limit is removed")


def test_cli_shows_and_validates_limits(shared_cluster: Cluster, volume_name: str) -> None:
    cluster = shared_cluster
    cluster.run("volume", "create", volume_name, "--size", "10GiB", "--iops", "3000")
    output = cluster.run("volume", "limit", volume_name, "--bandwidth", "125MiB").stdout
    assert "IOPS limit 3000, bandwidth limit 125MiB/s" in output
    assert "125MiB/s" in cluster.run("volume", "list").stdout
    assert "not 9" in cluster.get_error("volume", "limit", volume_name, "--iops", "9")
    assert "not 1024" in cluster.get_error("volume", "create", "other", "--size", "10GiB",
                                           "--bandwidth", "1KiB")
    assert "--iops" in cluster.get_error("volume", "limit", volume_name)
    assert "does not exist" in cluster.get_error("volume", "limit", "absent", "--iops", "100")
    info = cluster.get_report("volume", "info", volume_name)
    assert (info["iops_limit"], info["bandwidth_limit"]) == (3000, 125 * MIB)
