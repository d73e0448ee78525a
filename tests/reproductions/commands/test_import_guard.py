"""Parts of an import that its guard does not cover."""

import subprocess
import time
from pathlib import Path

from harness.command import CLEAT
from testbed.client import OpenError, Volume, describe_page, write_and_close
from testbed.cluster import Cluster, start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_thread
from testbed.timing import poll_until
from testbed.units import GIB, PAGE_SIZE

# The guard of an existing chunk makes a read wait for longer than this.
READ_TIMEOUT_S = 3
END_RECORD_SIZE = 28


def export_snapshot(cluster: Cluster, name: str, *flags: str) -> Path:
    path = cluster.root / f"{name}.cleat"
    cluster.run("snapshot", "create", "db", name)
    cluster.run("snapshot", "export", f"db@{name}", path, *flags)
    return path


def test_reader_reads_added_chunk_during_import():
    """K820: an incremental import grows `restored` from 10 to 20 GiB, and waits for its input.
    An open reader reads at 10 GiB as soon as that offset exists. Control: it reads 2 s later."""
    cluster = start_cluster()
    cluster.create_volume()
    write_and_close({0: "monday"})
    full_path = export_snapshot(cluster, "monday")
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    write_and_close({10 * GIB: "tuesday"})
    stream = export_snapshot(cluster, "tuesday", "--since", "monday").read_bytes()
    results = []
    for name in (f"restored-{index}" for index in range(3)):
        cluster.run("snapshot", "import", full_path, name)
        reader = Volume(name, timeout_s=READ_TIMEOUT_S)

        def read_added_chunk() -> None:
            while reader.get_size() == 10 * GIB:
                pass
            time.sleep(2 if IS_CONTROL else 0)
            status, data = reader.read_range(10 * GIB, PAGE_SIZE)
            results.append(describe_page(data) if status == "ok" else status.partition(":")[0])

        thread = start_thread(read_added_chunk)
        importer = cluster.spawn_process(CLEAT, "snapshot", "import", "-", name,
                                         stdin=subprocess.PIPE)
        importer.stdin.write(stream[:-END_RECORD_SIZE])
        importer.stdin.flush()
        thread.join()
        importer.communicate(stream[-END_RECORD_SIZE:])
        assert importer.returncode == 0, importer.read_log()
        assert describe_page(reader.read_range(10 * GIB, PAGE_SIZE)[1]) == "'tuesday'"
    check_outcome(results == ["timeout"] * 3,
                  f"expected each read to wait for the unfinished import; got {results}")


def test_killed_import_leaves_unguarded_volume():
    """K821: a full import of a volume of 20 TiB is killed as soon as `volume list` shows the
    new volume. Control: it is killed as soon as `snapshot list` shows its guard."""
    cluster = start_cluster()
    cluster.create_volume(size="20TiB")
    write_and_close({0: "monday"})
    stream = export_snapshot(cluster, "monday").read_bytes()
    importer = cluster.spawn_process(CLEAT, "snapshot", "import", "-", "restored",
                                     stdin=subprocess.PIPE)
    importer.stdin.write(stream[:-END_RECORD_SIZE])
    importer.stdin.flush()
    arguments, text = ((("snapshot", "list", "restored"), "unfinished-import") if IS_CONTROL
                       else (("volume", "list"), "restored"))
    assert poll_until(lambda: text in cluster.run(*arguments, check=False).stdout, interval_s=0)
    importer.kill()
    importer.wait()
    cluster.wait_until_healthy()
    try:
        result = describe_page(Volume("restored", is_writer=True).read_range(0, PAGE_SIZE)[1])
    except OpenError as error:
        result = f"refused ({error})"
    snapshots = cluster.wait_for_field("snapshots", "snapshot", "list", "restored")
    check_outcome(result.startswith("refused"),
                  f"expected the killed import to block the volume; a writer's open and read gave "
                  f"{result}, with the snapshots {[snapshot['name'] for snapshot in snapshots]}")
