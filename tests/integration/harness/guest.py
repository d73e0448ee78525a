"""Runs a command in a QEMU guest, for tests that change the state of a whole kernel.

The guest is emulated in software. It shares the host's root, read-only, and the host's 127.0.0.1.
"""

import fcntl
import lzma
import re
import shlex
import subprocess
import tempfile
from pathlib import Path
from typing import Sequence

from harness.command import BUILD_DIRECTORY, REPOSITORY, Argument, run_program, wait_until

# Debian 12's default kernel, and the newer one that it offers.
KERNEL_METAPACKAGES = {"6.1": "linux-image-amd64", "6.12": "linux-image-6.12-cloud-amd64"}
MODULES = ("virtio_pci", "virtiofs", "virtio_net", "loop")
GUEST_PARAMETER = "cleat_test_guest=1"
GUEST_TIMEOUT_S = 900
RAM_DISK_SCRIPT = """#!/busybox sh
for module in {modules}; do /busybox insmod "/$module"; done
/busybox mkdir -p /root
/busybox mount -t virtiofs -o ro root /root
exec /busybox switch_root /root {init}
"""
INIT_SCRIPT = """#!/bin/sh
export PATH=/usr/sbin:/usr/bin TMPDIR=/run PYTHONDONTWRITEBYTECODE=1
mount -t proc none /proc
mount -t sysfs none /sys
mount -t securityfs none /sys/kernel/security
mount -t bpf none /sys/fs/bpf
mount -t devtmpfs none /dev
mount -t tmpfs none /run
ln -s /proc/self/fd /dev/fd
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


def get_kernel_directory(version: str) -> Path:
    return BUILD_DIRECTORY / f"guest-linux-{version}"


def fetch_kernel(version: str = "6.12") -> Path:
    """Unpack Debian's packages of the kernel and of BusyBox, and return their directory.
    Installing the kernel would change /boot."""
    kernel_directory = get_kernel_directory(version)
    with (BUILD_DIRECTORY / "guest-kernel.lock").open("w") as lock_file, \
            tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not kernel_directory.exists():
            dependencies = run_program("apt-cache", "depends", KERNEL_METAPACKAGES[version]).stdout
            run_program("env", "--chdir", directory, "apt-get", "download", "busybox-static",
                        re.findall(r": (linux-image-\S+)", dependencies)[0])
            files = Path(directory, "files")
            for package in Path(directory).glob("*.deb"):
                run_program("dpkg-deb", "--extract", package, files)
            run_program("/sbin/depmod", "--basedir", files, get_release(files))
            files.rename(kernel_directory)
    return kernel_directory


def get_release(kernel_directory: Path) -> str:
    return next((kernel_directory / "lib/modules").iterdir()).name


def make_ram_disk(kernel_directory: Path, init: Path) -> bytes:
    """Return a cpio archive in the `newc` format, which loads MODULES and runs `init`."""
    commands = run_program("/sbin/modprobe", "--dirname", kernel_directory, "--set-version",
                           get_release(kernel_directory), "--show-depends", "--all", *MODULES)
    modules = {path.stem: (lzma.open(path).read() if path.suffix == ".xz" else path.read_bytes())
               for path in map(Path, re.findall(r"insmod (\S+)", commands.stdout))}
    files = {**modules, "busybox": (kernel_directory / "bin/busybox").read_bytes(),
             "init": RAM_DISK_SCRIPT.format(modules=" ".join(modules), init=init).encode(),
             "TRAILER!!!": b""}
    archive = b""
    for index, (name, data) in enumerate(files.items()):
        fields = (index + 1, 0o100755, 0, 0, 1, 0, len(data), 0, 0, 0, 0, len(name) + 1, 0)
        archive += ("070701" + "".join(f"{field:08x}" for field in fields) + name + "\0").encode()
        archive += bytes(-len(archive) % 4) + data
        archive += bytes(-len(archive) % 4)
    return archive


def make_init_script(command: Sequence[Argument]) -> str:
    words = ("env", "--chdir", REPOSITORY, f"CLEAT_BUILD_DIRECTORY={BUILD_DIRECTORY}", *command)
    return INIT_SCRIPT.format(command=shlex.join(map(str, words)))


def boot_guest(kernel_directory: Path, parameters: str, ram_disk: Path, socket: Path,
               console: Path) -> None:
    # With more CPUs, QEMU 7.2 can run a stale translation of code that the kernel has patched.
    command = (
        "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max,la57=off", "-smp", 1, "-m", "2G",
        "-nodefaults", "-no-reboot", "-display", "none", "-serial", f"file:{console}",
        "-object", "memory-backend-memfd,id=memory,size=2G,share=on",
        "-machine", "q35,memory-backend=memory", "-chardev", f"socket,id=root,path={socket}",
        "-device", "vhost-user-fs-pci,chardev=root,tag=root",
        "-netdev", "user,id=host,net=127.0.0.0/24,host=127.0.0.1,ipv4=on,ipv6=off",
        "-device", "virtio-net-pci,netdev=host,romfile=",
        "-kernel", *kernel_directory.glob("boot/vmlinuz-*"), "-initrd", ram_disk,
        "-append", "console=ttyS0 quiet panic=-1 mitigations=off no_timer_check "
        f"{GUEST_PARAMETER} {parameters}")
    subprocess.run(list(map(str, command)), stdin=subprocess.DEVNULL, timeout=GUEST_TIMEOUT_S,
                   check=True)


def run_in_guest(*command: Argument, kernel_version: str = "6.12", kernel_parameters: str = "",
                 shared_directories: Sequence[Path] = ()) -> tuple[int, str]:
    """Run `command` as root in the repository. Return its exit status and the console's output.

    Other file systems than the root are visible only in `shared_directories`."""
    kernel_directory = fetch_kernel(kernel_version)
    with tempfile.TemporaryDirectory(prefix="cleat-guest-") as directory:
        init, ram_disk, socket, console = (Path(directory, name)
                                           for name in ("init", "initrd", "socket", "console"))
        console.touch()
        init.write_text(make_init_script(command))
        init.chmod(0o755)
        ram_disk.write_bytes(make_ram_disk(kernel_directory, init))
        with subprocess.Popen(
                ["unshare", "--mount", "--propagation=private", "sh", "-c", SHARE_SCRIPT, socket,
                 REPOSITORY, BUILD_DIRECTORY, directory, *shared_directories]) as file_server:
            try:
                wait_until(lambda: socket.exists() or file_server.poll() is not None, "virtiofsd")
                boot_guest(kernel_directory, kernel_parameters, ram_disk, socket, console)
            finally:
                file_server.kill()
                output = console.read_text(errors="replace")
                print(output)  # Shown only if the test fails.
    status = re.search(r"guest exit status: (\d+)", output)
    assert status, "the guest stopped before the command had ended"
    return int(status[1]), output
