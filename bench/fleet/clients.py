"""Plans the fleet's volumes, and drives the processes of cleat-fleet-clients that use them."""

import json
import os
import subprocess
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from suite.model import BenchmarkError

from .cluster import BINARY_DIRECTORY

# With this exponent, the busiest 1% of 4,000 volumes make 40% of the writes.
RATE_ZIPF_EXPONENT = 0.94
# The clients stand for other machines, so they must not take the servers' CPU time.
CLIENT_NICENESS = 10


@dataclass(frozen=True)
class VolumePlan:
    name: str
    chunk_count: int
    write_rate: float


def plan_volumes(volume_count: int, chunk_count: int, max_volume_chunks: int,
                 write_rate: float) -> list[VolumePlan]:
    """Sizes follow a power law from `max_volume_chunks` down, and add up to `chunk_count`."""
    ranks = range(1, volume_count + 1)
    lower_exponent, upper_exponent = 0.0, 16.0

    def compute_sizes(exponent: float) -> list[int]:
        return [max(1, int(max_volume_chunks / rank**exponent)) for rank in ranks]

    for _ in range(40):
        exponent = (lower_exponent + upper_exponent) / 2
        if sum(compute_sizes(exponent)) > chunk_count:
            lower_exponent = exponent
        else:
            upper_exponent = exponent
    sizes = compute_sizes(upper_exponent)
    sizes[1] += chunk_count - sum(sizes)
    weights = [rank**-RATE_ZIPF_EXPONENT for rank in ranks]
    rate_factor = write_rate / sum(weights)
    return [VolumePlan(f"volume-{rank}", size, weight * rate_factor)
            for rank, size, weight in zip(ranks, sizes, weights)]


class ClientProcess:
    def __init__(self, config_path: Path, volumes: Sequence[VolumePlan]) -> None:
        self.volumes = volumes
        self._process = subprocess.Popen(
            ["nice", f"-{CLIENT_NICENESS}", BINARY_DIRECTORY / "cleat-fleet-clients"], text=True,
            env=os.environ | {"CLEAT_CONFIG": str(config_path)}, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE)
        self.pid = self._process.pid

    def send_command(self, command: str, **arguments: object) -> None:
        if command == "create":
            arguments["volumes"] = [asdict(volume) for volume in self.volumes]
        print(json.dumps({"command": command, **arguments}), file=self._process.stdin, flush=True)

    def receive_response(self) -> dict[str, Any]:
        assert self._process.stdout is not None
        line = self._process.stdout.readline()
        if not line:
            raise BenchmarkError(f"a client process exited with status {self._process.wait()}")
        response: dict[str, Any] = json.loads(line)
        return response


def run_client_command(processes: Sequence[ClientProcess], command: str,
                       **arguments: object) -> dict[str, Any]:
    """Runs the command in all processes at once. Returns the maximum of each time in their
    responses, and the sum of each count. Raises BenchmarkError if a request failed, or a read
    returned wrong data."""
    for process in processes:
        process.send_command(command, **arguments)
    responses = [process.receive_response() for process in processes]
    combined = {}
    for key in responses[0]:
        values = [response[key] for response in responses]
        if key.startswith("first_"):
            combined[key] = next(filter(None, values), "none")
        else:
            combined[key] = max(values) if key.endswith("_s") else sum(values)
    if combined["wrong_read_count"] or combined["error_count"]:
        raise BenchmarkError(
            f"{combined['wrong_read_count']} reads returned wrong data (the first: "
            f"{combined['first_wrong_read']}), and {combined['error_count']} requests failed or "
            f"timed out (the first: {combined['first_error']})")
    return combined
