#!/usr/bin/python3
"""Usage: expect_failure.py VIOLATION TEST_PROGRAM [ARGUMENT...]

Succeeds if the GoogleTest program has failures, and each matches the regular expression VIOLATION.
"""

import re
import subprocess
import sys
import tempfile
from xml.etree import ElementTree


def main() -> None:
    violation, *command = sys.argv[1:]
    with tempfile.NamedTemporaryFile(suffix=".xml") as report:
        result = subprocess.run(
            [*command, "--gtest_also_run_disabled_tests", f"--gtest_output=xml:{report.name}"])
        if result.returncode != 1:
            sys.exit(f"expected the exit status 1; got {result.returncode}")
        failures = [failure.text or "" for failure in ElementTree.parse(report).iter("failure")]
    other_failures = [failure for failure in failures if not re.search(violation, failure)]
    if other_failures or not failures:
        sys.exit(f"expected only failures that match {violation!r}; got {other_failures}")


if __name__ == "__main__":
    main()
