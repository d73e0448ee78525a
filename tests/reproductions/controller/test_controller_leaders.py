"""A leading controller or a lease that is held but cannot be used."""

import contextlib
import errno
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time

import pytest

from harness.command import CLEAT, run_program
from testbed.client import OpenError, Volume, make_page
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import is_ready
from testbed.disks import restart_on_disk
from testbed.loads import finish_verified_load, start_verified_load, start_write_probe
from testbed.metadata import run_etcdctl
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.nbd_client import connect_nbd, export_volume
from testbed.network import Network, become_client
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.proxy import TcpProxy
from testbed.timing import SETUP_TIMEOUT_S, measure_call, poll_until
from testbed.units import GIB, MIB, STALL_BOUND_S


def test_isolated_leader_stops_cluster():
    """K80: the leader reaches etcd, but no chunkserver or client. Control: it is cut off from etcd
    too."""
    cluster = start_cluster("--network-threads", "0")
    network = Network(cluster)
    cluster.create_volume()
    become_client("writer")
    probe = start_write_probe(Volume(is_writer=True, timeout_s=120))
    assert probe.wait_for_successes(100, SETUP_TIMEOUT_S)
    cluster.wait_until_healthy()
    leader = cluster.get_leader()
    etcd_members = cluster.list_names("etcd")
    network.cut_links(
        leader,
        ["writer", *cluster.list_names("chunkserver"), *(etcd_members if IS_CONTROL else [])],
    )
    time.sleep(50)
    summary = (
        "expected no write stall from the partition of one controller; got"
        f" {probe.get_longest_wait_s():.1f} s in the 50 s for which {leader} was cut off"
    )
    check_outcome(probe.get_longest_wait_s() <= 5 and not probe.errors, summary)


def test_leader_crash_loop():
    """K80: the leader is killed whenever it begins to lead, and restarts after 2 s, as under its
    systemd unit. Control: after 5 s."""
    restart_delay_s = 5 if IS_CONTROL else 2
    fault_duration_s = 50
    cluster = start_cluster()
    load = start_verified_load(cluster, 3, interval_s=0.01)
    leader = cluster.get_leader()
    os.kill(cluster.get_pid(leader), signal.SIGKILL)
    deadline, kill_count = time.monotonic() + fault_duration_s, 1
    while time.monotonic() < deadline:
        time.sleep(restart_delay_s)
        process = subprocess.Popen(
            [CLEAT, "controller", "--config", cluster.directory / leader / "config.toml"],
            stderr=subprocess.PIPE, text=True,
        )
        timer = threading.Timer(max(1, deadline - time.monotonic()), process.kill)
        timer.start()
        kill_count += any("leading cluster" in line for line in process.stderr)
        process.kill()
        process.wait(30)
        timer.cancel()
    stall_s = load.collect_stall_s()
    result = (
        f"expected a standby to lead and no stall over {STALL_BOUND_S} s, got {kill_count} terms of"
        f" {leader} in a row and a stall of {stall_s} s"
    )
    check_outcome(stall_s <= STALL_BOUND_S, result)
    finish_verified_load(cluster, load)


def test_client_cut_from_leader_misses_failover():
    """K81: the writer is cut off from the leader alone, and the primary restarts. Control: from a
    standby."""
    cluster = start_cluster("--network-threads", "0")
    network = Network(cluster)
    cluster.create_volume()
    leader, primary = cluster.get_leader(), cluster.get_primary()
    become_client("writer")
    probe = start_write_probe(Volume(is_writer=True, timeout_s=120))
    assert probe.wait_for_successes(100, SETUP_TIMEOUT_S)
    cluster.wait_until_healthy()
    network.cut_links(
        "writer",
        [next(name for name in cluster.list_names("controller") if (name != leader) == IS_CONTROL)],
    )
    cluster.stop_node(primary)
    cluster.start_child_node(primary)
    time.sleep(40)
    summary = (
        f"expected a write stall of at most 15 s; got {probe.get_longest_wait_s():.1f} s in the 40"
        " s after the handover"
    )
    check_outcome(probe.get_longest_wait_s() <= 15 and not probe.errors, summary)


def test_late_heartbeat_replies_stall_chunk():
    """K82: a primary's round trip to the controllers exceeds the heartbeat timeout. Control: it
    takes 1 s."""
    round_trip_s = 1.0 if IS_CONTROL else 1.7
    cluster = start_cluster("--network-threads", "0")
    proxies = {
        name: [
            TcpProxy(cluster.get_port(controller))
            for controller in cluster.list_names("controller")
        ]
        for name in cluster.list_names("chunkserver")
    }
    for name in CHUNKSERVERS:
        cluster.set_node_option(name, "controllers", [proxy.address for proxy in proxies[name]])
    cluster.restart_as_children()
    assert poll_until(
        lambda: all(node["state"] == "up" for node in cluster.get_node_states().values()))
    cluster.create_volume()
    probe = start_write_probe(Volume(is_writer=True, timeout_s=120))
    assert probe.wait_for_successes(100, SETUP_TIMEOUT_S)
    cluster.wait_until_healthy()
    primary = cluster.get_primary()
    for proxy in proxies[primary]:
        proxy.delay_s = round_trip_s / 2
    time.sleep(60)
    stall_s, chunk = probe.get_longest_wait_s(), cluster.list_chunks()[0]
    summary = (
        f"expected a write stall of at most 15 s; got {stall_s:.1f} s in the 60 s for which"
        f" {primary} had a round trip of {round_trip_s} s to the controllers; the chunk has epoch"
        f" {chunk['epoch']} and primary {chunk['primary']}"
    )
    log_step(cluster.get_status_text())
    check_outcome(stall_s <= 15 and not probe.errors, summary)


def test_leader_changes_extend_expired_lease():
    """K82: a primary is cut off from the controllers during their rolling restart. Control: none
    restarts."""
    cluster = start_cluster("--network-threads", "0")
    network = Network(cluster)
    cluster.create_volume()
    probe = start_write_probe(Volume(is_writer=True, timeout_s=120))
    assert probe.wait_for_successes(100, SETUP_TIMEOUT_S)
    cluster.wait_until_healthy()
    network.cut_links(cluster.get_primary(), cluster.list_names("controller"))
    start_time, election_times_s = time.monotonic(), []
    for index in range(0 if IS_CONTROL else 3):
        time.sleep(max(0, start_time + 9 * (index + 1) - time.monotonic()))
        leader, stop_time = cluster.get_leader(), time.monotonic()
        cluster.stop_node(leader)
        cluster.get_leader()
        election_times_s.append(round(time.monotonic() - stop_time, 1))
        cluster.try_start_node(leader)
    time.sleep(16)
    summary = (
        f"expected a write stall of at most 15 s; got {probe.get_longest_wait_s():.1f} s; the"
        f" leader changes took {election_times_s} s"
    )
    check_outcome(
        probe.get_longest_wait_s() - sum(election_times_s) <= 15 and not probe.errors, summary
    )


def is_etcd_leader(cluster, name):
    output = run_etcdctl(cluster, name, "endpoint", "status", "-w", "json")
    status = json.loads(output)[0]["Status"]
    return status["leader"] == status["header"]["member_id"]


def test_etcd_follower_with_hung_disk():
    """K83: the disk of an etcd follower hangs, and the controllers, whose metadata has several
    pages, restart one at a time. Control: the follower is killed."""
    observation_s = 45
    cluster = start_cluster()
    follower = next(name for name in ("etcd-1", "etcd-2") if not is_etcd_leader(cluster, name))
    disk = restart_on_disk(cluster, follower, 400, "ext4")
    for name in ("large-1", "large-2"):
        cluster.create_volume(name, "40TiB")
    load = start_verified_load(cluster, 3, interval_s=0.01)
    assert not is_etcd_leader(cluster, follower)
    if IS_CONTROL:
        cluster.kill_node(follower)
    else:
        run_program("fsfreeze", "-f", disk)
    cluster.create_volume("later")  # The follower blocks in this write.
    time.sleep(3)
    load.collect_stall_s()
    for name in ("controller-1", "controller-2", "controller-3"):
        cluster.wait_until_healthy()
        log_step(cluster.get_status_text())
        cluster.stop_node(name)
        cluster.try_start_node(name)
        time.sleep(5)
    time.sleep(observation_s)
    stall_s = load.collect_stall_s()
    result = f"expected no stall over {STALL_BOUND_S} s, got {stall_s} s"
    check_outcome(
        stall_s <= STALL_BOUND_S,
        f"{result} that lasted until the disk resumed; {cluster.get_status_text()[:240]}",
    )
    run_program("fsfreeze", "-u", disk, check=False)
    finish_verified_load(cluster, load)


def restart_with_log_pipe(cluster, name):
    cluster.stop_node(name)
    read_end, write_end = os.pipe()
    process = subprocess.Popen(
        [CLEAT, "chunkserver", "--config", cluster.directory / name / "config.toml"],
        stdout=write_end, stderr=write_end,
    )
    cluster.child_nodes[name] = process
    cluster.wait_until_healthy()
    return read_end, write_end


def fill_pipe(write_end):
    # A separate open file description, so that the daemon's stays blocking.
    descriptor = os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        for _ in range(MIB):
            os.write(descriptor, b"\n")
    os.close(descriptor)


@pytest.mark.parametrize("variant", ["chunkserver", "controller"])
def test_blocked_log_pipe(variant):
    """K84: the stderr pipe of one chunkserver is full and another stops, or all are full and the
    leader is killed. Control: no pipe is full."""
    fault_duration_s = 30
    cluster = start_cluster()
    load = start_verified_load(cluster, 3, interval_s=0.01)
    pipes = [
        restart_with_log_pipe(cluster, f"chunkserver-{index}")
        for index in ((1, 2, 3) if variant == "controller" else (1,))
    ]
    cluster.wait_for_second_boot("" if variant == "controller" else "chunkserver-1")
    for _, write_end in () if IS_CONTROL else pipes:
        fill_pipe(write_end)
    time.sleep(4)
    cluster.wait_until_healthy(10)
    load.collect_stall_s()
    stopped = cluster.get_leader() if variant == "controller" else "chunkserver-2"
    cluster.kill_node(stopped, signal.SIGKILL if variant == "controller" else signal.SIGTERM)
    time.sleep(fault_duration_s)
    stall_s = load.collect_stall_s()
    result = (
        f"expected no stall over {STALL_BOUND_S} s in {fault_duration_s} s without {stopped}, got"
        f" {stall_s} s and {cluster.get_status_field('unavailable_chunk_count')} of 3 chunks"
        " unavailable"
    )
    check_outcome(stall_s <= STALL_BOUND_S, result)
    for read_end, _ in pipes:
        os.read(read_end, MIB)
    cluster.try_start_node(stopped)
    finish_verified_load(cluster, load)


class OldGatewayProxy(TcpProxy):
    """Ends a watch at a large response, with the error of etcd 3.4.16's HTTP gateway.

    Its limit is 4 MiB of protocol buffers, which take less than twice as much in JSON."""

    ERROR = (
        b'{"error":{"grpc_code":8,"http_code":429,"message":"grpc: received message larger '
        b'than max (5000138 vs. 4194304)","http_status":"Too Many Requests"}}\n'
    )

    def receive_segments(self, source, segments):
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                chunk = re.search(rb'^([0-9a-f]{6,})\r\n\{"result"', data, re.MULTILINE)
                if chunk and int(chunk[1], 16) > 8 * MIB:
                    log_step("refusing a watch response of", int(chunk[1], 16), "bytes")
                    ending = b"%x\r\n%s\r\n0\r\n\r\n" % (len(self.ERROR), self.ERROR)
                    segments.put((0, data[:chunk.start()] + ending))
                    source.close()
                    break
                segments.put((0, data))
        segments.put((0, b""))


def test_standby_hangs_as_leader_after_large_watch_response():
    """K83: a standby is cut off from etcd 3.4.16 while 20,480 chunk records change, and the leader
    is later killed. Control: it is not cut off."""
    cluster = start_cluster("--controllers", "2", "--plaintext")
    cluster.create_volume()
    writer, leader = Volume(is_writer=True, timeout_s=45), cluster.get_leader()
    standby = next(name for name in cluster.list_names("controller") if name != leader)
    proxies = [OldGatewayProxy(cluster.get_port(name)) for name in cluster.list_names("etcd")]
    cluster.stop_node(standby)
    cluster.set_node_option(standby, "etcd.addresses", [proxy.address for proxy in proxies])
    cluster.start_node(standby)
    time.sleep(2)
    for proxy in [] if IS_CONTROL else proxies:
        proxy.close_connections()
    for _ in range(5):
        cluster.create_volume("large", "40TiB")
        cluster.run("volume", "delete", "large")
    for proxy in proxies:
        proxy.is_forwarding = True
    time.sleep(10)
    cluster.wait_until_healthy()
    cluster.kill_node(leader)
    time.sleep(6)
    cluster.try_start_node(leader)
    time.sleep(6)
    status = writer.write_range(0, make_page("after-failover"))
    check_outcome(
        status == "ok",
        f"expected a write to succeed within 57 s of the leader's death; it gave {status[:80]}",
    )


def resize_and_kill_leader(cluster):
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    time.sleep(5)
    if not IS_CONTROL:
        os.kill(cluster.get_pid(cluster.get_leader()), signal.SIGKILL)


@pytest.mark.parametrize("variant", ["mount", "nbd"])
def test_resized_volume_is_full_during_controller_failover(variant):
    """K108: 5 s after a resize, the leader is killed. A file then grows beyond the old size, or an
    NBD client connects. Control: no controller is killed."""
    uses_nbd = variant == "nbd"
    cluster = start_cluster()
    create_file_system(cluster)
    if uses_nbd:
        uri = export_volume(cluster)
        resize_and_kill_leader(cluster)
        size_gib = connect_nbd(uri).get_size() // GIB
        summary = f"expected an export of 20 GiB, got {size_gib} GiB"
        check_outcome(size_gib == 20, summary)
        log_step(summary)
        return
    path, _ = start_mount(cluster, "data")
    run_program("fallocate", "-l", os.statvfs(path).f_bavail * 4096 - MIB, path / "table")
    resize_and_kill_leader(cluster)
    try:
        write_and_sync(path / "log", os.urandom(MIB))
        write_and_sync(path / "log", os.urandom(MIB), MIB)
        result = "success"
    except OSError as error:
        result = errno.errorcode[error.errno]
    time.sleep(4)
    summary = (
        f"expected a successful append, got {result}; statfs then has"
        f" {os.statvfs(path).f_bavail * 4096 // MIB} MiB free"
    )
    check_outcome(result == "success", summary)


def test_restarted_node_cannot_serve_without_leader():
    """K119: a backup restarts while it is cut off from the controllers, and the primary is then
    killed. Control: no restart."""
    cluster = start_cluster()
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume = Volume(is_writer=True, timeout_s=40)
    volume.write_checked(0, b"data")
    primary, backup = cluster.get_primary(), cluster.get_backups()[0]
    network.cut_links(backup, cluster.list_names("controller"))
    if not IS_CONTROL:
        cluster.kill_node(backup)
        cluster.start_child_node(backup)
    poll_until(lambda: is_ready(cluster, backup), 5)
    cluster.kill_node(primary)
    status, stall_s = measure_call(volume.write_range, 0, b"next")
    check_outcome(
        status == "ok" and stall_s <= 15,
        f"expected a write within 15 s; got {status[:7]!r} after {stall_s:.1f} s",
    )


@pytest.mark.parametrize("controller_count", [3, 5])
def test_start_through_peer_waits_for_silent_controllers(controller_count):
    """K119: a backup restarts, and its connections to the controllers are accepted and never
    answered. The primary is then killed. Control: those connections are refused."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume = Volume(is_writer=True, timeout_s=40)
    volume.write_checked(0, b"data")
    primary, backup = cluster.get_primary(), cluster.get_backups()[0]
    sockets = [socket.socket() for _ in range(controller_count)]
    for silent_socket in sockets:
        silent_socket.bind(("127.0.0.1", 0))
        if not IS_CONTROL:
            silent_socket.listen()
    cluster.set_node_option(backup, "controllers",
                            [f"127.0.0.1:{entry.getsockname()[1]}" for entry in sockets])
    cluster.kill_nodes([backup, primary])
    cluster.start_child_node(backup)
    status, stall_s = measure_call(volume.write_range, 0, b"next")
    check_outcome(
        status == "ok" and stall_s <= STALL_BOUND_S,
        f"expected a write within {STALL_BOUND_S} s; got {status[:7]!r} after {stall_s:.1f} s",
    )


def read_with_new_client():
    try:
        volume = Volume(timeout_s=20)
    except OpenError as error:
        return str(error)
    return volume.read_range(0, 4096)[0]


def test_blocked_stderr_stops_handshakes():
    """K147: the chunkservers' stderr pipes are full, and their credential files are empty for 2 s
    while a client connects. Control: no pipe is full."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    assert Volume(is_writer=True).write_range(0, b"x" * 4096) == "ok"
    pipes = [restart_with_log_pipe(cluster, name)[1] for name in CHUNKSERVERS]
    cluster.wait_for_second_boot()
    for write_end in () if IS_CONTROL else pipes:
        fill_pipe(write_end)
    assert read_with_new_client() == "ok"
    paths = [cluster.directory / name / "credential.pem" for name in CHUNKSERVERS]
    contents = [path.read_bytes() for path in paths]
    for path in paths:
        path.write_bytes(b"")
    start_thread(read_with_new_client)
    time.sleep(2)
    for path, content in zip(paths, contents):
        path.write_bytes(content)
    time.sleep(2)
    result = read_with_new_client()
    summary = (
        "expected a new client to read within 20 s after the credentials were restored, got"
        f" {result}; healthy={cluster.is_healthy()}"
    )
    check_outcome(result == "ok", summary)


def test_node_restarts_depose_leader():
    """K80: two of three chunkservers restart twice, 3 s apart. Control: 8 s apart."""
    cluster = start_cluster("--log-size", "16MiB", "--network-threads", "0")
    cluster.create_volume()
    # A starting node asks controller-1 first, which must be a standby.
    cluster.stop_node("controller-1")
    expected = cluster.get_leader()
    cluster.try_start_node("controller-1")
    time.sleep(7)
    for _ in range(2):
        cluster.stop_nodes(CHUNKSERVERS[:2])
        cluster.try_start_nodes(CHUNKSERVERS[:2])
        time.sleep(8 if IS_CONTROL else 3)
    actual = cluster.get_leader()
    check_outcome(actual == expected, f"expected {expected} to keep leading; got {actual}")
