"""Reads open_bugs.txt."""

from pathlib import Path

SUITE_DIRECTORY = Path(__file__).parents[1]


def read_table(file_name: str) -> list[list[str]]:
    """Return the words of each line that is neither empty nor a comment."""
    lines = (SUITE_DIRECTORY / file_name).read_text().splitlines()
    return [line.split() for line in lines if line and not line.startswith("#")]


def read_open_bugs() -> dict[str, str]:
    """Return the bug ID of each marked test, by the name of the test or of one of its variants."""
    return {name: bug_id for bug_id, name, *_ in read_table("open_bugs.txt")}


def read_intermittent_tests() -> set[str]:
    """Return the names of the marked tests that may also pass."""
    return {name for _, name, *flags in read_table("open_bugs.txt") if flags == ["intermittent"]}
