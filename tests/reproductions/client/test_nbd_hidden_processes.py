"""An NBD server to which /proc hides the processes of other users."""

import subprocess
import sys

import nbd
import pytest

from harness.command import CLEAT, run_program
from testbed.cluster import start_cluster
from testbed.nbd_client import NBD_PORT
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.units import MIB

AS_NOBODY = ("setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups")
LAUNCH_SCRIPT = 'mount -t proc -o "hidepid=$0" proc /proc && exec "$@"'
# For each input line "OFFSET LABEL", writes one page and prints the result.
CLIENT_SOURCE = """
import sys, nbd
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
for line in sys.stdin:
    offset, label = line.split()
    try:
        handle.pwrite(label.encode().ljust(4096), int(offset))
        print("ok", flush=True)
    except nbd.Error as error:
        print(error.errno, flush=True)
handle.shutdown()
"""


def start_client(uri, prefix):
    return subprocess.Popen([*prefix, sys.executable, "-c", CLIENT_SOURCE, uri], cwd="/",
                            text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def write_page(client, offset, label):
    print(offset, label, file=client.stdin, flush=True)
    return client.stdout.readline().strip()


def start_unprivileged_server(transport, hidepid):
    """Returns the URI of a server that runs as `nobody`."""
    cluster = start_cluster("--plaintext", "--controllers", "1")
    cluster.create_volume()
    directory = cluster.root / "nbd"
    directory.mkdir()
    directory.chmod(0o777)
    (directory / "client.toml").write_text(cluster.config.read_text())
    run_program("cp", CLEAT, directory)
    if transport == "unix":
        uri, flags = f"nbd+unix:///?socket={directory}/socket", ("--socket", directory / "socket")
    else:
        uri = f"nbd://127.0.0.1:{NBD_PORT}"
        flags = ("--listen", f"127.0.0.1:{NBD_PORT}", "--plaintext")
    server = cluster.spawn_process(
        "unshare", "--mount", "sh", "-c", LAUNCH_SCRIPT, hidepid, *AS_NOBODY,
        directory / "cleat", "--config", directory / "client.toml", "nbd", "db", *flags)
    server.wait_until_ready(lambda: "serving volume" in server.read_log())
    return uri


def test_forked_jobs_are_refused_with_hidden_processes():
    """K1035: the server runs as another user with `hidepid=invisible`, as under systemd's
    `ProtectProc=invisible`. Three jobs of fio write one range over its Unix socket. Control:
    `hidepid=off`."""
    uri = start_unprivileged_server("unix", "off" if IS_CONTROL else "invisible")
    result = subprocess.run(
        ["fio", "--name=shared", "--ioengine=nbd", f"--uri={uri}",
         "--rw=randwrite", "--bs=4k", "--size=64k", "--time_based", "--runtime=2", "--numjobs=3"],
        capture_output=True, text=True, timeout=60)
    check_outcome(result.returncode == 0,
                  f"expected fio to exit with 0; got {result.returncode}: {result.stderr[:200]}")


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_ended_unknown_client_disables_takeovers(transport):
    """K1050: the server runs as `nobody`, for the Unix socket with `hidepid=invisible`. A program
    of root writes one page and exits. Two programs of `nobody`, which the server can see, then
    write page 0 in turn, and the first writes it again. Control: all programs run as `nobody`."""
    uri = start_unprivileged_server(transport, "invisible" if transport == "unix" else "off")
    formatter = start_client(uri, AS_NOBODY if IS_CONTROL else ())
    assert write_page(formatter, MIB, "format") == "ok"
    formatter.stdin.close()
    assert formatter.wait() == 0
    predecessor = start_client(uri, AS_NOBODY)
    assert write_page(predecessor, 0, "first") == "ok"
    successor = start_client(uri, AS_NOBODY)
    assert write_page(successor, 0, "successor") == "ok"
    result = write_page(predecessor, 0, "delayed")
    reader = nbd.NBD()
    reader.connect_uri(uri)
    label = bytes(reader.pread(4096, 0)).decode().strip()
    check_outcome((result, label) == ("EPERM", "successor"),
                  f"expected EPERM and the page 'successor'; got {result} and '{label}'")
