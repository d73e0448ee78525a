"""`cleat inspect`, on the data directories of killed chunkservers."""

import hashlib
import json
from pathlib import Path

from harness.cluster import Cluster
from harness.command import get_error, get_report, run_cleat
from harness.stored_cluster import extract_archive, get_archive
from harness.volume_data import CHUNK_BYTES, MIB, generate_block, write_pattern


def describe_files(directory: Path) -> dict[str, tuple[int, int, bytes]]:
    descriptions = {}
    for path in directory.iterdir():
        with path.open("rb") as file:
            digest = hashlib.sha256(file.read(128 * MIB)).digest()
        descriptions[path.name] = (path.stat().st_size, path.stat().st_mtime_ns, digest)
    return descriptions


def test_exports_replicas_without_changing_directory(cluster: Cluster, directory: Path) -> None:
    write_pattern(cluster.config, cluster.create_volume("data", "20GiB"), chunk_count=2)
    cluster.run("volume", "verify", "data")
    volume = cluster.get_report("volume", "info", "data")
    data_directory = cluster.list_nodes("chunkserver")[0].data_directory
    assert "in use" in get_error("inspect", data_directory)
    cluster.kill_all_nodes()

    files = describe_files(data_directory)
    report = get_report("inspect", data_directory, "--export", directory, "--range", "1MiB+2MiB")
    assert describe_files(data_directory) == files
    assert sorted(replica["chunk_index"] for replica in report["replicas"]) == [0, 1]
    for replica in report["replicas"]:
        assert replica["volume_id"] == volume["volume_id"]
        assert replica["writer_epoch"] == volume["writer_epoch"]
        offset = replica["chunk_index"] * CHUNK_BYTES
        assert Path(replica["export_file"]).stat().st_mode & 0o077 == 0
        with open(replica["export_file"], "rb") as file:
            assert file.read(4 * MIB) == (bytes(MIB) + generate_block(0, offset + MIB) +
                                          generate_block(0, offset + 2 * MIB) + bytes(MIB))
    assert "not an empty directory" in get_error("inspect", data_directory, "--export", directory)
    assert "inside" in get_error("inspect", data_directory, "--export", data_directory / "export")


def test_reports_damaged_shard_and_continues(directory: Path) -> None:
    """The stored cluster's directories have two logs."""
    extract_archive(get_archive(1), directory)
    data_directory = directory / "chunkserver-1"
    (data_directory / "shard-0.log").write_bytes(b"not a log")
    result = run_cleat("inspect", data_directory, "--json", check=False)
    assert result.returncode == 1 and "shard-0.log" in result.stderr
    assert {replica["shard"] for replica in json.loads(result.stdout)["replicas"]} == {1}


def test_refuses_bad_arguments(directory: Path) -> None:
    assert "not a formatted data directory" in get_error("inspect", directory)
    assert "absent" in get_error("inspect", directory / "absent")
    assert "requires --export" in get_error("inspect", directory, "--range", "0+1MiB")
    assert "exceeds" in get_error("inspect", directory, "--range", "10GiB+1B")
    assert "OFFSET+LENGTH" in get_error("inspect", directory, "--range", "1MiB")
    assert list(directory.iterdir()) == []
