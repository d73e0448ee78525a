"""Writers of a page that the mount cannot inspect in /proc."""

import subprocess
import tempfile

import pytest

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.mounts import OWN_PID_NAMESPACE, WITHOUT_PTRACE, create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program

# Without CAP_SYS_PTRACE, the mount may not inspect a process that has more capabilities.
DURATION_S = 100  # About one kill in 10,000 tears the page. The program ends after five.


@pytest.mark.parametrize("variant", ["pid-namespace", "hidepid", "inner-caller"])
def test_killed_unknown_caller_tears_page(variant):
    """K722: a process is killed during a pwrite of one 8 KiB page, whose buffer needs a major page
    fault. With `pid-namespace`, the mount has a PID namespace of its own, as in a sidecar
    container. With `hidepid`, /proc hides the caller from it. With `inner-caller`, only the caller
    has a PID namespace of its own. Control: one namespace, and no `hidepid`."""
    cluster = start_cluster("--controllers", "1")
    create_file_system(cluster)
    launcher = WITHOUT_PTRACE if variant == "hidepid" else []
    if variant == "pid-namespace" and not IS_CONTROL:
        launcher = OWN_PID_NAMESPACE
    path, _ = start_mount(cluster, "data", launcher=launcher)
    if variant == "hidepid" and not IS_CONTROL:
        run_program("mount", "-o", "remount,hidepid=ptraceable", "/proc")  # That of the sandbox.
    caller_launcher = OWN_PID_NAMESPACE if variant == "inner-caller" and not IS_CONTROL else []
    program = get_program("kill_during_page_fault")
    processes = [
        subprocess.Popen([*caller_launcher, program, path / f"table-{index}", str(DURATION_S), "0",
                          tempfile.gettempdir(), "pwrite"], stdout=subprocess.PIPE)
        for index in range(2)]
    counts = [process.communicate()[0].split() for process in processes]
    torn_count, kill_count = (sum(int(row[index]) for row in counts) for index in range(2))
    check_outcome(torn_count == 0, f"expected no torn page, got {torn_count} in {kill_count} kills")
