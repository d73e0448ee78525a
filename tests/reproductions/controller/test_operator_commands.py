"""Deletion, resizing, drains and forced recovery."""

import json
import os
import signal
import time

import pytest

from harness.command import CLEAT
from testbed.client import (
    OpenError, Volume, describe_page, make_page, try_open_writer, write_and_close, write_pages)
from testbed.cluster import CHUNKSERVERS, get_group_id, start_cluster
from testbed.conditions import wait_for_idle_disks, wait_until_ready
from testbed.disks import roll_back_disk, save_disk
from testbed.loads import start_verified_load
from testbed.metadata import back_up_metadata, replace_etcd, restore_metadata
from testbed.nbd_client import connect_nbd, start_nbd_server
from testbed.network import Network, add_packet_filter, become_client, match_ports
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output, pause_processes, signal_processes, start_thread
from testbed.proxy import TcpProxy
from testbed.timing import poll_until
from testbed.units import CHUNK_SIZE, GIB, KIB, MIB, PAGE_SIZE


def test_delete_of_open_volume_after_etcd_outage():
    """K6: `volume delete` without --force runs as etcd returns after 35 s, while the writer runs.
    Control: after 5 s."""
    cluster = start_cluster()
    cluster.create_volume()
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "committed"})
    assert (
        cluster.run("volume", "delete", "db", check=False).returncode == 1
    ), "an open volume was deleted before the outage"
    members = cluster.list_names("etcd")[:2]
    cluster.kill_nodes(members)
    time.sleep(5 if IS_CONTROL else 35)
    starter = start_thread(cluster.try_start_nodes, members)
    deletion = cluster.run("volume", "delete", "db", check=False)
    starter.join()
    time.sleep(2)
    status, data = writer.read_range(0, PAGE_SIZE)
    outcome = (
        f"`volume delete` exited with {deletion.returncode} ({get_output(deletion)[:70]}); the open"
        f" handle's read gave: {status}"
    )
    check_outcome(
        deletion.returncode == 1 and data == make_page("committed"),
        f"expected a refusal, as the volume is open; {outcome}",
    )


@pytest.mark.parametrize("variant", ["paused", "cut-off"])
def test_delete_destroys_volume_of_paused_client(variant):
    """K6: `volume delete` without --force runs after the writer was paused, or cut off from the
    controllers, for 32 s. Control: no fault."""
    cluster = start_cluster()
    cluster.create_volume()
    uri, server = start_nbd_server(cluster)
    handle = connect_nbd(uri)
    handle.pwrite(b"data", 0)
    if not IS_CONTROL and variant == "cut-off":
        add_packet_filter(
            "cut", f"meta skgid {get_group_id('nbd')} {match_ports(cluster, 'controller')}"
        )
    elif not IS_CONTROL:
        server.send_signal(signal.SIGSTOP)
    for _ in range(64):
        time.sleep(0.5)
        if variant == "cut-off":
            handle.pwrite(b"data", 0)
    deletion = cluster.run("volume", "delete", "db", check=False)
    server.send_signal(signal.SIGCONT)
    summary = (
        "expected a refusal because the volume is in use; `volume delete` exited with"
        f" {deletion.returncode}: {(deletion.stdout + deletion.stderr)[:80]}"
    )
    check_outcome(deletion.returncode != 0, summary)


def test_forced_recovery_prefers_partial_replica():
    """K12: one member is partial, one is wiped, and one is one boot out of date but has all the
    data. Control: the lagging member never becomes partial."""
    step_size, step_count = 4 * MIB, 40
    cluster = start_cluster()
    cluster.create_volume()
    cluster.wait_until_healthy()
    rolled_back = cluster.get_primary()
    lagging, wiped = cluster.get_backups()
    cluster.kill_node(lagging)
    writer = Volume(is_writer=True)
    for index in range(step_count):
        writer.write_checked(index * step_size, bytes([index + 1]) * step_size)
    wait_for_idle_disks(cluster)
    cluster.kill_node(rolled_back)
    if not IS_CONTROL:
        cluster.set_node_option(lagging, "injection.disk_latency", "100ms")
        cluster.try_start_node(lagging)
        write_pages(writer, {GIB: "above-floor"})
    cluster.kill_nodes([wiped, lagging])
    writer.close_volume()
    cluster.set_node_option(lagging, "injection.disk_latency", "0ms")
    copy_path = save_disk(cluster, rolled_back)
    cluster.kill_node(rolled_back)
    cluster.replace_disk(wiped)
    roll_back_disk(cluster, rolled_back, copy_path)
    cluster.try_start_nodes([lagging, wiped, rolled_back])
    wait_until_ready(cluster, rolled_back)  # Another thread admits its directory.
    recovery = cluster.run(
        "volume", "force-recover", "db", "--accept-data-loss", "--json", check=False
    )
    if recovery.returncode == 1 and "--discard-replicas-on" in recovery.stderr:
        log_step(f"the recovery was refused: {recovery.stderr[:150]}")
        return
    assert recovery.returncode == 0, recovery.stderr
    source = json.loads(recovery.stdout)["chunks"][0]["source"]
    cluster.wait_until_healthy()
    reader = Volume()
    lost_count = sum(
        reader.read_range(index * step_size, step_size) != ("ok", bytes([index + 1]) * step_size)
        for index in range(step_count)
    )
    outcome = (
        f"the source was the {'lagging' if source == lagging else 'complete'} replica, and"
        f" {lost_count} of {step_count} writes that a running node held are lost"
    )
    check_outcome(
        lost_count == 0, f"expected a refusal, or the complete replica as the source; {outcome}"
    )


def test_failed_forced_recovery_changes_chunks():
    """K57: `force-recover` fails for a later chunk, whose survivor is stopped. Chunk 0 must be
    unchanged when its real disks return. Control: the command lacks --accept-data-loss."""
    cluster = start_cluster(
        "--chunkservers", "4", "--controllers", "1", "--lease-duration", "5s", "--balance-interval",
        "1h",
    )
    cluster.create_volume("db", "20GiB")
    write_and_close({0: "old", CHUNK_SIZE: "old"})
    cluster.wait_until_healthy()
    first_members, second_members = (set(chunk["replicas"]) for chunk in cluster.list_chunks())
    shared_names, (first_survivor,), (second_survivor,) = (
        sorted(first_members & second_members), first_members - second_members,
        second_members - first_members,
    )
    cluster.kill_node(first_survivor)
    write_and_close({0: "new"})
    cluster.kill_nodes([*shared_names, second_survivor])
    for name in shared_names:
        cluster.get_data_directory(name).rename(cluster.directory / name / "real")
        cluster.allow_new_disk(name)
    cluster.try_start_nodes([first_survivor, *shared_names])
    time.sleep(6)
    result = cluster.run(
        "volume", "force-recover", "db", *([] if IS_CONTROL else ["--accept-data-loss"]),
        check=False,
    )
    assert result.returncode == 1, get_output(result)
    time.sleep(3)

    cluster.kill_nodes(shared_names)
    for name in shared_names:
        roll_back_disk(cluster, name, cluster.directory / name / "real")
    cluster.try_start_nodes([*shared_names, second_survivor])
    is_healthy = poll_until(cluster.is_healthy, 20)
    outcome = (
        "expected a healthy cluster and 'new' in chunk 0 after the failure"
        f" {get_output(result)[-90:]!r}; healthy is {is_healthy}"
    )
    if not is_healthy:
        outcome += f" ({cluster.get_status_field('reasons')[0][:60]})"
        result = cluster.run("volume", "force-recover", "db", "--accept-data-loss", check=False)
        outcome += f", a second force-recover exits with {result.returncode}"
        log_step(get_output(result))
    status, data = Volume(timeout_s=10).read_range(0, PAGE_SIZE)
    outcome += f", and the read gives {describe_page(data) if status == 'ok' else status[:40]}"
    check_outcome(is_healthy and data == make_page("new"), outcome)


def get_disk_states(cluster):
    return {
        name: (node["state"], int(node["replica_count"]))
        for name, node in cluster.get_node_states().items()
        if name.startswith(CHUNKSERVERS[0])
    }


@pytest.mark.parametrize("variant", ["drain", "remove"])
def test_refused_drain_changes_first_disks(variant):
    """K57: --all-disks is refused for the only chunkserver of a rack, which has two disks. Control:
    it has one."""
    cluster = start_cluster(
        "--controllers", "1", "--disks", "1" if IS_CONTROL else "2", "--balance-interval", "1h"
    )
    cluster.create_volume("db", "40GiB")
    cluster.wait_until_healthy()
    states_before = get_disk_states(cluster)
    result = cluster.run("node", variant, CHUNKSERVERS[0], "--all-disks", check=False)
    assert result.returncode == 1, get_output(result)
    time.sleep(8)
    states_after = get_disk_states(cluster)
    outcome = (
        f"expected {states_before} after the refusal {get_output(result)!r}; got {states_after}"
    )
    check_outcome(states_after == states_before, outcome)


def test_forced_recovery_does_not_fence_writer():
    """K60: a forced recovery loses a write of one chunk, and the old writer then writes to another.
    Control: to the recovered chunk."""
    cluster = start_cluster("--chunkservers", "6")
    cluster.create_volume("db", "20GiB")
    writer = Volume(is_writer=True, timeout_s=5)
    survivor, *lost_names = cluster.list_chunks()[1]["replicas"]
    assert not set(lost_names) & set(
        cluster.list_chunks()[0]["replicas"]
    ), "the chunks share a node"
    cluster.kill_node(survivor)
    write_pages(writer, {0: "log", CHUNK_SIZE: "page"})
    cluster.kill_nodes(lost_names)
    for name in lost_names:
        cluster.replace_disk(name)
    cluster.try_start_nodes([survivor, *lost_names])
    cluster.run("volume", "force-recover", "db", "--accept-data-loss")
    cluster.wait_until_healthy()
    time.sleep(12)
    status = writer.write_range(CHUNK_SIZE if IS_CONTROL else 0, make_page("later"))
    outcome = f"12 s after the recovery, the old writer's write gave {status[:40]}"
    check_outcome(status.startswith("fenced"), f"expected fenced; {outcome}")


def test_resize_fences_only_writer():
    """K61: a second writer's open times out while the controllers are paused. The volume grows, and
    the first writer uses the new chunk. Control: no second open."""
    cluster = start_cluster()
    cluster.create_volume()
    writer, standby = Volume(is_writer=True), Volume()
    pids = [node.pid for node in cluster.list_nodes("controller")]
    pause_processes(pids)
    if IS_CONTROL:
        time.sleep(1)
    else:
        try:
            Volume(is_writer=True, client=standby.client, open_timeout_s=1)
            raise RuntimeError("the second open succeeded")
        except OpenError as error:
            log_step(error)
    signal_processes(pids, signal.SIGCONT)
    time.sleep(3)
    standby.close_volume()
    before = writer.write_range(0, b"data")
    if before != "ok":
        log_step(f"the failed open fenced the writer at once: {before}")
        return
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    statuses = [writer.write_range(CHUNK_SIZE, b"data"), writer.write_range(0, b"data")]
    summary = (
        "expected the only writer to continue after the resize; its writes to the new and the old"
        f" chunk gave {statuses}"
    )
    check_outcome(statuses == ["ok", "ok"], summary)


def test_resize_onto_unreachable_nodes():
    """K85: two new chunkservers reach the controllers, but a firewall closes their ports. A volume
    then grows. Control: the ports are open."""
    cluster = start_cluster()
    load = start_verified_load(cluster, 6, interval_s=0.01)
    if not IS_CONTROL:
        add_packet_filter("firewall", "tcp sport { 7001, 7002 }", "tcp dport { 7001, 7002 }")
    for index in (1, 2):
        cluster.configure_chunkserver(
            f"chunkserver-new{index}", f"rack-{index}", f"127.0.0.1:700{index}"
        )
        cluster.start_child_node(f"chunkserver-new{index}")
    time.sleep(20)
    log_step(cluster.get_status_text())
    cluster.run("volume", "resize", "db", "--size", "120GiB", check=False)
    time.sleep(20)
    load.stop_load()
    writer, status = try_open_writer()
    check_outcome(writer, f"expected the writer to reopen the volume, got {status}")


def test_drain_cancel_is_undone():
    """K103: `node drain --cancel` runs while `node drain` still prints its progress. Control: that
    had --no-wait."""
    cluster = start_cluster("--chunkservers", "4", "--racks", "4", "--copy-rate", "8MiB")
    cluster.create_volume()
    writer = Volume(is_writer=True)
    for index in range(24):
        writer.write_checked(index * 8 * MIB, os.urandom(8 * MIB))
    name = cluster.list_chunks()[0]["replicas"][0]
    cluster.spawn_process(CLEAT, "node", "drain", name, *(["--no-wait"] if IS_CONTROL else []))
    assert poll_until(lambda: cluster.get_node_states()[name]["state"] == "draining")
    cancellation = cluster.run("node", "drain", name, "--cancel")
    time.sleep(3)
    state = cluster.get_node_states()[name]["state"]
    outcome = f"--cancel printed '{get_output(cancellation)}', and 3 s later the state is {state}"
    check_outcome(state == "up", f"expected the state up; {outcome}")


def test_inspect_hides_missing_image():
    """K120: `inspect --export` runs on a directory that lacks one image. Control: the image is
    truncated."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume(size="20GiB")
    writer = Volume(is_writer=True)
    for index in range(96):
        writer.write_checked(index % 2 * CHUNK_SIZE + index // 2 % 4 * MIB, os.urandom(MIB))
    cluster.wait_until_healthy()
    cluster.stop_node("chunkserver-1")
    data_directory = cluster.directory / "chunkserver-1" / "data"
    image_path = next(data_directory.glob("*-chunk-*.1-*.image"))
    if IS_CONTROL:
        os.truncate(image_path, 4 * KIB)
    else:
        image_path.unlink()
    result = cluster.run(
        "inspect", data_directory, "--export", cluster.root / "export", "--range", "0+4MiB",
        "--json", check=False,
    )
    errors = json.loads(result.stdout)["errors"]
    outcome = (
        f"exit status {result.returncode}, errors {errors}, stderr {result.stderr[:80]!r}, exported"
        f" {os.listdir(cluster.root / 'export')}"
    )
    check_outcome(
        result.returncode == 1 and errors,
        f"expected exit status 1 and an error for chunk 1; {outcome}",
    )


def test_mkfs_times_out_under_volume_limit():
    """K121: `mkfs` runs on 4,096 chunks under a limit of 100 IOPS. Control: no limit."""
    cluster = start_cluster("--controllers", "1")
    cluster.run("volume", "create", "db", "--size", "40TiB", "--iops", 0 if IS_CONTROL else 100)
    cluster.wait_until_healthy()
    results = [cluster.run("mkfs", "db", *flags, check=False) for flags in ([], ["--force"])]
    outcome = "; ".join(
        f"exit status {result.returncode}: {get_output(result)[:120]}" for result in results
    )
    check_outcome(
        not any(result.returncode for result in results),
        f"expected mkfs and mkfs --force to succeed; {outcome}",
    )


@pytest.mark.parametrize("variant", ["erased", "flapping", "restore"])
def test_removed_disk_rejoins_without_restart(variant):
    """K126: after `node remove`, the disks are erased, become accessible again, or reappear in
    restored metadata, while their daemons run. Control: none of these."""
    is_flapping, has_restore = variant == "flapping", variant == "restore"
    cluster = start_cluster("--controllers", "1", "--disks", "2", "--lease-duration", "3s")
    names = cluster.list_names("chunkserver")
    directories = [cluster.directory / name / "data-1" for name in names]
    cluster.create_volume("existing", "40GiB")
    backup_path = back_up_metadata(cluster)
    for name, directory in zip(names, directories):
        if is_flapping:
            cluster.stop_node(name)
            directory.rename(directory.with_name("unmounted"))
            cluster.try_start_node(name)
        cluster.run("node", "remove", f"{name}/1")
        cluster.wait_until_healthy()
    initial_pids = [cluster.get_pid(name) for name in names]
    if has_restore and not IS_CONTROL:
        restore_metadata(cluster, backup_path, "--overwrite")
    elif not IS_CONTROL:
        for directory in directories:
            if is_flapping:
                directory.with_name("unmounted").rename(directory)
            else:
                for path in directory.iterdir():
                    path.unlink()
    poll_until(
        lambda: [node["state"] for node in cluster.get_node_states().values()].count("up") == 6, 35,
        0.5,
    )
    cluster.wait_until_healthy()
    assert initial_pids == [
        cluster.get_pid(name) for name in names
    ], "a chunkserver process has restarted"
    cluster.create_volume()
    write_and_close({0: "acknowledged"})
    replicas = cluster.list_chunks()[0]["replicas"]
    for name in names:
        cluster.stop_node(name)
        cluster.set_node_option(name, "data_directories", ["data", ""])
        cluster.try_start_node(name)
    status, data = Volume(timeout_s=20).read_range(0, PAGE_SIZE)
    outcome = (
        f"the new chunk was placed on {replicas}, and its read gave {status[:7]} and"
        f" {describe_page(data)}"
    )
    check_outcome(
        data == make_page("acknowledged") and not any("/" in name for name in replicas),
        f"expected no replica on a removed disk; {outcome}",
    )


def test_delete_destroys_volume_opened_after_backup():
    """K132: a writer opens after the backup, continues after the restore, and is paused for 32 s.
    `volume delete` then runs without --force. Control: it opens after the restore."""
    cluster = start_cluster()
    cluster.create_volume()
    backup_path = back_up_metadata(cluster)
    uri, server = (None, None) if IS_CONTROL else start_nbd_server(cluster)
    replace_etcd(cluster)
    restore_metadata(cluster, backup_path)
    cluster.wait_until_healthy()
    if IS_CONTROL:
        uri, server = start_nbd_server(cluster)
    time.sleep(15)
    connect_nbd(uri).pwrite(b"data", 0)
    server.send_signal(signal.SIGSTOP)
    time.sleep(32)
    deletion = cluster.run("volume", "delete", "db", check=False)
    check_outcome(
        deletion.returncode != 0,
        f"expected a refusal because the volume is open; got: {get_output(deletion)[:80]}",
    )


@pytest.mark.parametrize("variant", ["bench", "leader-change"])
def test_closed_writer_blocks_deletion(variant):
    """K135: `cleat bench` ends, or a writer closes during a change of leader, 35 s before `volume
    delete`. Control: a writer closes with no fault."""
    cluster = start_cluster()
    cluster.create_volume()
    if IS_CONTROL:
        write_and_close({0: "data"})
    elif variant == "leader-change":
        writer = Volume(is_writer=True)
        cluster.kill_nodes([cluster.get_leader()])
        writer.close_volume()
    else:
        cluster.run(
            "bench", "db", "--duration", "1s", "--warmup", "0s", "--rate", "200", "--working-set",
            "8MiB", "--spin", "0s",
        )
    time.sleep(35)
    deletion = cluster.run("volume", "delete", "db", check=False)
    outcome = (
        f"expected the deletion of a volume without users; it exited with {deletion.returncode}:"
        f" {get_output(deletion)[:120]}"
    )
    check_outcome(deletion.returncode == 0, outcome)


def test_resize_unfences_writer_after_forced_recovery():
    """K136: a forced recovery fences an idle writer, which then writes to a chunk that a later
    resize adds. Control: the resize comes first."""
    cluster = start_cluster("--chunkservers", "6")
    cluster.create_volume("db", "20GiB")
    writer = Volume(is_writer=True, timeout_s=10)
    if IS_CONTROL:
        cluster.run("volume", "resize", "db", "--size", "30GiB")
    survivor, *lost_names = cluster.list_chunks()[1]["replicas"]
    write_pages(writer, {0: "log", CHUNK_SIZE: "page"})
    cluster.wait_until_healthy()
    cluster.kill_nodes(lost_names)
    for name in lost_names:
        cluster.replace_disk(name)
    cluster.try_start_nodes(lost_names)
    cluster.run("volume", "force-recover", "db", "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.run("volume", "resize", "db", "--size", "30GiB")
    status = writer.write_range(2 * CHUNK_SIZE, make_page("later"))
    outcome = f"expected fenced; the old writer's write to chunk 2 gave {status[:40]}"
    check_outcome(status.startswith("fenced"), outcome)


def test_voided_fence_fences_only_writer():
    """K159: a second writer's open fails with its fence logged on an isolated primary alone, and
    the volume grows. Control: the partition ends first."""
    cluster = start_cluster("--controllers", "1")
    network = Network(cluster)
    cluster.create_volume()
    cluster.wait_until_healthy()
    primary, backups = cluster.get_primary(), cluster.get_backups()
    become_client("writer")
    writer = Volume(is_writer=True)
    writer.write_checked(0, b"data")
    become_client("reader")
    standby = Volume()
    standby.read_range(0, 4)
    for name in (primary, "reader"):
        network.cut_links(name, backups)
    try:
        Volume(is_writer=True, client=standby.client, open_timeout_s=2)
        raise RuntimeError("the second open succeeded")
    except OpenError as error:
        log_step(error)
    standby.close_volume()
    become_client("writer")
    status = writer.write_range(0, b"data")
    assert status == "ok", f"the write before the resize gave {status}"
    if IS_CONTROL:
        network.restore_links()
        cluster.wait_until_healthy()
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    network.restore_links()
    cluster.wait_until_healthy()
    statuses = [writer.write_range(offset, b"data") for offset in (0, CHUNK_SIZE, 0)]
    summary = (
        "expected the only writer to continue after the resize; its writes to the old, new and old"
        f" chunk gave {statuses}"
    )
    check_outcome(statuses == ["ok"] * 3, summary)


def test_slow_links_count_as_unreachable():
    """K85: a volume grows in a healthy cluster whose nodes have a round trip of 300 ms. Control:
    180 ms."""
    cluster = start_cluster("--log-size", "16MiB", "--network-threads", "0")
    for name in CHUNKSERVERS:
        proxy = TcpProxy(cluster.get_port(name))
        proxy.delay_s = 0.09 if IS_CONTROL else 0.15
        cluster.stop_node(name)
        cluster.set_node_option(name, "advertise", proxy.address)
        cluster.start_child_node(name)
    time.sleep(5)
    cluster.create_volume()
    write_and_close({0: "data"})
    cluster.wait_until_healthy()
    time.sleep(5)
    result = cluster.run("volume", "resize", "db", "--size", "20GiB", check=False)
    check_outcome(result.returncode == 0, f"expected the resize to succeed; got {result.stderr}")


@pytest.mark.parametrize("variant", ["leader", "nodes"])
def test_unreachable_nodes_vouch_for_each_other(variant):
    """K85: a firewall closes the ports of two new chunkservers to all but each other. The leader
    or the two nodes restart, and a volume then grows. Control: no restart."""
    cluster = start_cluster("--log-size", "16MiB", "--network-threads", "0")
    cluster.create_volume(size="60GiB")
    write_and_close({0: "data"})
    names = ["chunkserver-new1", "chunkserver-new2"]
    group_ids = ", ".join(str(get_group_id(name)) for name in names)
    add_packet_filter("firewall", f"meta skgid != {{ {group_ids} }} tcp dport {{ 7001, 7002 }}")
    for index, name in enumerate(names, 1):
        cluster.configure_chunkserver(name, f"rack-{index}", f"127.0.0.1:700{index}")
        cluster.start_child_node(name)
    time.sleep(20)  # The balancer gives them learners.
    restarted_names = [] if IS_CONTROL else [cluster.get_leader()] if variant == "leader" else names
    cluster.stop_nodes(restarted_names)
    for name in restarted_names:
        cluster.start_child_node(name)
    time.sleep(8)
    log_step(cluster.get_status_text())
    cluster.run("volume", "resize", "db", "--size", "120GiB", check=False)
    writer, status = try_open_writer()
    check_outcome(writer, f"expected the writer to reopen the volume, got {status}")
