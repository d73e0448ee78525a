"""The phases of a measurement. All machines follow them by their own clocks."""

import time
from dataclasses import dataclass

WARM_UP = "warm-up"  # Covers new connections, and the first writes to the working set.
STEADY = "steady"
KILL_CHUNKSERVER = "kill-chunkserver"
RESTART_CHUNKSERVER = "restart-chunkserver"
KILL_LEADER = "kill-leader"
PARTITION_RACK = "partition-rack"
HEAL_RACK = "heal-rack"
FAULT_PHASES = (KILL_CHUNKSERVER, RESTART_CHUNKSERVER, KILL_LEADER, PARTITION_RACK, HEAL_RACK)
PHASE_DURATION_S = 20  # Of each phase except STEADY. It is twice a lease.


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


@dataclass
class Schedule:
    start_time: int  # Unix time.
    steady_duration_s: int
    rate: int  # Writes per second of each machine's client.
    has_faults: bool

    @property
    def phases(self) -> dict[str, range]:
        """The seconds of each phase, from `start_time`."""
        phases = {}
        end_s = 0
        for name in (WARM_UP, STEADY, *(FAULT_PHASES if self.has_faults else ())):
            duration_s = self.steady_duration_s if name == STEADY else PHASE_DURATION_S
            phases[name] = range(end_s, end_s + duration_s)
            end_s += duration_s
        return phases

    @property
    def duration_s(self) -> int:
        return sum(map(len, self.phases.values()))
