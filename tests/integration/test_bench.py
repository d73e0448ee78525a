"""`cleat bench` and bench/run.py against real clusters."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import (BUILD_DIRECTORY, CLEAT, COMMAND_TIMEOUT_S, REPOSITORY, Argument,
                             get_error, run_cleat, run_program)
from suite.recovery import compute_recovery_seconds

SHORT_RUN = ("--duration", "1s", "--warmup", "0", "--working-set", "32MiB")


@pytest.mark.sanitizers
def test_database_mix_verifies_new_and_reused_volumes(
        shared_cluster: Cluster, volume_name: str) -> None:
    names = [shared_cluster.create_volume(f"{volume_name}-{index}", "20GiB") for index in (0, 1)]
    for options in ((), ("--no-prefill",)):
        report = shared_cluster.get_report("bench", *names, "--workload", "database",
                                           "--rate", "200", *SHORT_RUN, *options)
        assert report["ok"] and report["process_count"] == 2
        assert report["read_back_bytes"] == 64 << 20  # The working set and two logs.
        for name in ("commit", "page", "writer_read", "reader_read"):
            assert report["streams"][name]["count"] > 0


def test_unaligned_commit_log(shared_cluster: Cluster, volume_name: str) -> None:
    shared_cluster.create_volume(volume_name)
    result = shared_cluster.run("bench", volume_name, "--workload", "commit-log", *SHORT_RUN)
    assert "log_read" in result.stdout and " 0 mismatches" in result.stdout


def test_data_changed_by_another_writer_is_a_mismatch(
        shared_cluster: Cluster, volume_name: str, directory: Path) -> None:
    shared_cluster.create_volume(volume_name)
    workload = directory / "workload.toml"
    # The run ends when its first write after the takeover is refused.
    workload.write_text("""
        rate = 200
        readers = 1
        working_set = "32MiB"
        duration = "1h"
        stream = [
          { name = "read", operation = "read", read_only_handles = true, size = "4KiB" },
          { name = "write", arrival = "periodic", share = 0.002, size = "4KiB" },
        ]""")
    command = [CLEAT, "--config", shared_cluster.config, "bench", volume_name, "--json",
               "--workload", workload]
    with subprocess.Popen([str(word) for word in command], text=True, start_new_session=True,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            assert process.stderr is not None and "phase: measure\n" in process.stderr
            os.killpg(process.pid, signal.SIGSTOP)
            shared_cluster.run("bench", volume_name, "--workload", "t5", *SHORT_RUN)
            os.killpg(process.pid, signal.SIGCONT)
            output, errors = process.communicate(timeout=COMMAND_TIMEOUT_S)
        finally:
            process.kill()
    assert process.returncode == 1
    assert "returned wrong data" in errors and volume_name in errors
    report = json.loads(output)
    assert not report["ok"] and report["mismatch_count"] > 0 and report["error_count"] > 0


def test_bad_input(shared_cluster: Cluster, volume_name: str) -> None:
    assert volume_name in shared_cluster.get_error("bench", volume_name)
    shared_cluster.create_volume(volume_name)
    assert "11GiB" in shared_cluster.get_error("bench", volume_name, "--working-set", "11GiB")
    assert "t99" in shared_cluster.get_error("bench", volume_name, "--workload", "t99")
    assert "rate is -1" in shared_cluster.get_error("bench", volume_name, "--rate=-1")
    assert "CLEAT_CONFIG" in get_error("bench", volume_name)


def test_printed_preset_is_a_workload_file(directory: Path) -> None:
    text = run_cleat("bench", "--workload", "t2", "--print-workload").stdout
    path = directory / "workload.toml"
    path.write_text(text)
    assert run_cleat("bench", "--workload", path, "--print-workload").stdout == text
    path.write_text(text.replace("burst_factor", "burst"))
    assert "burst" in get_error("bench", "--workload", path, "--print-workload")


def test_recovery_ends_at_the_first_stable_intervals() -> None:
    def compute(p99_values: list[float]) -> float:
        return compute_recovery_seconds(list(enumerate(p99_values)), 3, 3)

    assert compute([1, 1, 1, 50, 1, 9, 2, 1, 1, 1, 9]) == 3
    assert compute([1, 1, 1, 50, 3, 3, 3, 3, 3, 3, 3]) == 7


def test_suite_measures_cleat_and_a_peer(directory: Path) -> None:
    def run_suite(output_name: str, *arguments: Argument) -> str:
        return run_program(REPOSITORY / "bench" / "run.py", "--output-directory",
                           directory / output_name, *arguments).stdout

    script = directory / "peer.sh"
    script.write_text(f"#!/bin/sh\necho --ioengine=psync --filename=$2/data\necho {os.getpid()}\n")
    script.chmod(0o755)
    table = run_suite(
        "first", "--targets", "T5", "T12", "--profiles", "memory", "--systems", "cleat",
        "--repeats", 1, "--duration-s", 2, "--warmup-s", 0.2, "--working-set-mib", 32,
        "--bin-directory", BUILD_DIRECTORY / "bin", "--memory-directory", directory,
        "--dev-options=--log-size 64MiB --polling=false",
        "--peer", "File", script)
    assert "| Cleat | File |" in table and "primary paused" in table
    results = directory / "first" / "results.json"
    values = json.loads(results.read_text())["values"]
    assert [sorted(systems) for systems in values.values()] == [
        ["Cleat", "File"], ["Cleat"], ["Cleat"]]
    assert all(runs[0] > 0 for systems in values.values() for runs in systems.values())
    assert not list(directory.glob("cleat-bench-*"))
    assert run_suite("merged", "--merge", results, results).count("(") == 4

    table = run_suite(
        "second", "--targets", "NBD", "--systems", "cleat", "baseline", "--repeats", 1,
        "--duration-s", 0.8, "--warmup-s", 0.1, "--working-set-mib", 32,
        "--bin-directory", BUILD_DIRECTORY / "bin", "--memory-directory", directory,
        "--baseline-bin-directory", BUILD_DIRECTORY / "bin",
        "--dev-options=--log-size 64MiB --polling=false")
    header, _, *rows = table.splitlines()
    assert header.endswith("| Cleat | Baseline | Cleat ÷ Baseline |") and len(rows) == 10
    assert all(float(row.split("|")[-2]) > 0 for row in rows)


@pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="needs /dev/fuse")
def test_suite_measures_commits_through_each_front_end(directory: Path) -> None:
    run_program(REPOSITORY / "bench" / "run.py", "--output-directory", directory,
                "--targets", "T16", "--profiles", "reference", "--systems", "cleat",
                "--repeats", 1, "--duration-s", 0.3, "--warmup-s", 0.1, "--working-set-mib", 32,
                "--bin-directory", BUILD_DIRECTORY / "bin", "--memory-directory", directory,
                "--dev-options=--log-size 64MiB --polling=false")
    values = json.loads((directory / "results.json").read_text())["values"]
    p50_values = [systems["Cleat"][0] for key, systems in values.items() if "commit p50" in key]
    # Four network legs and a disk write are injected.
    assert len(p50_values) == 5 and min(p50_values) > 0.15
