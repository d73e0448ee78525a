"""The order of a killed process's writes and later reads (L3)."""

from harness.command import run_program
from testbed.cluster import start_cluster
from testbed.file_daemon import start_file_daemon
from testbed.mounts import create_file_system
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_program
from testbed.units import MIB

ROUND_COUNT = 20


def test_end_of_file_is_final_after_death_of_writer():
    """K723: trigger: a process is killed with a queued write at 16 MiB of a file of 8 MiB. After
    its death, another process reads at 8 MiB. Control: it reads at 16 MiB, which overlaps the
    write."""
    cluster = start_cluster()
    create_file_system(cluster)
    program = get_program("read_after_kill")
    socket_path, _ = start_file_daemon(cluster, "writer")
    offset = (16 if IS_CONTROL else 8) * MIB
    lengths = [run_program(program, socket_path, offset).stdout.split() for _ in range(ROUND_COUNT)]
    changes = [pair for pair in lengths if pair[0] != pair[1]]
    check_outcome(not changes, f"""
        expected two reads after the death of the only writing process to have one length; they
        differed in {len(changes)} of {ROUND_COUNT} rounds, as in {changes[:1]}""")
