"""Exhausted resources of etcd and of chunkservers are named, and are ended or routed around."""

import base64
import json
import os
import resource
import time

import pytest

from harness.command import run_program, wait_until
from harness.prometheus import get_page, get_samples
from harness.stored_cluster import call_etcd, encode_key

QUOTA_BYTES = 8 << 20
FILLER = base64.b64encode(b"x" * 250_000).decode()


def wait_for_message(cluster, fragment):
    def get_matching_status():
        status = json.loads(cluster.run("status", "--json", "--timeout=1s", check=False).stdout)
        messages = status["reasons"] + status.get("warnings", [])
        return any(fragment in message for message in messages) and status

    return wait_until(get_matching_status, f"'{fragment}' in the status")


def collect_controller_samples(cluster):
    return {name: value for node in cluster.list_nodes("controller")
            for name, value in get_samples(node.metrics_address).items()}


def try_put(cluster, key):
    request = json.dumps({"key": encode_key(key), "value": FILLER})
    return get_page(cluster.get_node("etcd-1").address, "/v3/kv/put", "POST", request)[1]


@pytest.fixture
def small_quota_cluster(start_cluster):
    cluster = start_cluster("--plaintext")
    for node in cluster.list_nodes("etcd"):
        cluster.kill_node(node.name)
        with node.config.open("a") as config:
            config.write(f"quota-backend-bytes: {QUOTA_BYTES}\n")
        cluster.start_node(node.name)
    wait_until(lambda: collect_controller_samples(cluster)["cleat_etcd_quota_bytes"] == QUOTA_BYTES,
               "the quota in the metrics")
    return cluster


def test_etcd_alarm_is_named_and_ends_once_keys_are_deleted(small_quota_cluster):
    cluster = small_quota_cluster
    volume = cluster.create_volume("data")
    primary = cluster.get_primary(volume)
    leader = cluster.get_report("status")["controller_leader"]

    def fill_until_alarm_is_reported():
        try_put(cluster, f"/filler/{time.monotonic()}")
        reasons = cluster.get_report("status")["reasons"]
        return (any("etcd has a NOSPACE alarm" in reason for reason in reasons)
                and collect_controller_samples(cluster)["cleat_etcd_alarm"])

    wait_until(fill_until_alarm_is_reported, "the alarm in the status and in the metrics")
    # No controller can be elected until the alarm ends.
    cluster.kill_node(leader)
    cluster.kill_node(primary)
    call_etcd(cluster, "deleterange",
              {"key": encode_key("/filler/"), "range_end": encode_key("/filler0")})
    wait_for_message(cluster, "etcd was out of space")
    wait_until(lambda: cluster.get_primary(volume) != primary, "a failover")


def test_etcd_history_is_reclaimed_before_the_quota(small_quota_cluster):
    cluster = small_quota_cluster

    def get_size_bytes():
        page = get_page(cluster.get_node("etcd-1").address, "/v3/maintenance/status", "POST", "{}")
        return int(json.loads(page[1])["dbSize"])

    def append_history():
        try_put(cluster, "/filler")
        time.sleep(0.1)  # etcd updates the size when it commits a batch.
        return get_size_bytes() >= 0.8 * QUOTA_BYTES

    wait_until(append_history, "etcd to approach its quota")
    wait_until(lambda: get_size_bytes() < QUOTA_BYTES / 2, "etcd's database to shrink")


def check_node_is_avoided(cluster, name, resource_name):
    wait_for_message(cluster, f"node {name} cannot create files for lack of {resource_name}")
    assert any(sample.startswith("cleat_node_resource_exhausted") and resource_name in sample
               for sample in collect_controller_samples(cluster))
    volume = cluster.create_volume(resource_name.replace(" ", "-"), "40GiB")
    assert not any(name in chunk["replicas"] for chunk in cluster.list_chunks(volume))


def wait_until_all_racks_are_usable(cluster):
    wait_until(lambda: cluster.get_report("status")["live_rack_count"] == 4, "four usable racks")


def test_node_at_a_process_limit_gets_no_chunks(start_cluster):
    cluster = start_cluster("--plaintext", "--chunkservers", "4", "--racks", "4")
    node = cluster.get_node("chunkserver-1")
    for limit, value, resource_name in ((resource.RLIMIT_NOFILE, 3, "file descriptors"),
                                        (resource.RLIMIT_FSIZE, 1 << 30, "file size allowance")):
        original = resource.prlimit(node.pid, limit)
        resource.prlimit(node.pid, limit, (value, original[1]))
        check_node_is_avoided(cluster, node.name, resource_name)
        resource.prlimit(node.pid, limit, original)
        wait_until_all_racks_are_usable(cluster)


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs loop devices")
def test_node_without_inodes_gets_no_chunks(start_cluster, directory):
    cluster = start_cluster("--plaintext", "--chunkservers", "4", "--racks", "4",
                            "--log-size", "16MiB")
    node = cluster.get_node("chunkserver-1")
    cluster.kill_node(node.name)
    run_program("mkfs.ext4", "-q", "-b", 4096, "-N", 32, directory / "image", "120M")
    run_program("mount", "-o", "loop", directory / "image", node.data_directory)
    try:
        (node.data_directory / "lost+found").rmdir()
        cluster.allow_new_disk(node.name)
        cluster.start_node_and_wait_until_healthy(node.name)

        def consume_inode():
            try:
                (node.data_directory / f"filler-{time.monotonic()}").touch()
            except OSError:
                return cluster.get_report("status")["live_rack_count"] == 3
            return False

        wait_until(consume_inode, "the node to run out of inodes")
        check_node_is_avoided(cluster, node.name, "inodes")
        for path in node.data_directory.glob("filler-*"):
            path.unlink()
        wait_until_all_racks_are_usable(cluster)
    finally:
        run_program("umount", "--lazy", node.data_directory)
