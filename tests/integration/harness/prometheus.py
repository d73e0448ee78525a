"""Reads the daemons' HTTP endpoints, and runs a Prometheus server that scrapes them."""

import contextlib
import http.client
import json
import re
import socket
import subprocess
import urllib.parse
from pathlib import Path
from typing import Any, Iterator

from harness.command import REPOSITORY, wait_until

MONITORING_DIRECTORY = REPOSITORY / "deploy/monitoring"


def get_page(address: str, path: str, method: str = "GET",
             body: str | None = None) -> tuple[int, str]:
    """Return the status and the body, or status 0 if nothing listens."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        try:
            connection.request(method, path, body)
        except ConnectionRefusedError:
            return 0, ""
        response = connection.getresponse()
        return response.status, response.read().decode()


def get_samples(address: str) -> dict[str, float]:
    """Return the value of each series, by its name and labels as exported."""
    status, text = get_page(address, "/metrics")
    assert status == 200, text
    rows = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {series: float(value) for series, value in rows}


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


class Prometheus:
    def __init__(self, address: str) -> None:
        self.address = address

    def run_query(self, expression: str) -> list[dict[str, Any]]:
        query = urllib.parse.urlencode({"query": expression})
        status, text = get_page(self.address, f"/api/v1/query?{query}")
        assert status == 200, f"{expression}: {text}"
        return list(json.loads(text)["data"]["result"])

    def list_firing_alerts(self) -> set[str]:
        return {series["metric"]["alertname"]
                for series in self.run_query('ALERTS{alertstate="firing"}')}


@contextlib.contextmanager
def run_prometheus(directory: Path, targets: list[str]) -> Iterator[Prometheus]:
    """Use the shipped configuration and rules, with every interval and `for` shortened to 1 s."""
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text()
    (directory / "alerts.yml").write_text(re.sub(r"for: \w+", "for: 1s", rules))
    config = (MONITORING_DIRECTORY / "prometheus.yml").read_text()
    config = config[:config.index("      - targets")] + f"      - targets: {json.dumps(targets)}\n"
    (directory / "prometheus.yml").write_text(
        config.replace("15s", "1s").replace("/usr/share/cleat/monitoring/", ""))
    address = find_free_address()
    with subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--log.level=warn",
                           "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"],
                          cwd=directory) as process:
        try:
            wait_until(lambda: get_page(address, "/-/ready")[0] == 200, "Prometheus to start")
            yield Prometheus(address)
        finally:
            process.kill()
