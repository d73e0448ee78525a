"""Connections and the cluster while certificates expire or are revoked."""

import concurrent.futures
import os
import re
import time

import nbd
import pytest

from harness.command import get_error, run_program, wait_until
from harness.mount import CAN_MOUNT, mount_volume
from harness.nbd_server import serve_nbd
from harness.prometheus import find_free_address, get_samples
from harness.volume_data import assert_pattern, write_pattern

# Long enough to connect on a loaded machine.
SHORT_LIFETIME = "8s"


def rotate_credential(cluster, bundle, *flags):
    return cluster.get_report("credentials", "rotate", bundle, *flags)


def get_bundle(cluster, node_name):
    return cluster.get_node(node_name).config.parent


def get_warnings(cluster):
    return "\n".join(cluster.get_report("status")["warnings"])


def is_read_refused(handle):
    try:
        handle.pread(1, 0)
    except nbd.Error:
        return True
    return False


@pytest.mark.sanitizers
def test_nbd_connection_ends_with_either_certificate(shared_cluster, volume_name, directory):
    cluster = shared_cluster
    cluster.create_volume(volume_name)
    server, client = directory / "server", directory / "client"
    for bundle in (server, client):
        cluster.run("credentials", "issue", "--output", bundle, "--role", "reader",
                    "--volume", volume_name, "--hosts", "127.0.0.1")
    (client / "ca-cert.pem").symlink_to("authority.pem")
    (client / "client-cert.pem").symlink_to("credential.pem")
    (client / "client-key.pem").symlink_to("credential.pem")

    def connect_after_rotation(bundle, *flags):
        """Return a connection that alone rests on a new certificate of `bundle`, and its ID."""
        credential_id = rotate_credential(cluster, bundle, *flags)["credential_id"]
        handle = nbd.NBD()
        handle.set_tls(nbd.TLS_REQUIRE)
        handle.set_tls_certificates(str(client))
        handle.connect_tcp(*tcp.address.split(":"))
        assert not is_read_refused(handle)
        rotate_credential(cluster, bundle)
        return handle, credential_id

    metrics_address = find_free_address()
    with serve_nbd(cluster.config, volume_name, "--listen", "127.0.0.1:0",
                   "--metrics-listen", metrics_address,
                   "--tls-authority", server / "authority.pem",
                   "--tls-certificate", server / "credential.pem") as tcp:
        series = 'cleat_certificate_expiration_timestamp_seconds{kind="nbd_server"}'
        assert round((get_samples(metrics_address)[series] - time.time()) / 86400) == 825
        valid, _ = connect_after_rotation(client)
        client_expires, _ = connect_after_rotation(client, "--lifetime", SHORT_LIFETIME)
        server_expires, _ = connect_after_rotation(server, "--lifetime", SHORT_LIFETIME)
        server_revoked, server_id = connect_after_rotation(server)
        cluster.run("credentials", "revoke", "--id", server_id)
        wait_until(lambda: is_read_refused(client_expires), "the client's expiration")
        wait_until(lambda: is_read_refused(server_expires), "the server's expiration")
        wait_until(lambda: is_read_refused(server_revoked), "the server's revocation")
        assert not is_read_refused(valid)


def test_revoked_leader_is_refused_and_replaced(cluster, directory):
    write_pattern(cluster.config, cluster.create_volume("v"))
    leader = cluster.get_report("status")["controller_leader"]
    bundle = get_bundle(cluster, leader)
    revoked_id = cluster.get_report("credentials", "revoke", bundle)["credential_id"]
    wait_until(lambda: cluster.get_report("status")["controller_leader"] != leader, "a new leader")
    assert f"{revoked_id} is revoked" in get_warnings(cluster)
    assert_pattern(cluster.config, "v")
    rotate_credential(cluster, bundle)
    wait_until(lambda: get_warnings(cluster) == "", "the controller to return")


@pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")
def test_requests_wait_for_the_renewal_of_expired_servers(cluster):
    cluster.run("mkfs", cluster.create_volume("v"))
    # Clients and chunkservers try this controller first.
    names = ["controller-1", *(node.name for node in cluster.list_nodes("chunkserver"))]
    with mount_volume(cluster.config, "v") as mount:
        descriptor = os.open(mount.path / "file", os.O_CREAT | os.O_WRONLY | os.O_DSYNC)
        for name in names:  # The revocation makes every peer connect again.
            report = rotate_credential(cluster, get_bundle(cluster, name), "--lifetime", "3s")
            cluster.run("credentials", "revoke", "--id", report["previous_credential_id"])
        time.sleep(4.5)  # A certificate is valid during the second of its expiration time.
        assert "certificate has expired" in get_warnings(cluster)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            write = executor.submit(os.write, descriptor, b"data")
            is_done = bool(concurrent.futures.wait([write], timeout=1).done)
            for name in names[1:]:
                rotate_credential(cluster, get_bundle(cluster, name))
            assert (is_done, write.result()) == (False, 4)
        os.close(descriptor)
    cluster.wait_until_healthy()


def test_status_and_metrics_warn_before_each_expiration(cluster):
    def shorten_authority(name):
        """Certify the authority's key for 10 days, and give the nodes that certificate."""
        authority = cluster.directory / "credentials" / name
        pem = run_program("openssl", "x509", "-in", authority, "-days", "10",
                          "-signkey", authority.with_suffix(".key")).stdout
        for path in cluster.directory.glob(f"c*-?/{name}"):
            path.with_suffix(".new").write_text(pem)
            path.with_suffix(".new").replace(path)

    def has_warnings(*subjects):
        warnings = get_warnings(cluster)
        return all(re.search(f"the {subject}.* expires at ", warnings) for subject in subjects)

    assert get_warnings(cluster) == ""
    bundles = [get_bundle(cluster, name) for name in ("chunkserver-2", "controller-3", "etcd-1")]
    bundles.append(cluster.directory / "credentials/administrator")
    for bundle in bundles:
        rotate_credential(cluster, bundle, "--lifetime", "480h")
    shorten_authority("authority.pem")
    shorten_authority("etcd-authority.pem")
    wait_until(lambda: has_warnings(
        "credential certificate of node chunkserver-2",
        "credential certificate of controller controller-3, this administrator",
        "authority certificate of node chunkserver-1, node chunkserver-2, node chunkserver-3",
        "authority certificate of controller controller-1",
        "etcd_client certificate of controller controller-3",
        f"etcd_member certificate of {cluster.get_node('etcd-1').address}",
        "etcd_authority certificate"), "a warning for each kind of certificate")

    def get_remaining_days():
        samples = get_samples(cluster.get_node("controller-3").metrics_address)
        return {match[1]: round((value - time.time()) / 86400) for series, value in samples.items()
                if (match := re.match(r'cleat_certificate_expiration\w+{kind="(\w+)"', series))}

    expected_days = {"authority": 10, "etcd_authority": 10, "etcd_client": 20, "etcd_member": 20}
    wait_until(lambda: get_remaining_days() == expected_days, "the metrics")
    for bundle in bundles:
        rotate_credential(cluster, bundle)
    wait_until(lambda: "Renew a credential" not in get_warnings(cluster), "the renewals to count")


def test_wrong_authority_is_named(shared_cluster, volume_name, directory):
    shared_cluster.run("credentials", "issue", "--role", "reader", "--output", directory,
                       "--volume", shared_cluster.create_volume(volume_name))
    other_authority = shared_cluster.directory / "credentials/etcd-authority.pem"
    (directory / "authority.pem").write_text(other_authority.read_text())
    for command in (["volume", "info"], ["nbd", "--read-only", "--socket", directory / "socket"]):
        error = get_error("--config", directory / "client.toml", *command, volume_name)
        assert "authentication failed with every controller" in error
        assert "unable to get local issuer certificate" in error
