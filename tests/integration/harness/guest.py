"""Runs a command in a QEMU guest, for tests that change the state of a whole kernel.

The guest is emulated in software. It shares the host's root, read-only, and the host's 127.0.0.1.
"""

import fcntl
import re
import shlex
import subprocess
import tempfile
from pathlib import Path
from typing import Sequence

from harness.command import BUILD_DIRECTORY, REPOSITORY, Argument, run_program, wait_until

# It has virtiofs and FUSE built in, and so needs no initial RAM disk.
KERNEL_METAPACKAGE = "linux-image-6.12-cloud-amd64"
NETWORK_MODULES = ("failover", "net_failover", "virtio_net")
GUEST_PARAMETER = "cleat_test_guest=1"
INIT_SCRIPT = """#!/bin/sh
export PATH=/usr/sbin:/usr/bin TMPDIR=/run PYTHONDONTWRITEBYTECODE=1
mount -t proc none /proc
mount -t sysfs none /sys
mount -t securityfs none /sys/kernel/security
mount -t bpf none /sys/fs/bpf
mount -t devtmpfs none /dev
mount -t tmpfs none /run
python3 -S -c 'import ctypes, lzma, sys
for path in sys.argv[1:]:
    image = lzma.open(path).read()
    assert ctypes.CDLL(None).init_module(image, len(image), b"") == 0, path' {modules}
echo 1 > /proc/sys/net/ipv4/conf/eth0/route_localnet
ip address add 127.0.0.15/24 scope global dev eth0
ip link set eth0 up
{command}
echo "guest exit status: $?"
echo o > /proc/sysrq-trigger
sleep infinity
"""
# virtiofsd then detaches all other mounts, whose copies would delay other tests' unmounts.
SHARE_SCRIPT = """set -e
for path in / "$@"; do mount --bind --read-only "$path" "/mnt$path"; done
exec /usr/lib/qemu/virtiofsd --socket-path="$0" -o source=/mnt,cache=always,log_level=err
"""


def is_in_guest() -> bool:
    return GUEST_PARAMETER in Path("/proc/cmdline").read_text().split()


def fetch_kernel() -> Path:
    """Unpack Debian's package and return its directory. Installing it would change /boot."""
    kernel_directory = BUILD_DIRECTORY / KERNEL_METAPACKAGE
    with (BUILD_DIRECTORY / "guest-kernel.lock").open("w") as lock_file, \
            tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not kernel_directory.exists():
            dependencies = run_program("apt-cache", "depends", KERNEL_METAPACKAGE).stdout
            run_program("env", "--chdir", directory, "apt-get", "download",
                        re.findall(r": (linux-image-\S+)", dependencies)[0])
            [package] = Path(directory).glob("*.deb")
            run_program("dpkg-deb", "--extract", package, f"{directory}/files")
            Path(directory, "files").rename(kernel_directory)
    return kernel_directory


def make_init_script(kernel_directory: Path, command: Sequence[Argument]) -> str:
    modules = [next(kernel_directory.rglob(f"{name}.ko.xz")) for name in NETWORK_MODULES]
    words = ("env", "--chdir", REPOSITORY, f"CLEAT_BUILD_DIRECTORY={BUILD_DIRECTORY}", *command)
    return INIT_SCRIPT.format(modules=shlex.join(map(str, modules)),
                              command=shlex.join(map(str, words)))


def boot_guest(kernel_directory: Path, parameters: str, socket: Path, console: Path) -> None:
    # With more CPUs, QEMU 7.2 can run a stale translation of code that the kernel has patched.
    run_program(
        "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max,la57=off", "-smp", 1, "-m", "2G",
        "-nodefaults", "-no-reboot", "-display", "none", "-serial", f"file:{console}",
        "-object", "memory-backend-memfd,id=memory,size=2G,share=on",
        "-machine", "q35,memory-backend=memory", "-chardev", f"socket,id=root,path={socket}",
        "-device", "vhost-user-fs-pci,chardev=root,tag=root",
        "-netdev", "user,id=host,net=127.0.0.0/24,host=127.0.0.1,ipv4=on,ipv6=off",
        "-device", "virtio-net-pci,netdev=host,romfile=",
        "-kernel", *kernel_directory.glob("boot/vmlinuz-*"),
        "-append", "root=root rootfstype=virtiofs ro console=ttyS0 quiet panic=-1 mitigations=off "
        f"no_timer_check {GUEST_PARAMETER} {parameters}")


def run_in_guest(*command: Argument, kernel_parameters: str = "",
                 shared_directories: Sequence[Path] = ()) -> tuple[int, str]:
    """Run `command` as root in the repository. Return its exit status and the console's output.

    Other file systems than the root are visible only in `shared_directories`."""
    kernel_directory = fetch_kernel()
    with tempfile.TemporaryDirectory(prefix="cleat-guest-") as directory:
        init, socket, console = (Path(directory, name) for name in ("init", "socket", "console"))
        console.touch()
        init.write_text(make_init_script(kernel_directory, command))
        init.chmod(0o755)
        with subprocess.Popen(
                ["unshare", "--mount", "--propagation=private", "sh", "-c", SHARE_SCRIPT, socket,
                 REPOSITORY, BUILD_DIRECTORY, directory, *shared_directories]) as file_server:
            try:
                wait_until(lambda: socket.exists() or file_server.poll() is not None, "virtiofsd")
                boot_guest(kernel_directory, f"init={init} {kernel_parameters}", socket, console)
            finally:
                file_server.kill()
                output = console.read_text(errors="replace")
                print(output)  # Shown only if the test fails.
    status = re.search(r"guest exit status: (\d+)", output)
    assert status, "the guest stopped before the command had ended"
    return int(status[1]), output
