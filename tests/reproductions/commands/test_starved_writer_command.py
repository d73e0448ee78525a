"""Commands of a writer's credential beside refused requests of others."""

import re
import threading

from harness.command import run_cleat
from testbed.client import write_and_close
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output, start_thread
from testbed.proxy import TcpProxy


def test_refused_commands_starve_writer_command():
    """K1451: `snapshot create` with a writer's credential has a round trip of 300 ms. Two loops of
    an administrator repeat a command on that volume, which is refused each time and changes
    nothing. Control: the loops name another volume."""
    cluster = start_cluster("--controllers", "1", "--log-size", "16MiB")
    for name in ("db", "other"):
        write_and_close({0: "page"}, cluster.create_volume(name))
        cluster.run("snapshot", "create", name, "existing")
    bundle = cluster.root / "writer"
    cluster.run("credentials", "issue", "--dir", cluster.directory / "credentials",
                "--role", "writer", "--volume", "db", "--output", bundle)
    proxy = TcpProxy(cluster.get_port(cluster.get_leader()))
    proxy.delay_s = 0.15
    config_path = bundle / "client.toml"
    config_path.write_text(re.sub(r"(?m)^controllers = .*", f'controllers = ["{proxy.address}"]',
                                  config_path.read_text()))
    has_started, is_finished = threading.Event(), threading.Event()

    def repeat_refused_command():
        while not is_finished.is_set():
            cluster.get_error("snapshot", "create", "other" if IS_CONTROL else "db", "existing")
            has_started.set()

    threads = [start_thread(repeat_refused_command) for _ in range(2)]
    assert has_started.wait(30)
    result = run_cleat("--config", config_path, "snapshot", "create", "db", "new", check=False)
    is_finished.set()
    for thread in threads:
        thread.join()
    check_outcome(result.returncode == 0, f"expected a snapshot; got {get_output(result)}")
