"""The kinds of row in the table."""

from collections.abc import Callable
from dataclasses import dataclass, field

from .model import Load, RunResult

LATENCY_LIMIT_MS = 1.0


@dataclass(frozen=True)
class Row:
    target_id: str
    description: str
    load: Load
    target: str = field(default="", kw_only=True)
    higher_is_better: bool = field(default=False, kw_only=True)

    @property
    def key(self) -> str:
        return f"{self.target_id} {self.load.profile.name}: {self.description}"


@dataclass(frozen=True)
class Metric(Row):
    """A figure of a single run. `extract` returns None if a system has no such figure."""

    extract: Callable[[RunResult], float | None]


@dataclass(frozen=True)
class RateSearch(Row):
    """The highest of the ascending `rates` with a p99 under the limit, found by bisection."""

    rates: tuple[int, ...]


@dataclass(frozen=True)
class Curve(Row):
    """The p99 at each of the ascending `rates` until saturation, for the plot."""

    rates: tuple[int, ...]


def select_field(class_name: str, field_name: str) -> Callable[[RunResult], float]:
    return lambda result: float(getattr(result.classes[class_name], field_name))


def select_optional_field(class_name: str, field_name: str) -> Callable[[RunResult], float | None]:
    extract = select_field(class_name, field_name)
    return lambda result: extract(result) if class_name in result.classes else None
