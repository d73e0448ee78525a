"""Reads open_bugs.txt."""

import dataclasses
from pathlib import Path

SUITE_DIRECTORY = Path(__file__).parents[1]


@dataclasses.dataclass(frozen=True)
class OpenBug:
    bug_id: str
    is_deterministic: bool


def read_table(file_name: str) -> list[list[str]]:
    """Return the words of each line that is neither empty nor a comment."""
    lines = (SUITE_DIRECTORY / file_name).read_text().splitlines()
    return [line.split() for line in lines if line and not line.startswith("#")]


def read_open_bugs() -> dict[str, OpenBug]:
    """Return the bug of each marked test, by the name of the test or of one of its variants."""
    return {name: OpenBug(bug_id, {"always": True, "sometimes": False}[frequency])
            for bug_id, frequency, name in read_table("open_bugs.txt")}
