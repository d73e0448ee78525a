"""Gives each node, and each site of clients, a host that can be cut off from any other."""

import contextlib
import socket
import subprocess
from pathlib import Path
from typing import Iterable, Iterator

from harness.command import run_program
from outside.deployment import Node

Link = tuple[str, str]  # Packets from the first name to the second.


def list_links_between(left: Iterable[str], right: Iterable[str]) -> set[Link]:
    links = {(source, target) for source in left for target in right if source != target}
    return links | {(target, source) for source, target in links}


class LoopbackNetwork:
    """Needs no privileges, and has no faults."""

    def create_nodes(self, names: list[str]) -> list[Node]:
        with contextlib.ExitStack() as stack:
            def reserve_port() -> int:
                listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                return int(listener.getsockname()[1])

            nodes = [Node(name, "127.0.0.1", reserve_port(), reserve_port()) for name in names]
        return nodes

    def get_command_prefix(self, name: str) -> list[str]:
        return []


class NamespaceNetwork:
    """One network namespace for each name. The caller's own private namespace is their router, and
    can always reach all of them."""

    def __init__(self, site_names: list[str]) -> None:
        self.hosts: dict[str, str] = {}
        self._rules: list[str] = []
        run_program("mount", "-t", "tmpfs", "run", "/run")  # For the names of the namespaces.
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for name in site_names:
            self._add_host(name)

    def create_nodes(self, names: list[str]) -> list[Node]:
        return [Node(name, self._add_host(name), 7000, 7001) for name in names]

    def get_command_prefix(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{name}"]

    @contextlib.contextmanager
    def drop_packets(self, links: set[Link], loss_percent: int = 100,
                     min_packet_bytes: int = 0) -> Iterator[None]:
        condition = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
        condition += f" ip length >= {min_packet_bytes}"
        rules = [f"ip saddr {self.hosts[source]} ip daddr {self.hosts[target]} {condition} drop"
                 for source, target in sorted(links)]
        self._set_rules(self._rules + rules)
        yield
        remaining = list(self._rules)
        for rule in rules:
            remaining.remove(rule)
        self._set_rules(remaining)

    def _add_host(self, name: str) -> str:
        number = len(self.hosts) + 1
        host, router, device = f"10.0.{number}.2", f"10.0.{number}.1", f"link{number}"
        run_program("ip", "netns", "add", name)
        run_program("ip", "link", "add", device, "type", "veth", "peer", device, "netns", name)
        for prefix, address in ((["ip"], router), (["ip", "-n", name], host)):
            run_program(*prefix, "address", "add", f"{address}/24", "dev", device)
            run_program(*prefix, "link", "set", device, "up")
            run_program(*prefix, "link", "set", "lo", "up")
        run_program("ip", "-n", name, "route", "add", "default", "via", router)
        self.hosts[name] = host
        return host

    def _set_rules(self, rules: list[str]) -> None:
        self._rules = rules
        script = ["flush ruleset", "table ip faults {", "chain forward {",
                  "type filter hook forward priority 0", *rules, "}", "}", ""]
        subprocess.run(["nft", "-f", "-"], input="\n".join(script), text=True, check=True)


Network = LoopbackNetwork | NamespaceNetwork
