"""The check of `bench` before it overwrites a volume."""

import contextlib

from harness.command import CLEAT
from testbed.client import Volume, describe_page, make_page, write_and_close
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.proxy import TcpProxy
from testbed.timing import poll_until
from testbed.units import GIB, MIB, PAGE_SIZE

BENCH_ARGUMENTS = ("bench", "db", "--duration", "1s", "--warmup", "0s", "--rate", "100",
                   "--working-set", "16MiB")


class FailingProxy(TcpProxy):
    """Closes all connections at the first open of a writer, which it does not forward."""

    has_failed = False

    def fail_link(self):
        self.has_failed = True
        self.close_connections()

    def receive_segments(self, source, segments):
        with contextlib.suppress(OSError):
            is_client = self.address.endswith(f":{source.getsockname()[1]}")
            while data := source.recv(MIB):
                if is_client and b"a writer in" in data and not self.has_failed:
                    return self.fail_link()
                segments.put((0, data))
        segments.put((0, b""))


def test_delayed_bench_overwrites_later_data():
    """K891, K892: the link between `bench` and the controller fails just before its open. Then a
    first writer opens the volume and writes. The link then returns. Control: the link fails before
    `bench` starts."""
    cluster = start_cluster("--plaintext", "--controllers", "1")
    cluster.create_volume()
    proxy = FailingProxy(cluster.get_port("controller-1"))
    config = cluster.directory / "proxied.toml"
    config.write_text(cluster.config.read_text().replace(
        cluster.get_node("controller-1").address, proxy.address))
    if IS_CONTROL:
        proxy.fail_link()
    bench = cluster.spawn_process(CLEAT, "--config", config, "bench", "db", "--duration", "1s",
                                  "--warmup", "0s", "--rate", "100", "--working-set", "16MiB")
    assert poll_until(lambda: proxy.has_failed)
    writer = Volume(is_writer=True)
    writer.write_checked(0, make_page("ledger"))
    proxy.is_forwarding = True
    exit_status = bench.wait(60)
    label = describe_page(Volume().read_range(0, PAGE_SIZE)[1])
    status = writer.write_range(PAGE_SIZE, make_page("later"))
    check_outcome(label == "'ledger'" and status == "ok",
                  f"expected `bench` to keep 'ledger' and its writer; it exited "
                  f"with {exit_status}, the volume has {label}, and the next write gave {status}")


def test_bench_overwrites_clone():
    """K892: `bench` runs on a clone that has data at 5 GiB only, and has had no writer.
    Control: it runs on the clone's source, which has the same contents."""
    cluster = start_cluster("--controllers", "1")
    write_and_close({5 * GIB: "ledger"}, cluster.create_volume())
    cluster.run("snapshot", "create", "db", "monday")
    cluster.run("volume", "clone", "db@monday", "copy")
    name = "db" if IS_CONTROL else "copy"
    result = cluster.run("bench", name, "--duration", "1s", "--warmup", "0s", "--rate", "100",
                         "--working-set", "16MiB", check=False)
    label = describe_page(Volume(name).read_range(0, PAGE_SIZE)[1])
    check_outcome((result.returncode, label) == (1, "zeros"),
                  f"expected a refusal; got exit status {result.returncode}, and {label} at 0")


def test_delayed_bench_overwrites_data_of_open_writer():
    """K1030: a volume was benchmarked, and a writer opens it. The link between a second `bench` and
    the controller fails just before its open, unless `bench` has already refused the volume
    because the marker's writer epoch is outdated (K1081). The writer then replaces the marker, and
    the link returns. Control: the link fails before `bench` starts."""
    cluster = start_cluster("--plaintext", "--controllers", "1")
    cluster.create_volume()
    cluster.run(*BENCH_ARGUMENTS)
    writer = Volume(is_writer=True)
    proxy = FailingProxy(cluster.get_port("controller-1"))
    config = cluster.directory / "proxied.toml"
    config.write_text(cluster.config.read_text().replace(
        cluster.get_node("controller-1").address, proxy.address))
    if IS_CONTROL:
        proxy.fail_link()
    bench = cluster.spawn_process(CLEAT, "--config", config, *BENCH_ARGUMENTS)
    assert poll_until(lambda: proxy.has_failed or bench.poll() is not None)
    writer.write_checked(0, make_page("ledger"))
    proxy.is_forwarding = True
    exit_status = bench.wait(60)
    label = describe_page(Volume().read_range(0, PAGE_SIZE)[1])
    check_outcome(label == "'ledger'", f"""expected `bench` without --overwrite to keep 'ledger'; it
                  exited with {exit_status}, and the volume has {label}""")


def test_bench_overwrites_open_writer_beyond_marker():
    """K1081: a volume is benchmarked. A program then opens it, and writes beyond its first 128 KiB.
    `bench` runs again, without --overwrite. Control: no first benchmark."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    if not IS_CONTROL:
        cluster.run(*BENCH_ARGUMENTS)
    writer = Volume(is_writer=True)
    data = make_page("ledger") * 512
    writer.write_checked(MIB, data)
    exit_status = cluster.run(*BENCH_ARGUMENTS, check=False).returncode
    is_kept = Volume().read_range(MIB, len(data))[1] == data
    status = writer.write_range(2 * MIB, make_page("next"))
    check_outcome(is_kept and status == "ok", f"""expected a refusal; bench exited with
                  {exit_status}, is_kept={is_kept}, and the writer got {status}""")
