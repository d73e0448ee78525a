"""Exports a directory through the kernel's NFS server. It loads modules, so use it in a guest.

It fills the server's caches itself, in place of exportfs and rpc.mountd.
"""

import contextlib
import ctypes
import os
import tempfile
import time
from pathlib import Path
from typing import Iterator

from harness.command import run_program
from harness.files import open_descriptor
from harness.guest import get_kernel_directory, is_in_guest

CLONE_NEWNET = 0x40000000
# NFSEXP_INSECURE_PORT, NFSEXP_NOSUBTREECHECK and NFSEXP_FSID.
EXPORT_FLAGS = 0x2 | 0x400 | 0x2000
CACHE_LIFETIME_S = 3600
LIBC = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def enter_network_namespace() -> Iterator[None]:
    """The guest's own 127.0.0.1 is the host's."""
    with open_descriptor(Path("/proc/thread-self/ns/net"), os.O_RDONLY) as previous_namespace:
        assert LIBC.unshare(CLONE_NEWNET) == 0
        try:
            run_program("ip", "link", "set", "lo", "up")
            yield
        finally:
            assert LIBC.setns(previous_namespace, CLONE_NEWNET) == 0


@contextlib.contextmanager
def mount_file_system(type_name: str, source: str, options: str = "") -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as directory:
        run_program("mount", "--internal-only", "-t", type_name, "-o", options, source, directory)
        try:
            yield Path(directory)
        finally:
            run_program("umount", "--internal-only", directory)


def add_cache_entry(cache_name: str, key: str, value: str) -> None:
    expiry_time = int(time.time()) + CACHE_LIFETIME_S
    channel = Path(f"/proc/thread-self/net/rpc/{cache_name}/channel")
    channel.write_text(f"{key} {expiry_time} {value}\n")


@contextlib.contextmanager
def mount_through_nfs(directory: Path) -> Iterator[Path]:
    """Yield an NFS 4.2 mount of `directory`. Raises EINVAL if the kernel refuses the export."""
    assert is_in_guest()
    version = ".".join(os.uname().release.split(".")[:2])
    run_program("modprobe", "--dirname", get_kernel_directory(version), "--all", "nfsd", "nfsv4")
    with enter_network_namespace(), mount_file_system("nfsd", "none") as server:
        (server / "versions").write_text("-3\n")  # That one needs rpcbind.
        (server / "nfsv4gracetime").write_text("10\n")
        (server / "portlist").write_text("tcp 2049\n")
        (server / "threads").write_text("2\n")
        try:
            add_cache_entry("auth.unix.ip", "nfsd 127.0.0.1", "client")
            add_cache_entry("nfsd.export", f"client {directory}", f"{EXPORT_FLAGS} 65534 65534 0")
            add_cache_entry("nfsd.fh", r"client 1 \x00000000", str(directory))
            with mount_file_system("nfs4", "127.0.0.1:/", "vers=4.2,addr=127.0.0.1,"
                                   "clientaddr=127.0.0.1") as path:
                yield path
        finally:
            (server / "threads").write_text("0\n")
