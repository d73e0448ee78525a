"""An unmount that has succeeded has synced, and a mount unmounts only itself."""

import os
import subprocess

import pytest

from harness.cluster import Cluster
from harness.command import CLEAT, COMMAND_TIMEOUT_S, Argument, run_program, wait_until
from harness.files import open_descriptor
from harness.mount import CAN_MOUNT, WITHOUT_DEVICE, Mount, mount_volume

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="needs access to /dev/fuse")


@pytest.mark.parametrize("launcher", [(), WITHOUT_DEVICE], ids=["default", "without_device"])
@pytest.mark.parametrize("last_call", ["close", "rename"])
def test_closed_files_and_names_need_no_unmount(shared_cluster: Cluster, volume: str,
                                                launcher: tuple[Argument, ...],
                                                last_call: str) -> None:
    """An unmount does not reach a mount without a device, or with a copy in another namespace."""
    shared_cluster.run("volume", "limit", volume, "--bandwidth", "4MiB")
    contents = {f"file{index}": os.urandom(1 << 20) for index in range(6)}
    flags = ["--ignore-syncfs"] if launcher else []
    with mount_volume(shared_cluster.config, volume, *flags, launcher=launcher) as mount:
        for name, data in contents.items():
            path = mount.path / ("new" if last_call == "rename" else name)
            path.write_bytes(data)
            path.rename(mount.path / name)
        mount.kill()
    shared_cluster.run("volume", "limit", volume, "--bandwidth", "0")
    with mount_volume(shared_cluster.config, volume, "--read-only") as mount:
        assert sorted(os.listdir(mount.path)) == sorted(contents)
        assert all((mount.path / name).read_bytes() == data for name, data in contents.items())


@pytest.mark.sanitizers
def test_stopped_mount_leaves_its_successor_mounted(shared_cluster: Cluster, volume: str,
                                                    writer: Mount) -> None:
    descriptor = os.open(writer.path, os.O_RDONLY)  # Keeps the old mount's process running.
    run_program("fusermount3", "-uz", writer.path)
    with subprocess.Popen([CLEAT, "--config", shared_cluster.config, "mount", volume,
                           writer.path]) as successor:
        try:
            wait_until(lambda: os.path.ismount(writer.path), "the successor to be mounted")
            writer.terminate()
            assert os.path.ismount(writer.path)
            with open_descriptor(writer.path / "file") as file:
                os.fsync(file)
        finally:
            os.close(descriptor)
            successor.terminate()
        assert successor.wait(COMMAND_TIMEOUT_S) == 0
    assert not os.path.ismount(writer.path)


def test_volume_is_mounted_inside_a_mount(shared_cluster: Cluster, volume: str,
                                          writer: Mount) -> None:
    inner_volume = shared_cluster.create_volume(f"{volume}-inner")
    shared_cluster.run("mkfs", inner_volume)
    with mount_volume(shared_cluster.config, inner_volume, parent=writer.path) as inner:
        result = run_program(CLEAT, "--config", shared_cluster.config, "mount", inner_volume,
                             inner.path, check=False)
        assert "already a FUSE mount point" in result.stderr
        (inner.path / "file").write_bytes(b"data")
    assert not os.listdir(inner.path)
    with mount_volume(shared_cluster.config, inner_volume) as mount:
        assert (mount.path / "file").read_bytes() == b"data"


@pytest.mark.skipif(os.geteuid() != 0, reason="umount -f needs root")
def test_forced_unmount_of_busy_mount_is_a_failure(writer: Mount) -> None:
    with open_descriptor(writer.path, os.O_RDONLY):
        assert "busy" in run_program("umount", "-f", writer.path, check=False).stderr
        assert writer.process.wait(COMMAND_TIMEOUT_S) == 1
    assert "aborted while in use" in writer.log.read_text()
