#!/usr/bin/python3
"""Upgrades a cluster of the release in bench/BASELINE node by node, under verified load.

Nodes of both releases are killed meanwhile, and the release must then refuse the upgraded metadata.
See bench/README.md.
"""

import argparse
import json
import re
import signal
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from suite.baseline import build_baseline
from suite.cleat_cluster import CleatCluster, add_cluster_arguments, wait_for_phase
from suite.model import BenchmarkError
from suite.processes import finish_command, run_command, start_command, wait_until

REPOSITORY = Path(__file__).resolve().parents[1]
ABSENCE_S = 2
MAX_STALL_S = 15


class Upgrade:
    """`old` and `new` are the two programs' views of one cluster."""

    def __init__(self, old: CleatCluster, new: CleatCluster) -> None:
        self.old = old
        self.new = new
        self.nodes = {node["name"]: node for node in old.list_nodes() if node["role"] != "etcd"}
        self.upgraded_names: set[str] = set()

    def start_node(self, name: str) -> None:
        log = Path(self.nodes[name]["log"])
        ready_count = log.read_text().count("info ready")
        (self.new if name in self.upgraded_names else self.old).start_node(name)
        wait_until(lambda: log.read_text().count("info ready") > ready_count, f"{name} is ready")

    def upgrade_node(self, name: str) -> None:
        self.old.stop_node(name, signal.SIGTERM)
        self.upgraded_names.add(name)
        self.start_node(name)
        self.new.wait_until_healthy()
        print(f"Upgraded {name}", flush=True)

    def fail_beside_lagging_node(self, lagging: str, victim: str) -> None:
        """For a moment no chunk has a quorum."""
        self.new.stop_node(lagging, signal.SIGKILL)
        time.sleep(ABSENCE_S)
        self.new.stop_node(victim, signal.SIGKILL)
        time.sleep(0.5)
        self.start_node(lagging)
        time.sleep(ABSENCE_S)
        self.start_node(victim)
        self.new.wait_until_healthy()

    def upgrade_nodes(self, last_role: str) -> None:
        leader = self.old.query_json("status")["controller_leader"]
        names = sorted(self.nodes, key=lambda name: (self.nodes[name]["role"] == last_role,
                                                     name == leader))
        chunkservers = list(self.old.list_chunkservers())
        for name in names:
            self.upgrade_node(name)
            if name in chunkservers:
                other = chunkservers[chunkservers.index(name) - 1]
                self.fail_beside_lagging_node(name, other)
                self.fail_beside_lagging_node(other, name)

    def check_old_controller_refuses(self) -> None:
        names = [name for name, node in self.nodes.items() if node["role"] == "controller"]
        self.new.stop_node(names[0], signal.SIGTERM)
        self.new.wait_until_healthy()
        log = Path(self.nodes[names[0]]["log"])
        log_size = len(log.read_text())
        self.old.start_node(names[0])
        # An election error gives a warning with the same beginning.
        pattern = f"{names[0]} cannot lead: the metadata has format version [0-9]+; upgrade it"
        wait_until(lambda: any(re.search(pattern, warning)
                               for warning in self.new.query_json("status")["warnings"]),
                   "the status names the release's standby (K955)", timeout_s=60)
        for name in names[1:]:
            self.new.stop_node(name, signal.SIGTERM)
        wait_until(lambda: bool(re.search("cannot lead: .*format version",
                                          log.read_text()[log_size:])),
                   "the release's controller refuses the metadata", timeout_s=60)
        self.old.stop_node(names[0], signal.SIGTERM)
        for name in names:
            self.start_node(name)
        self.new.wait_until_healthy()


def run_upgrade(old: CleatCluster, new: CleatCluster, arguments: argparse.Namespace) -> None:
    """One volume has a client of each release. Each reads back all its data at the end."""
    volumes = dict(zip(old.create_volumes(2, arguments.chunks), (old, new)))
    old.wait_until_healthy()
    with ExitStack() as stack:
        loads = {name: stack.enter_context(start_command(
            [*client.client_command, "bench", name, "--json", "--workload", "database",
             "--rate", arguments.rate, "--working-set", "256MiB",
             "--duration", f"{arguments.duration_s}s"])) for name, client in volumes.items()}
        for process in loads.values():
            wait_for_phase(process, "measure")
        upgrade = Upgrade(old, new)
        start_time = time.monotonic()
        upgrade.upgrade_nodes(arguments.last)
        elapsed_s = time.monotonic() - start_time
        if elapsed_s > arguments.duration_s:
            raise BenchmarkError(f"the upgrade took {elapsed_s:.1f} s; raise --duration-s")
        for name, process in loads.items():
            report = json.loads(finish_command(process, arguments.duration_s + 120))
            stall_s = report["longest_write_stall_ms"] / 1000
            print(f"{name}: {report['verified_read_count']} verified reads; the longest write "
                  f"stall, with the planned loss of the quorum, was {stall_s:.1f} s")
            if stall_s > MAX_STALL_S:
                raise BenchmarkError(f"the stall exceeds {MAX_STALL_S} s")
            run_command(*new.client_command, "volume", "verify", name)
    upgrade.check_old_controller_refuses()
    print(f"PASSED: the upgrade took {elapsed_s:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `dev up`.")
    add_cluster_arguments(parser)
    add = parser.add_argument
    add("--old-program", type=Path, help="default: build bench/BASELINE in build/")
    add("--build-only", action="store_true", help="exit after that build")
    add("--last", choices=["controller", "chunkserver"], default="chunkserver",
        help="the role that is upgraded last")
    add("--rate", type=int, default=1000, help="writes/s of each of the two clients")
    add("--chunks", type=int, default=8, help="of each volume")
    add("--duration-s", type=int, default=90, help="of the load")
    arguments, options = parser.parse_known_args()
    arguments.old_program = (arguments.old_program
                             or build_baseline(REPOSITORY, REPOSITORY / "build") / "cleat")
    if arguments.build_only:
        return
    with (tempfile.TemporaryDirectory(prefix="cleat-", dir=arguments.directory) as directory,
          CleatCluster(arguments.old_program, Path(directory)).start_cluster(options) as old):
        run_upgrade(old, CleatCluster(arguments.program, Path(directory)), arguments)


if __name__ == "__main__":
    main()
