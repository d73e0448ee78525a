"""Credentials, and the integrity of frames without TLS."""

import contextlib
import http.client
import os
import re
import resource
import shutil
import signal
import socket
import ssl
import struct
import time
from pathlib import Path

import pytest

from harness.command import run_program
from testbed.client import OpenError, Volume, try_open_writer
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.metadata import back_up_metadata, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output, run_in_child
from testbed.proxy import TcpProxy
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE
from testbed.transport import encode_preamble, exchange_preambles


def test_plaintext_header_bit_flip():
    """K64: the path to the primary changes one bit of a write's offset. Control: of its payload."""
    page_offset = 90 * PAGE_SIZE
    other_offset = page_offset ^ PAGE_SIZE
    cluster = start_cluster("--plaintext")
    proxies = {name: TcpProxy(cluster.get_port(name)) for name in CHUNKSERVERS}
    for name, proxy in proxies.items():
        cluster.stop_node(name)
        cluster.set_node_option(name, "advertise", proxy.address)
        cluster.start_child_node(name)
    cluster.wait_for_second_boot()
    cluster.create_volume()
    volume = Volume(is_writer=True)
    assert (
        volume.write_range(page_offset, b"A" * PAGE_SIZE)
        == volume.write_range(other_offset, b"B" * PAGE_SIZE)
        == "ok"
    )
    cluster.wait_until_healthy()
    wait_for_empty_logs(cluster)

    proxy = proxies[cluster.get_primary()]
    proxy.replacement = (
        (b"NNNNNNNN", b"NNNONNNN")
        if IS_CONTROL
        else [struct.pack("<QQ", offset, PAGE_SIZE) for offset in (page_offset, other_offset)]
    )
    status = volume.write_range(page_offset, b"N" * PAGE_SIZE)
    assert not proxy.replacement, "the proxy found no message to change"
    pages = [
        bytes(sorted(set(volume.read_range(offset, PAGE_SIZE)[1])))
        for offset in (page_offset, other_offset)
    ]
    result = f"expected the pages [b'N', b'B'] after a write with status {status!r}, got {pages}"
    check_outcome(pages[1] == b"B" and (status != "ok" or pages[0] == b"N"), result)
    cluster.verify_volume()


def create_authority(name, *issuer_options):
    run_program(
        "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
        "-days", "3650", "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem",
        *issuer_options,
    )


def test_authority_chain_trusts_sibling_cluster():
    """K65: two clusters have intermediate authorities under one root, and `--authority` gets the
    whole chain. Control: the intermediate certificate alone."""
    cluster = start_cluster("--controllers", "1")
    os.chdir(cluster.root)
    cluster.create_volume("ledger")
    create_authority("root")
    for name in ("production", "test"):
        create_authority(name, "-CA", "root.pem", "-CAkey", "root.key")
        if not IS_CONTROL:
            Path(f"{name}.pem").write_text(
                Path(f"{name}.pem").read_text() + Path("root.pem").read_text()
            )
        cluster.run(
            "credentials", "create", "--dir", name, "--authority", f"{name}.pem", "--authority-key",
            f"{name}.key", "--controllers", cluster.get_node("controller-1").address, "--etcd",
            "127.0.0.1", "--chunkservers", ",".join(CHUNKSERVERS),
        )
    daemons = ["controller-1", *CHUNKSERVERS]
    for name in daemons:
        cluster.kill_node(name)
        for file_name in ("authority.pem", "credential.pem"):
            shutil.copy(next(Path("production").rglob(name)) / file_name, cluster.directory / name)
    cluster.try_start_nodes(daemons)
    owner = Volume("ledger", is_writer=True, config="production/administrator/client.toml")
    owner.write_checked(0, b"balance")
    other, status = try_open_writer("ledger", "test/administrator/client.toml")
    check_outcome(
        other is None,
        f"expected a refusal of the test cluster's administrator; the open gave {status}",
    )


def try_write(name, config):
    try:
        volume = Volume(name, is_writer=True, config=config)
    except OpenError as error:
        return f"refused ({str(error)[:90]})"
    status = volume.write_range(0, b"scratch")
    volume.close_volume()
    return status


def test_rotate_signs_another_clusters_bundle():
    """K66: `credentials rotate` gets a bundle of one cluster while the configuration names another.
    Control: the bundle's own."""
    production, test_cluster = start_cluster("--controllers", "1"), start_cluster(
        "--controllers", "1"
    )
    production.create_volume("ledger")
    test_cluster.create_volume("scratch")
    bundle = production.root / "scratch-writer"
    test_cluster.run(
        "credentials", "issue", "--role", "writer", "--volume", "scratch", "--output", bundle
    )
    # The authority's certificate is public, so the bundle's holder can write this file.
    other_config = production.root / "production.toml"
    controllers = re.search(r"^controllers.*$", production.config.read_text(), re.M)[0]
    other_config.write_text(
        f'{controllers}\ntls.authority = "{production.directory}/credentials/authority.pem"\n'
        f'tls.certificate = "{bundle}/credential.pem"\n'
    )
    assert try_write("ledger", other_config) != "ok"
    selected_cluster = test_cluster if IS_CONTROL else production
    exit_status = selected_cluster.run("credentials", "rotate", bundle, check=False).returncode
    own_result, other_result = try_write("scratch", bundle / "client.toml"), try_write(
        "ledger", other_config
    )
    summary = (
        "expected the bundle to write its volume scratch and not ledger, got exit status"
        f" {exit_status} from rotate, scratch: {own_result}, ledger: {other_result}"
    )
    check_outcome(own_result == "ok" and other_result != "ok", summary)


def test_renewed_credential_unused_after_revocation():
    """K100: the credentials of a chunkserver and an open writer are revoked, and renewed 3 s later.
    Control: renewed first."""
    recovery_timeout_s = 40
    node = "chunkserver-1"
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    writer_bundle = cluster.root / "writer"
    cluster.run(
        "credentials", "issue", "--role", "writer", "--volume", "db", "--output", writer_bundle
    )
    config = writer_bundle / "client.toml"
    config.write_text(config.read_text() + "polling = false\n")
    volume = Volume("db", is_writer=True, timeout_s=2, config=config)
    volume.write_checked(0, b"first")
    bundles = [next((cluster.directory / node).rglob("credential.pem")).parent, writer_bundle]
    previous_ids = [
        cluster.query_json("credentials", "show", bundle)["credential_id"] for bundle in bundles
    ]

    def revoke_credentials():
        for credential_id in previous_ids:
            cluster.run("credentials", "revoke", "--id", credential_id)

    def rotate_credentials():
        for bundle in bundles:
            cluster.run("credentials", "rotate", bundle)

    first_step, second_step = (
        (rotate_credentials, revoke_credentials)
        if IS_CONTROL
        else (revoke_credentials, rotate_credentials)
    )
    first_step()
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        volume.read_range(0, 5)
        time.sleep(0.1)
    second_step()
    time.sleep(3)
    results = {}

    def has_recovered():
        results["write"] = volume.write_range(0, b"later")
        results["node state"] = cluster.get_node_states()[node]["state"]
        results["healthy"] = cluster.is_healthy()
        return results == {"write": "ok", "node state": "up", "healthy": True}

    check_outcome(
        poll_until(has_recovered, recovery_timeout_s, 1),
        f"expected a healthy cluster and a successful write within {recovery_timeout_s} s of"
        f" the renewal, got {results}",
    )


def test_unusable_etcd_credential_stops_cluster():
    """K100: each controller's etcd-credential.pem is truncated, and the etcd members restart.
    Control: credential.pem is."""
    file_name = "credential.pem" if IS_CONTROL else "etcd-credential.pem"
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    volume = Volume(is_writer=True, timeout_s=20)
    for path in cluster.directory.glob(f"controller-*/{file_name}"):
        os.truncate(path, path.stat().st_size // 2)
    time.sleep(12)
    log_step("before any restart:", volume.write_range(0, b"first"), cluster.get_status_text())
    for name in ("etcd-1", "etcd-2", "etcd-3"):
        cluster.stop_node(name)
        cluster.try_start_node(name)
        time.sleep(3)
    time.sleep(12)
    status = volume.write_range(0, b"later")
    log_step(cluster.get_log_tail("controller-1"))
    summary = f"expected a write to succeed with a truncated {file_name}, got {status[:250]}"
    check_outcome(status == "ok", summary)


@pytest.mark.parametrize("variant", ["one", "two", "restore"])
def test_chunkserver_revokes_other_credentials(variant):
    """K36: chunkservers start with a list of revocations that no administrator of their cluster has
    made. Another cluster writes that file. With `restore`, one starts after a metadata restore.
    Control: the nodes keep their own lists."""
    names = CHUNKSERVERS[:2 if variant == "two" else 1]
    other, cluster = start_cluster("--controllers", "1"), start_cluster("--controllers", "1")
    bundle = cluster.root / "writer"
    cluster.create_volume()
    cluster.run("credentials", "issue", "--role", "writer", "--volume", "db", "--output", bundle)
    credential_id = cluster.get_report("credentials", "show", bundle)["credential_id"]
    other.run("credentials", "revoke", "--id", credential_id)
    list_path = other.get_data_directory(names[0]) / "revoked-credentials"
    assert poll_until(list_path.exists)
    other.stop()
    for name in names:
        cluster.stop_node(name)
        if variant == "restore":
            restore_metadata(cluster, back_up_metadata(cluster), "--overwrite")
        if not IS_CONTROL:
            shutil.copy(list_path, cluster.get_data_directory(name))
        cluster.try_start_node(name)
    is_revoked = poll_until(
        lambda: credential_id
        in cluster.wait_for_field("credential_ids", "credentials", "list-revoked"),
        15,
    )
    check_outcome(
        not is_revoked,
        f"expected no revocation of {credential_id} in the cluster; got is_revoked={is_revoked}",
    )


def replace_etcd_authority(cluster):
    """Follow the runbook."""
    old, new = cluster.directory / "credentials", cluster.root / "new-credentials"
    controllers, members = cluster.list_names("controller"), cluster.list_names("etcd")
    cluster.run(
        "credentials", "create", "--dir", new, "--authority", old / "authority.pem",
        "--authority-key", old / "authority.key", "--etcd", *["127.0.0.1"] * len(members),
        "--controllers", *(cluster.get_node(name).address for name in controllers),
    )
    cluster.stop_nodes(controllers + members)
    for name in controllers + members:
        for path in (new / name).glob("etcd-*"):
            shutil.copy(path, cluster.directory / name)
    cluster.try_start_nodes(members + controllers)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("variant", ["revocation", "new-authority"])
def test_revoked_controller_keeps_etcd_access(variant):
    """K37, K167: a controller's bundle is revoked, or etcd's authority is replaced. The holder then
    writes to etcd. Control: the holder has only the bundle's credential for Cleat."""
    cluster = start_cluster()
    name = next(name for name in cluster.list_names("controller") if name != cluster.get_leader())
    bundle = cluster.directory / name
    cluster.stop_node(name)
    credential = shutil.copy(
        bundle / ("credential.pem" if IS_CONTROL else "etcd-credential.pem"), cluster.root
    )
    if variant == "revocation":
        cluster.run("credentials", "revoke", bundle)
    else:
        replace_etcd_authority(cluster)

    def is_refused():
        return (
            run_program(
                "etcdctl", "--endpoints", f"https://{cluster.get_node('etcd-1').address}",
                "--cacert", bundle / "etcd-authority.pem", "--cert", credential, "--key",
                credential, "put", "/cleat/test", "value", check=False,
            ).returncode
            != 0
        )

    has_lost_access = poll_until(is_refused, 15, 1)
    check_outcome(
        has_lost_access,
        "expected etcd to refuse a write within 15 s of the revocation; got"
        f" refused={has_lost_access}",
    )


def test_revoked_controller_keeps_etcd_connection():
    """K308: the holder of a controller's bundle has a connection to etcd when that bundle is
    revoked, and no member restarts. Control: it connects again."""
    cluster = start_cluster("--controllers", "1")
    bundle = cluster.root / "controller"
    cluster.run("credentials", "issue", "--role", "controller", "--output", bundle)
    context = ssl.create_default_context(cafile=bundle / "etcd-authority.pem")
    context.load_cert_chain(bundle / "etcd-credential.pem")
    connection = http.client.HTTPSConnection(cluster.get_node("etcd-1").address, context=context)

    def is_refused():
        try:
            connection.request("POST", "/v3/kv/put", '{"key": "dGVzdA=="}')
            with connection.getresponse() as response:
                return b"revision" not in response.read()
        except OSError:
            return True

    assert not is_refused()
    cluster.run("credentials", "revoke", bundle)
    if IS_CONTROL:
        connection.close()
    check_outcome(poll_until(is_refused, 10, 1), "expected etcd to refuse a write within 10 s")


def test_silent_connections_delay_a_handshake():
    """K38: connections that send no preamble fill a chunkserver's queue. Control: ten of them."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_cluster("--controllers", "1")
    address = ("127.0.0.1", cluster.get_port(CHUNKSERVERS[0]))
    pid = cluster.get_pid(CHUNKSERVERS[0])
    with contextlib.ExitStack() as stack:
        os.kill(pid, signal.SIGSTOP)  # So that all arrive together, also on a busy machine.
        for _ in range(10 if IS_CONTROL else 3500):
            stack.enter_context(socket.create_connection(address))
        connection = stack.enter_context(socket.create_connection(address))
        start_time = time.monotonic()
        os.kill(pid, signal.SIGCONT)
        with contextlib.suppress(OSError):
            exchange_preambles(connection, uses_tls=True, thread_index=0)
        delay_s = time.monotonic() - start_time
    check_outcome(delay_s < 0.5, f"expected a preamble within 0.5 s; it took {delay_s:.1f} s")


def test_stalled_handshakes_delay_another():
    """K38: connections that send only a preamble fill a chunkserver's handshake slots. Control: ten
    of them."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_cluster("--controllers", "1")
    address = ("127.0.0.1", cluster.get_port(CHUNKSERVERS[0]))
    with contextlib.ExitStack() as stack:
        for _ in range(10 if IS_CONTROL else 12000):
            stack.enter_context(socket.create_connection(address)).sendall(
                encode_preamble(uses_tls=True, thread_index=0))
        connection = stack.enter_context(socket.create_connection(address))
        start_time = time.monotonic()
        with contextlib.suppress(OSError):
            exchange_preambles(connection, uses_tls=True, thread_index=0)
        delay_s = time.monotonic() - start_time
    check_outcome(delay_s < 0.5, f"expected a preamble within 0.5 s; it took {delay_s:.1f} s")


def open_connection(context, port):
    """Return an authenticated connection to the shard thread of a chunkserver."""
    connection = socket.create_connection(("127.0.0.1", port), timeout=20)
    exchange_preambles(connection, uses_tls=True, thread_index=1)
    return context.wrap_socket(connection)


def test_reader_takes_all_connections():
    """K38: the holder of a reader's credential opens more connections than a thread accepts, and
    the administrator then writes. Control: 100 connections."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_cluster("--controllers", "1")
    bundle = cluster.root / "reader"
    cluster.create_volume()
    cluster.wait_until_healthy()
    cluster.run("credentials", "issue", "--role", "reader", "--volume", "db", "--output", bundle)
    context = ssl.create_default_context(cafile=bundle / "authority.pem")
    context.check_hostname = False
    context.load_cert_chain(bundle / "credential.pem")

    def hold_connections(name):
        port = cluster.get_port(name)
        connections = [open_connection(context, port)]
        for _ in range(100 if IS_CONTROL else 8300):
            with contextlib.suppress(OSError):
                connections.append(open_connection(context, port))
        (cluster.root / f"{name}.held").touch()
        while not IS_CONTROL:  # Takes each slot that becomes free.
            with contextlib.suppress(OSError):
                connection = open_connection(context, port)
                connection.settimeout(0.05)
                with contextlib.suppress(TimeoutError):
                    connection.recv(1)
                    continue
                connections.append(connection)
        signal.pause()

    for name in CHUNKSERVERS:
        run_in_child(hold_connections, name)
    assert poll_until(lambda: len(list(cluster.root.glob("*.held"))) == len(CHUNKSERVERS), 300)
    writer, status = try_open_writer()
    status = writer.write_range(0, b"data") if writer else status
    check_outcome(status == "ok", f"expected the administrator's write; got {status[:150]}")


def test_revocation_on_one_chunkserver_is_lost():
    """K137: only one chunkserver has saved a revocation when etcd is lost, and it starts last after
    the restore. Control: two have."""
    credential_id = "0123456789abcdef"
    cluster = start_cluster()
    cluster.create_volume()
    backup_path = back_up_metadata(cluster)
    chunkservers, controllers, members = (
        cluster.list_names(role) for role in ("chunkserver", "controller", "etcd")
    )
    cluster.kill_nodes(chunkservers[:1 if IS_CONTROL else 2])
    cluster.run("credentials", "revoke", "--id", credential_id)
    time.sleep(7)
    cluster.kill_nodes(chunkservers + controllers + members)
    for name in members:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.try_start_nodes(members + controllers)
    cluster.get_leader()
    restore_metadata(cluster, backup_path)
    cluster.try_start_nodes(chunkservers[:2])
    time.sleep(5)
    cluster.try_start_nodes(chunkservers[2:])
    cluster.wait_until_healthy()
    time.sleep(7)
    revoked = get_output(cluster.run("credentials", "list-revoked"))
    outcome = (
        f"expected {credential_id} in `list-revoked`; got {revoked!r}, and the warnings"
        f" {cluster.query_json('status').get('warnings')}"
    )
    check_outcome(credential_id in revoked, outcome)
