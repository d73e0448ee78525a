"""How long each volume waits, and for what, in `cleat top` and in the metrics."""

import collections
import contextlib
import re
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterator

from harness.cluster import Cluster
from harness.command import CLEAT, wait_until
from harness.nbd_server import serve_nbd
from harness.prometheus import get_samples

WORKLOAD = """
    working_set = "256MiB"
    prefill = false
    duration = "10m"

    [[stream]]
    name = "write"
    arrival = "closed-loop"
    depth = {depth}
    size = "16KiB"
    """
WAIT_SERIES = re.compile(r'cleat_volume_wait_seconds_total\{volume="(.*)",side=".*",cause="(.*)"\}')


@contextlib.contextmanager
def run_writer(cluster: Cluster, directory: Path, volume: str, depth: int) -> Iterator[None]:
    workload = directory / f"{volume}.toml"
    workload.write_text(WORKLOAD.format(depth=depth))
    with subprocess.Popen([CLEAT, "bench", volume, "--config", cluster.config, "--workload",
                           workload, "--spin", "0", "--timeout", "10m"]) as process:
        try:
            yield
            assert process.poll() is None
        finally:
            process.kill()


def read_wait_seconds(address: str) -> dict[tuple[str, str], float]:
    """Returns one chunkserver's counters by volume and cause."""
    return {(match[1], match[2]): value for series, value in get_samples(address).items()
            if (match := WAIT_SERIES.fullmatch(series))}


def test_flooding_limited_and_slow_disk_volumes_show_their_causes(
        start_cluster: Callable[..., Cluster], directory: Path) -> None:
    cluster = start_cluster("--disk-latency", "50ms", "--log-size", "64MiB")
    expected = {"flooding": "client_queue", "limited": "volume_limit", "light": "disk"}
    for name in expected:
        cluster.create_volume(name)
    cluster.run("volume", "limit", "limited", "--iops", "20")

    def get_volumes_if_causes_are_expected() -> dict[str, Any] | None:
        volumes = {volume["name"]: volume
                   for volume in cluster.get_report("top", "--interval", "3s")["slowest_volumes"]}
        print(volumes)
        causes = {name: volume["main_wait"] for name, volume in volumes.items()}
        return volumes if causes == expected else None

    def are_metrics_as_expected() -> bool:
        seconds: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        for node in cluster.list_nodes("chunkserver"):
            for (volume, cause), value in read_wait_seconds(node.metrics_address).items():
                if cause != "round_trip":  # It includes the causes at the primary.
                    seconds[volume][cause] += round(1000 * value)
        print(seconds)
        return {name: causes.most_common(1)[0][0] for name, causes in seconds.items()} == expected

    with (run_writer(cluster, directory, "flooding", depth=8192),
          run_writer(cluster, directory, "limited", depth=16),
          run_writer(cluster, directory, "light", depth=1)):
        volumes = wait_until(get_volumes_if_causes_are_expected, "the causes in cleat top")
        assert volumes["light"]["mean_waits_us"]["disk"] >= 45_000
        assert volumes["light"]["mean_waits_us"]["volume_limit"] == 0
        assert volumes["limited"]["requests_per_second"] < 30  # Its charges are no requests.
        assert volumes["flooding"]["mean_waits_us"]["volume_limit"] == 0
        wait_until(are_metrics_as_expected, "the causes in the metrics")
        wait_until(lambda: re.search(r"^limited +\d+ +[\d.]+ms +volume_limit \d+%",
                                     cluster.run("top").stdout, re.MULTILINE), "the text report")


def test_chunkserver_exports_the_ten_volumes_that_waited_longest(cluster: Cluster) -> None:
    names = [cluster.create_volume(f"volume-{index}", "60GiB") for index in range(16)]
    with serve_nbd(cluster.config, names[0]) as server:
        server.connect().pwrite(b"data", 0)
    address = cluster.get_node(cluster.get_primary(names[0])).metrics_address
    exported = {volume for volume, _ in read_wait_seconds(address)}
    assert len(exported) == 10 and names[0] in exported and exported < set(names)
