"""The database mix of docs/performance.md, with default settings, on the disk that holds TMPDIR."""

import tempfile
from pathlib import Path

import pytest

from harness.command import run_cleat
from testbed.cluster import Cluster
from testbed.outcome import check_outcome

pytestmark = [pytest.mark.alone, pytest.mark.no_control]


def measure_commit_latency_us():
    """Return the percentiles of 10 s at 2,000 writes/s."""
    cluster = Cluster(Path(tempfile.gettempdir()))
    run_cleat("dev", "up", "--dir", cluster.directory)
    names = [cluster.create_volume(f"db-{index}") for index in range(20)]
    cluster.wait_until_healthy()
    report = cluster.get_report("bench", *names, "--workload", "database", "--duration", "10s")
    return report["streams"]["commit"]["latency_us"]


def test_commit_p99_exceeds_target():
    """K39: no fault."""
    p99_us = measure_commit_latency_us()["p99"]
    check_outcome(p99_us < 1000, f"expected a commit p99 under 1,000 us; got {p99_us}")


def test_commits_stall_without_fault():
    """K28: no fault. The cause is unknown, and few runs show it."""
    max_us = measure_commit_latency_us()["max"]
    check_outcome(max_us < 3_000_000, f"expected no commit of 3 s; the slowest took {max_us} us")
