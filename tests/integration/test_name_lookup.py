"""Host names whose lookups are slow or never end. support/resolver_stub.cc defines the names."""

import json
import re
import signal
import time

import pytest

from harness.command import BUILD_DIRECTORY, CLEAT, run_program

# Longer than the timeout of a probe of an etcd member, whose request is then cancelled.
PROBE_CANCELLATION_DELAY_S = 4


def run_with_resolver_stub(*arguments):
    stub = BUILD_DIRECTORY / "lib/libresolver_stub.so"
    # Otherwise the names would silently reach the system's resolver.
    assert " getaddrinfo\n" in run_program("nm", "--dynamic", "--defined-only", stub).stdout
    return run_program("env", f"LD_PRELOAD={stub}", CLEAT, *arguments)


def replace_addresses(config, key, addresses):
    line = f"{key} = {json.dumps(addresses)}"
    return re.sub(rf"^{key} = .*", line, config.read_text(), flags=re.MULTILINE)


@pytest.mark.sanitizers
def test_lookups_do_not_block_etcd_traffic(start_cluster):
    cluster = start_cluster("--plaintext")
    members = cluster.list_nodes("etcd")
    addresses = [member.address.replace("127.0.0.1", f"once{index}.test")
                 for index, member in enumerate(members)]
    for node in cluster.list_nodes("controller"):
        cluster.kill_node(node.name)
        node.config.write_text(
            replace_addresses(node.config, "etcd.addresses", ["absent.test:1", *addresses]))
        run_with_resolver_stub("dev", "start", "--dir", cluster.directory, node.name)
    time.sleep(PROBE_CANCELLATION_DELAY_S)
    cluster.create_volume("before")
    for member in members:  # Every connection is replaced, without a successful lookup.
        cluster.kill_node(member.name)
        cluster.start_node(member.name)
    cluster.create_volume("after")
    assert "etcd member absent.test:1 is unavailable" in cluster.run("status").stdout
    cluster.kill_node("controller-1", signal.SIGTERM)


@pytest.mark.sanitizers
def test_client_uses_a_slow_lookup_and_exits_during_another(shared_cluster):
    addresses = [node.address.replace("127.0.0.1", "slow.test")
                 for node in shared_cluster.list_nodes("controller")]
    config = shared_cluster.config.with_name("client-with-names.toml")
    config.write_text(
        replace_addresses(shared_cluster.config, "controllers", ["absent.test:1", *addresses]))
    run_with_resolver_stub("--config", config, "status", "--timeout", "60s")
