"""`cleat credentials`, revocation, rotation, etcd's access control and file modes."""

import json
import ssl
import stat
import urllib.request

import nbd
import pytest

from harness.background_load import run_background_load
from harness.command import get_error, get_report, run_program, wait_until
from harness.nbd_server import serve_nbd
from harness.volume_data import assert_pattern, write_pattern

CREATE = ("credentials", "create", "--controllers", "10.0.0.1:7000,10.0.0.2:7000",
          "--etcd", "10.0.0.1,etcd.example", "--chunkservers", "a", "b")


def issue_bundle(cluster, bundle, role, volume):
    cluster.run("credentials", "issue", "--role", role, "--volume", volume, "--output", bundle)
    return bundle / "client.toml"


def is_signed_by(authority, credential):
    command = ("openssl", "verify", "-CAfile", authority, credential)
    return run_program(*command, check=False).returncode == 0


def test_create_writes_a_bundle_for_each_process(directory):
    report = get_report(*CREATE, "--dir", directory)
    assert "10.0.0.2:7000" in open(report["config"]).read()
    identity = get_report("credentials", "show", directory / "chunkservers/b")
    assert (identity["role"], identity["name"]) == ("chunkserver", "b")
    signed_for_etcd = {path.parent.name for path in directory.glob("**/*credential.pem")
                       if is_signed_by(directory / "etcd-authority.pem", path)}
    assert signed_for_etcd == {"etcd-1", "etcd-2", "controller-1", "controller-2"}
    assert "not an empty directory" in get_error(*CREATE, "--dir", directory)


@pytest.mark.parametrize("flags, cause", [
    (["--etcd", "127.0.0.1:2379"], "without a port"),
    (["--etcd", "127.0.0.1", "--chunkservers", "s1,s1"], "lists 's1' twice"),
])
def test_invalid_create(directory, flags, cause):
    assert cause in get_error("credentials", "create", "--dir", directory,
                              "--controllers", "127.0.0.1:7000", *flags)
    assert "is not a bundle" in get_error("credentials", "show", directory)


def test_create_with_an_existing_authority(directory):
    authority = directory / "key-and-certificate.pem"
    run_program("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=Test",
                "-keyout", authority, "-out", authority)
    output = directory / "output"
    create = (*CREATE, "--dir", output, "--authority", authority, "--authority-key")
    assert "absent" in get_error(*create, directory / "absent")
    get_report(*create, authority)
    get_report("credentials", "issue", "--dir", output, "--role", "chunkserver", "--name", "c",
               "--output", directory / "c")
    assert is_signed_by(authority, directory / "c/credential.pem")
    assert "PRIVATE KEY" not in (directory / "c/authority.pem").read_text()


def test_signing_request_for_an_external_authority(shared_cluster, volume_name, directory):
    cluster = shared_cluster
    report = cluster.get_report("credentials", "issue", "--request-only", "--role", "writer",
                                "--volume", cluster.create_volume(volume_name),
                                "--output", directory)
    authority = cluster.directory / "credentials/authority.pem"
    run_program("openssl", "x509", "-req", "-in", report["request"], "-copy_extensions", "copy",
                "-CA", authority, "-CAkey", authority.with_suffix(".key"),
                "-out", directory / "signed.pem")
    config = directory / "client.toml"
    config.write_text(
        f"controllers = {json.dumps([node.address for node in cluster.list_nodes('controller')])}\n"
        f"[tls]\nauthority = '{authority}'\ncertificate = 'signed.pem'\n"
        f"private_key = 'credential.key'\n")
    write_pattern(config, volume_name)
    assert_pattern(cluster.config, volume_name)


@pytest.mark.parametrize("flags, cause", [
    (["--role", "owner"], "unknown --role 'owner'"),
    (["--role", "writer"], "--volume is required"),
    (["--role", "administrator", "--volume", "v"], "--volume is required"),
    (["--role", "reader", "--volume", "absent"], "absent"),
    (["--role", "chunkserver"], "requires --name"),
    (["--role", "etcd"], "--hosts is required"),
])
def test_invalid_issue(shared_cluster, directory, flags, cause):
    assert cause in shared_cluster.get_error("credentials", "issue", "--output", directory, *flags)
    assert list(directory.iterdir()) == []


@pytest.mark.sanitizers
def test_revocation_ends_an_open_session(shared_cluster, volume_name, directory):
    cluster = shared_cluster
    config = issue_bundle(cluster, directory / "w", "writer", cluster.create_volume(volume_name))
    reader_config = issue_bundle(cluster, directory / "r", "reader", volume_name)
    write_pattern(config, volume_name)
    with serve_nbd(config, volume_name) as server:
        handle = server.connect()

        def is_refused():
            try:
                handle.pread(1, 0)
            except nbd.Error:
                return True
            return False

        assert not is_refused()
        revoked_id = cluster.get_report("credentials", "revoke", config.parent)["credential_id"]
        wait_until(is_refused, "the chunkserver to refuse the credential")
    assert revoked_id in cluster.get_report("credentials", "list-revoked")["credential_ids"]
    error = get_error("--config", config, "volume", "info", volume_name)
    assert f"{revoked_id} is revoked" in error
    assert_pattern(reader_config, volume_name)
    assert "the role reader does not allow" in get_error("--config", reader_config, "status")


def test_every_credential_rotates_under_load(cluster, directory):
    config = issue_bundle(cluster, directory, "writer", cluster.create_volume("v", "30GiB"))
    nodes = cluster.list_nodes()
    bundles = [directory, cluster.directory / "credentials/administrator"]
    bundles += [node.config.parent for node in nodes]
    with run_background_load(config, "v") as load:
        for bundle in bundles:
            report = cluster.get_report("credentials", "rotate", bundle)
            assert report["credential_id"] != report["previous_credential_id"]
            cluster.run("credentials", "revoke", "--id", report["previous_credential_id"])
            load.wait_for_writes(100)
        cluster.wait_until_healthy()
    cluster.run("volume", "verify", "v")
    assert cluster.list_nodes() == nodes
    cluster.stop()
    cluster.start()  # Every connection to etcd is now new too.


def test_credential_of_a_deleted_volume_does_not_open_its_successor(
        shared_cluster, volume_name, directory):
    cluster = shared_cluster
    config = issue_bundle(cluster, directory, "writer", cluster.create_volume(volume_name))
    write_pattern(config, volume_name)
    cluster.run("volume", "delete", volume_name)
    cluster.create_volume(volume_name)
    assert "credential" in get_error("--config", config, "nbd", volume_name,
                                     "--socket", directory / "socket")
    assert cluster.get_report("volume", "info", volume_name)["writer_epoch"] == 0


@pytest.mark.parametrize("credential, is_accepted", [
    ("controller-1/etcd-credential.pem", True),
    ("chunkserver-1/credential.pem", False),
    ("credentials/administrator/credential.pem", False),
    (None, False),
])
def test_etcd_accepts_only_controllers(shared_cluster, credential, is_accepted):
    context = ssl.create_default_context(
        cafile=shared_cluster.directory / "credentials/etcd-authority.pem")
    if credential:
        context.load_cert_chain(shared_cluster.directory / credential)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    url = f"https://{shared_cluster.get_node('etcd-1').address}/version"
    if is_accepted:
        assert "etcdserver" in json.load(opener.open(url))
    else:
        with pytest.raises(OSError):
            opener.open(url)


def test_files_are_private_and_logs_hold_no_keys(cluster):
    write_pattern(cluster.config, cluster.create_volume("v"))
    cluster.stop()
    shared_paths = [path for path in [cluster.directory, *cluster.directory.rglob("*")]
                    if stat.S_IMODE(path.stat().st_mode) & 0o077]
    assert {path.name for path in shared_paths} <= {"authority.pem", "etcd-authority.pem"}
    key_lines = [path.read_text().splitlines()[1]
                 for path in cluster.directory.rglob("*credential.pem")]
    for node in cluster.list_nodes():
        log = node.log.read_text()
        assert not any(line in log for line in key_lines)
