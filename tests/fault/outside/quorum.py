"""Decides whether a set of faults leaves what docs/guarantees.md requires for progress."""

import itertools
import threading
from dataclasses import dataclass
from typing import Iterable

from outside.cluster import Chunk, Cluster
from outside.deployment import CONTROLLER, ETCD
from outside.load import SITES
from outside.network import Link


@dataclass(frozen=True)
class Connectivity:
    cut_links: frozenset[Link]  # Includes all links of a stopped or paused node.

    def are_connected(self, first: str, second: str) -> bool:
        return not {(first, second), (second, first)} & self.cut_links

    def list_connected_pairs(self, names: Iterable[str]) -> list[tuple[str, str]]:
        return [pair for pair in itertools.combinations(names, 2) if self.are_connected(*pair)]

    def reaches_any(self, name: str, targets: Iterable[str]) -> bool:
        return any(self.are_connected(name, target) for target in targets)


class CatchUpObserver:
    """Follows the chunks' members, and finds out when restarted chunkservers have caught up. It
    queries in the background, because a query blocks while no controller leads, and would delay the
    next fault."""

    def __init__(self, cluster: Cluster, chunks: list[Chunk]) -> None:
        self._cluster = cluster
        self._chunks = chunks
        self._catch_ups: dict[str, threading.Event] = {}
        self._stopping = threading.Event()
        threading.Thread(target=self._follow_members, daemon=True).start()

    def get_chunks(self) -> list[Chunk]:
        return self._chunks

    def expect_restart(self, name: str) -> None:
        """Call while the node is stopped."""
        if any(name in chunk.replicas for chunk in self._chunks):
            self._catch_ups[name] = threading.Event()
            threading.Thread(target=self._wait_for_catch_up, daemon=True, args=(
                name, self._cluster.count_ready_processes(name), self._catch_ups[name])).start()

    def list_unconfirmed_names(self) -> set[str]:
        return {name for name, catch_up in self._catch_ups.items() if not catch_up.is_set()}

    def stop(self) -> None:
        self._stopping.set()

    def _query_chunks(self) -> list[Chunk]:
        """Return none if the controllers did not describe all."""
        chunks = self._cluster.list_chunks(*{chunk.volume for chunk in self._chunks})
        return chunks if len(chunks) == len(self._chunks) else []

    def _follow_members(self) -> None:
        while not self._stopping.wait(0.5):
            self._chunks = self._query_chunks() or self._chunks

    def _wait_for_catch_up(self, name: str, ready_count: int, catch_up: threading.Event) -> None:
        while not self._stopping.wait(0.1):
            # Until the new process has registered, the controller describes its predecessor.
            if self._cluster.count_ready_processes(name) == ready_count:
                continue
            chunks = self._query_chunks()
            if chunks and all(name in chunk.in_sync for chunk in chunks if name in chunk.replicas):
                catch_up.set()
                return


def has_quorum(cluster: Cluster, chunks: list[Chunk], cut_links: Iterable[Link],
               restarted_names: set[str]) -> bool:
    """Return whether every site is promised progress on every chunk. etcd has three members.
    The nodes of `restarted_names` may not have caught up since a crash."""
    connectivity = Connectivity(frozenset(cut_links))
    etcd_members = set(itertools.chain(
        *connectivity.list_connected_pairs(cluster.list_names(ETCD))))
    controllers = [name for name in cluster.list_names(CONTROLLER)
                   if connectivity.reaches_any(name, etcd_members)]

    def has_witness(chunk: Chunk, pair: tuple[str, str], leader: str) -> bool:
        """The third member, or a writer that reaches the leader, perhaps through a standby."""
        relays = [name for name in controllers
                  if name == leader or connectivity.are_connected(name, leader)]
        return (restarted_names.isdisjoint(pair) or
                len(connectivity.list_connected_pairs(chunk.replicas)) > 1 or
                all(connectivity.reaches_any(site, relays) for site in SITES))

    def can_serve(chunk: Chunk, site: str, controller: str) -> bool:
        return any(
            connectivity.reaches_any(controller, pair) and connectivity.reaches_any(site, pair) and
            all(has_witness(chunk, pair, leader) for leader in controllers
                if connectivity.reaches_any(leader, pair))
            for pair in connectivity.list_connected_pairs(chunk.replicas))

    return (all(connectivity.reaches_any(site, controllers) for site in SITES) and
            any(all(can_serve(chunk, site, controller) for chunk in chunks for site in SITES)
                for controller in controllers))
