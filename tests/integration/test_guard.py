"""cleat-guard hooks a whole kernel, so these tests start it only in a guest."""

import os
import sys

import pytest

from harness.command import BUILD_DIRECTORY
from harness.guest import KERNEL_METAPACKAGES, run_in_guest

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="virtiofsd needs root")


# The NFS test is slow, so it has a guest and a timeout of its own.
@pytest.mark.parametrize("selection", ["not nfs_client", "nfs_client"], ids=["hooks", "nfs"])
@pytest.mark.parametrize("kernel_version", KERNEL_METAPACKAGES)
def test_guard_on_mounts(start_cluster, kernel_version, selection):
    cluster = start_cluster("--plaintext", "--controllers", 1)  # Emulated encryption is slow.
    volume = cluster.create_volume("files")
    cluster.run("mkfs", volume)
    status, _ = run_in_guest(
        f"CLEAT_CLUSTER_DIRECTORY={cluster.directory}", f"CLEAT_VOLUME={volume}",
        "PYTEST_DISABLE_PLUGIN_AUTOLOAD=1", sys.executable, "-m", "pytest", "--color=no", "-v",
        "-p", "no:cacheprovider", "tests/integration/guest/test_guard_hooks.py", "-k", selection,
        kernel_version=kernel_version, shared_directories=[cluster.directory])
    assert status == 0


def test_errors_name_the_missing_requirement():
    script = '''setpriv --reuid=65534 /proc/self/fd/3 start 3< "$0"; "$0" start
        umount /sys/kernel/security; "$0" start; "$0" status'''
    status, output = run_in_guest("sh", "-c", script, BUILD_DIRECTORY / "bin/cleat-guard",
                                  kernel_parameters="lsm=yama")
    assert status == 1
    for message in ("needs root", "the BPF security module is not active", "needs securityfs",
                    "the guard is not active"):
        assert message in output


def test_concurrent_commands_are_serialized():
    """K1176: `start`, and then `stop`, runs while another `start` has its staging directory."""
    script = '''cd /sys/fs/bpf; "$0" start || exit; hook_names=$(ls cleat-guard)
        run_during_start() {
          "$0" start &
          until [ -d cleat-guard-staging ] || ! kill -0 $!; do sleep 0.01; done
          "$0" "$1" && wait $!
        }
        run_during_start start && [ "$(ls cleat-guard)" = "$hook_names" ] &&
          run_during_start stop && [ ! -e cleat-guard ] && [ ! -e cleat-guard-staging ]'''
    status, _ = run_in_guest("bash", "-c", script, BUILD_DIRECTORY / "bin/cleat-guard",
                             kernel_version="6.1")
    assert status == 0


def test_killed_start_leaves_no_incomplete_guard():
    """K1176: a first `start` is killed once it has pinned the hook that answers `status`. The next
    one must not interrupt the hooks that such a call has left."""
    script = '''cd /sys/fs/bpf; "$0" start || exit; hook_names=$(ls cleat-guard); "$0" stop
        while "$0" status; do sleep 0.1; done
        "$0" start &
        until [ -e cleat-guard-staging/CheckIoctl ] || ! kill -0 $!; do :; done
        kill -KILL $!; wait
        [ "$(find . -path './cleat-guard*/*' -printf '%f\\n' | sort)" = "$hook_names" ] || exit 2
        "$0" start && mv cleat-guard cleat-guard-staging || exit
        "$0" start &
        while kill -0 $!; do "$0" status > /dev/null || exit 3; done
        wait $! && [ "$(ls cleat-guard)" = "$hook_names" ]'''
    status, _ = run_in_guest("bash", "-c", script, BUILD_DIRECTORY / "bin/cleat-guard",
                             kernel_version="6.1")
    assert status == 0
