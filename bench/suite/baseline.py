"""Builds the commit that bench/BASELINE names."""

import sys
from pathlib import Path

from .processes import run_command

BUILD_TIMEOUT_S = 3600


def build_baseline(repository: Path, parent_directory: Path) -> Path:
    """Returns the directory of its programs. A second call reuses the build."""
    commit = (repository / "bench" / "BASELINE").read_text().strip()
    directory = parent_directory / f"baseline-{commit[:12]}"
    print(f"Building the baseline in {directory}", file=sys.stderr)
    directory.mkdir(parents=True, exist_ok=True)
    archive = directory / "source.tar"
    run_command("git", "-C", repository, "archive", "--output", archive, commit)
    run_command("tar", "--extract", "--file", archive, "--directory", directory)
    run_command("cmake", "-S", directory, "--preset", "release", "-DCLEAT_UNITY_BUILD=ON",
                "-DCLEAT_BUILD_TESTS=OFF")
    run_command("ninja", "-C", directory / "build", "cleat_products", timeout_s=BUILD_TIMEOUT_S)
    return directory / "build" / "bin"
