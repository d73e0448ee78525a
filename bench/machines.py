#!/usr/bin/python3
"""Runs one machine's part of the fleet benchmark on separate machines. See bench/README.md.

Run `prepare` once and copy its directory to every machine. Then run each other command on all
machines at the same time; a machine that has no part in a command does nothing.
"""

import argparse
import json
import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / "tests" / name)
             for name in ("fault", "integration")]

# These need the search path above.
from multihost.fleet import Machine, build_deployment  # noqa: E402
from multihost.measurement import measure_roofline, measure_load  # noqa: E402
from multihost.schedule import Schedule  # noqa: E402
from multihost.summary import summarize_results  # noqa: E402
from outside.deployment import CHUNKSERVER  # noqa: E402
from suite.model import BenchmarkError  # noqa: E402

MEASUREMENTS = {"roofline": measure_roofline, "load": measure_load}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("build/fleet"),
                        help="holds the credentials and the list of hosts")
    parser.add_argument("--host", help="this machine's name in that list")
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp/cleat-fleet/data"))
    parser.add_argument("--run-directory", type=Path, default=Path("/var/tmp/cleat-fleet/run"),
                        help="receives logs, process IDs and histories")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("prepare", help="create the credentials").add_argument(
        "hosts", nargs="+", help="three control machines, then the storage machines")
    commands.add_parser("start", help="start the daemons that are not running").add_argument(
        "settings", nargs="*", help="TOML lines for the chunkserver's configuration")
    commands.add_parser("wait", help="wait until every chunkserver has joined")
    commands.add_parser("create-volumes", help="create this machine's volumes")
    for name in MEASUREMENTS:
        command = commands.add_parser(name, help=f"measure the {name}")
        command.add_argument("--start-time", type=int, required=True, help="Unix time")
        command.add_argument("--duration-s", type=int, default=20, help="of the steady phase")
        command.add_argument("--rate", type=int, default=2000, help="writes/s of each machine")
        command.add_argument("--output", type=Path, required=True)
    commands.choices["load"].add_argument(
        "--faults", action="store_true", help="add the phases with faults; needs root and nft")
    commands.add_parser("summarize", help="combine the machines' outputs").add_argument(
        "files", nargs="+", type=Path)
    return parser.parse_args()


def run_machine_command(arguments: argparse.Namespace) -> None:
    hosts = (arguments.directory / "hosts").read_text().split()
    if arguments.host not in hosts:
        raise BenchmarkError(f"--host is {arguments.host}; expected one of the prepared hosts")
    for directory in (arguments.data_directory, arguments.run_directory):
        directory.mkdir(parents=True, exist_ok=True)
    deployment = build_deployment(hosts, arguments.directory.resolve(), arguments.data_directory,
                                  getattr(arguments, "settings", []))
    machine = Machine(deployment, arguments.host, arguments.run_directory)
    if arguments.command == "start":
        machine.start_daemons()
    elif arguments.command in MEASUREMENTS:
        schedule = Schedule(arguments.start_time, arguments.duration_s, arguments.rate,
                            getattr(arguments, "faults", False))
        arguments.output.write_text(json.dumps(MEASUREMENTS[arguments.command](machine, schedule)))
    elif machine.find_node(CHUNKSERVER) is None:
        if arguments.command == "wait":
            deployment.wait_for_all_chunkservers(timeout_s=300)
    elif arguments.command == "create-volumes":
        machine.create_volumes()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "prepare":
        build_deployment(arguments.hosts, arguments.directory, arguments.data_directory,
                         []).create_files()
        (arguments.directory / "hosts").write_text("\n".join(arguments.hosts) + "\n")
    elif arguments.command == "summarize":
        summary = summarize_results([json.loads(path.read_text()) for path in arguments.files])
        print(json.dumps(summary))
        return int(any(map(summary.get, ("history_violations", "mismatch_count", "error_count"))))
    else:
        run_machine_command(arguments)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except BenchmarkError as error:
        sys.exit(f"machines.py: {error}")
