"""Imports after the loss of etcd."""

import collections
import time

from harness.command import CLEAT
from testbed.client import OpenError, Volume, write_and_close, write_in_parallel
from testbed.cluster import start_cluster
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output, pause_processes, start_python
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE

# The importer writes its first batch of 256 extents before it finds the truncation.
OFFSETS = range(0, 300 * 2 * BLOCK_SIZE, 2 * BLOCK_SIZE)


def test_repeated_import_reverts_to_half_imported_snapshot():
    """K825: an incremental import finds its export truncated, and takes the temporary snapshot for
    its cancellation. etcd is lost while that snapshot is pending. After the restore, the import is
    repeated with an intact export. Control: etcd is lost once the snapshot is complete."""
    cluster = start_cluster("--lease-duration", "3s", "--disk-latency", "200ms",
                            "--log-size", "16MiB")
    cluster.create_volume()
    writer = Volume(is_writer=True)
    names_by_block = {}
    for name, flags in (("monday", []), ("tuesday", ["--since", "monday"])):
        names_by_block[write_in_parallel(writer, OFFSETS, BLOCK_SIZE, thread_count=100)] = name
        cluster.run("snapshot", "create", "db", name)
        cluster.run("snapshot", "export", f"db@{name}", cluster.root / name, *flags)
    writer.close_volume()
    cluster.run("snapshot", "import", cluster.root / "monday", "restored")
    backup_path = back_up_metadata(cluster)
    truncated_path = cluster.root / "truncated"
    truncated_path.write_bytes((cluster.root / "tuesday").read_bytes()[:-1])

    leader, etcd_pids = cluster.get_leader(), [node.pid for node in cluster.list_nodes("etcd")]
    importer = cluster.spawn_process(CLEAT, "snapshot", "import", truncated_path, "restored")
    assert poll_until(lambda: "@unfinished-import.reverted" in cluster.read_log(leader),
                      interval_s=0.005)
    time.sleep(0.1)  # The marker has been sent, and its log write takes 200 ms.
    importer.kill()
    time.sleep(3 if IS_CONTROL else 0)
    pause_processes(etcd_pids)
    time.sleep(1)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.wait_until_healthy()
    assert poll_until(lambda: "unfinished" in cluster.run("snapshot", "list", "restored").stdout)
    log_step(get_output(cluster.run("snapshot", "list", "restored")))

    result = cluster.run("snapshot", "import", cluster.root / "tuesday", "restored", check=False)
    try:
        status, data = Volume("restored").read_range(0, OFFSETS.stop)
        assert status == "ok", status
        block_counts = collections.Counter(
            names_by_block.get(data[offset:offset + BLOCK_SIZE]) for offset in OFFSETS)
    except OpenError:
        block_counts = collections.Counter()
    check_outcome(len(block_counts) <= 1,
                  f"expected a blocked volume, or the blocks of one snapshot; got "
                  f"{dict(block_counts)} after: {get_output(result)}")


def test_import_fences_writer_that_restore_forgot():
    """K972: a writer opens an imported volume after the metadata backup, and is paused while etcd
    is lost and restored. An incremental import follows. Control: a backup after its open."""
    cluster = start_cluster("--lease-duration", "2s")
    cluster.create_volume()
    for name, flags in (("monday", []), ("tuesday", ["--since", "monday"])):
        write_and_close({0: name})
        cluster.run("snapshot", "create", "db", name)
        cluster.run("snapshot", "export", f"db@{name}", cluster.root / name, *flags)
    cluster.run("snapshot", "import", cluster.root / "monday", "restored")
    backup_path = back_up_metadata(cluster)
    writer = start_python("""import time
from testbed.client import Volume
writer = Volume("restored", is_writer=True)
print("open", flush=True)
time.sleep(400)""")
    assert writer.stdout.readline() == "open\n"
    if IS_CONTROL:
        back_up_metadata(cluster)
    pause_processes([writer.pid])
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.wait_until_healthy()
    arguments = ("snapshot", "import", cluster.root / "tuesday", "restored")
    result = cluster.run(*arguments, check=False)
    writer.kill()
    check_outcome(result.returncode == 1 and "in use" in result.stderr,
                  f"expected a refusal, as the writer is open; got {get_output(result)}")
    write_and_close({}, "restored")
    cluster.run(*arguments)
