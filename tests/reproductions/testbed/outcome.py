"""How a test reports its bug. Any other exception, `assert` included, is an error of the test."""

import os
import time

CONTROL_VARIABLE = "CLEAT_TEST_CONTROL"
# Whether the test leaves out its trigger, and so must pass even while its bug is open.
IS_CONTROL = CONTROL_VARIABLE in os.environ
START_TIME = time.monotonic()


class BugReproduced(Exception):
    """The only exception that counts as the expected failure of an open bug's test."""


def log_step(*values: object) -> None:
    print(f"[{time.monotonic() - START_TIME:5.1f} s]", *values, flush=True)


def check_outcome(is_correct: object, description: str) -> None:
    """The assertion about the bug itself. `description` has the expected and the actual outcome."""
    description = " ".join(description.split())
    if not is_correct:
        raise BugReproduced(description)
    log_step("passed:", description)
