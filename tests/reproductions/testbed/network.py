"""Packet loss and bandwidth limits on the loopback interface of the sandbox.

A process that `Cluster.start_child_node` starts has a group of its own. nftables copies the group
of a connection's initiator into the connection's mark, so a rule can select sender and receiver.
"""

import contextlib
import os
import re
from pathlib import Path
from typing import Iterable, Iterator

from harness.command import run_program
from testbed.cluster import Cluster, get_group_id
from testbed.conditions import wait_until_ready
from testbed.units import KIB

CLIENT_NAMES = ("writer", "reader", "nbd")


def replace_chain(table: str, chain: str, hook: str, rules: Iterable[str]) -> None:
    run_program("nft", "\n".join([
        f"add table ip {table}",
        f"add chain ip {table} {chain} {{ type filter hook {hook} priority 0; }}",
        f"flush chain ip {table} {chain}",
        *(f"add rule ip {table} {chain} {rule}" for rule in rules)]))


def add_packet_filter(table: str, *conditions: str) -> None:
    """Drop the packets that match one of the nftables `conditions`. Senders get no error."""
    replace_chain(table, "marking", "postrouting", [f"{c} meta mark set 1" for c in conditions])
    replace_chain(table, "dropping", "input", ["meta mark 1 drop"])


def remove_packet_filter(table: str) -> None:
    run_program("nft", "delete", "table", "ip", table)


@contextlib.contextmanager
def filter_packets(table: str, *conditions: str) -> Iterator[None]:
    add_packet_filter(table, *conditions)
    try:
        yield
    finally:
        remove_packet_filter(table)


def isolate_node(name: str) -> contextlib.AbstractContextManager[None]:
    """Drop all that the child node `name` sends."""
    return filter_packets("isolation", f"meta skgid {get_group_id(name)}")


def match_ports(cluster: Cluster, role: str) -> str:
    """Return the nftables condition for packets to the nodes of `role`."""
    ports = ", ".join(str(cluster.get_port(name)) for name in cluster.list_names(role))
    return f"tcp dport {{ {ports} }}"


def set_ethernet_mtu() -> None:
    """Socket buffers are sized by the MTU, and that of the loopback interface is 64 KiB."""
    run_program("ip", "link", "set", "lo", "mtu", 1500)


def read_loopback_bytes() -> int:
    return int(re.findall(r"lo:\s*(\d+)", Path("/proc/self/net/dev").read_text())[0])


def add_traffic_class(number: int, megabits_per_second: int, burst_bytes: int,
                      queue_bytes: int) -> str:
    """Return the nftables statement that assigns a packet to the new class."""
    if "htb" not in run_program("tc", "qdisc", "show", "dev", "lo").stdout:
        run_program("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    run_program("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", f"1:{number}", "htb",
                "rate", f"{megabits_per_second}mbit", "burst", burst_bytes, "cburst", burst_bytes,
                "quantum", 65536)
    run_program("tc", "qdisc", "add", "dev", "lo", "parent", f"1:{number}", "bfifo", "limit",
                queue_bytes)
    return f"meta priority set 1:{number}"


def limit_client_bandwidth(condition: str, megabits_per_second: int) -> None:
    """Make the connections with a packet that matches `condition` share one full-duplex link."""
    replace_chain("shaping", "classes", "postrouting", [f"{condition} ct mark set 1", *(
        f"ct mark 1 ct direction {direction} "
        + add_traffic_class(number, megabits_per_second, 128 * KIB, 512 * KIB)
        for number, direction in enumerate(("original", "reply"), 1))])


def remove_bandwidth_limits() -> None:
    run_program("tc", "qdisc", "del", "dev", "lo", "root")


def become_client(name: str) -> None:
    """Make the later connections of this process belong to `name`, one of CLIENT_NAMES."""
    os.setgid(get_group_id(name))


class Network:
    """Restarts all nodes of `cluster` as child nodes, and filters the packets between them."""

    def __init__(self, cluster: Cluster) -> None:
        nodes = cluster.list_nodes()
        self.names = [*(node.name for node in nodes), *CLIENT_NAMES]
        self.ports = {node.name: [node.address.rpartition(":")[2],
                                  *re.findall(r"listen-peer-urls: \S+:(\d+)",
                                              node.config.read_text())] for node in nodes}
        self.drop_rules: list[str] = []
        cluster.kill_nodes(self.ports)
        marks = ", ".join(f"{group_id} : {group_id}" for group_id in map(get_group_id, self.names))
        replace_chain("links", "marking", "output", [
            f"tcp flags & (syn | ack) == syn ct mark set meta skgid map {{ {marks} }}"])
        for node in nodes:
            cluster.start_child_node(node.name)
        # A cluster without volumes is healthy before its chunkservers have registered again.
        for name in cluster.list_names("chunkserver"):
            wait_until_ready(cluster, name)
        cluster.wait_until_healthy()

    def match_packets(self, sender: str, receiver: str) -> list[str]:
        """Return the nftables conditions for the packets from `sender` to `receiver`."""
        return [f"ct mark {get_group_id(client)} ct direction {direction} tcp {field} {port}"
                for client, server, direction, field in ((sender, receiver, "original", "dport"),
                                                         (receiver, sender, "reply", "sport"))
                for port in self.ports.get(server, [])]

    def cut_links(self, name: str, other_names: Iterable[str], condition: str = "") -> None:
        """Drop the packets between `name` and `other_names` that match nftables' `condition`."""
        self.drop_rules += [f"{match} {condition} drop" for other in other_names if other != name
                            for link in ((name, other), (other, name))
                            for match in self.match_packets(*link)]
        replace_chain("links", "dropping", "input", self.drop_rules)

    def restore_links(self) -> None:
        self.drop_rules = []
        replace_chain("links", "dropping", "input", [])

    def limit_bandwidth(self, megabits_per_second: int, names: Iterable[str] = ()) -> None:
        """Limit what each of `names`, or else each process, sends, as its own interface would."""
        run_program("ip", "link", "set", "lo", "mtu", 9000)
        # A queue of 10 ms keeps the round-trip time of pings far below every timeout.
        queue_bytes = max(megabits_per_second * 1250, 256 * KIB)
        replace_chain("shaping", "classes", "output", [
            f"meta skgid {group_id} "
            + add_traffic_class(group_id, megabits_per_second, 256 * KIB, queue_bytes)
            for group_id in map(get_group_id, names or self.names)])

    def limit_link_bandwidth(self, sender: str, receiver: str, megabits_per_second: int) -> None:
        statement = add_traffic_class(1, megabits_per_second, 256 * KIB, 8192 * KIB)
        replace_chain("shaping", "classes", "postrouting",
                      [f"{match} {statement}" for match in self.match_packets(sender, receiver)])
