"""Reads the replicas of stopped chunkservers through `cleat inspect`."""

import json
import tempfile
from pathlib import Path

from harness.command import run_cleat, run_program
from outside.load import CHUNK_BYTES, CLEAT_HISTORY, LoadOptions


def is_incomplete(replica: dict[str, int]) -> bool:
    """Whether its block copy is unfinished. It may be a member, and acknowledge writes."""
    return replica["floor_seq"] != 0 or replica["checkpoint_seq"] < replica["image_valid_at"]


def record_copies(data_directory: Path, history_directories: dict[int, Path], options: LoadOptions,
                  time_us: int) -> dict[tuple[int, int], Path]:
    """Add each replica's contents to the history of its volume ID, as a snapshot at `time_us`.

    Return the files by volume ID and chunk index."""
    region_bytes = options.region_mib << 20
    histories = {}
    with tempfile.TemporaryDirectory(dir=data_directory.parent) as export_directory:
        # A replica that cannot be exported is an error. A damaged one counts as no copy.
        result = run_cleat("inspect", data_directory, "--json", "--export", export_directory,
                           "--range", f"0B+{region_bytes}B",
                           f"{CHUNK_BYTES - region_bytes}B+{region_bytes}B", check=False)
        assert result.returncode in (0, 1) and result.stdout, f"{result}"
        print(result.stderr, end="")
        for replica in json.loads(result.stdout)["replicas"]:
            volume_id, index = replica["volume_id"], replica["chunk_index"]
            if volume_id not in history_directories:
                continue
            if is_incomplete(replica):
                print(f"{time_us} {data_directory.name} has an incomplete replica: {replica}")
                assert "export_file" in replica and not replica["missing_ranges"], result.stderr
            if "export_file" not in replica:
                continue
            history = (history_directories[volume_id] /
                       f"copy-{time_us}-{data_directory.name}-{index}.history")
            run_program(CLEAT_HISTORY, "copy", replica["export_file"], f"--chunk-index={index}",
                        f"--time={time_us}", f"--site={data_directory.name}",
                        f"--history={history}", *options.get_layout_flags())
            histories[volume_id, index] = history
    return histories


def read_contents(history: Path) -> list[str]:
    """Return the write that each byte of a copy came from. Every byte was compared with it."""
    return [line for line in history.read_text().splitlines() if line.startswith("read ")]
