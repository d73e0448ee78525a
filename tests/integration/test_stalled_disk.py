"""A chunkserver whose block device stops completing writes."""

import os
import signal
from pathlib import Path

from harness.cluster import Cluster
from harness.command import run_program, wait_until
from harness.loop_devices import freeze_file_system, mount_ext4, needs_loop_devices
from harness.nbd_server import serve_nbd

pytestmark = needs_loop_devices


def count_writes_in_flight(path: Path) -> int:
    device = path.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/inflight")
    return int(statistics.read_text().split()[1])


def test_killed_chunkserver_holds_its_lock_until_its_writes_end(start_cluster, directory):
    cluster: Cluster = start_cluster("--log-size", "16MiB")
    node = cluster.get_node("chunkserver-1")
    cluster.kill_node(node.name)
    backing = directory / "backing"  # While it is frozen, the device in it completes no write.
    backing.mkdir()
    with (mount_ext4(directory / "image", "600M", backing),
          mount_ext4(backing / "image", "500M", node.data_directory)):
        (node.data_directory / "lost+found").rmdir()
        cluster.allow_new_disk(node.name)
        cluster.start_node_and_wait_until_healthy(node.name)
        with serve_nbd(cluster.config, cluster.create_volume("data")) as server:
            handle = server.connect()
            handle.pwrite(b"first", 0)
            cluster.wait_until_healthy()
            run_program("sync", "--file-system", node.data_directory)
            with freeze_file_system(backing):
                handle.pwrite(b"second", 0)
                wait_until(lambda: count_writes_in_flight(node.data_directory), "a stalled write")
                os.kill(cluster.get_node(node.name).pid, signal.SIGKILL)
                lock = run_program("flock", "--wait", 1, node.data_directory / "lock", "true",
                                   check=False)
                assert lock.returncode == 1
        wait_until(lambda: not cluster.get_node(node.name).running, "the process to exit")
        cluster.start_node_and_wait_until_healthy(node.name)
        cluster.run("volume", "verify", "data")
