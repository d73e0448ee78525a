"""Combines the machines' results of one measurement."""

import statistics
from collections import Counter
from itertools import accumulate

from .measurement import Result

PERCENTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999}
SUMMED_KEYS = ("writes_per_second", "unsubmitted_count", "verified_read_count", "mismatch_count",
               "changed_epoch_count")
RANGED_KEYS = ("machine_cores", "server_cores", "server_mib", "server_descriptors",
               "longest_write_stall_ms", "start_delay_s")


def compute_percentiles_ms(results: list[Result]) -> dict[str, float]:
    histogram: Counter[int] = Counter()
    for result in results:
        histogram.update(dict(result["histogram_ns"]))
    bounds = sorted(histogram)
    ranks = list(accumulate(histogram[bound] for bound in bounds))
    return {name: next(bound for bound, rank in zip(bounds, ranks) if rank >= share * ranks[-1])
            / 1e6 for name, share in PERCENTILES.items()}


def summarize_results(results: list[Result]) -> Result:
    """A machine without a result, because its run failed, is missing from `machine_count`."""
    summary: Result = {"machine_count": len(results), "latency_ms": compute_percentiles_ms(results)}
    for key in SUMMED_KEYS + RANGED_KEYS:
        if not (values := [result[key] for result in results if key in result]):
            continue
        summary[key] = round(sum(values)) if key in SUMMED_KEYS else {
            "median": round(statistics.median(values), 2), "max": round(max(values), 2)}
    histories = [result["history"] for result in results if "history" in result]
    summary["history_count"] = len(histories)
    summary["history_violations"] = [
        violation for history in histories for violation in history["violations"]]
    return summary
