#!/usr/bin/python3
"""Runs the outside check, in private namespaces if possible. See README.md, or pass --help."""

import os
import subprocess
import sys
from pathlib import Path

# When the check ends for any reason, the kernel removes its processes, networks and mounts.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def main() -> None:
    tests_directory = Path(__file__).resolve().parents[1]
    os.environ["PYTHONPATH"] = f"{tests_directory / 'fault'}:{tests_directory / 'integration'}"
    command = [sys.executable, "-m", "outside.main", *sys.argv[1:]]
    probe = subprocess.run([*UNSHARE, "true"], capture_output=True, text=True)
    if probe.returncode == 0:
        command = [*UNSHARE, *command, "--in-private-namespaces"]
    else:
        print("Skipping partitions, full disks, NBD and mounts, which need root for namespaces: "
              f"{probe.stderr.strip()}", flush=True)
    os.execvp(command[0], command)


if __name__ == "__main__":
    main()
