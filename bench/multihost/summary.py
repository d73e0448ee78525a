"""Combines the machines' results of one measurement."""

import statistics
from collections import Counter
from itertools import accumulate

from .measurement import Result

PERCENTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1}


def compute_percentiles_ms(results: list[Result]) -> dict[str, float]:
    histogram: Counter[int] = Counter()
    for result in results:
        histogram.update(dict(result["histogram_ns"]))
    bounds = sorted(histogram)
    ranks = list(accumulate(histogram[bound] for bound in bounds))
    return {name: next(bound for bound, rank in zip(bounds, ranks) if rank >= share * ranks[-1])
            / 1e6 for name, share in PERCENTILES.items() if ranks}


def combine_numbers(results: list[Result]) -> Result:
    """Returns the sum of each count and of the write rate, and the median and maximum of others."""
    summary: Result = {}
    for key in sorted({key for result in results for key, value in result.items()
                       if type(value) in (int, float)}):
        values = [result[key] for result in results if key in result]
        is_summed = key.endswith("_count") or key == "writes_per_second"
        summary[key] = round(sum(values)) if is_summed else {
            "median": round(statistics.median(values), 2), "max": round(max(values), 2)}
    return summary


def summarize_phase(results: list[Result], name: str) -> Result:
    phases = [result["phases"][name] for result in results if name in result["phases"]]
    return {"machine_count": len(phases), "latency_ms": compute_percentiles_ms(phases),
            **combine_numbers(phases)}


def summarize_results(results: list[Result]) -> Result:
    """A machine without a result, because its run failed, is missing from `machine_count`."""
    histories = [result["history"] for result in results if "history" in result]
    phase_names = dict.fromkeys(name for result in results for name in result["phases"])
    return combine_numbers(results) | {
        "phases": {name: summarize_phase(results, name) for name in phase_names},
        "injected_faults": Counter(
            phase for result in results for phase in result.get("injected_faults", [])),
        "history_count": len(histories),
        "history_violations": [
            violation for history in histories for violation in history["violations"]]}
