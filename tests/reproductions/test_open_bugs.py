"""open_bugs.txt agrees with the README and with the tests."""

import re

from harness.command import REPOSITORY
from testbed.open_bugs import SUITE_DIRECTORY, read_open_bugs

# K40 is a rate on 600 machines, which one machine cannot measure.
UNTESTED_IDS = {"K40"}


def test_known_issues_are_the_marked_bugs():
    section = (REPOSITORY / "README.md").read_text().partition("\n## Known issues\n")[2]
    first_cells = re.findall(r"^\| (K[^|]+)\|", section.partition("\n## ")[0], re.MULTILINE)
    listed_ids = set(re.findall(r"K\d+", " ".join(first_cells)))
    marked_ids = {bug.bug_id for bug in read_open_bugs().values()} | UNTESTED_IDS
    simulated_bugs = (REPOSITORY / "tests/simulation/open_bugs.txt").read_text()
    marked_ids.update(re.findall(r"^K\d+", simulated_bugs, re.MULTILINE))
    assert listed_ids == marked_ids, (f"only in README.md: {listed_ids - marked_ids}; "
                                      f"only in open_bugs.txt: {marked_ids - listed_ids}")


def test_each_mark_names_a_test_of_its_bug():
    source = "".join(path.read_text() for path in SUITE_DIRECTORY.glob("test_*.py"))
    ids_by_test = dict(re.findall(r'def (test_\w+)\(.*\):\n +"""(K[K\d, ]+):', source))
    for name, bug in read_open_bugs().items():
        assert bug.bug_id in ids_by_test.get(name.partition("[")[0], "").split(", "), name
