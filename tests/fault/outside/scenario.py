"""The registry of scenarios. Each starts on a healthy cluster, and ends all of its faults."""

from dataclasses import dataclass
from typing import Callable

from outside.nemesis import Nemesis

ScenarioFunction = Callable[[Nemesis], None]


@dataclass(frozen=True)
class Scenario:
    run: ScenarioFunction
    weight: int  # Occurrences in one round. With 0, it runs only when it is named.
    needs_namespaces: bool
    min_chunkserver_count: int
    needs_volatile_disks: bool


SCENARIOS: dict[str, Scenario] = {}


def register_scenario(
        weight: int = 1, needs_namespaces: bool = False, min_chunkserver_count: int = 3,
        needs_volatile_disks: bool = False) -> Callable[[ScenarioFunction], ScenarioFunction]:
    def register(function: ScenarioFunction) -> ScenarioFunction:
        SCENARIOS[function.__name__] = Scenario(
            function, weight, needs_namespaces, min_chunkserver_count, needs_volatile_disks)
        return function

    return register
