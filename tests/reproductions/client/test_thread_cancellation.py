"""libcleat's block calls in a process with several threads."""

import pytest

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program


@pytest.mark.parametrize("function", ["write", "get_size"])
def test_cancelled_block_call_does_not_abort_process(function):
    """K727: trigger: pthread_cancel of a thread that calls cleat_write or cleat_get_size, 200
    times. Control: a flag ends the thread."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    program = get_program("cancel_block_thread")
    result = run_program(program, "flag" if IS_CONTROL else "cancel", function, check=False)
    assert result.returncode != 2, result.stderr
    check_outcome(result.returncode == 0, f"""expected only the thread to end; the process ended
                  with {result.returncode} in round {result.stderr.rpartition("round ")[2]}""")
