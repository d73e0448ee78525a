"""A credential reaches only its own cluster, and a revoked one does not reach etcd."""

import fcntl
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness.command import CLEAT, get_error, get_report, run_program, wait_until

CREATE = ("credentials", "create", "--etcd", "127.0.0.1", "--chunkservers", "a")


def create_authority(path, *issuer_flags):
    run_program("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                "-nodes", "-subj", f"/CN={path.name}", "-keyout", f"{path}.key",
                "-out", f"{path}.pem", *issuer_flags)


@pytest.mark.parametrize("bundle_has_root", [False, True])
def test_sibling_authority_is_not_trusted(start_cluster, directory, bundle_has_root):
    """An earlier release copied the whole chain to each bundle."""
    cluster = start_cluster("--controllers", 1)
    controller = cluster.get_node("controller-1")
    create_authority(directory / "root")
    for name in ("own", "sibling"):
        create_authority(directory / name, "-CA", directory / "root.pem",
                         "-CAkey", directory / "root.key")
        chain = directory / f"{name}.pem"
        chain.write_text(chain.read_text() + (directory / "root.pem").read_text())
        get_report(*CREATE, "--dir", directory / name, "--controllers", controller.address,
                   "--authority", chain, "--authority-key", directory / f"{name}.key")
    shutil.copy(directory / "root.pem", directory / "sibling/administrator/authority.pem")
    bundle = directory / "own/controller-1"
    assert (bundle / "authority.pem").read_text().count("BEGIN CERTIFICATE") == 1
    shutil.copy(bundle / "credential.pem", controller.config.parent)
    shutil.copy(directory / "own.pem" if bundle_has_root else bundle / "authority.pem",
                controller.config.parent / "authority.pem")
    get_report("--config", directory / "own/administrator/client.toml", "volume", "list")
    get_report(*CREATE, "--dir", directory / "root", "--controllers", controller.address,
               "--authority", directory / "root.pem", "--authority-key", directory / "root.key")
    for name in ("sibling", "root"):
        assert "authentication failed" in get_error(
            "--config", directory / name / "administrator/client.toml", "volume", "list")


def test_other_directory_of_the_same_authority_is_not_trusted(shared_cluster, directory):
    """K52. With the first directory's ID, the second one replaces it."""
    own, other = shared_cluster.directory / "credentials", directory / "other"
    addresses = [node.address for node in shared_cluster.list_nodes() if node.role == "controller"]
    get_report(*CREATE, "--dir", other, "--controllers", ",".join(addresses),
               "--authority", own / "authority.pem", "--authority-key", own / "authority.key")
    command = ("--config", other / "administrator/client.toml", "volume", "list")
    assert "belongs to another cluster" in get_error(*command)
    shutil.copy(own / "directory-id", other)
    get_report("credentials", "rotate", "--dir", other, other / "administrator")
    get_report(*command)


@pytest.mark.parametrize("command", ["rotate", "revoke"])
def test_bundle_of_other_directory_is_refused(shared_cluster, directory, command):
    """K1190, K1191. Both directories sign with one authority."""
    own, other = shared_cluster.directory / "credentials", directory / "other"
    get_report(*CREATE, "--dir", other, "--controllers", "127.0.0.1:7001",
               "--authority", own / "authority.pem", "--authority-key", own / "authority.key")
    bundle = other / "administrator"
    credential = (bundle / "credential.pem").read_bytes()
    assert "its directory ID is" in shared_cluster.get_error("credentials", command, bundle)
    assert (bundle / "credential.pem").read_bytes() == credential


def test_revocation_keeps_the_ids_of_a_concurrent_one(shared_cluster, directory):
    """K1085. The test is the other command, which holds the lock while it replaces the list."""
    own = shutil.copytree(shared_cluster.directory / "credentials", directory / "own")
    other = shutil.copytree(own, directory / "other")
    shared_cluster.run("credentials", "revoke", "--dir", other, "--id", "0000000000001085")
    with open(own / "revocations.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        process = subprocess.Popen([CLEAT, "credentials", "revoke", "--dir", own,
                                    "--id", "0000000000002085"])
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(2)
        shutil.copy(other / "etcd-revoked.crl", own)
    assert process.wait(60) == 0
    text = run_program("openssl", "crl", "-inform", "DER", "-in", own / "etcd-revoked.crl",
                       "-noout", "-text").stdout
    assert "Serial Number: 1085" in text and "Serial Number: 2085" in text


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_revocation_by_root_keeps_the_owner(shared_cluster, directory):
    """K1231, K1305. A lock file or a list that root had created kept the directory's owner out."""
    own = shutil.copytree(shared_cluster.directory / "credentials", directory / "own",
                          ignore=shutil.ignore_patterns("*.lock"))
    run_program("chown", "-R", "1234", own)
    shared_cluster.run("credentials", "revoke", "--dir", own, "--id", "0000000000001231")
    assert [path.name for path in own.iterdir() if path.stat().st_uid != 1234] == []


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_rotation_and_deletion_by_root_keep_the_owner(shared_cluster, directory):
    """K1363."""
    own = shutil.copytree(shared_cluster.directory / "credentials", directory / "own")
    get_report("credentials", "issue", "--dir", own, "--role", "controller",
               "--output", own / "controller")
    get_report("credentials", "issue", "--dir", own, "--role", "etcd", "--hosts", "127.0.0.1",
               "--output", own / "member")
    run_program("chown", "-R", "1234", own)
    for bundle in ("administrator", "controller", "member"):
        get_report("credentials", "rotate", "--dir", own, own / bundle)
    shared_cluster.run("volume", "create", "deleted-by-root", "--size", "10GiB")
    get_report("--config", own / "administrator/client.toml", "volume", "delete", "deleted-by-root")
    assert (own / "administrator/client.toml.deletions").exists()
    assert [path for path in own.rglob("*") if path.stat().st_uid != 1234] == []


@pytest.mark.parametrize("role, file_name", [("controller", "credential.pem"),
                                             ("etcd", "etcd-credential.pem")])
def test_unwritable_etcd_list_is_reported_for_a_pem_file(shared_cluster, directory, role,
                                                         file_name):
    """K1362."""
    own = shutil.copytree(shared_cluster.directory / "credentials", directory / "own")
    get_report("credentials", "issue", "--dir", own, "--role", role, "--output", own / "bundle",
               *(["--hosts", "127.0.0.1"] if role == "etcd" else []))
    path = shutil.copy(own / "bundle" / file_name, directory / "saved.pem")
    (own / "etcd-revoked.crl").unlink()
    (own / "etcd-revoked.crl/entry").mkdir(parents=True)
    assert "was revoked, but not in etcd's list" in get_error(
        "credentials", "revoke", "--dir", own, path)


def test_unwritable_etcd_list_is_reported(shared_cluster, directory):
    """K1231. A failed rotation also keeps the credential, whose ID it has not printed."""
    own = shutil.copytree(shared_cluster.directory / "credentials", directory / "own")
    bundle = directory / "member"
    get_report("credentials", "issue", "--dir", own, "--role", "etcd", "--hosts", "127.0.0.1",
               "--output", bundle)
    credential = (bundle / "etcd-credential.pem").read_bytes()
    (own / "etcd-revoked.crl").unlink()
    (own / "etcd-revoked.crl/entry").mkdir(parents=True)
    assert "etcd-revoked.crl" in get_error("credentials", "rotate", "--dir", own, bundle)
    assert (bundle / "etcd-credential.pem").read_bytes() == credential
    assert "was revoked, but not in etcd's list" in get_error(
        "credentials", "revoke", "--dir", own, "--id", "0000000000002231")


def test_replacement_directory_rotates_its_bundles(directory):
    """K1232."""
    own = directory / "own"
    get_report(*CREATE, "--dir", own, "--controllers", "127.0.0.1:7000")
    (own / "directory-id").write_text("0000000000001232\n")
    for bundle in ("administrator", "controller-1", "etcd-1", "chunkservers/a"):
        assert "previous_credential_id" in get_report(
            "credentials", "rotate", "--dir", own, own / bundle)


def test_replacement_directory_keeps_a_controllers_etcd_credential(directory):
    """K1367."""
    lost, own = directory / "lost", directory / "own"
    get_report(*CREATE, "--dir", lost, "--controllers", "127.0.0.1:7000")
    get_report(*CREATE, "--dir", own, "--controllers", "127.0.0.1:7000", "--authority",
               lost / "authority.pem", "--authority-key", lost / "authority.key")
    shutil.copy(lost / "directory-id", own)
    bundle = lost / "controller-1"
    files = {path: path.read_bytes() for path in bundle.iterdir()}
    assert "etcd would refuse" in get_error("credentials", "rotate", "--dir", own, bundle)
    assert {path: path.read_bytes() for path in bundle.iterdir()} == files
    get_report("credentials", "rotate", "--dir", own, own / "controller-1")  # K1452
    for path in (own / "controller-1").glob("etcd-*"):
        shutil.copy(path, bundle)
    get_report("credentials", "rotate", "--dir", own, bundle)


def test_bundle_of_another_cluster_is_refused(shared_cluster, volume_name, directory):
    cluster = shared_cluster
    other = directory / "other"
    get_report(*CREATE, "--dir", other, "--controllers", "127.0.0.1:7000")
    for bundle in (other / "administrator", other / "controller-1", other / "etcd-1"):
        files = {path: path.read_bytes() for path in bundle.iterdir()}
        assert "another cluster" in cluster.get_error("credentials", "rotate", bundle)
        assert {path: path.read_bytes() for path in bundle.iterdir()} == files
    for path in ("controller-1", "etcd-1", "administrator/credential.pem"):
        assert "is not signed by" in cluster.get_error("credentials", "revoke", other / path)
    assert "another cluster" in cluster.get_error(
        "credentials", "issue", "--dir", other, "--role", "writer",
        "--volume", cluster.create_volume(volume_name), "--output", directory / "writer")


def test_both_ids_of_an_earlier_controller_bundle_are_shown_and_revoked(shared_cluster, directory):
    cluster = shared_cluster
    own_id, etcd_id = (
        cluster.get_report("credentials", "issue", "--role", "controller",
                           "--output", directory / name)["credential_id"]
        for name in ("bundle", "other"))
    shutil.copy(directory / "other/etcd-credential.pem", directory / "bundle")
    assert get_report("credentials", "show", directory / "bundle")["etcd_credential_id"] == etcd_id
    cluster.get_report("credentials", "revoke", directory / "bundle/credential.pem")
    revoked_ids = cluster.get_report("credentials", "list-revoked")["credential_ids"]
    assert {own_id, etcd_id} <= set(revoked_ids)


def test_rotation_to_a_new_authority(directory):
    for name in ("old", "new"):
        get_report(*CREATE, "--dir", directory / name, "--controllers", "127.0.0.1:7000")
    with open(directory / "new/administrator/authority.pem", "a") as trusted:
        trusted.write((directory / "old/authority.pem").read_text())
    bundle = directory / "old/chunkservers/a"
    get_report("credentials", "rotate", "--dir", directory / "new", bundle)
    run_program("openssl", "verify", "-CAfile", directory / "new/authority.pem",
                bundle / "credential.pem")


@pytest.mark.parametrize("selection", ["id", "bundle with two IDs"])
def test_revoked_controller_loses_access_to_etcd(shared_cluster, directory, selection):
    cluster = shared_cluster
    bundle = directory / "controller"
    issue = ("credentials", "issue", "--role", "controller", "--output")
    credential_id = cluster.get_report(*issue, bundle)["credential_id"]
    if selection != "id":
        cluster.run(*issue, directory / "second")
        shutil.copy(directory / "second/etcd-credential.pem", bundle)

    def is_accepted():
        credential = bundle / "etcd-credential.pem"
        return run_program(
            "etcdctl", "--endpoints", f"https://{cluster.get_node('etcd-1').address}",
            "--cacert", bundle / "etcd-authority.pem", "--cert", credential, "--key", credential,
            "--dial-timeout", "10s", "--command-timeout", "10s", "get", "/cleat/cluster",
            "--keys-only", check=False).returncode == 0

    assert is_accepted()
    cluster.run("credentials", "revoke", *(["--id", credential_id] if selection == "id"
                                           else [bundle]))
    assert not is_accepted()
    cluster.wait_until_healthy()


def test_commands_pass_over_a_controller_with_a_wrong_prefix(cluster):
    cluster.create_volume("v")
    controller = cluster.get_node("controller-1")
    cluster.kill_node(controller.name, signal.SIGTERM)
    controller.config.write_text('etcd.prefix = "/other/"\n' + controller.config.read_text())
    with subprocess.Popen([CLEAT, "controller", "--config", controller.config],
                          stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("leading cluster" in line for line in process.stderr)
            wait_until(lambda: "etcd.prefix" in cluster.run("status", check=False).stdout,
                       "the status to name the controller")
            assert [volume["name"] for volume in cluster.get_report("volume", "list")["volumes"]
                    ] == ["v"]
            cluster.run("credentials", "revoke", "--id", "00000000000000ab")
        finally:
            process.kill()
    assert cluster.get_report("credentials", "list-revoked")["credential_ids"] != []


def test_restore_keeps_a_revocation_that_no_daemon_has(start_cluster, directory):
    """A chunkserver of release 0.1.0 has no list to supply, as one that is down has none."""
    cluster = start_cluster("--controllers", 1)
    cluster.run("metadata", "backup", directory / "backup")
    for node in cluster.list_nodes("chunkserver"):
        cluster.kill_node(node.name, signal.SIGKILL)
    credential_id = "00000000000000ab"
    cluster.run("credentials", "revoke", "--id", credential_id)
    members, controllers = cluster.list_nodes("etcd"), cluster.list_nodes("controller")
    for node in members + controllers:
        cluster.kill_node(node.name, signal.SIGKILL)
    for node in members:
        shutil.rmtree(node.data_directory)
    for node in members + controllers:
        cluster.start_node(node.name)
    wait_until(lambda: cluster.run("status", check=False).returncode == 0, "a leader")
    cluster.run("metadata", "restore", directory / "backup", cluster.get_nodes_flag())
    assert cluster.get_report("credentials", "list-revoked")["credential_ids"] == [credential_id]


def test_etcd_revocation_list_is_der_and_keeps_the_ids_of_a_pem_list(start_cluster, directory):
    """K305: etcd 3.6 accepts only DER, and release 0.2.0 stored PEM."""
    def read_der_list(path):
        assert not path.read_bytes().startswith(b"-----BEGIN")
        return run_program("openssl", "crl", "-inform", "DER", "-in", path, "-text").stdout

    cluster = start_cluster("--controllers", 1)
    report = cluster.get_report("credentials", "revoke", "--id", "1234567812345678")
    path = Path(report["etcd_revocation_list"])
    path.write_text(read_der_list(path))
    cluster.run("credentials", "issue", "--role", "etcd", "--hosts", "127.0.0.1",
                "--output", directory / "member")
    for list_path in (path, directory / "member" / path.name):
        assert "Serial Number: 1234567812345678" in read_der_list(list_path)


def test_replaced_etcd_authority_keeps_ids_in_use(directory):
    """The runbook's procedure."""
    original, temporary = directory / "original", directory / "temporary"
    for path in (original, temporary):
        get_report(*CREATE, "--dir", path, "--controllers", "127.0.0.1:7000")
    installed_id, etcd_id = (
        get_report("credentials", "show", path / "controller-1")["credential_id"]
        for path in (original, temporary))
    for path in filter(Path.is_file, temporary.glob("**/etcd-*")):
        shutil.copy(path, original / path.relative_to(temporary))
    get_report("credentials", "rotate", "--dir", original, original / "etcd-1")
    report = get_report("credentials", "rotate", "--dir", original, original / "controller-1")
    assert report["previous_credential_id"] == installed_id
    assert report["previous_etcd_credential_id"] == etcd_id
    for bundle in ("etcd-1", "controller-1"):
        run_program("openssl", "verify", "-CAfile", temporary / "etcd-authority.pem",
                    original / bundle / "etcd-credential.pem")


def test_intermediate_issues_with_its_root_listed_first(directory):
    root, own = directory / "root.pem", directory / "own.pem"
    create_authority(directory / "root")
    create_authority(directory / "own", "-CA", root, "-CAkey", directory / "root.key")
    own.write_text(root.read_text() + own.read_text())
    get_report(*CREATE, "--dir", directory / "own", "--controllers", "127.0.0.1:7000",
               "--authority", own, "--authority-key", directory / "own.key")
    bundle = directory / "own/chunkservers/a"
    assert (bundle / "authority.pem").read_text() == own.read_text()
    run_program("openssl", "verify", "-CAfile", root, "-untrusted", bundle / "credential.pem",
                bundle / "credential.pem")
