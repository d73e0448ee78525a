"""NBD clients that only their TLS credentials tell apart."""

import time

import nbd

from harness.command import CLEAT
from testbed.client import describe_page, make_page
from testbed.cluster import start_cluster
from testbed.nbd_client import NBD_PORT
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import pause_processes, resume_processes, start_python
from testbed.units import PAGE_SIZE

TLS_CLIENT_SOURCE = """
import nbd, sys
from testbed.client import make_page
handle = nbd.NBD()
handle.set_tls(nbd.TLS_REQUIRE)
handle.set_tls_certificates(sys.argv[2])
handle.connect_tcp(*sys.argv[1].split(":"))
for line in sys.stdin:
    try:
        handle.pwrite(make_page(line.strip()), 0)
        print("ok")
    except nbd.Error as error:
        print(error.errno)
"""
PROXY_SOURCE = """
import signal, sys
from testbed.proxy import TcpProxy
print(TcpProxy(int(sys.argv[1])).address)
signal.pause()
"""


def test_paused_client_overwrites_successor_with_other_credential():
    """K725: two NBD clients have separate TLS credentials. The first is paused with a write to
    send, the second writes that page, and the first resumes.

    Trigger: both connect through one proxy. Control: both connect directly."""
    cluster = start_cluster("--controllers", 1)
    cluster.create_volume()

    def issue_bundle(name, role, *flags):
        bundle = cluster.root / name
        cluster.run("credentials", "issue", "--output", bundle, "--role", role, "--volume", "db",
                    *flags)
        for link, target in (("ca-cert", "authority"), ("client-cert", "credential"),
                             ("client-key", "credential")):
            (bundle / f"{link}.pem").symlink_to(f"{target}.pem")
        return bundle

    own, address = issue_bundle("server", "reader", "--hosts", "127.0.0.1"), f"127.0.0.1:{NBD_PORT}"
    server = cluster.spawn_process(CLEAT, "nbd", "db", "--listen", address, "--tls-authority",
                                   own / "authority.pem", "--tls-certificate",
                                   own / "credential.pem")
    server.wait_until_ready(lambda: "serving volume" in server.read_log())
    if not IS_CONTROL:
        proxy = start_python(PROXY_SOURCE, NBD_PORT)
        address = proxy.stdout.readline().strip()
    client = start_python(TLS_CLIENT_SOURCE, address, issue_bundle("first", "writer"))
    client.stdin.write("first\n")
    assert client.stdout.readline().strip() == "ok"
    pause_processes([client.pid])
    client.stdin.write("delayed\n")
    successor = nbd.NBD()
    successor.set_tls(nbd.TLS_REQUIRE)
    successor.set_tls_certificates(str(issue_bundle("second", "writer")))
    successor.connect_tcp(*address.split(":"))
    successor.pwrite(make_page("successor"), 0)
    time.sleep(7)
    resume_processes([client.pid])
    result = client.stdout.readline().strip()
    data = bytes(successor.pread(PAGE_SIZE, 0))
    check_outcome(data == make_page("successor"), f"""expected the page 'successor'; got
                  {describe_page(data)}, and the delayed write's result is {result}""")
