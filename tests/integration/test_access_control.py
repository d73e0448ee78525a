"""Each role, and no credential, against each operation on a running cluster."""

import json
import time

import pytest

from harness.command import BUILD_DIRECTORY, run_cleat, run_program, wait_until

READERS = {"administrator", "writer", "reader"}
WRITERS = {"administrator", "writer"}
ADMINISTRATORS = {"administrator"}
CHUNKSERVERS = {"chunkserver"}

# Who may send each method ID. A method that is served and is not listed here fails the test.
METHODS = {
    "shard": {
        18: CHUNKSERVERS,  # Receive delay.
        19: READERS | CHUNKSERVERS,  # Open calls.
        **dict.fromkeys([1, 2, 3, 8, 9], WRITERS),  # Write, discard, fence, use the reserve.
        **dict.fromkeys([4, 6, 7, 10], READERS),  # Read, charge, find a leading run.
        **dict.fromkeys([11, 12], READERS),  # Read a snapshot, list its changes.
        5: ADMINISTRATORS,  # Verify.
        **dict.fromkeys([*range(20, 27), *range(28, 40)], CHUNKSERVERS),  # Replication.
        **dict.fromkeys([41, 42, 43, 44, 46, 47, 48, 49, 240, 241, 242], CHUNKSERVERS),  # Relayed.
    },
    "control_thread": {
        18: CHUNKSERVERS,  # Receive delay.
        19: READERS | CHUNKSERVERS,  # Open calls.
        **dict.fromkeys([52, 53, 55], {"controller"}),  # Heartbeat request, positions, logs.
        103: {"controller"},  # Revocation list.
        54: CHUNKSERVERS,  # Lease support.
        58: {"controller"},  # Probe a peer.
        60: CHUNKSERVERS,  # A starting peer's message.
        59: CHUNKSERVERS,  # Remaining lease.
        **dict.fromkeys([143, 145], {"controller"}),  # Snapshot markers, cloned replicas.
        120: ADMINISTRATORS,  # Node load.
    },
    "controller": {
        18: CHUNKSERVERS,  # Receive delay.
        19: READERS | CHUNKSERVERS,  # Open calls.
        **dict.fromkeys([50, 51, 57], CHUNKSERVERS),  # Register, heartbeat, exit.
        **dict.fromkeys([70, 71, 75, 84], READERS),  # Open, routes, use, volume info.
        **dict.fromkeys([80, 81, 82, 83, 85, 86, 87], ADMINISTRATORS),  # Other volume commands.
        **dict.fromkeys([140, 142], WRITERS),  # Create and delete a snapshot.
        141: READERS,  # List snapshots.
        119: WRITERS,  # A ticket for a change.
        144: ADMINISTRATORS,  # Clone.
        116: READERS,  # Publish a reader's state.
        117: WRITERS,  # List those states.
        **dict.fromkeys([90, 91, 92, 93, 94, 100, 101, 110, 111, 121], ADMINISTRATORS),
        **dict.fromkeys([112, 113], ADMINISTRATORS),  # Summaries for a restore.
        60: CHUNKSERVERS,  # A starting peer's message.
        104: CHUNKSERVERS,  # Check that the node is not running.
        105: CHUNKSERVERS,  # Check that the node may replace its disk.
        76: READERS | CHUNKSERVERS | {"controller"},  # Access to the leader.
        **dict.fromkeys([77, 78], {"controller"}),  # Relayed messages.
        79: {"controller"},  # A standby's saved summaries.
        102: READERS | CHUNKSERVERS,  # Revocation list.
    },
}

# Well-formed requests for one volume.
VOLUME_OPERATIONS = {
    **dict.fromkeys(["info", "get_routes", "open_as_reader", "read", "find_leading_run",
                     "charge"], READERS),
    **dict.fromkeys(["open_as_writer", "fence", "discard", "write"], WRITERS),
    "verify": ADMINISTRATORS,
}


def list_codes(report):
    return {code for server in report.values() for code in server.values()}


def try_operations(cluster, config, volume):
    """Repeat an attempt during which the primary or the controller leader changed."""
    def get_stable_report():
        report = try_operations_once(cluster, config, volume)
        return None if list_codes(report) & {"not primary", "not leader", "unavailable"} else report

    return wait_until(get_stable_report, "an attempt without a failover")


def try_operations_once(cluster, config, volume):
    cluster.wait_until_healthy()
    return json.loads(run_program(
        BUILD_DIRECTORY / "bin" / "try_operations", config, volume,
        cluster.get_report("volume", "info", volume)["volume_id"],
        cluster.get_node(cluster.get_report("status")["controller_leader"]).address,
        cluster.get_node(cluster.get_primary(volume)).address).stdout)


def write_config(cluster, directory, security_keys):
    addresses = [node.address for node in cluster.list_nodes("controller")]
    (directory / "test.toml").write_text(f"controllers = {json.dumps(addresses)}\n{security_keys}")
    return directory / "test.toml"


@pytest.mark.sanitizers
@pytest.mark.parametrize("role, is_for_other_volume", [
    ("administrator", False), ("controller", False), ("chunkserver", False),
    ("writer", False), ("reader", False), ("writer", True), ("reader", True),
])
def test_role(shared_cluster, volume_name, directory, role, is_for_other_volume):
    cluster = shared_cluster
    volume = cluster.create_volume(volume_name)
    flags = ["--role", role, "--name", "test", "--output", directory]
    if role in ("writer", "reader"):
        own_volume = cluster.create_volume(f"{volume}-2") if is_for_other_volume else volume
        flags += ["--volume", own_volume]
    cluster.run("credentials", "issue", *flags)
    config = write_config(cluster, directory,
                          "tls = {authority = 'authority.pem', certificate = 'credential.pem'}")

    report = try_operations(cluster, config, volume)
    for server, methods in METHODS.items():
        allowed = {int(key): code != "permission denied" for key, code in report[server].items()}
        assert allowed == {key: role in roles for key, roles in methods.items()}, server
    assert report["volume"] == {
        operation: "ok" if role in roles and not is_for_other_volume else "permission denied"
        for operation, roles in VOLUME_OPERATIONS.items()}


@pytest.mark.sanitizers
@pytest.mark.parametrize("kind", ["plaintext", "other authority", "etcd authority", "expired"])
def test_no_valid_credential(shared_cluster, volume_name, directory, kind):
    cluster = shared_cluster
    volume = cluster.create_volume(volume_name)
    credential = directory / "administrator/credential.pem"
    if kind == "other authority":
        run_cleat("credentials", "create", "--dir", directory, "--controllers", "host:1",
                  "--etcd", "host")
    elif kind == "etcd authority":
        credential = cluster.directory / "controller-1/etcd-credential.pem"
    elif kind == "expired":
        cluster.run("credentials", "issue", "--role", "administrator", "--lifetime", "1s",
                    "--output", credential.parent)
        time.sleep(2)
    authority = cluster.directory / "credentials/authority.pem"
    config = write_config(
        cluster, directory, "plaintext = true" if kind == "plaintext"
        else f"tls = {{authority = '{authority}', certificate = '{credential}'}}")

    report = try_operations(cluster, config, volume)
    assert list_codes(report) == {"permission denied"}
    assert cluster.get_report("volume", "info", volume)["writer_epoch"] == 0
