"""`cleat snapshot export` and `import`."""

import contextlib
import random
import subprocess

import nbd
import pytest

from harness.command import CLEAT
from harness.nbd_server import serve_nbd
from harness.volume_data import GIB

MIB = 1 << 20
# The compared ranges. One crosses a chunk boundary, and the last lies beyond the first size.
RANGES = [(0, 24 * MIB), (10 * GIB - MIB, 2 * MIB), (15 * GIB, 2 * MIB), (25 * GIB, MIB)]


@contextlib.contextmanager
def connect_volume(cluster, name, *flags):
    with serve_nbd(cluster.config, name, *flags) as server:
        yield server.connect()


def read_contents(cluster, name):
    with connect_volume(cluster, name, "--read-only") as handle:
        return [handle.pread(length, offset) if offset < handle.get_size() else bytes(length)
                for offset, length in RANGES]


def list_snapshot_names(cluster, volume):
    return [entry["name"] for entry in cluster.get_report("snapshot", "list", volume)["snapshots"]]


def start_snapshot_command(cluster, *arguments, **streams):
    return subprocess.Popen([CLEAT, "--config", cluster.config, "snapshot", *arguments], **streams)


class Source:
    """A volume with the snapshots `first` and `second`, their contents and their exports."""

    def __init__(self, cluster, name, directory):
        self.volume = cluster.create_volume(name, "20GiB")
        self.full, self.incremental = directory / "full backup", directory / "incremental"
        generator = random.Random(1)
        with connect_volume(cluster, name) as handle:
            for offset, length in RANGES[:2]:
                handle.pwrite(generator.randbytes(length), offset)
            cluster.run("snapshot", "create", name, "first")
            self.first = read_contents(cluster, name)
        cluster.run("volume", "resize", name, "--size", "30GiB")
        with connect_volume(cluster, name) as handle:
            handle.trim(MIB + 5, 4090)
            handle.pwrite(bytes(MIB), 2 * MIB)
            for offset, length in [(4 * MIB + 1, 18 * MIB), (10 * GIB - 3, 7), *RANGES[2:]]:
                handle.pwrite(generator.randbytes(length), offset)
            cluster.run("snapshot", "create", name, "second")
            self.second = read_contents(cluster, name)
            handle.pwrite(b"later", 0)
        cluster.run("snapshot", "export", f"{name}@first", self.full)
        cluster.run("snapshot", "export", f"{name}@second", self.incremental, "--since", "first")


@pytest.fixture
def source(shared_cluster, volume_name, directory):
    return Source(shared_cluster, volume_name, directory)


@pytest.mark.sanitizers
def test_restore_into_another_cluster(shared_cluster, source, start_cluster):
    assert 26 * MIB < source.full.stat().st_size < 27 * MIB
    assert 21 * MIB < source.incremental.stat().st_size < 22 * MIB
    target = start_cluster("--controllers", "1")
    report = target.get_report("snapshot", "import", source.full, "copy")
    assert (report["name"], report["data_bytes"]) == ("first", 26 * MIB)
    with start_snapshot_command(shared_cluster, "export", f"{source.volume}@second", "-",
                                "--since", "first", stdout=subprocess.PIPE) as exporter:
        importer = start_snapshot_command(target, "import", "-", "copy", stdin=exporter.stdout)
    assert (exporter.returncode, importer.wait()) == (0, 0)
    assert list_snapshot_names(target, "copy") == ["first", "second"]
    assert read_contents(target, "copy@first") == source.first
    assert read_contents(target, "copy") == source.second


def test_damaged_streams_change_nothing(shared_cluster, source, directory):
    cluster, copy, damaged = shared_cluster, f"{source.volume}-copy", directory / "damaged"
    damaged.write_bytes(source.full.read_bytes()[:-1])
    assert "is truncated" in cluster.get_error("snapshot", "import", damaged, copy)
    assert "does not exist" in cluster.get_error("volume", "info", copy)

    cluster.run("snapshot", "import", source.full, copy)
    stream = bytearray(source.incremental.read_bytes())
    stream[-100] ^= 1
    damaged.write_bytes(stream)
    assert "checksum does not match" in cluster.get_error("snapshot", "import", damaged, copy)
    assert list_snapshot_names(cluster, copy) == ["first"]
    assert read_contents(cluster, copy) == source.first


@pytest.mark.parametrize("is_killed", [True, False])
def test_unfinished_import_is_replaced(shared_cluster, source, directory, is_killed):
    cluster, copy = shared_cluster, f"{source.volume}-copy"
    cluster.run("snapshot", "import", source.full, copy)
    stream = source.incremental.read_bytes()
    with start_snapshot_command(cluster, "import", "-", copy, stdin=subprocess.PIPE) as importer:
        importer.stdin.write(stream)  # The import ends only when the pipe is closed.
        importer.stdin.flush()
        if is_killed:
            importer.kill()
        for arguments in [("nbd", copy, "--read-only", "--socket", directory / "socket"),
                          ("mkfs", copy, "--force"), ("snapshot", "create", copy, "other"),
                          ("volume", "resize", copy, "--size", "40GiB")]:
            assert "has not finished" in cluster.get_error(*arguments)
        assert "partly imported" in cluster.get_error(
            "snapshot", "delete", copy, "unfinished-import")
        cluster.run("snapshot", "import", source.incremental, copy)
    assert importer.returncode != 0
    assert list_snapshot_names(cluster, copy) == ["first", "second"]
    assert read_contents(cluster, copy) == source.second


def test_open_reader_sees_no_partial_import(shared_cluster, source):
    """K610. The stream is truncated, so none of it may ever be read."""
    cluster, copy = shared_cluster, f"{source.volume}-copy"
    cluster.run("snapshot", "import", source.full, copy)
    with connect_volume(cluster, copy, "--read-only") as handle:
        with start_snapshot_command(cluster, "import", "-", copy,
                                    stdin=subprocess.PIPE) as importer:
            importer.stdin.write(source.incremental.read_bytes()[:-1])
            importer.stdin.flush()
            buffer = nbd.Buffer(8 * MIB)
            cookie = handle.aio_pread(buffer, 0)
            handle.poll(1000)
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
    assert importer.returncode == 1
    assert buffer.to_bytearray() == source.first[0][:8 * MIB]


def test_stalled_import_keeps_its_successors_volume(shared_cluster, source):
    """K530."""
    cluster, copy = shared_cluster, f"{source.volume}-copy"
    with start_snapshot_command(cluster, "import", "-", copy, stdin=subprocess.PIPE) as importer:
        importer.stdin.write(source.full.read_bytes()[:2 * MIB])
        importer.stdin.flush()
        cluster.run("snapshot", "import", source.full, copy)
    assert importer.returncode == 1
    assert read_contents(cluster, copy) == source.first


def test_snapshot_keeps_its_size_in_larger_volume(shared_cluster, source):
    """K672."""
    cluster = shared_cluster
    copy = cluster.create_volume(f"{source.volume}-copy", "40GiB")
    for path in (source.full, source.incremental):
        cluster.run("snapshot", "import", path, copy)
    snapshots = cluster.get_report("snapshot", "list", copy)["snapshots"]
    assert [int(snapshot["size_bytes"]) for snapshot in snapshots] == [20 * GIB, 30 * GIB]
    assert read_contents(cluster, f"{copy}@first") == source.first
    assert read_contents(cluster, copy) == source.second


def test_invalid_exports_and_imports(shared_cluster, source, directory):
    cluster, volume, output = shared_cluster, source.volume, directory / "output"
    changed, other = f"{volume}-changed", cluster.create_volume(f"{volume}-other", "20GiB")
    cluster.run("snapshot", "import", source.full, changed)
    with connect_volume(cluster, changed) as handle:
        assert "is in use" in cluster.get_error("snapshot", "import", source.incremental, changed)
        handle.trim(4096, 0)
    with connect_volume(cluster, other) as handle:
        handle.pwrite(b"kept", 0)
    assert "is not empty" in cluster.get_error("snapshot", "import", source.full, other)
    cluster.run("snapshot", "create", other, "first")
    for arguments, message in [
        (("export", volume, output), "expected VOLUME@SNAPSHOT"),
        (("export", f"{volume}@first", source.full), "already exists"),
        (("export", f"{volume}@first", output, "--since", "second"), "not older"),
        (("export", f"{volume}@first", "/dev/full"), "No space left"),
        (("import", cluster.config, "absent"), "is not a stream"),
        (("import", source.incremental, "absent"), "only the changes since first"),
        (("import", source.incremental, other), f"which volume {other} lacks"),
        (("import", source.incremental, changed), "has changed since snapshot first"),
        (("import", source.full, changed), "already exists"),
    ]:
        assert message in cluster.get_error("snapshot", *arguments)
    assert not list(directory.glob("output*"))
    assert read_contents(cluster, other)[0].startswith(b"kept")
    assert read_contents(cluster, changed)[0] == bytes(4096) + source.first[0][4096:]
