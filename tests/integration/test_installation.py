"""Installs Cleat outside the checkout, and follows docs/operations/deployment.md on loopback."""

import contextlib
import os
import re
import shlex
import shutil
import subprocess

import pytest

from harness.command import BUILD_DIRECTORY, run_program, wait_until
from harness.markdown import list_invalid_links

EXPECTED_OUTPUT = "read back: hello, volume\n"


@pytest.fixture(params=["cmake", "package"])
def prefix(request, directory):
    if request.param == "cmake":
        run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "usr")
    else:
        run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
        [package] = directory.glob("*.deb")
        assert "liburing" in run_program("dpkg-deb", "--field", package, "Depends").stdout
        run_program("dpkg-deb", "--extract", package, directory)
    return directory / "usr"


def build_examples(prefix, directory):
    """Return the command of each example program."""
    examples = prefix / "share/doc/cleat/examples"
    flags = run_program("pkg-config", f"--with-path={prefix}/lib/pkgconfig", "--cflags", "--libs",
                        "cleat").stdout
    assert str(BUILD_DIRECTORY.parent) not in flags
    run_program("clang-19", examples / "write_and_read.c", "-o", directory / "example",
                *shlex.split(flags))
    (directory / "pfsd.c").write_text("#include <pfsd_sdk.h>\nint main(void) { pfsd_close(0); }")
    run_program("clang-19", directory / "pfsd.c", "-o", directory / "pfsd", f"-I{prefix}/include",
                f"-L{prefix}/lib", "-lpfsd")
    run_program("cmake", "-S", examples, "-B", directory / "build", "-G", "Ninja",
                "-DCMAKE_C_COMPILER=clang-19", f"-DCMAKE_PREFIX_PATH={prefix}")
    run_program("cmake", "--build", directory / "build")
    return [[directory / "example"], [directory / "build/write_and_read"],
            ["/usr/bin/python3", examples / "write_and_read.py"]]


class Deployment:
    """The guide's six machines, each a directory and a loopback address."""

    def __init__(self, prefix, directory, stack):
        self.cleat = prefix / "bin/cleat"
        self.examples = prefix / "share/doc/cleat/examples"
        self.directory = directory
        self.stack = stack
        # 10.0.A.B becomes 127.X.Y.AB, in a subnet of this process.
        self.subnet = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"

    def translate(self, text):
        text = re.sub(r"10\.0\.(\d)\.(\d)", lambda match: (
            f"{self.subnet}.{10 * int(match[1]) + int(match[2])}"), text)
        return text.replace("/etc/etcd/", "").replace("/var/lib/", "")

    def start_process(self, machine, command, environment=None):
        log = self.stack.enter_context((machine / "log").open("a"))
        process = self.stack.enter_context(
            subprocess.Popen(command, cwd=machine, stderr=log, env=environment))
        self.stack.callback(process.kill)

    def start_etcd(self, index):
        text = (self.examples / "etcd.env").read_text().replace("=c1\n", f"=c{index}\n")
        text = re.sub(r"(_URLS=https://10\.0\.0\.)1", rf"\g<1>{index}", text)
        variables = dict(re.findall(r"^(\w+)=(.*)$", self.translate(text), re.MULTILINE))
        # Loopback connections come from 127.0.0.1, which is not in the members' certificates.
        variables["ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION"] = "true"
        self.start_process(self.directory / f"pki/etcd-{index}", [shutil.which("etcd")], variables)

    def start_daemon(self, role, bundle, replacements):
        machine = self.directory / bundle.replace("/", "-")
        shutil.copytree(self.directory / "pki" / bundle, machine / role)
        text = (self.examples / f"{role}.toml").read_text()
        text = re.sub(r"^# ([\w.]+ = )", r"\1", text, flags=re.MULTILINE)  # The defaults are valid.
        for old, new in replacements.items():
            text = text.replace(old, new)
        (machine / "config.toml").write_text(self.translate(text))
        self.start_process(machine, [self.cleat, role, "--config", "config.toml"])

    def start(self):
        run_program(self.cleat, "credentials", "create", "--dir", self.directory / "pki",
                    *self.translate("--controllers 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 "
                                    "--etcd 10.0.0.1,10.0.0.2,10.0.0.3 "
                                    "--chunkservers s1,s2,s3").split())
        for index in (1, 2, 3):
            self.start_etcd(index)
            self.start_daemon("controller", f"controller-{index}",
                              {'"c1"': f'"c{index}"', "0.0.0.0": f"10.0.0.{index}",
                               "127.0.0.1": f"10.0.0.{index}"})
            self.start_daemon("chunkserver", f"chunkservers/s{index}", {
                '"s1"': f'"s{index}"', "rack-1": f"rack-{index}", "10.0.1.1": f"10.0.1.{index}",
                "127.0.0.1": f"10.0.1.{index}", "512MiB": "16MiB",
                "allow_volatile_storage = false": "allow_volatile_storage = true"})


@pytest.mark.parametrize("prefix", ["cmake"], indirect=True)
def test_installed_manual_has_valid_links(prefix):
    root = prefix / "share/doc/cleat"
    pages = [root / "README.md", root / "CHANGELOG.md", *root.glob("docs/**/*.md")]
    assert list_invalid_links(pages) == []
    for unit in prefix.glob("lib/systemd/system/cleat-*.service"):
        [path] = re.findall(r"^Documentation=file:/usr/(.+)$", unit.read_text(), re.MULTILINE)
        assert (prefix / path).is_file()


@pytest.mark.parametrize("prefix", ["cmake"], indirect=True)
def test_project_that_requires_the_last_release_finds_this_one(prefix, directory):
    (directory / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.16)\nproject(user C)\nfind_package(cleat 0.3 REQUIRED)\n")
    run_program("cmake", "-S", directory, "-B", directory / "build", "-G", "Ninja",
                "-DCMAKE_C_COMPILER=clang-19", f"-DCMAKE_PREFIX_PATH={prefix}")
    cache = (directory / "build/CMakeCache.txt").read_text()
    assert f"cleat_DIR:PATH={prefix}/" in cache


def test_installed_cluster_runs_the_examples(prefix, directory, monkeypatch):
    assert len(list(prefix.glob("lib/systemd/system/cleat-*.service"))) == 6
    assert "usage" in run_program(prefix / "sbin/mount.cleat", check=False).stderr
    run_program(prefix / "bin/cleat-guard", "--help")
    commands = build_examples(prefix, directory)
    monkeypatch.setenv("CLEAT_CONFIG", str(directory / "pki/administrator/client.toml"))
    with contextlib.ExitStack() as stack:
        deployment = Deployment(prefix, directory, stack)
        deployment.start()
        cleat = deployment.cleat
        wait_until(lambda: "3 of 3 up" in run_program(cleat, "status", check=False).stdout,
                   "three chunkservers")
        run_program(cleat, "volume", "create", "data", "--size", "100GiB")
        run_program(cleat, "credentials", "issue", "--role", "writer", "--volume", "data",
                    "--output", directory / "data-writer")
        for command in commands:
            result = run_program("env", f"CLEAT_CONFIG={directory}/data-writer/client.toml",
                                 f"LD_LIBRARY_PATH={prefix}/lib", *command, "data")
            assert result.stdout == EXPECTED_OUTPUT
        run_program(cleat, "volume", "verify", "data")
