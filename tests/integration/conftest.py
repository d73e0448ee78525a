"""Fixtures. Clusters live under CLEAT_TEST_DIRECTORY, or else the temporary directory."""

import contextlib
import os
import tempfile
from pathlib import Path
from typing import Callable, Iterator

import pytest

from harness.cluster import Cluster
from harness.command import Argument
from harness.mount import Mount, mount_volume


@contextlib.contextmanager
def make_directory() -> Iterator[Path]:
    """Unlike tmp_path, is removed at once, and is short enough to hold a Unix socket."""
    parent = os.environ.get("CLEAT_TEST_DIRECTORY")
    with tempfile.TemporaryDirectory(prefix="cleat-test-", dir=parent) as directory:
        yield Path(directory)


@contextlib.contextmanager
def run_cluster(*flags: Argument, name: str = "cluster") -> Iterator[Cluster]:
    with make_directory() as directory:
        cluster = Cluster(directory / name)
        try:
            cluster.start(*flags)
            yield cluster
        finally:
            print(cluster.format_log_tails())  # Shown only if the test fails.
            if (cluster.directory / "cluster.toml").exists():
                cluster.stop()
        assert cluster.list_failed_checks() == []


def assert_no_sanitizer_reports(directory: Path) -> None:
    reports = ""
    for path in directory.iterdir():
        reports += path.read_text(errors="replace")
        path.unlink()
    assert not reports, reports


@pytest.fixture(scope="session", autouse=True)
def sanitizer_directory() -> Iterator[Path]:
    """Collect the sanitizer reports of every process that the tests start, daemons included."""
    with make_directory() as directory, pytest.MonkeyPatch.context() as patch:
        for variable in ("ASAN_OPTIONS", "UBSAN_OPTIONS", "TSAN_OPTIONS"):
            patch.setenv(variable, f"{os.environ.get(variable, '')}:log_path='{directory}/report'")
        patch.delenv("CLEAT_CONFIG", raising=False)
        yield directory
        assert_no_sanitizer_reports(directory)


@pytest.fixture(autouse=True)
def check_sanitizer_reports(sanitizer_directory: Path) -> Iterator[None]:
    yield
    assert_no_sanitizer_reports(sanitizer_directory)


@pytest.fixture
def directory() -> Iterator[Path]:
    """An empty directory."""
    with make_directory() as path:
        yield path


@pytest.fixture
def start_cluster() -> Iterator[Callable[..., Cluster]]:
    """A function that starts a cluster with the given flags of `cleat dev up`."""
    with contextlib.ExitStack() as stack:
        yield lambda *flags, **options: stack.enter_context(run_cluster(*flags, **options))


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """A default cluster for one test."""
    return start_cluster()


@pytest.fixture(scope="session")
def shared_cluster() -> Iterator[Cluster]:
    """A default cluster for tests that inject no faults and use volumes of their own."""
    with run_cluster("--log-size", "128MiB") as shared:  # The smallest for a 32 MiB write.
        yield shared


@pytest.fixture
def volume_name() -> str:
    """A name that no other test uses."""
    return f"volume-{os.urandom(6).hex()}"


@pytest.fixture
def volume(shared_cluster: Cluster, volume_name: str) -> Iterator[str]:
    """A volume with an empty file system, which must be consistent after the test."""
    shared_cluster.run("mkfs", shared_cluster.create_volume(volume_name))
    yield volume_name
    shared_cluster.run("fsck", volume_name)
    shared_cluster.run("volume", "delete", volume_name, "--force")  # Tests kill mounts.


@pytest.fixture
def writer(shared_cluster: Cluster, volume: str) -> Iterator[Mount]:
    with mount_volume(shared_cluster.config, volume) as mount:
        yield mount


@pytest.fixture
def reader(shared_cluster: Cluster, volume: str) -> Iterator[Mount]:
    with mount_volume(shared_cluster.config, volume, "--read-only") as mount:
        yield mount
