"""`mount -t cleat`, through mount(8) and the package's helper."""

import os

from harness.command import CLEAT, REPOSITORY, run_program
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import poll_until

MOUNT_TIMEOUT_S = 20


def start_cluster_with_helper():
    """Create the volume `data`, and add the package's programs to /usr in this mount namespace."""
    cluster = start_cluster("--controllers", 1)
    cluster.run("mkfs", cluster.create_volume("data"))
    for name, program in (("sbin", REPOSITORY / "deploy/mount.cleat"), ("bin", CLEAT)):
        directory = cluster.root / name
        directory.mkdir()
        (directory / program.name).symlink_to(program.resolve())
        run_program("mount", "-t", "overlay", "-o", f"lowerdir={directory}:/usr/{name}", "overlay",
                    f"/usr/{name}")
    return cluster


def mount_fstab_entry(cluster, working_directory, **environment):
    """Run `mount -a` on the manual's entry. Return the exit status, or None, and the output."""
    mount_point, fstab = cluster.root / "srv/data", cluster.root / "fstab"
    mount_point.mkdir(parents=True)
    fstab.write_text(f"data {mount_point} cleat ro,_netdev,config={cluster.config} 0 0\n")
    mount = cluster.spawn_process("mount", "--no-mtab", "--fstab", fstab, "--all",
                                  cwd=working_directory, env={**os.environ, **environment})
    poll_until(lambda: mount.poll() is not None, MOUNT_TIMEOUT_S)
    return mount.poll(), mount.read_log()


def test_entry_mounts_beside_directory_with_volume_name():
    """K733: the working directory of mount(8), which is / at boot, has a directory named `data`,
    like the volume. Control: that directory has another name."""
    cluster = start_cluster_with_helper()
    working_directory = cluster.root / "host"
    (working_directory / ("other" if IS_CONTROL else "data")).mkdir(parents=True)
    status, output = mount_fstab_entry(cluster, working_directory)
    check_outcome(status == 0 and os.path.ismount(cluster.root / "srv/data"),
                  f"expected a mount and the exit status 0; got {status} and {output!r}")


def test_helper_returns_with_reduced_log_level():
    """K733: the environment has SPDLOG_LEVEL=warn. Control: SPDLOG_LEVEL=debug."""
    cluster = start_cluster_with_helper()
    status, output = mount_fstab_entry(cluster, "/", SPDLOG_LEVEL="debug" if IS_CONTROL else "warn")
    check_outcome(status == 0,
                  f"expected the exit status 0 within {MOUNT_TIMEOUT_S} s; got {status} "
                  f"and ismount={os.path.ismount(cluster.root / 'srv/data')}")
