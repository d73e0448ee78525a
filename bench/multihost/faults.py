"""Each machine injects its own faults, so their times do not depend on remote commands."""

from outside.deployment import CHUNKSERVER, CONTROLLER
from suite.processes import run_command

from .fleet import CHUNKSERVER_PORT, CONTROLLER_PORT, Machine
from .schedule import (HEAL_RACK, KILL_CHUNKSERVER, KILL_LEADER, PARTITION_RACK,
                       RESTART_CHUNKSERVER, Schedule, sleep_until)

KILLED_CHUNKSERVER = f"{CHUNKSERVER}-1"
PARTITIONED_RACK = "rack-2"
# A fault follows the start of its phase by this long, so that phase has the writes in progress.
FAULT_DELAY_S = 1
# Every controller has an answer before the kill. Otherwise the successor could be killed too.
LEADER_QUERY_LEAD_S = 10
PORT_SET = f"{{ {CONTROLLER_PORT}, {CHUNKSERVER_PORT} }}"
PARTITION_RULES = "add table ip cleat_partition; " + "".join(
    f"add chain ip cleat_partition {hook} {{ type filter hook {hook} priority 0; }}; "
    f"add rule ip cleat_partition {hook} tcp sport {PORT_SET} drop; "
    f"add rule ip cleat_partition {hook} tcp dport {PORT_SET} drop; "
    for hook in ("input", "output"))


def is_partitioned(machine: Machine, schedule: Schedule) -> bool:
    return schedule.has_faults and any(node.rack == PARTITIONED_RACK for node in machine.nodes)


def inject_faults(machine: Machine, schedule: Schedule) -> list[str]:
    """Returns the phases in which this machine has injected a fault."""
    injected_phases = []

    def wait_for_fault_time(phase: str) -> None:
        sleep_until(schedule.start_time + schedule.phases[phase].start + FAULT_DELAY_S)
        injected_phases.append(phase)

    for node in machine.nodes if schedule.has_faults else []:
        if node.name == KILLED_CHUNKSERVER:
            wait_for_fault_time(KILL_CHUNKSERVER)
            machine.kill_daemon(node)
            wait_for_fault_time(RESTART_CHUNKSERVER)
            machine.start_daemons()
        elif node.rack == PARTITIONED_RACK:
            wait_for_fault_time(PARTITION_RACK)
            run_command("nft", PARTITION_RULES)
            try:
                wait_for_fault_time(HEAL_RACK)
            finally:
                run_command("nft", "delete table ip cleat_partition")
        elif node.role == CONTROLLER:
            sleep_until(
                schedule.start_time + schedule.phases[KILL_LEADER].start - LEADER_QUERY_LEAD_S)
            if machine.run_client("status")["controller_leader"] == node.name:
                wait_for_fault_time(KILL_LEADER)
                machine.kill_daemon(node)
    return injected_phases
