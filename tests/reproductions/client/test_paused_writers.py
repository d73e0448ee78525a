"""Mounts, NBD clients and proxies that resume after their successor has written."""

import subprocess
import time

import nbd
import pytest

from testbed.client import describe_page, make_page
from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.nbd_client import NBD_PORT, connect_nbd, export_over_tcp, export_volume
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program, pause_processes, resume_processes, start_python
from testbed.timing import poll_until
from testbed.units import GIB, PAGE_SIZE

MAX_TRIAL_COUNTS = {"signal": 100, "before-reply": 20}

NBD_CLIENT_SOURCE = """
import sys
from testbed.client import make_page
from testbed.nbd_client import connect_nbd
handle = connect_nbd(sys.argv[1])
for line in sys.stdin:
    if line == "reconnect\\n":
        handle = connect_nbd(sys.argv[1])
    else:
        handle.pwrite(make_page(line.strip()), 0)
    print("ok")
"""
# It keeps its connection to the server after its client has ended.
PROXY_SOURCE = """
import select, socket, sys
listener = socket.create_server(("127.0.0.1", 0))
print(f"127.0.0.1:{listener.getsockname()[1]}")
client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[1])))
while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 20):
    (server if source is client else client).sendall(data)
sys.stdin.readline()
"""
# All clients reach the server through this one process.
SHARED_PROXY_SOURCE = """
import signal, sys
from testbed.proxy import TcpProxy
print(TcpProxy(int(sys.argv[1])).address)
signal.pause()
"""


@pytest.mark.parametrize("variant", ["signal", "before-reply"])
def test_resumed_mount_returns_stale_attributes(variant):
    """K725: the writer's mount is paused under a load of fstat calls. A new writer mounts and
    extends the file, and the old mount resumes. With `signal`, SIGSTOP pauses it at a random
    moment. With `before-reply`, strace pauses it for 1 s at the start of the system call that sends
    a reply. Control: no pause."""
    cluster = start_cluster("--controllers", "1")
    create_file_system(cluster)
    program, flag_path = get_program("stat_after_fence"), cluster.root / "flag"
    path, mount = start_mount(cluster, "writer-0")
    write_and_sync(path / "log", b"x")
    stale_results, trial_count = [], 0
    while len(stale_results) < 2 and trial_count < MAX_TRIAL_COUNTS[variant]:
        trial_count += 1
        flag_path.write_bytes(b"\0")
        load = subprocess.Popen([program, path / "log", flag_path], stdout=subprocess.PIPE)
        time.sleep(0.1)
        is_traced = variant == "before-reply" and not IS_CONTROL
        if is_traced:
            tracer = cluster.spawn_process("strace", "-f", "-p", mount.pid, "-e", "trace=writev",
                                           "-e", "inject=writev:delay_enter=1s:when=1")
            tracer.wait_until_ready(lambda: "writev(" in tracer.read_log())
        pause_processes([] if IS_CONTROL or is_traced else [mount.pid])
        path, next_mount = start_mount(cluster, f"writer-{trial_count}")
        write_and_sync(path / "log", b"x", trial_count * PAGE_SIZE - 1)
        write_and_sync(flag_path, b"\1")
        resume_processes([mount.pid])
        time.sleep(1 if is_traced else 0.05)
        write_and_sync(flag_path, b"\2")
        stale_count, stale_size = map(int, load.communicate()[0].split())
        if stale_count:
            stale_results.append(f"{stale_count} calls with size {stale_size} instead of"
                                 f" {trial_count * PAGE_SIZE}")
        mount.terminate()
        mount = next_mount
    check_outcome(not stale_results,
                  f"""expected EIO from each fstat that starts after the fence; got {stale_results}
                  in {trial_count} trials""")


@pytest.mark.parametrize("variant", ["client", "proxy", "shared-proxy"])
def test_resumed_nbd_peer_overwrites_successor(variant):
    """K725: an NBD client, or its proxy, is paused with a write still to send. With `proxy`, the
    client is then killed. Another client writes that page, and the paused process resumes. Control:
    that process is killed instead. With `shared-proxy`, both clients use one running proxy."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    uri = client_uri = export_over_tcp(cluster)
    if variant == "proxy":
        proxy = start_python(PROXY_SOURCE, NBD_PORT)
        client_uri = f"nbd://{proxy.stdout.readline().strip()}"
    elif variant == "shared-proxy":
        proxy = start_python(SHARED_PROXY_SOURCE, NBD_PORT)
        uri = client_uri = f"nbd://{proxy.stdout.readline().strip()}"
    client = start_python(NBD_CLIENT_SOURCE, client_uri)
    client.stdin.write("first\n")
    assert client.stdout.readline().strip() == "ok"
    paused = proxy if variant == "proxy" else client
    pause_processes([paused.pid])
    client.stdin.write("delayed\n")
    if variant == "proxy":
        time.sleep(0.5)
        client.kill()
        client.wait()
    successor = connect_nbd(uri)
    successor.pwrite(make_page("successor"), 0)
    time.sleep(7)  # Beyond the 5 s after which a silent connection can no longer overwrite.
    if IS_CONTROL:
        paused.kill()
    resume_processes([paused.pid])
    time.sleep(2)
    data = bytes(successor.pread(PAGE_SIZE, 0))
    check_outcome(data == make_page("successor"),
                  f"expected the page 'successor'; got {describe_page(data)}")


@pytest.mark.parametrize("variant", ["first-write", "new-connection"])
def test_resumed_nbd_client_takes_over(variant):
    """K725: an NBD client is paused with a write still to send, and another writes that page. The
    paused one resumes, and that is its first write, or it reconnects before it. Control: it is
    killed instead."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    uri = export_volume(cluster)
    client = start_python(NBD_CLIENT_SOURCE, uri)
    client.stdin.write("reconnect\n" if variant == "first-write" else "first\n")
    assert client.stdout.readline().strip() == "ok"
    pause_processes([client.pid])
    client.stdin.write("delayed\n" if variant == "first-write" else "reconnect\ndelayed\n")
    client.stdin.close()
    successor = connect_nbd(uri)
    successor.pwrite(make_page("successor"), 0)
    if IS_CONTROL:
        client.kill()
    resume_processes([client.pid])
    client.wait()
    data = bytes(successor.pread(PAGE_SIZE, 0))
    check_outcome(data == make_page("successor"),
                  f"expected the page 'successor'; got {describe_page(data)}")


def test_nbd_exports_old_size_without_controller():
    """K725: a volume is resized, and the only controller is paused. An NBD client connects, and
    does so again after the controller has resumed. Control: no pause."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    uri = export_volume(cluster)
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    pids = [] if IS_CONTROL else [cluster.get_pid("controller-1")]

    def try_get_size_gib():
        try:
            return connect_nbd(uri).get_size() // GIB
        except nbd.Error:
            return None

    pause_processes(pids)
    size_gib = try_get_size_gib()
    resume_processes(pids)
    assert poll_until(lambda: try_get_size_gib() == 20)
    check_outcome(size_gib in (None, 20), f"expected a refusal or 20 GiB; got {size_gib} GiB")
