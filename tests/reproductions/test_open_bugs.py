"""open_bugs.txt agrees with the known issues and with the tests."""

import re

from harness.command import REPOSITORY
from testbed.open_bugs import SUITE_DIRECTORY, read_open_bugs

README = "README.md"
README_EFFECTS = {"Lost data", "Wrong answer"}
KNOWN_ISSUES = "docs/known-issues.md"


def read_listed_effects(page):
    """The `Effect` cell of each known-issues row of `page`, by bug ID."""
    rows = re.findall(r"^\| (K\d[^|]*)\| ([^|]+) \|", (REPOSITORY / page).read_text(), re.MULTILINE)
    return {bug_id: effect for ids, effect in rows for bug_id in re.findall(r"K\d+", ids)}


def read_untested_ids(page):
    """The IDs of the rows of `page` that are marked as having no test."""
    return set(re.findall(r"^\| (K\d+) † \|", (REPOSITORY / page).read_text(), re.MULTILINE))


def test_only_readme_lists_losses_and_wrong_answers():
    assert set(read_listed_effects(README).values()) <= README_EFFECTS
    assert not set(read_listed_effects(KNOWN_ISSUES).values()) & README_EFFECTS


def test_known_issues_are_the_marked_bugs():
    listed_ids = set(read_listed_effects(README)) | set(read_listed_effects(KNOWN_ISSUES))
    marked_ids = set(read_open_bugs().values())
    simulated_bugs = (REPOSITORY / "tests/simulation/open_bugs.txt").read_text()
    marked_ids.update(re.findall(r"^K\d+", simulated_bugs, re.MULTILINE))
    untested_ids = read_untested_ids(README) | read_untested_ids(KNOWN_ISSUES)
    assert not untested_ids & marked_ids, "these bugs have a test, but their rows have a †"
    listed_ids -= untested_ids
    assert listed_ids == marked_ids, (f"only in the known issues: {listed_ids - marked_ids}; "
                                      f"only in open_bugs.txt: {marked_ids - listed_ids}")


def test_each_mark_names_a_test_of_its_bug():
    source = "".join(path.read_text() for path in SUITE_DIRECTORY.rglob("test_*.py"))
    ids_by_test = dict(re.findall(r'def (test_\w+)\(.*\):\n +"""(K[K\d, ]+):', source))
    for name, bug_id in read_open_bugs().items():
        assert bug_id in ids_by_test.get(name.partition("[")[0], "").split(", "), name
