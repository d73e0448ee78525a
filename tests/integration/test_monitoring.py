"""The daemons' HTTP endpoints, the alert rules, the dashboard and `cleat top`."""

import json
import re
import signal
import socket
import subprocess

import nbd
import pytest

from harness.background_load import run_background_load
from harness.command import REPOSITORY, get_error, run_program, wait_until
from harness.mount import CAN_MOUNT, mount_volume
from harness.nbd_server import serve_nbd
from harness.prometheus import (MONITORING_DIRECTORY, find_free_address, get_page, get_samples,
                                run_prometheus)
from harness.volume_data import KIB, MIB


def list_metrics_addresses(cluster, role=None):
    return [node.metrics_address for node in cluster.list_nodes(role) if node.role != "etcd"]


def sum_samples(cluster, series):
    return sum(get_samples(address)[series]
               for address in list_metrics_addresses(cluster, "chunkserver"))


def list_dashboard_queries():
    dashboard = json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())
    return [target["expr"].replace("$__rate_interval", "1m").replace("$instance", ".*")
            for panel in dashboard["panels"] for target in panel["targets"]]


def test_every_alert_rule_passes_its_promtool_test():
    run_program("promtool", "test", "rules", MONITORING_DIRECTORY / "alerts_test.yml")
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text()
    tests = (MONITORING_DIRECTORY / "alerts_test.yml").read_text()
    assert set(re.findall(r"alert: (\w+)", rules)) == set(re.findall(r"alertname: (\w+)", tests))


def test_exposition_is_valid_and_has_every_documented_and_alerted_metric(shared_cluster,
                                                                         volume_name):
    shared_cluster.create_volume(volume_name)  # Some metrics have a series for each volume.
    exported = set()
    for address in list_metrics_addresses(shared_cluster):
        text = get_page(address, "/metrics")[1]
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        exported |= set(re.findall(r"# TYPE (\w+)", text))
    metrics_page = REPOSITORY / "docs/reference/metrics.md"
    manual = metrics_page.read_text().split("## Metrics of a volume")[0]
    assert set(re.findall(r"`(cleat_\w+)", manual)) == exported
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text().replace("_bucket", "")
    assert set(re.findall(r"cleat_\w+", rules)) <= exported


@pytest.mark.sanitizers
def test_counts_match_the_requests(cluster):
    with serve_nbd(cluster.config, cluster.create_volume("v")) as server:
        handle = server.connect()
        for index in range(20):
            handle.pwrite(bytes(16 * KIB), index * MIB)
        for index in range(3):
            handle.pwrite(bytes(MIB), index * MIB)
        for index in range(7):
            handle.pread(4 * KIB, index * MIB)
    assert sum_samples(cluster, "cleat_written_bytes_total") == 20 * 16 * KIB + 3 * MIB
    # A client repeats a request whose response is late, and its fence is a small write.
    for request_type, count in (("small_write", 21), ("bulk_write", 3), ("read", 7)):
        series = f'cleat_request_duration_seconds_count{{type="{request_type}"}}'
        assert count <= sum_samples(cluster, series) <= 2 * count
    stage = 'cleat_write_stage_duration_seconds_count{{stage="{}"}}'.format
    assert sum_samples(cluster, stage("admission")) == 24
    assert sum_samples(cluster, "cleat_window_depth_count") == 24
    assert sum_samples(cluster, stage("log")) >= 2 * 24
    assert sum_samples(cluster, stage("follower")) > 0
    assert sum_samples(cluster, "cleat_primaries") == 1
    assert sum_samples(cluster, "cleat_replicas") == 3
    assert cluster.get_report("top", "--interval", "100ms")["busiest_volumes"] == []


def test_prometheus_alerts_when_a_chunk_loses_a_replica(cluster, directory):
    targets = list_metrics_addresses(cluster)
    with (run_prometheus(directory, targets) as prometheus,
          run_background_load(cluster.config, cluster.create_volume("v")) as load):
        for query in list_dashboard_queries():
            wait_until(lambda: any(series["value"][1] != "NaN"
                                   for series in prometheus.run_query(query)),
                       f"a result of {query}")
        wait_until(lambda: "CleatChunksDegraded" not in prometheus.list_firing_alerts(), "no alert")

        primary = cluster.get_primary("v")
        cluster.kill_node(primary)
        expected = {"CleatChunksDegraded", "CleatChunkserverDown", "CleatProcessUnreachable"}
        wait_until(lambda: expected <= prometheus.list_firing_alerts(), "the alerts to fire")
        load.wait_for_writes()
        for query in (f'cleat_node_down{{node="{primary}"}} == 1', "cleat_failovers_total > 0",
                      "cleat_replica_lag_records > 0"):
            wait_until(lambda: prometheus.run_query(query), query)

        cluster.start_node(primary)
        wait_until(lambda: not expected & prometheus.list_firing_alerts(), "the alerts to resolve")


def test_readiness_follows_etcd_and_the_lease(start_cluster):
    cluster = start_cluster("--lease-duration", "2s")
    controller = cluster.get_node("controller-1").metrics_address
    chunkserver = cluster.get_node("chunkserver-1").metrics_address
    for address in (controller, chunkserver):
        wait_until(lambda: get_page(address, "/readyz") == (200, "ok\n"), "readiness")
        assert get_page(address, "/other")[0] == get_page(address, "/metrics", "POST")[0] == 404
    for name in ("etcd-1", "etcd-2"):
        cluster.signal_node(name, signal.SIGSTOP)
    for address, cause in ((controller, "etcd is unreachable"), (chunkserver, "lease has expired")):
        wait_until(lambda: cause in get_page(address, "/readyz")[1], cause)
        assert get_page(address, "/readyz")[0] == 503
        assert get_page(address, "/healthz")[0] == 200
        assert get_samples(address)["cleat_ready"] == 0
    for name in ("etcd-1", "etcd-2"):
        cluster.signal_node(name, signal.SIGCONT)
    wait_until(lambda: get_page(chunkserver, "/readyz")[0] == 200, "a new lease")

    node = cluster.get_node("controller-1")
    cluster.kill_node(node.name, signal.SIGTERM)
    with socket.create_server(("127.0.0.1", int(controller.split(":")[1]))):
        error = get_error("controller", "--config", node.config)
    assert f"cannot serve metrics on {controller}: Address already in use" in error


@pytest.mark.sanitizers
def test_nbd_server_reports_its_requests_and_its_fencing(shared_cluster, volume_name):
    config, address = shared_cluster.config, find_free_address()
    shared_cluster.create_volume(volume_name)
    with serve_nbd(config, volume_name, "--metrics-listen", address) as server:
        # The refusal precedes the open, which would fence the first server.
        assert "already in use" in shared_cluster.get_error(
            "nbd", volume_name, "--socket", f"{server.address}2", "--metrics-listen", address)
        handle = server.connect()
        handle.pwrite(b"data", 0)
        assert handle.pread(4, 0) == handle.pread(4, 0) == b"data"
        samples = get_samples(address)
        assert samples['cleat_volume_request_duration_seconds_count{type="write"}'] == 1
        assert samples['cleat_volume_request_duration_seconds_count{type="read"}'] == 2
        assert (samples["cleat_ready"], samples["cleat_volume_pending_requests"]) == (1, 0)
        with serve_nbd(config, volume_name), pytest.raises(nbd.Error):
            handle.pwrite(b"late", 0)
        assert get_page(address, "/readyz")[0] == 503
        assert get_samples(address)["cleat_volume_request_errors_total"] == 1


@pytest.mark.skipif(not CAN_MOUNT, reason="needs /dev/fuse")
def test_mount_reports_its_requests(shared_cluster, volume_name):
    address = find_free_address()
    shared_cluster.run("mkfs", shared_cluster.create_volume(volume_name))
    series = 'cleat_volume_request_duration_seconds_count{type="write"}'
    with mount_volume(shared_cluster.config, volume_name, "--metrics-listen", address) as mount:
        earlier_count = get_samples(address)[series]
        (mount.path / "file").write_text("data")
        run_program("sync", mount.path / "file")
        assert get_samples(address)[series] > earlier_count


def test_top_names_the_busy_volume_the_slow_disk_and_the_absent_node(cluster):
    cluster.create_volume("idle")
    slow = cluster.get_node("chunkserver-2")
    cluster.kill_node(slow.name, signal.SIGTERM)
    slow.config.write_text(
        re.sub(r"disk_latency = .*", 'disk_latency = "300ms"', slow.config.read_text()))
    cluster.start_node_and_wait_until_healthy(slow.name)

    def get_report_if_slow_disk_is_first():
        report = cluster.get_report("top", "--interval", "1s")
        disks = report["slowest_disks"]
        return disks and disks[0]["name"] == slow.name and report["busiest_volumes"] and report

    with run_background_load(cluster.config, cluster.create_volume("busy")):
        report = wait_until(get_report_if_slow_disk_is_first, "the slow disk")
        assert report["slowest_disks"][0]["disk_latency_us"] > 250_000
        assert [volume["name"] for volume in report["busiest_volumes"]] == ["busy"]
        cluster.kill_node(slow.name)
        text = cluster.run("top", "--interval", "200ms", "--count", 2).stdout
        assert text.count(f"2 measured, 1 not: {slow.name}") == 2 and "\x1b" not in text
    assert "at least 100ms" in cluster.get_error("top", "--interval", "0")
