"""Chunkservers with few threads or descriptors."""

import os
import random
import shutil
import time

from harness.command import CLEAT, run_program
from testbed.client import Volume, fill_range
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.nbd_client import export_volume
from testbed.outcome import IS_CONTROL, BugReproduced, check_outcome, log_step
from testbed.units import BLOCK_SIZE, CHUNK_SIZE, MIB


def test_thread_limit_blocks_failover():
    """K101: both backups reach RLIMIT_NPROC, and the primary is killed. Control: no limit."""
    as_nobody = ["setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups"]
    cluster = start_cluster("--controllers", "1")
    cluster.directory.chmod(0o755)
    program = shutil.copy(CLEAT, cluster.root)
    for name in CHUNKSERVERS:
        cluster.stop_node(name)
        run_program("chown", "-R", "65534", cluster.directory / name)
        cluster.start_child_node(name, as_nobody, program)
    cluster.wait_for_second_boot()
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume = Volume(is_writer=True, timeout_s=30)
    volume.write_checked(0, os.urandom(MIB))
    for name in [] if IS_CONTROL else cluster.get_backups():
        run_program(*as_nobody, "prlimit", "--pid", cluster.get_pid(name), "--nproc=1:")
    time.sleep(8)
    states = [node["disk_state"] for node in cluster.get_node_states().values()]
    cluster.kill_node(cluster.get_primary())
    status = volume.write_range(0, os.urandom(BLOCK_SIZE))
    check_outcome(status == "ok", f"expected a failover; got '{status[:70]}'")
    assert ("exhausted" in states) != IS_CONTROL, states
    fill_range(volume, 64 * MIB, MIB)  # Several laps of the log.


def test_descriptors_exhausted():
    """K104: new clients connect while 3,072 chunks are written, with RLIMIT_NOFILE at 256. Control:
    at 16,384."""
    cluster = start_cluster()
    for name in CHUNKSERVERS:
        cluster.stop_node(name)
        cluster.start_child_node(name, ["prlimit", f"--nofile={16384 if IS_CONTROL else 256}"])
    cluster.wait_until_healthy()
    log_step(cluster.get_log_tail(CHUNKSERVERS[0], 5))
    cluster.create_volume("db", "30TiB")
    cluster.wait_until_healthy()
    uri = export_volume(cluster)
    fio = cluster.spawn_process(
        "fio", "--name=load", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--bs=4k",
        "--iodepth=64", "--numjobs=4", "--size=7680G", "--offset_increment=7680G", "--io_size=60M",
        "--norandommap", "--random_generator=tausworthe64", "--verify=crc32c",
        "--verify_state_save=0", "--rate_iops=500,500", "--group_reporting", "--thread",
    )
    while fio.poll() is None:
        client = Volume()
        status = client.read_range(random.randrange(3072) * CHUNK_SIZE, 4096)[0]
        if status != "ok":
            descriptor_counts = [
                len(os.listdir(f"/proc/{cluster.get_pid(name)}/fd")) for name in CHUNKSERVERS
            ]
            raise BugReproduced(
                f"expected a new client's read to succeed; got '{status}', and the nodes hold"
                f" {descriptor_counts} of 256 descriptors"
            )
        client.close_volume()
        time.sleep(0.05)
    assert fio.returncode == 0, fio.read_log()
    cluster.wait_until_healthy()
    cluster.verify_volume()
