"""Finds the time at which latency is usual again after a fault or a burst."""

import statistics
from collections.abc import Sequence

# The p99 of one interval rests on few samples, so it counts as usual up to this multiple.
USUAL_P99_FACTOR = 2
STABLE_INTERVAL_COUNT = 4


def compute_recovery_seconds(timeline: Sequence[tuple[float, float]], event_start_s: float,
                             event_end_s: float) -> float:
    """Returns the time from `event_end_s` to the first of STABLE_INTERVAL_COUNT consecutive
    intervals with a usual p99, or to the last interval if there are none. `timeline` is that of
    RunResult. The usual p99 is the median of the intervals that start before `event_start_s`."""
    usual_p99_ms = statistics.median(p99 for start_s, p99 in timeline if start_s < event_start_s)
    later = [(start_s, p99) for start_s, p99 in timeline if start_s >= event_end_s]
    for index in range(len(later) - STABLE_INTERVAL_COUNT + 1):
        if all(p99 <= USUAL_P99_FACTOR * usual_p99_ms
               for _, p99 in later[index:index + STABLE_INTERVAL_COUNT]):
            return later[index][0] - event_end_s
    return max(0, timeline[-1][0] - event_end_s)
