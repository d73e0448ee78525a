"""open_bugs.txt agrees with the known issues and with the tests."""

import re

from harness.command import REPOSITORY
from testbed.open_bugs import SUITE_DIRECTORY, read_open_bugs

SEVERE_EFFECTS = {"Lost data", "Wrong answer"}


def read_readme():
    return (REPOSITORY / "README.md").read_text()


def parse_effects(text):
    """The `Effect` cell of each known-issues row in `text`, by bug ID."""
    rows = re.findall(r"^\| (K\d[^|]*)\| ([^|]+) \|", text, re.MULTILINE)
    return {bug_id: effect for ids, effect in rows for bug_id in re.findall(r"K\d+", ids)}


def test_losses_and_wrong_answers_are_not_collapsed():
    visible_text, collapsed_text = read_readme().split("<details>")
    assert set(parse_effects(visible_text).values()) <= SEVERE_EFFECTS
    assert not set(parse_effects(collapsed_text).values()) & SEVERE_EFFECTS


def test_known_issues_are_the_marked_bugs():
    marked_ids = set(read_open_bugs().values())
    simulated_bugs = (REPOSITORY / "tests/simulation/open_bugs.txt").read_text()
    marked_ids.update(re.findall(r"^K\d+", simulated_bugs, re.MULTILINE))
    untested_ids = set(re.findall(r"^\| (K\d+) † \|", read_readme(), re.MULTILINE))
    assert not untested_ids & marked_ids, "these bugs have a test, but their rows have a †"
    listed_ids = set(parse_effects(read_readme())) - untested_ids
    assert listed_ids == marked_ids, (f"only in the known issues: {listed_ids - marked_ids}; "
                                      f"only in open_bugs.txt: {marked_ids - listed_ids}")


def test_each_mark_names_a_test_of_its_bug():
    source = "".join(path.read_text() for path in SUITE_DIRECTORY.rglob("test_*.py"))
    ids_by_test = dict(re.findall(r'def (test_\w+)\(.*\):\n +"""(K[K\d, ]+):', source))
    for name, bug_id in read_open_bugs().items():
        assert bug_id in ids_by_test.get(name.partition("[")[0], "").split(", "), name
