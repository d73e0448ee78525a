"""Clients, nodes and controllers that meet another cluster."""

import re
import shutil
import time

import pytest

from harness.command import run_program
from harness.stored_cluster import get_archive, replace_stored_state
from testbed.client import (
    OpenError, Volume, describe_page, make_page, try_open_writer, write_and_close, write_pages)
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.fixtures import load_fixture
from testbed.loads import finish_verified_load, start_verified_load
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.nbd_client import connect_nbd, make_buffer, poll_handle, start_nbd_server
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.timing import poll_until
from testbed.units import GIB, KIB, PAGE_SIZE, STALL_BOUND_S


def test_stale_client_corrupts_rebuilt_cluster():
    """K52: a cluster is erased and starts again with the same credentials, while a `cleat nbd` of
    the old one has a write pending. Control: that server is killed."""
    cluster = start_cluster()
    cluster.create_volume("old")
    uri, server = start_nbd_server(cluster, "old")
    handle = connect_nbd(uri)
    for _ in range(1000):
        handle.pwrite(b"OLD!", GIB)
    cluster.stop()
    handle.aio_pwrite(make_buffer(b"OLD!"), GIB)
    poll_handle(handle, 0.2)
    if IS_CONTROL:
        server.kill()
    for path in cluster.directory.glob("*/data"):
        shutil.rmtree(path)
    cluster.start()
    cluster.create_volume("ledger")
    volume = Volume("ledger", is_writer=True)
    time.sleep(5)
    acknowledged = [
        index for index in range(100) if volume.write_range(index * 4 * KIB, b"NEW!") == "ok"
    ]
    lost_count = sum(
        volume.read_range(index * 4 * KIB, 4) != ("ok", b"NEW!") for index in acknowledged
    )
    foreign_data = volume.read_range(GIB, 4)[1]
    summary = (
        f"expected no loss and zeros; {lost_count} of {len(acknowledged)} acknowledged writes are"
        f" lost, and a range that was never written has {foreign_data}"
    )
    check_outcome(lost_count == 0 and foreign_data == bytes(4), summary)


def issue_from_authority(cluster, authority_directory):
    """Restart the daemons with credentials from the authority in `authority_directory`."""
    nodes = {node.name: node for node in cluster.list_nodes() if node.role != "etcd"}
    directory = cluster.root / "pki"
    cluster.run(
        "credentials", "create", "--dir", directory, "--etcd", "127.0.0.1", "--controllers",
        ",".join(node.address for node in nodes.values() if node.role == "controller"),
        "--authority", authority_directory / "authority.pem", "--authority-key",
        authority_directory / "authority.key",
    )
    for name, node in nodes.items():
        cluster.kill_node(name)
        bundle = cluster.root / f"bundle-{name}"
        cluster.run(
            "credentials", "issue", "--dir", directory, "--role", node.role, "--name", name,
            "--output", bundle,
        )
        for file_name in ("authority.pem", "credential.pem"):
            shutil.copy(bundle / file_name, cluster.directory / name)
    for name in nodes:
        cluster.start_child_node(name)
    cluster.config = directory / "administrator/client.toml"


def start_stored_cluster(version, disk_count):
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB", "--disks", disk_count)
    replace_stored_state(cluster, get_archive(version), cluster.root)
    cluster.start_node("controller-1")
    cluster.run("metadata", "restore", cluster.root / "metadata.backup", cluster.get_nodes_flag())
    cluster.start()
    cluster.wait_until_healthy()
    return cluster


def test_credential_opens_equal_volume_id_of_other_cluster():
    """K52: two copies of one cluster, which have the same ID, share an authority. A reader of the
    first names the second's controller. Control: each keeps its own authority."""
    first, second = start_stored_cluster(3, disk_count=2), start_stored_cluster(1, disk_count=1)
    bundle = first.root / "reader"
    first.run("credentials", "issue", "--role", "reader", "--volume", "blocks", "--output", bundle)
    first.stop()
    if not IS_CONTROL:
        issue_from_authority(second, first.directory / "credentials")
    second.wait_until_healthy()
    config = bundle / "client.toml"
    config.write_text(re.sub(r"(?m)^cluster_id = .*", "", config.read_text()).replace(
        first.get_node("controller-1").address, second.get_node("controller-1").address))
    try:
        status = Volume("blocks", config=config, timeout_s=10).read_range(0, PAGE_SIZE)[0]
    except OpenError as error:
        status = str(error)
    check_outcome(status != "ok", f"expected a refusal from the other cluster; got {status}")


def test_credential_without_directory_id_opens_other_cluster():
    """K52: the administrator of a second credential directory with the same authority lists the
    volumes. Like one of release 0.3.0, that directory has no ID. Control: it has one."""
    cluster = start_cluster("--controllers", "1")
    own, other = cluster.directory / "credentials", cluster.root / "other"
    cluster.run("credentials", "create", "--dir", other, "--etcd", "127.0.0.1", "--controllers",
                cluster.get_node("controller-1").address, "--authority", own / "authority.pem",
                "--authority-key", own / "authority.key")
    if not IS_CONTROL:
        (other / "directory-id").unlink()
    cluster.run("credentials", "rotate", "--dir", other, other / "administrator")
    cluster.config = other / "administrator/client.toml"
    output = get_output(cluster.run("volume", "list", check=False))
    check_outcome("belongs to another cluster" in output, f"expected a refusal; got {output}")


def test_credential_for_old_volume_names_its_cluster():
    """K52: two clusters of release 0.1.0 have a volume with ID 2, and one authority signs a
    reader for each. Both name the second's controller. Control: the first's is for ID 1."""
    first = load_fixture("completed-resize", "--log-size", "4MiB")
    first.start_node("controller-1")
    second = start_stored_cluster(1, disk_count=1)
    name = next(volume["name"] for volume in second.get_report("volume", "list")["volumes"]
                if volume["volume_id"] == 2)
    directory = second.directory / "credentials"

    def read_with_credential(cluster, volume_name):
        bundle = cluster.root / "reader"
        cluster.run("credentials", "issue", "--dir", directory, "--role", "reader", "--volume",
                    volume_name, "--output", bundle)
        second.run("credentials", "rotate", bundle)
        config = bundle / "client.toml"
        config.write_text(re.sub(r"(?m)^cluster_id = .*", "", config.read_text()).replace(
            first.get_node("controller-1").address, second.get_node("controller-1").address))
        try:
            return Volume(name, config=config, timeout_s=10).read_range(0, PAGE_SIZE)[0]
        except OpenError as error:
            return str(error)

    assert read_with_credential(second, name) == "ok"
    status = read_with_credential(first, "db" if IS_CONTROL else "other")
    check_outcome(status != "ok", f"expected a refusal from the other cluster; got {status}")


def open_filled_volume(cluster, name, byte, variant):
    cluster.wait_until_healthy()
    cluster.create_volume(name)
    config = cluster.config
    if variant == "authority":
        cluster.run(
            "credentials", "issue", "--dir", cluster.root / "pki", "--role", "writer", "--volume",
            name, "--output", cluster.root / "writer",
        )
        config = cluster.root / "writer/client.toml"
    volume = Volume(name, is_writer=True, config=config)
    volume.write_checked(0, byte * 2 * PAGE_SIZE)
    cluster.wait_until_healthy()
    return volume


@pytest.mark.parametrize("variant", ["authority", "plaintext"])
def test_address_reused_by_other_cluster(variant):
    """K52: two clusters share an authority, or use plaintext. A chunkserver of the second gets the
    address to which an idle writer of the first has a route. Control: an unused address."""
    flags = ["--plaintext"] if variant == "plaintext" else []
    first, second = start_cluster(*flags), start_cluster(*flags)
    if variant == "authority":
        run_program(
            "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
            "-nodes", "-days", "1000", "-subj", "/CN=company", "-keyout",
            first.root / "authority.key", "-out", first.root / "authority.pem",
        )
        for cluster in (first, second):
            issue_from_authority(cluster, first.root)
    ledger = open_filled_volume(first, "ledger", b"L", variant)
    staging = open_filled_volume(second, "staging", b"S", variant)

    retired = first.list_chunks("ledger")[0]["primary"]
    address = "127.0.0.1:7001" if IS_CONTROL else first.get_node(retired).address
    first.stop_node(retired)
    first.set_node_option(retired, "listen", "127.0.0.1:7002")
    first.start_child_node(retired)
    first.wait_until_healthy()

    # A rolling restart of the second cluster, in which one node gets the address.
    moved, *others = second.list_chunks("staging")[0]["replicas"]
    second.set_node_option(moved, "listen", address)
    for name in (moved, *others):
        second.stop_node(name)
        second.start_child_node(name)
        second.wait_until_healthy()
    log_step(second.list_chunks("staging"))

    status, data = ledger.read_range(0, PAGE_SIZE)
    check_outcome(
        status != "ok" or data[:1] == b"L",
        f"expected the writer of ledger to read b'L', got {data[:1]} from the other cluster",
    )
    status = ledger.write_range(PAGE_SIZE, b"N" * PAGE_SIZE)
    stored = Volume("ledger", config=first.config).read_range(PAGE_SIZE, PAGE_SIZE)[1][:1]
    check_outcome(
        status != "ok" or stored == b"N",
        f"expected its acknowledged write b'N' in ledger, got {stored}",
    )
    stored = staging.read_range(PAGE_SIZE, PAGE_SIZE)[1][:1]
    check_outcome(stored == b"S", f"expected b'S' in the other cluster's volume, got {stored}")


def back_up_other_cluster(path):
    other = start_cluster()
    other.create_volume("first")
    other.run("volume", "delete", "first")
    other.create_volume("second", "30GiB")
    other.run("metadata", "backup", path)
    other.stop()


def test_restore_accepts_backup_of_other_cluster():
    """K59: `metadata restore --overwrite` gets another cluster's backup, and then the right one,
    while handles are open. Control: the right one both times."""
    cluster = start_cluster()
    other_path = cluster.root / "other.backup"
    back_up_other_cluster(other_path)
    cluster.select_config()
    cluster.create_volume("db")
    cluster.create_volume("small")
    writer, reader = Volume(is_writer=True, timeout_s=15), Volume("small")
    write_pages(writer, {0: "committed"})
    own_path = back_up_metadata(cluster)
    restore = restore_metadata(
        cluster, own_path if IS_CONTROL else other_path, "--overwrite", check=False
    )
    time.sleep(11)
    writer.read_range(0, PAGE_SIZE)
    reader.get_size()
    restore_metadata(cluster, own_path, "--overwrite")
    cluster.wait_until_healthy()
    status, data = writer.read_range(0, PAGE_SIZE)
    outcome = (
        f"the first restore exited with {restore.returncode}; after the second, the read gave"
        f" '{status}' and the size is {reader.get_size() // GIB} GiB"
    )
    check_outcome(
        data == make_page("committed") and reader.get_size() == 10 * GIB,
        f"expected a refusal, or the block and 10 GiB; {outcome}",
    )


def test_etcd_member_starts_own_cluster():
    """K63: one etcd member loses its data and forms a cluster of its own, whose Raft term exceeds
    that of the others. Control: it keeps its data."""
    name = "etcd-1"
    restart_count = 5
    observation_s = 35
    cluster = start_cluster()
    load = start_verified_load(cluster, 3, interval_s=0.01)
    cluster.kill_node(name)
    if not IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory(name))
        path = cluster.directory / name / "config.yaml"
        path.write_text(re.sub(r",etcd-[23]=https://[\d.:]+", "", path.read_text()))
    for _ in range(restart_count):
        cluster.kill_node(name)
        cluster.try_start_node(name)
        time.sleep(2)
    time.sleep(observation_s)
    stall_s = load.collect_stall_s()
    error = cluster.run("volume", "info", "db", check=False).stderr.strip()
    result = (
        f"expected no stall over {STALL_BOUND_S} s and volume db to exist, got {stall_s} s and"
        f" {error or 'the volume'!r}"
    )
    check_outcome(stall_s <= STALL_BOUND_S and not error, result)
    cluster.kill_node(name)
    finish_verified_load(cluster, load)


def test_one_controller_of_other_cluster():
    """K63: a standby restarts with a wrong `etcd.prefix`, and so leads an empty cluster. The real
    leader then restarts. Control: the right prefix."""
    observation_s = 40
    cluster = start_cluster()
    load = start_verified_load(cluster, 3, interval_s=0.01)
    leader = cluster.get_leader()
    standby = next(name for name in ("controller-1", "controller-2") if name != leader)
    cluster.stop_node(standby)
    if not IS_CONTROL:
        cluster.set_node_option(standby, "etcd.prefix", "/other/")
    cluster.start_child_node(standby)
    time.sleep(3)
    cluster.kill_node(leader)
    time.sleep(2)
    cluster.try_start_node(leader)
    time.sleep(observation_s)
    stall_s = load.collect_stall_s()
    result = (
        f"expected no stall over {STALL_BOUND_S} s in the {observation_s} s after the leader's"
        f" restart, got {stall_s} s"
    )
    check_outcome(stall_s <= STALL_BOUND_S, f"{result}; {cluster.get_log_tail('chunkserver-1', 1)}")
    cluster.stop_node(standby)
    finish_verified_load(cluster, load)


def test_new_disk_joins_empty_etcd():
    """K63: etcd and one disk are lost, and that chunkserver starts before `metadata restore`.
    Control: after it."""
    cluster = start_cluster()
    cluster.create_volume()
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "committed"})
    writer.close_volume()
    backup_path = back_up_metadata(cluster)
    name = "chunkserver-1"
    cluster.kill_node(name)
    cluster.wipe_node(name)
    replace_etcd(cluster)
    if not IS_CONTROL:
        cluster.try_start_node(name)
    time.sleep(2)
    was_healthy = cluster.is_healthy()
    restore_metadata(cluster, backup_path)
    cluster.stop_node(name)
    cluster.allow_new_disk(name)

    def restart_and_check_health():
        if not cluster.get_node(name).running:
            cluster.try_start_node(name)
        return cluster.is_healthy()

    is_healthy = poll_until(restart_and_check_health, 40, 2)
    outcome = f"healthy before the restore: {was_healthy}; healthy after it: {is_healthy}"
    check_outcome(
        is_healthy and not was_healthy,
        f"expected False, then True within 40 s; {outcome}; the node's log:"
        f" {cluster.get_log_tail(name, 1)}",
    )
    assert Volume().read_range(0, PAGE_SIZE) == ("ok", make_page("committed"))


DRILL_FLAGS = ("--controllers", "1", "--lease-duration", "2s")


def start_cluster_without_chunkservers():
    """Another cluster's backup is refused until the controller has noticed their end."""
    cluster = start_cluster(*DRILL_FLAGS)
    cluster.kill_nodes(CHUNKSERVERS)
    assert poll_until(
        lambda: all(node["state"] == "down" for node in cluster.get_node_states().values()))
    return cluster


def make_test_cluster_disk(backup_path, output_directory):
    test_cluster = start_cluster_without_chunkservers()
    if not IS_CONTROL:
        restore_metadata(test_cluster, backup_path)
    for index in (1, 2, 3):
        test_cluster.add_chunkserver(f"rack-{index}")
    assert poll_until(
        lambda: test_cluster.query_json("status").get("live_rack_count") == 3
    ), test_cluster.get_status_text()
    write_and_close({0: "drill"}, test_cluster.create_volume("drill"))
    test_cluster.stop_node("chunkserver-4")
    run_program(
        "cp", "-a", "--sparse=always", test_cluster.get_data_directory("chunkserver-4"),
        output_directory,
    )
    test_cluster.stop()


def test_disk_from_restore_drill_freezes_cluster():
    """K125: a backup is restored into a test cluster, and a disk of that cluster later starts in
    the original one. Control: the test cluster had no restore."""
    cluster = start_cluster(*DRILL_FLAGS)
    cluster.create_volume()
    writer = Volume(is_writer=True, timeout_s=20)
    write_pages(writer, {0: "before"})
    cluster.configure_chunkserver("chunkserver-4", "rack-1", "127.0.0.1:7001")
    make_test_cluster_disk(back_up_metadata(cluster), cluster.directory / "chunkserver-4" / "data")
    cluster.select_config()
    cluster.start_child_node("chunkserver-4")
    time.sleep(3)
    log_step(cluster.get_log_tail("chunkserver-4", 1))
    cluster.kill_node("chunkserver-4")
    cluster.stop_node("controller-1")
    cluster.try_start_node("controller-1")
    time.sleep(3)
    status = writer.write_range(0, make_page("after"))
    outcome = (
        f"a write gave {status[:7]}, and the status has {cluster.get_status_field('reasons')[:1]}"
    )
    check_outcome(
        status == "ok", f"expected the disk to be refused and the write to succeed; {outcome}"
    )


def check_new_disk(cluster):
    cluster.stop_node("chunkserver-1")
    cluster.wipe_node("chunkserver-1")
    cluster.start_child_node("chunkserver-1")
    time.sleep(6)
    writer, error = try_open_writer()
    summary = (
        f"expected the open of volume db to succeed; got {error}; {cluster.get_status_text()[:140]}"
    )
    check_outcome(writer, summary)


@pytest.mark.parametrize("variant", ["revocation", "new-disk"])
def test_controller_with_wrong_prefix_captures_requests(variant):
    """K131: the first controller of the address list has a wrong `etcd.prefix`. A credential is
    then revoked, or a chunkserver starts on a new disk. Control: the right prefix."""
    controller = "controller-1"
    cluster = start_cluster()
    cluster.create_volume()
    bundle = cluster.root / "writer"
    cluster.run(
        "credentials", "issue", "--dir", cluster.directory / "credentials", "--role", "writer",
        "--volume", "db", "--output", bundle,
    )
    addresses = re.search(r"controllers = \[.*?\]", cluster.config.read_text(), re.S)[0]
    writer_config = bundle / "client.toml"
    writer_config.write_text(
        f'{addresses}\npolling = false\ntls.authority = "authority.pem"\ntls.certificate ='
        ' "credential.pem"\n'
    )
    config_path = cluster.directory / controller / "config.toml"
    correct_config = config_path.read_text()
    cluster.stop_node(controller)
    if not IS_CONTROL:
        cluster.set_node_option(controller, "etcd.prefix", "/other/")
    cluster.start_child_node(controller)
    time.sleep(5)
    if variant == "new-disk":
        check_new_disk(cluster)
        return
    revocation = cluster.run("credentials", "revoke", bundle, check=False)
    status = cluster.get_status_text()[:80]
    cluster.stop_node(controller)
    config_path.write_text(correct_config)
    cluster.start_child_node(controller)
    time.sleep(6)
    try:
        write_status = Volume(is_writer=True, config=writer_config).write_range(0, b"data")
    except OpenError as error:
        write_status = str(error)[:100]
    summary = (
        f"expected a refused write after {get_output(revocation)!r}; got {write_status}; the status"
        f" was {status}"
    )
    check_outcome(revocation.returncode != 0 or write_status != "ok", summary)


def make_disk_with_deletion(backup_path, output_directory):
    test_cluster = start_cluster_without_chunkservers()
    restore_metadata(test_cluster, backup_path)
    name = test_cluster.add_chunkserver("rack-1")
    if not IS_CONTROL:
        test_cluster.run("volume", "delete", "db", "--force")
    time.sleep(3)
    test_cluster.stop_node(name)
    run_program(
        "cp", "-a", "--sparse=always", test_cluster.get_data_directory(name), output_directory
    )
    test_cluster.stop()


def read_first_block():
    try:
        status, data = Volume(timeout_s=10).read_range(0, PAGE_SIZE)
    except OpenError as error:
        return str(error)[:60]
    return describe_page(data) if status == "ok" else status[:7]


def test_drill_disk_marks_live_volume_deleted():
    """K141: a backup is restored into a test cluster, where its volume is deleted. A disk of that
    cluster starts in the original one after a restore. Control: no deletion."""
    cluster = start_cluster(*DRILL_FLAGS)
    name = "chunkserver-4"
    cluster.create_volume()
    write_and_close({0: "live"})
    backup_path = back_up_metadata(cluster)
    cluster.configure_chunkserver(name, "rack-1", "127.0.0.1:7001")
    make_disk_with_deletion(backup_path, cluster.get_data_directory(name))
    cluster.select_config()
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.start_child_node(name)
    first_read = read_first_block()
    cluster.kill_node(name)
    cluster.stop_node("controller-1")
    cluster.try_start_node("controller-1")
    restore_metadata(cluster, backup_path, "--overwrite")
    cluster.run("node", "remove", name, "--no-wait", check=False)
    second_read = read_first_block()
    outcome = (
        f"expected 'live' twice; got {first_read}, and {second_read} after a second restore;"
        f" {cluster.get_status_field('reasons')[-1:]}"
    )
    check_outcome(first_read == second_read == "'live'", outcome)


@pytest.mark.parametrize("variant", ["pinned", "unpinned"])
def test_new_client_uses_only_answering_cluster(variant):
    """K162: a client's configuration also lists the controller of another plaintext cluster, and
    its own controller is down. Control: the configuration does not list the other one."""
    own, other = (start_cluster("--plaintext", "--log-size", "16MiB", *DRILL_FLAGS)
                  for _ in range(2))
    for cluster, text in ((other, "other"), (own, "own")):
        cluster.select_config()
        write_and_close({0: text}, cluster.create_volume())
    if variant == "unpinned":
        own.config.write_text(re.sub(r"(?m)^cluster_id = .*", "", own.config.read_text()))
    if not IS_CONTROL:
        address = other.get_node("controller-1").address
        own.config.write_text(
            own.config.read_text().replace("controllers = [", f'controllers = ["{address}", '))
    own.kill_node("controller-1")
    result = read_first_block()
    check_outcome(result != "'other'", f"expected an error; got {result}")
    created = own.run("volume", "create", "new", "--size", "10GiB", check=False)
    check_outcome(created.returncode != 0, "a command created a volume in the other cluster")
