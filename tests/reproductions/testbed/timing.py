"""Waits and measurements."""

import time
from typing import Any, Callable, TypeVar

# For steps that prepare a test. A limit that a test checks is always passed explicitly.
SETUP_TIMEOUT_S = 90

T = TypeVar("T")


def poll_until(predicate: Callable[[], object], timeout_s: float = SETUP_TIMEOUT_S,
               interval_s: float = 0.1) -> bool:
    """Return whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def measure_call(function: Callable[..., T], *arguments: Any) -> tuple[T, float]:
    """Return the result of the call and its duration in seconds."""
    start_time = time.monotonic()
    return function(*arguments), time.monotonic() - start_time
