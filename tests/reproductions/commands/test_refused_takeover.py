"""Import guards that no later import can remove."""

import signal
import subprocess

from harness.command import CLEAT
from testbed.client import describe_page, try_open_writer, write_and_close
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import get_output
from testbed.proxy import TcpProxy
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE

END_RECORD_SIZE = 28


def export_snapshot(cluster, name, *flags):
    path = cluster.root / f"{name}.cleat"
    write_and_close({0: name})
    cluster.run("snapshot", "create", "db", name)
    cluster.run("snapshot", "export", f"db@{name}", path, *flags)
    return path


def check_imports_unlock_volume(cluster, name, paths, expected_label):
    outputs = []

    def try_imports():
        outputs[:] = [get_output(cluster.run("snapshot", "import", path, name, check=False))
                      for path in paths]
        return "repeat this command" not in outputs[0]

    poll_until(try_imports, 90, interval_s=2)  # The killed import's handles expire after 30 s.
    outputs.append(get_output(
        cluster.run("snapshot", "delete", name, "unfinished-import", check=False)))
    writer, error = try_open_writer(name)
    result = describe_page(writer.read_range(0, PAGE_SIZE)[1]) if writer else error
    check_outcome(result == repr(expected_label),
                  f"expected {name} to open with {expected_label!r}; got {result}, after {outputs}")


def test_interrupted_import_locks_volume_with_data():
    """K890: a full import is aimed at a volume with data, and is interrupted with SIGINT before
    it has refused that volume. It is then repeated. Control: it is not interrupted."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    path = export_snapshot(cluster, "monday")
    cluster.create_volume("orders")
    write_and_close({0: "ledger"}, "orders")
    proxy = TcpProxy(cluster.get_port("controller-1"))
    proxy.delay_s = 0.1  # Makes the import last until the signal.
    config = cluster.directory / "proxied.toml"
    config.write_text(cluster.config.read_text().replace(
        cluster.get_node("controller-1").address, proxy.address))
    importer = cluster.spawn_process(CLEAT, "--config", config, "snapshot", "import", path,
                                     "orders")
    assert poll_until(lambda: "orders@unfinished-import" in cluster.read_log("controller-1"),
                      interval_s=0.01)
    if not IS_CONTROL:
        importer.send_signal(signal.SIGINT)
    assert importer.wait(60) != 0
    check_imports_unlock_volume(cluster, "orders", [path], "ledger")


def test_killed_import_locks_volume_without_base():
    """K890: an incremental import is killed, and its base snapshot is then deleted. Both imports
    are repeated. Control: the base is kept."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    full_path = export_snapshot(cluster, "monday")
    incremental_path = export_snapshot(cluster, "tuesday", "--since", "monday")
    cluster.run("snapshot", "import", full_path, "restored")
    importer = cluster.spawn_process(CLEAT, "snapshot", "import", "-", "restored",
                                     stdin=subprocess.PIPE)
    importer.stdin.write(incremental_path.read_bytes()[:-END_RECORD_SIZE])
    importer.stdin.flush()
    assert poll_until(
        lambda: "unfinished-import" in cluster.run("snapshot", "list", "restored").stdout)
    importer.kill()
    if not IS_CONTROL:
        cluster.run("snapshot", "delete", "restored", "monday")
    check_imports_unlock_volume(cluster, "restored", [incremental_path, full_path],
                                "tuesday" if IS_CONTROL else "monday")
