#!/usr/bin/python3
"""Verifies the protocol models exhaustively, and that each mutation violates a property."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SPEC_DIRECTORY = Path(__file__).resolve().parent
MEMORY_LIMIT_MIB = 4096
LARGE_MEMORY_LIMIT_MIB = 16384


@dataclass(frozen=True)
class Configuration:
    """A model and its bounds. state.pml describes the parameters."""

    name: str
    model: str
    parameters: str = ""
    is_large: bool = False


@dataclass(frozen=True)
class Check:
    """One search. Without a mutation it must complete; with one it must fail an assertion."""

    configuration: Configuration
    mutation: str | None = None

    def get_name(self) -> str:
        return self.configuration.name + (f"/{self.mutation}" if self.mutation else "")


def configure_replication(name: str, parameters: str, is_large: bool = False) -> Configuration:
    return Configuration(name, "replication.pml", parameters, is_large)


REQUESTS = Configuration("requests", "requests.pml")
TAKEOVER = Configuration("takeover", "takeover.pml")
ROLLBACK = Configuration("rollback", "rollback.pml")
ROLLBACK_MARKERS = Configuration("rollback_markers", "rollback.pml", "WITNESS=LEADER")
ROLLBACK_WRITERS = Configuration(
    "rollback_writers", "rollback.pml", "WITNESS=TWO_WRITERS EPOCH_COUNT=2"
)
SNAPSHOT = Configuration("snapshot", "snapshot.pml")
FAILOVER = configure_replication("failover", "EPOCH_COUNT=3 SEQ_COUNT=2")
MEMBERSHIP = configure_replication(
    "membership", "EPOCH_COUNT=3 SEQ_COUNT=1 MEMBERSHIP=1 BLOCK_COPY=0"
)
LEARNER = configure_replication("learner", "EPOCH_COUNT=2 SEQ_COUNT=1 MEMBERSHIP=1 EARLY_LEARNER=1")
FOUR_EPOCHS = configure_replication("four_epochs", "EPOCH_COUNT=4 SEQ_COUNT=2 CHECKPOINTS=0")
FLOORS = configure_replication("floors", "EPOCH_COUNT=3 SEQ_COUNT=2 FLOORS=1")
FLOORS_LEARNER = configure_replication(
    "floors_learner", "EPOCH_COUNT=2 SEQ_COUNT=1 MEMBERSHIP=1 EARLY_LEARNER=1 FLOORS=1"
)
HOLES = configure_replication("holes", "EPOCH_COUNT=3 SEQ_COUNT=2 HOLE_COPY=1")
OVERFLOW = configure_replication("overflow", "EPOCH_COUNT=2 SEQ_COUNT=2 OVERFLOW_FILES=1 FLOORS=1")

CONFIGURATIONS = [
    HOLES,
    OVERFLOW,
    FLOORS,
    FLOORS_LEARNER,
    MEMBERSHIP,
    FAILOVER,
    FOUR_EPOCHS,
    configure_replication("four_epochs_copy", "EPOCH_COUNT=4 SEQ_COUNT=1"),
    configure_replication("three_records", "EPOCH_COUNT=2 SEQ_COUNT=3"),
    LEARNER,
    REQUESTS,
    TAKEOVER,
    ROLLBACK,
    ROLLBACK_MARKERS,
    ROLLBACK_WRITERS,
    SNAPSHOT,
    configure_replication("large_failover", "EPOCH_COUNT=4 SEQ_COUNT=2", is_large=True),
    configure_replication("large_floors", "EPOCH_COUNT=4 SEQ_COUNT=2 FLOORS=1", is_large=True),
    configure_replication(
        "large_floors_membership", "EPOCH_COUNT=3 SEQ_COUNT=1 MEMBERSHIP=1 FLOORS=1", is_large=True
    ),
    configure_replication(
        "large_membership", "EPOCH_COUNT=3 SEQ_COUNT=2 MEMBERSHIP=1 CHECKPOINTS=0", is_large=True
    ),
    configure_replication(
        "large_learner", "EPOCH_COUNT=3 SEQ_COUNT=1 MEMBERSHIP=1 EARLY_LEARNER=1", is_large=True
    ),
    configure_replication(
        "large_membership_copy", "EPOCH_COUNT=3 SEQ_COUNT=1 MEMBERSHIP=1", is_large=True
    ),
]

# Each mutation runs in a configuration that passes without it.
MUTATIONS = {
    "IGNORE_DEPENDS_ON": REQUESTS,
    "NO_DEDUPLICATION": REQUESTS,
    "NO_COMPLETED_BELOW": REQUESTS,
    "ABANDON_ON_TIMEOUT": REQUESTS,
    "FENCE_PASSES_WRITES": REQUESTS,
    "APPEND_WITHOUT_SEAL_CHECK": FAILOVER,
    "READ_WITHOUT_CONFIRMATION": FAILOVER,
    "DELETED_REPLICA_CONFIRMS": LEARNER,
    "CHECKPOINT_PAST_STABLE": FAILOVER,
    "STABLE_BEFORE_MEMBERS_STORED": MEMBERSHIP,
    "JOINING_MEMBER_COMMITS": MEMBERSHIP,
    "JOINING_MEMBER_CONFIRMS": MEMBERSHIP,
    "STABLE_FROM_OTHER_EPOCH": FAILOVER,
    "REPLAY_BEFORE_START": FAILOVER,
    "COPY_WITHOUT_REQUEST_TABLE": FAILOVER,
    "CHECKPOINT_FROM_COPY_END": FAILOVER,
    "NO_IMAGE_VALID_AT": FAILOVER,
    "WHOLE_IMAGE_SOURCE_ONLY": FAILOVER,
    "COPY_FROM_LATER_EPOCH": LEARNER,
    "ONE_SEAL": FAILOVER,
    "MERGE_WITHOUT_FILTER": FAILOVER,
    "MERGE_TWICE": FOUR_EPOCHS,
    "VOID_BEFORE_START": FAILOVER,
    "OBEY_DUPLICATE_START": FAILOVER,
    "OBEY_LATE_START": FOUR_EPOCHS,
    "FETCH_BY_SEQ": FAILOVER,
    "START_BEFORE_DURABLE": FAILOVER,
    "TRUST_ANY_EPOCH": FAILOVER,
    "TRUST_PAST_AGREED_SEQ": FAILOVER,
    "SERVE_AFTER_ONE_START": FAILOVER,
    "STORE_MEMBERS_EARLY": MEMBERSHIP,
    "COMPARE_ONLY_EPOCH": MEMBERSHIP,
    "FLOOR_NOT_MERGED": FLOORS,
    "FLOOR_AT_END": FLOORS,
    "FLOOR_AT_STABLE": FLOORS,
    "FLOOR_IN_PROMOTION": FLOORS_LEARNER,
    "FLOOR_ON_HOLDER": FLOORS,
    "FLOOR_WITHOUT_TRUST": FLOORS,
    "FLOOR_SOURCE_OF_MERGED_EPOCH": FLOORS,
    "ANY_COPY_CLEARS_FLOOR": FLOORS,
    "TAKEOVER_ON_RESET": TAKEOVER,
    "EXIT_OF_ANY_PROCESS": TAKEOVER,
    "WATCHER_TIMEOUT": TAKEOVER,
    "SUCCESSOR_TIMEOUT": TAKEOVER,
    "RELEASE_OF_ANY_EPOCH": TAKEOVER,
    "ONLY_MARKERS_CUT": SNAPSHOT,
    "ACCEPT_STALE_ID": SNAPSHOT,
    "FENCE_IGNORES_ID": SNAPSHOT,
    "REPORT_BEFORE_STABLE": SNAPSHOT,
    "MERGE_WITHOUT_WITNESS": ROLLBACK,
    "WITNESS_IGNORES_EPOCH": ROLLBACK,
    "LATE_ACKNOWLEDGMENT": ROLLBACK,
    "ROLLBACK_FORGETS_SEAL": ROLLBACK,
    "CONFIRMED_EARLY": ROLLBACK,
    "DAMAGED_LOG_IGNORED": ROLLBACK,
    "DAMAGED_EPOCH_IGNORED": ROLLBACK,
    "WRITE_NOT_REPEATED": ROLLBACK,
    "MERGE_WITHOUT_FORK": ROLLBACK,
    "FORK_NOT_INHERITED": ROLLBACK,
    "FORK_IGNORES_LOST_EPOCH": ROLLBACK,
    "MARKER_OF_ENDED_EPOCH": ROLLBACK_MARKERS,
    "MARKER_NOT_STORED": ROLLBACK_MARKERS,
    "REPEATED_OPEN_TAKES_EPOCH": ROLLBACK_WRITERS,
    "ABORTED_OPEN_COMPLETES": ROLLBACK_WRITERS,
    "CLOSE_REMOVES_SUCCESSOR": ROLLBACK_WRITERS,
    "HOLE_WITHOUT_VALID_AT": HOLES,
    "ACKNOWLEDGE_BEFORE_SNAPSHOT": OVERFLOW,
}


def run_command(command: list[str], directory: str) -> str:
    return subprocess.run(
        command, cwd=directory, check=True, text=True,
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
    ).stdout


def run_verifier(check: Check) -> str:
    """Generates, compiles and runs the verifier in a temporary directory; returns its output."""
    configuration = check.configuration
    definitions = [f"-D{parameter}" for parameter in configuration.parameters.split()]
    if check.mutation:
        definitions.append(f"-DMUTATION={check.mutation}")
    # Compilation dominates the time of a mutation, whose search ends at the first violation.
    options = ["-O0" if check.mutation else "-O1", "-w", "-DSAFETY", "-DNOREDUCE"]
    if configuration.is_large:
        options += ["-DCOLLAPSE", f"-DMEMLIM={LARGE_MEMORY_LIMIT_MIB}"]
    else:
        options.append(f"-DMEMLIM={MEMORY_LIMIT_MIB}")
    hash_bits = 28 if configuration.is_large else 23
    with tempfile.TemporaryDirectory(prefix="cleat-spec-") as directory:
        for source in SPEC_DIRECTORY.glob("*.pml"):
            shutil.copy(source, directory)
        run_command(["spin", *definitions, "-a", configuration.model], directory)
        run_command(["gcc", *options, "-o", "pan", "pan.c"], directory)
        return run_command(["./pan", "-n", f"-w{hash_bits}", "-m100000"], directory)


def evaluate_output(check: Check, output: str) -> tuple[bool, str]:
    """Returns whether the verifier's output is the expected result, and a description."""
    if check.mutation:
        # A property is a named variable. An invalid array index is an error in the model.
        violation = re.search(r"assertion violated (\w+) \(at depth", output)
        if violation:
            return True, f"violates {violation[1]}"
        return False, f"expected a property violation\n{output}"
    states = re.search(r"(\S+) states, stored", output)
    is_incomplete = re.search(r"Search not completed|depth too small|MEMLIM|out of memory", output)
    if states and "errors: 0\n" in output and not is_incomplete:
        return True, f"{float(states[1]):,.0f} states"
    return False, f"expected a complete search without errors\n{output}"


def run_check(check: Check) -> bool:
    try:
        is_passed, description = evaluate_output(check, run_verifier(check))
    except subprocess.CalledProcessError as error:
        is_passed, description = False, f"{error}\n{error.output}"
    except FileNotFoundError as error:
        is_passed, description = False, f"{error}; the Debian packages spin and gcc are required"
    sys.stdout.write(f"{'PASS' if is_passed else 'FAIL'} {check.get_name()}: {description}\n")
    sys.stdout.flush()
    return is_passed


def list_checks(include_large: bool) -> list[Check]:
    source = (SPEC_DIRECTORY / "mutations.pml").read_text()
    defined = set(re.findall(r"^#define (\w+) [1-9]", source, re.MULTILINE))
    if defined != set(MUTATIONS):
        sys.exit(f"mutations.pml and MUTATIONS differ in {sorted(defined ^ set(MUTATIONS))}")
    checks = [Check(entry) for entry in CONFIGURATIONS if include_large or not entry.is_large]
    return checks + [Check(entry, mutation) for mutation, entry in MUTATIONS.items()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("filter", nargs="?", default="", help="substring of the checks' names")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)),
                        help="parallel searches (default: the core count)")
    parser.add_argument("--large", action="store_true",
                        help="add the large configurations (up to 16 GiB each)")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs must be at least 1, got {arguments.jobs}")
    checks = [
        check for check in list_checks(arguments.large) if arguments.filter in check.get_name()
    ]
    if not checks:
        parser.error(f"no check name contains filter {arguments.filter!r}")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(run_check, checks))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
