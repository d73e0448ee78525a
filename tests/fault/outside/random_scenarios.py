"""Random combinations of crashes, pauses and partitions."""

import contextlib
import itertools
from dataclasses import dataclass
from typing import Iterable

from outside.load import SITES
from outside.nemesis import Nemesis
from outside.network import Link, list_links_between
from outside.network_scenarios import pick_direction
from outside.quorum import CatchUpObserver, has_quorum
from outside.scenario import register_scenario


@dataclass(frozen=True)
class Fault:
    context: contextlib.AbstractContextManager[None]
    cut_links: set[Link]
    is_crash: bool = False


class RandomFaults:
    """The active faults, at most one for each node. Stalls are excused only without a quorum."""

    def __init__(self, nemesis: Nemesis) -> None:
        self._nemesis = nemesis
        self._likely_names = [*nemesis.cluster.nodes, *nemesis.pick_chunk().replicas * 3]
        self._outage: contextlib.ExitStack | None = None
        self._catch_ups = CatchUpObserver(nemesis.cluster, nemesis.list_chunks())
        self.active: dict[str, Fault] = {}

    def draw_fault(self) -> tuple[str, Fault]:
        nemesis = self._nemesis
        name = nemesis.random.choice(
            [name for name in self._likely_names if name not in self.active])
        some_links = list_links_between(
            [name], nemesis.random.sample([*nemesis.cluster.nodes, *SITES], 6))
        all_links = nemesis.list_links_to_rest(name)
        partitions = [pick_direction(nemesis, name, links) for links in (all_links, some_links)]
        return name, nemesis.random.choice([
            Fault(nemesis.stop_nodes(name), all_links, is_crash=True),
            Fault(nemesis.pause_nodes(name), all_links),
            *(Fault(nemesis.cut_links(links), links) for links in partitions)])

    def has_quorum(self, added_faults: Iterable[Fault] = ()) -> bool:
        return has_quorum(self._nemesis.cluster, self._catch_ups.get_chunks(), itertools.chain(
            *(fault.cut_links for fault in (*self.active.values(), *added_faults))),
            self._catch_ups.list_unconfirmed_names())

    def update_outage(self) -> bool:
        """Return whether stalls are excused. A change of the members can begin or end that too."""
        has_quorum_now = self.has_quorum()
        if self._outage is None and not has_quorum_now:
            self._outage = contextlib.ExitStack()
            self._outage.enter_context(self._nemesis.excuse_stalls("no_quorum"))
        elif self._outage is not None and has_quorum_now:
            self._outage.close()
            self._outage = None
        return not has_quorum_now

    def begin_fault(self, name: str, fault: Fault) -> None:
        self.active[name] = fault
        self.update_outage()
        fault.context.__enter__()

    def end_fault(self, name: str) -> None:
        if self.active[name].is_crash:
            self._catch_ups.expect_restart(name)
        self.active.pop(name).context.__exit__(None, None, None)
        self.update_outage()

    def end_faults(self) -> None:
        """One by one. Each combination that leaves a quorum stays until requests resume."""
        for name in list(self.active):
            self._nemesis.wait_for_progress(is_excused=self.update_outage)
            self.end_fault(name)
        self._catch_ups.stop()


@register_scenario(weight=2, needs_namespaces=True)
def mix_random_faults(nemesis: Nemesis) -> None:
    """Up to three faults overlap, and begin and end in the middle of each other's recoveries."""
    faults = RandomFaults(nemesis)
    for _ in range(8):
        if len(faults.active) == 3 or (faults.active and nemesis.random.random() < 0.6):
            faults.end_fault(nemesis.random.choice(sorted(faults.active)))
        faults.begin_fault(*faults.draw_fault())
        nemesis.sleep_between(0, 1.2)
    faults.end_faults()


@register_scenario(weight=0, needs_namespaces=True)
def hold_random_faults(nemesis: Nemesis) -> None:
    """Up to four faults that together leave a quorum begin at once, and outlast a lease."""
    faults = RandomFaults(nemesis)
    for _ in range(12):
        name, fault = faults.draw_fault()
        if len(faults.active) < 4 and faults.has_quorum([fault]):
            faults.begin_fault(name, fault)
    nemesis.sleep_between(10, 11)
    faults.end_faults()
