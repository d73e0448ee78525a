"""The space that clones take in a chunkserver's log and images."""

import time

from harness.prometheus import get_samples
from testbed.client import Volume, fill_range, try_open_writer
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.disks import list_free_mib, restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.store_files import get_image_mib
from testbed.timing import poll_until
from testbed.units import BLOCK_SIZE, MIB


def test_clones_within_limits_leave_log_space_for_writes():
    """K708: each volume is a clone of the previous one, and gets one write. The log has 8 MiB,
    which admits 3,200 replicas, and the chain stays far below the limit of 1,024 layers. A refused
    clone is a correct outcome.

    Control: each volume is a clone of the first."""
    cluster = start_cluster("--controllers", 1, "--log-size", "8MiB")
    cluster.create_volume("unrelated")
    cluster.create_volume("clone-0")
    unrelated = Volume("unrelated", is_writer=True)
    for clone_count in range(400):
        name = f"clone-{clone_count}"
        writer, status = try_open_writer(name)
        if writer:
            status = writer.write_range(clone_count * BLOCK_SIZE, b"c" * BLOCK_SIZE)
            writer.close_volume()
        source = "clone-0" if IS_CONTROL else name
        for command in (("snapshot", "create", name, "base"),
                        ("volume", "clone", f"{source}@base", f"clone-{clone_count + 1}")):
            if status == "ok" and (result := cluster.run(*command, check=False)).returncode != 0:
                status = get_output(result)
        if status != "ok":
            log_step(f"{name}: {status}")
            break
    unrelated.set_timeout(30)
    status = unrelated.write_range(0, b"u" * 64 * BLOCK_SIZE)
    samples = get_samples(cluster.get_node(CHUNKSERVERS[0]).metrics_address)
    check_outcome(status == "ok",
                  f"""expected a successful write to an unrelated volume after {clone_count} clones;
                  it gave {status}; the log holds {samples["cleat_log_used_bytes"]:.0f} bytes, and
                  the status has healthy={cluster.is_healthy()}""")


def test_refreshed_clone_frees_unused_blocks():
    """K710: each round overwrites 16 MiB, takes a snapshot, clones it, and then deletes the clone
    and the snapshot of the previous round. So one snapshot and one clone remain, with the same 16
    MiB.

    Control: each round deletes the previous clone and snapshot 2 s before it clones."""
    cluster = start_cluster("--controllers", 1)
    cluster.create_volume("db")
    writer = Volume("db", is_writer=True)
    round_count, data_mib = 16, 16

    def delete_round(index: int) -> None:
        if index >= 0:
            cluster.run("volume", "delete", f"test-{index}")
            cluster.run("snapshot", "delete", "db", f"night-{index}")
        time.sleep(2)

    for index in range(round_count):
        fill_range(writer, data_mib * MIB)
        cluster.run("snapshot", "create", "db", f"night-{index}")
        if IS_CONTROL:
            delete_round(index - 1)
        cluster.run("volume", "clone", f"db@night-{index}", f"test-{index}")
        if not IS_CONTROL:
            delete_round(index - 1)
    max_mib = 4 * data_mib
    is_freed = poll_until(lambda: get_image_mib(cluster, CHUNKSERVERS[0]) <= max_mib, 75, 1)
    check_outcome(is_freed,
                  f"""expected at most {max_mib} MiB of images on a disk for {data_mib} MiB of data
                  in one volume, one snapshot and one clone; 75 s after round {round_count}, they
                  take {get_image_mib(cluster, CHUNKSERVERS[0])} MiB""")


def test_node_that_missed_clones_keeps_free_space():
    """K709: one chunkserver is stopped while a snapshot of 80 MiB is cloned four times. Each disk
    has about 200 MiB free, and a low-space threshold of 48 MiB. After its return, another node is
    killed.

    Control: it is restarted before the clones are made."""
    cluster = start_cluster("--controllers", 1, "--log-size", "16MiB")
    mount_points = [restart_on_disk(cluster, name, 300) for name in CHUNKSERVERS]
    cluster.wait_until_healthy()
    cluster.create_volume("db")
    writer = Volume("db", is_writer=True)
    fill_range(writer, 80 * MIB, MIB)
    cluster.run("snapshot", "create", "db", "monday")
    cluster.stop_node(CHUNKSERVERS[2])
    if IS_CONTROL:
        cluster.start_node_and_wait_until_healthy(CHUNKSERVERS[2])
    for index in range(4):
        cluster.run("volume", "clone", "db@monday", f"test-{index}")
    if not IS_CONTROL:
        cluster.start_node(CHUNKSERVERS[2])
    time.sleep(20)
    free_mib = list_free_mib(mount_points)
    in_sync_counts = [len(cluster.list_chunks(f"test-{index}")[0]["in_sync"]) for index in range(4)]
    snapshot = get_output(cluster.run("snapshot", "create", "db", "tuesday", check=False))
    cluster.kill_node(CHUNKSERVERS[0])
    status = writer.write_range(0, b"w" * BLOCK_SIZE)
    check_outcome(min(free_mib) >= 32 and status == "ok",
                  f"""expected at least 32 MiB free on each disk, and a successful write to db with
                  one node down; the disks have {free_mib} MiB free, the clones have
                  {in_sync_counts} replicas in sync, a snapshot gave "{snapshot}", and the write
                  gave {status}""")
