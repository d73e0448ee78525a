"""A delayed copy of an open changes which writer is the witness of a merge (M5)."""

import signal
import time

import pytest

from harness.command import run_program
from testbed.client import Volume, describe_page, make_page, write_pages
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_idle_disks, wait_until_out_of_sync
from testbed.disks import roll_back_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import signal_processes
from testbed.proxy import TcpProxy
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE

LINK_DELAY_S = 7
WRITER_OPEN_BYTES = b"a writer in"  # From the description of the volume's user.


def get_writer_epoch(cluster):
    return cluster.wait_for_field("writer_epoch", "volume", "info", "db")


def open_two_writers(cluster):
    """Return the fenced writer and the current one. Unless IS_CONTROL, the leader has executed a
    copy of the first open after the second open."""
    leader = cluster.get_node(cluster.get_leader())
    proxy = TcpProxy(cluster.get_port(leader.name))
    config = cluster.directory / "proxied.toml"
    config.write_text(cluster.config.read_text().replace(leader.address, proxy.address))
    client = Volume(config=config).client
    sent_segments = []
    proxy.on_request_sent = sent_segments.append
    proxy.delay_s = 0 if IS_CONTROL else LINK_DELAY_S
    fenced_writer = Volume(is_writer=True, client=client)
    proxy.delay_s = 0
    write_pages(fenced_writer, {0: "first"})
    writer = Volume(is_writer=True)
    write_pages(writer, {0: "old"})
    if not IS_CONTROL:
        assert WRITER_OPEN_BYTES not in b"".join(sent_segments), "the delayed open arrived early"
        assert poll_until(lambda: WRITER_OPEN_BYTES in b"".join(sent_segments),
                          3 * LINK_DELAY_S), "the delayed open has not arrived"
        time.sleep(1)  # The leader executes it.
    log_step("the volume has writer epoch", get_writer_epoch(cluster))
    return fenced_writer, writer


@pytest.mark.parametrize("closes_fenced_writer", [False, True])
def test_delayed_open_hides_current_writer(closes_fenced_writer):
    """K642: the first writer's link to the leading controller delays its open by 7 s, so that
    succeeds through a standby. A second writer fences it, and the delayed copy then arrives. Later,
    with one member stopped, the second writer gets an acknowledgment, both other members crash, and
    one of them is rolled back in place by that one write. The second writer keeps running and
    reaches the leader. The first runs too, or with `closes_fenced_writer` closes just before that
    write. Control: the link has no delay."""
    cluster = start_cluster("--plaintext", "--log-size", "8MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    fenced_writer, writer = open_two_writers(cluster)

    holder, (rolled_back, lagging) = cluster.get_primary(), cluster.get_backups()
    pids = [cluster.get_pid(name) for name in (holder, rolled_back)]
    cluster.stop_node(lagging)
    wait_until_out_of_sync(cluster, lagging)
    wait_for_idle_disks(cluster)
    if closes_fenced_writer:
        fenced_writer.close_volume()
    run_program("cp", "-a", cluster.get_data_directory(rolled_back), cluster.root / "copy")
    write_pages(writer, {0: "new"})
    signal_processes(pids, signal.SIGKILL)
    cluster.kill_nodes([holder, rolled_back])
    roll_back_disk(cluster, rolled_back, cluster.root / "copy", is_in_place=True)
    cluster.try_start_nodes([rolled_back, lagging])
    log_step("rollback detected:", any("rolled back" in cluster.read_log(name)
                                       for name in cluster.list_names("controller")))

    reader = Volume(timeout_s=25)
    status, data = reader.read_range(0, PAGE_SIZE)
    early_result = describe_page(data) if status == "ok" else "no answer"
    cluster.start_node(holder)
    poll_until(cluster.is_healthy, 30)
    final_status, final_data = reader.read_range(0, PAGE_SIZE)
    check_outcome(
        early_result in ("'new'", "no answer") and final_data == make_page("new"),
        f"""expected the acknowledged page 'new', or no answer until {holder} returns; got
        {early_result} while it was down, and {describe_page(final_data)} ({final_status}) after its
        return, healthy={cluster.is_healthy()}, `volume verify` gives {cluster.try_verify()}""")
