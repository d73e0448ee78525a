"""The shipped alert rules, in a Prometheus server that scrapes every daemon."""

import time

from harness.prometheus import run_prometheus
from testbed.client import Volume, make_page, write_pages
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.metadata import replace_etcd
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until

SETTLING_TIME_S = 10
ALERT_TIMEOUT_S = 30


def list_alerts(prometheus, severity):
    query = f'ALERTS{{alertstate="firing",severity="{severity}"}}'
    return sorted({series["metric"]["alertname"] for series in prometheus.run_query(query)})


def test_lost_metadata_stops_all_volumes_without_critical_alert():
    """K693: the etcd members restart without their data, so that no chunk serves. Each `for` of the
    rules is 1 s. Control: no chunk serves because two chunkservers are down."""
    cluster = start_cluster("--lease-duration", "3s")
    writer = Volume(cluster.create_volume(), is_writer=True, timeout_s=3)
    write_pages(writer, {0: "before"})
    targets = [node.metrics_address for node in cluster.list_nodes() if node.metrics_address]
    with run_prometheus(cluster.root, targets) as prometheus:
        assert poll_until(lambda: prometheus.run_query("cleat_cluster_healthy == 1"))
        if IS_CONTROL:
            cluster.kill_nodes(CHUNKSERVERS[:2])
        else:
            replace_etcd(cluster)
        time.sleep(SETTLING_TIME_S)
        has_alert = poll_until(lambda: list_alerts(prometheus, "critical"), ALERT_TIMEOUT_S)
        status = writer.write_range(0, make_page("after"))
        assert status.startswith("timeout"), status
        check_outcome(has_alert,
                      f"expected a critical alert while writes time out; got "
                      f"{list_alerts(prometheus, 'critical')}, and the warnings "
                      f"{list_alerts(prometheus, 'warning')}")
