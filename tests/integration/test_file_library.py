"""The file API, libpfsd and `cleat files` against a cluster. The programs are in c_api/."""

import os
import re
import socket
from pathlib import Path

import pytest

from harness.command import BUILD_DIRECTORY, COMMAND_TIMEOUT_S, REPOSITORY, run_program
from harness.file_daemon import serve_files
from harness.prometheus import find_free_address

PROGRAMS = BUILD_DIRECTORY / "bin"
CASES = [".".join(match) for name in ("file_api", "file_protocol", "pfsd") for match in re.findall(
    r"TEST_F\((\w+), (\w+)\)", (Path(__file__).parent / f"c_api/{name}_test.cc").read_text())]


@pytest.mark.sanitizers
@pytest.mark.parametrize("case", CASES)
def test_file_library(shared_cluster, volume, case):
    flags = ["--socket-group", "nogroup"] if "OtherUser" in case else []
    if flags and os.geteuid() != 0:
        pytest.skip("changing the user needs root")
    with (serve_files(shared_cluster.config, volume, *flags) as writer,
          serve_files(shared_cluster.config, volume, "--read-only") as reader):
        result = run_program(
            "env", f"CLEAT_TEST_VOLUME={volume}", f"CLEAT_TEST_WRITER_PID={writer.process.pid}",
            f"CLEAT_TEST_WRITER_SOCKET={writer.socket}",
            f"CLEAT_TEST_READER_SOCKET={reader.socket}",
            PROGRAMS / "file_library_test", f"--gtest_filter={case}")
    assert "[  PASSED  ] 1 test." in result.stdout


@pytest.mark.sanitizers
def test_example_across_a_restart_of_the_daemon(shared_cluster, volume):
    for line_count in (1, 2):
        with (serve_files(shared_cluster.config, volume,
                          "--metrics-listen", find_free_address()) as daemon,
              socket.socket(socket.AF_UNIX) as idle_socket):
            idle_socket.connect(str(daemon.socket))
            result = run_program(PROGRAMS / "append_to_log", daemon.socket)
            assert result.stdout == "hello, file\n" * line_count
            daemon.process.terminate()
            assert daemon.process.wait(COMMAND_TIMEOUT_S) == 0
            assert not daemon.socket.exists()


def test_failed_start_fences_no_writer(shared_cluster, volume_name, directory):
    command = ["files", shared_cluster.create_volume(volume_name), "--socket"]
    assert "mkfs" in shared_cluster.get_error(*command, directory / "socket")
    assert shared_cluster.get_report("volume", "info", volume_name)["writer_epoch"] == 0
    shared_cluster.run("mkfs", volume_name)
    with serve_files(shared_cluster.config, volume_name) as daemon:
        assert "in use" in shared_cluster.get_error(*command, daemon.socket)
        assert "socket directory" in shared_cluster.get_error(*command, directory / "a/socket")
        assert "no group" in shared_cluster.get_error(*command, directory / "socket",
                                                      "--socket-group=missing-group")
        run_program(PROGRAMS / "append_to_log", daemon.socket)


def test_libpfsd_exports_exactly_its_header():
    declared = re.findall(r"^\w.* (pfsd_\w+)\(", (REPOSITORY / "include/pfsd_sdk.h").read_text(),
                          re.MULTILINE)
    symbols = run_program("nm", "--dynamic", "--defined-only", "--format=just-symbols",
                          BUILD_DIRECTORY / "lib/libpfsd.so.1").stdout.split()
    assert sorted(symbols) == sorted(f"{name}@@PFSD_1" for name in declared)
