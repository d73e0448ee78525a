"""libpfsd in a process with several threads."""

import os

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.file_daemon import start_file_daemon
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output, get_program


def check_case(case_name, expected_outcome):
    cluster = start_cluster()
    create_file_system(cluster)
    program = get_program("call_from_threads")
    socket_path, _ = start_file_daemon(cluster, "writer")
    os.environ["CLEAT_SOCKET_DIRECTORY"] = str(socket_path.parent)
    result = run_program(program, case_name, *([] if IS_CONTROL else ["trigger"]), check=False)
    assert result.returncode != 2, get_output(result)
    check_outcome(result.returncode == 0, f"""expected {expected_outcome}; the process ended with
                  {result.returncode}: {get_output(result)}""")


def test_cancelled_write_keeps_files_open():
    """K727: trigger: pthread_cancel of a thread that calls pfsd_pwrite. Control: a flag ends it."""
    check_case("cancel_write", "the main thread's next write on the open descriptor to succeed")


def test_cancelled_close_does_not_abort_process():
    """K727: trigger: pthread_cancel of a thread that calls pfsd_open and pfsd_close. Control: a
    flag ends it."""
    check_case("cancel_close", "only the thread to end")


def test_open_file_is_usable_by_threads_after_setuid():
    """K724: trigger: root mounts, opens a file and becomes another user. Two threads then write at
    once. Control: they write one after the other."""
    check_case("change_user", "each write on the open descriptor to succeed")


def test_listing_has_entries_as_of_opendir():
    """K724: trigger: one of 2,000 files is renamed between the first and the last name of the
    directory. Control: it is renamed between the first two names."""
    check_case("list", "each listing to have 2,000 entries")
