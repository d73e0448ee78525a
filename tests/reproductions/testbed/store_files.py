"""Reads and damages the log and the images of a chunkserver."""

import contextlib
import os
from pathlib import Path
from typing import Iterable

from testbed.cluster import Cluster
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, MIB

TABLE_SIZE = 20 * MIB  # An image's primary slots follow its block table.


def find_image(cluster: Cluster, name: str) -> Path:
    """Return the only image of node `name`."""
    (path,) = cluster.get_data_directory(name).glob("*.image")
    return path


def get_image_mib(cluster: Cluster, name: str) -> int:
    """Return the space that the images of node `name` take."""
    allocated_bytes = 0
    for path in cluster.get_data_directory(name).glob("*.image"):
        with contextlib.suppress(FileNotFoundError):  # A merge has deleted it since the listing.
            allocated_bytes += path.stat().st_blocks * 512
    return allocated_bytes // MIB


def get_log_path(cluster: Cluster, name: str) -> Path:
    return cluster.get_data_directory(name) / "shard-0.log"


def read_file_range(path: Path, offset: int, length: int) -> bytes:
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return os.pread(file.fileno(), length, offset)


def write_file_range(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def wait_for_checkpoint(cluster: Cluster, offset: int, data: bytes,
                        names: Iterable[str] = ()) -> None:
    """Wait until the images of `names`, or else of all members, have the first block of `data`."""
    for name in names or cluster.list_chunks()[0]["replicas"]:
        assert poll_until(lambda: any(
            read_file_range(path, TABLE_SIZE + slot + offset, BLOCK_SIZE) == data[:BLOCK_SIZE]
            for path in cluster.get_data_directory(name).glob("*.image")
            for slot in (0, CHUNK_SIZE))), f"{name} has not checkpointed offset {offset}"


def find_pattern(path: Path, pattern: bytes) -> int | None:
    """Return the first offset of `pattern` in a sparse file."""
    with path.open("rb") as file, contextlib.suppress(OSError):  # SEEK_DATA fails at the end.
        offset = 0
        while True:
            offset = os.lseek(file.fileno(), offset, os.SEEK_DATA)
            if (index := os.pread(file.fileno(), MIB + len(pattern), offset).find(pattern)) >= 0:
                return offset + index
            offset += MIB
    return None


def flip_bit(path: Path, pattern: bytes) -> None:
    """Change the first byte of the first occurrence of `pattern`."""
    offset = find_pattern(path, pattern)
    assert offset is not None, f"{path} lacks the pattern"
    write_file_range(path, offset, bytes([pattern[0] ^ 1]))


def corrupt_block(cluster: Cluster, name: str, offset: int) -> None:
    """Overwrite the start of the block at chunk offset `offset` in the only image of `name`."""
    write_file_range(find_image(cluster, name), TABLE_SIZE + offset, b"corrupt!")


def list_stored_chunks(cluster: Cluster, name: str) -> list[tuple[int, int]]:
    """Return the volume ID and chunk index of each replica of the stopped chunkserver `name`."""
    report = cluster.query_json("inspect", cluster.get_data_directory(name))
    return [(replica["volume_id"], replica["chunk_index"]) for replica in report["replicas"]]


def compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF
