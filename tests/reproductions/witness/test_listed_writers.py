"""Chunks that need their writer as a witness (M5), with one member down and one crashed."""

import concurrent.futures
import os
import signal
import time

from harness.command import CLEAT
from testbed.client import Volume, describe_page, make_page, write_and_close, write_pages
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_until_out_of_sync
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_python
from testbed.timing import measure_call
from testbed.units import PAGE_SIZE

STALL_BOUND_S = 15
READ_TIMEOUT_S = 45
USE_REPORT_INTERVAL_S = 10

IDLE_WRITER = """
import time
from testbed.client import Volume, make_page
volume = Volume(is_writer=True)
print(volume.write_range(0, make_page("first")))
time.sleep(3600)
"""


def create_cluster(*flags):
    cluster = start_cluster("--controllers", "1", *flags)
    cluster.create_volume()
    cluster.wait_until_healthy()
    return cluster


def stop_backup_and_kill_primary(cluster):
    """Return the name of the killed primary."""
    primary, (backup, _) = cluster.get_primary(), cluster.get_backups()
    cluster.stop_node(backup)
    wait_until_out_of_sync(cluster, backup)
    cluster.kill_node(primary)
    return primary


def check_chunk_serves(cluster, label):
    (status, data), duration_s = measure_call(
        Volume(timeout_s=READ_TIMEOUT_S).read_range, 0, PAGE_SIZE)
    check_outcome(
        data == make_page(label) and duration_s <= STALL_BOUND_S,
        f"""expected the page {label!r} within {STALL_BOUND_S} s, because two intact replicas run
        and the volume's writer has closed it; got {describe_page(data)} after {duration_s:.1f} s
        ({status}); status: {cluster.get_status_text()}""")


def test_interrupted_open_blocks_witness():
    """K647: the writer closes the volume. One member is then stopped, and the primary crashes.
    While both are down, `cleat nbd` waits in its open and is stopped with SIGTERM. The primary then
    restarts. Control: `cleat nbd` ends by its --open-timeout instead of SIGTERM."""
    cluster = create_cluster()
    write_and_close({0: "first"})
    primary = stop_backup_and_kill_primary(cluster)
    server = cluster.spawn_process(CLEAT, "nbd", "db", "--socket", cluster.root / "nbd.socket",
                                   "--open-timeout", "3s" if IS_CONTROL else "30s")
    if not IS_CONTROL:
        time.sleep(3)
        assert server.poll() is None, server.read_log()
        server.terminate()
    log_step("`cleat nbd` exited with", server.wait(30), server.get_last_log_line())
    cluster.start_node(primary)
    check_chunk_serves(cluster, "first")


def test_fenced_writer_is_listed_again():
    """K647: a second writer fences an idle one, writes and closes the volume. The fenced process is
    killed 12 s later. One member is then stopped, and the primary crashes and restarts. Control:
    the fenced process is killed just before the second writer closes."""
    cluster = create_cluster()
    old_writer = start_python(IDLE_WRITER)
    assert old_writer.stdout.readline().strip() == "ok"
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "second"})
    if IS_CONTROL:
        old_writer.kill()
    writer.close_volume()
    time.sleep(USE_REPORT_INTERVAL_S + 2)
    old_writer.kill()
    old_writer.wait()
    cluster.start_node(stop_backup_and_kill_primary(cluster))
    check_chunk_serves(cluster, "second")


def test_idle_witness_exceeds_stall_bound():
    """K650: with a lease of 2 s, one member is stopped, and the primary crashes and restarts. The
    writer runs and is idle, and a reader reads. Control: the writer has a read in progress too."""
    cluster = create_cluster("--lease-duration", "2s")
    primary, (backup, _) = cluster.get_primary(), cluster.get_backups()
    cluster.stop_node(backup)
    wait_until_out_of_sync(cluster, backup)
    reader, writer = Volume(timeout_s=READ_TIMEOUT_S), Volume(is_writer=True)
    write_pages(writer, {0: "first"})
    cluster.kill_node(primary)
    cluster.start_node(primary)
    start_time = time.monotonic()
    if IS_CONTROL:
        writer.read_range(0, PAGE_SIZE)
    status, data = reader.read_range(0, PAGE_SIZE)
    duration_s = time.monotonic() - start_time
    check_outcome(data == make_page("first") and duration_s <= 2 + 5,
                  f"""expected the page 'first' within lease + 5 s = 7 s of the restart; got
                  {describe_page(data)} ({status}) after {duration_s:.1f} s""")


def test_close_report_is_lost_after_leader_pause():
    """K647: the leading controller is paused, and another takes over. Six NBD servers, one for each
    volume, are then stopped with SIGTERM and exit with status 0. Later one chunkserver is stopped,
    and the other two crash and restart. Control: the leader is killed instead, so connections to it
    are refused at once."""
    cluster = start_cluster("--network-latency", "2ms")
    names = [cluster.create_volume(f"db{index}") for index in range(6)]
    leader = cluster.get_leader()
    servers = [cluster.spawn_process(CLEAT, "nbd", name, "--socket", cluster.root / name)
               for name in names]
    for server in servers:
        server.wait_until_ready(lambda: "serving volume" in server.read_log())
    os.kill(cluster.get_pid(leader), signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    time.sleep(5)
    for server in servers:
        server.terminate()
    assert [server.wait(30) for server in servers] == [0] * len(servers)
    cluster.kill_node(leader)
    cluster.start_node(leader)
    cluster.wait_until_healthy()
    cluster.stop_node(CHUNKSERVERS[2])
    cluster.kill_nodes(CHUNKSERVERS[:2])
    cluster.try_start_nodes(CHUNKSERVERS[:2])

    def read_page(name):
        return Volume(name, timeout_s=READ_TIMEOUT_S).read_range(0, PAGE_SIZE)[0]

    with concurrent.futures.ThreadPoolExecutor(len(names)) as pool:
        failed_count = sum(status != "ok" for status in pool.map(read_page, names))
    check_outcome(failed_count == 0,
                  f"""expected all {len(names)} volumes to serve, because two intact replicas run
                  and each writer has closed its volume; {failed_count} did not within
                  {READ_TIMEOUT_S} s; status: {cluster.get_status_text()}""")
