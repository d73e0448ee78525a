"""libcleat.so against a cluster. The programs are in c_api/ and examples/."""

import re
import shlex
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import BUILD_DIRECTORY, CLEAT, REPOSITORY, run_program

PROGRAMS = BUILD_DIRECTORY / "bin"


def list_cases(suite: str) -> list[str]:
    source = (Path(__file__).parent / "c_api" / "c_api_test.cc").read_text()
    return [f"{suite}.{case}" for case in re.findall(rf"TEST_F\({suite}, (\w+)\)", source)]


def run_cases(cluster: Cluster, volume: str, program: str, case_filter: str = "*") -> None:
    pids = " ".join(str(node.pid) for node in cluster.list_nodes("chunkserver"))
    result = run_program(
        "env", f"CLEAT_CONFIG={cluster.config}", f"CLEAT_TEST_VOLUME={volume}",
        f"CLEAT_TEST_PROGRAM={CLEAT}", f"CLEAT_TEST_CHUNKSERVER_PIDS={pids}",
        PROGRAMS / program, f"--gtest_filter={case_filter}")
    assert "[  PASSED  ] 1 test." in result.stdout


@pytest.mark.sanitizers
@pytest.mark.parametrize("case", list_cases("CApiTest"))
def test_c_api(shared_cluster: Cluster, volume_name: str, case: str) -> None:
    shared_cluster.create_volume(volume_name, "20GiB")
    run_cases(shared_cluster, volume_name, "c_api_test", case)


@pytest.mark.parametrize("case", list_cases("CApiFaultTest"))
def test_c_api_with_paused_chunkservers(cluster: Cluster, case: str) -> None:
    run_cases(cluster, cluster.create_volume("data"), "c_api_test", case)


def test_fenced_writer_is_refused_on_every_chunk_of_40_tib(cluster: Cluster) -> None:
    run_cases(cluster, cluster.create_volume("data", "40TiB"), "fenced_writer_test")


def test_example(shared_cluster: Cluster, volume_name: str) -> None:
    shared_cluster.create_volume(volume_name)
    result = run_program(
        "env", f"CLEAT_CONFIG={shared_cluster.config}", PROGRAMS / "write_and_read", volume_name)
    assert result.stdout == "read back: hello, volume\n"


def test_cpu_without_aes_gives_an_error(shared_cluster: Cluster) -> None:
    result = run_program(
        "env", f"LD_PRELOAD={BUILD_DIRECTORY}/lib/libcpu_without_aes.so",
        f"CLEAT_CONFIG={shared_cluster.config}", PROGRAMS / "write_and_read", "data", check=False)
    assert result.returncode == 1 and re.match("system error: .*AES-NI", result.stderr)


def test_example_builds_with_pkg_config(directory: Path) -> None:
    flags = run_program("pkg-config", f"--with-path={BUILD_DIRECTORY}/lib/pkgconfig", "--cflags",
                        "--libs", "cleat").stdout
    program = directory / "example"
    run_program("clang-19", "-std=c99", "-pedantic-errors", "-o", program,
                REPOSITORY / "examples" / "write_and_read.c", *shlex.split(flags))
    result = run_program(
        "env", f"LD_LIBRARY_PATH={BUILD_DIRECTORY}/lib", program, "data", check=False)
    assert result.returncode == 1 and "CLEAT_CONFIG" in result.stderr


def test_library_exports_exactly_the_c_api() -> None:
    header = "".join(path.read_text() for path in (REPOSITORY / "include" / "cleat").iterdir())
    symbols = run_program("nm", "--dynamic", "--defined-only", "--format=just-symbols",
                          BUILD_DIRECTORY / "lib" / "libcleat.so.1").stdout.split()
    declared = re.findall(r"^CLEAT_API [^(]*\b(cleat_\w+)\(", header, re.MULTILINE)
    assert sorted(symbols) == sorted(f"{name}@@CLEAT_1" for name in declared)
