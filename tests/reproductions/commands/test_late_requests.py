"""The first copy of a control request reaches the leader after later commands have completed."""

import contextlib
import subprocess
import time

import pytest

from harness.command import CLEAT, run_cleat
from testbed.client import Volume, describe_page, try_open_writer, write_and_close, write_pages
from testbed.cluster import start_cluster
from testbed.metadata import back_up_metadata, make_lost_controllers_flag, restore_metadata
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output, pause_processes, resume_processes
from testbed.proxy import TcpProxy
from testbed.timing import poll_until
from testbed.units import GIB, MIB, PAGE_SIZE

EXECUTION_TIME_S = 2
# The start of an envelope: the method's ID, and the kind of a request.
DELETE_SNAPSHOT_BYTES = bytes([142, 0, 2, 0])


class HoldingProxy(TcpProxy):
    """Holds a client's bytes to the leader, from a segment that has `pattern` on. The client then
    repeats its request through a standby. No byte is changed, reordered or duplicated."""

    def __init__(self, cluster, pattern, skipped_count=0):
        self.pattern, self.skipped_count = pattern, skipped_count
        self.held_segments, self.held_source = [], None
        leader = cluster.get_node(cluster.get_leader())
        super().__init__(cluster.get_port(leader.name))
        self.config = cluster.directory / "proxied.toml"
        self.config.write_text(cluster.config.read_text().replace(leader.address, self.address))

    def receive_segments(self, source, segments):
        is_client = self.sockets.index(source) % 2 == 0
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                if is_client and self.held_source is None and self.pattern in data:
                    self.skipped_count -= 1
                    if self.skipped_count < 0:
                        self.held_source, self.held_queue = source, segments
                if source is self.held_source:
                    self.held_segments.append(data)
                else:
                    segments.put((0, data))
        if source is not self.held_source:
            segments.put((0, b""))

    def run_command(self, *arguments, check=True):
        """Run a command, whose first copy is held."""
        result = run_cleat("--config", self.config, *arguments, check=check)
        assert self.held_segments, f"no request of {arguments} was held"
        log_step(f"the command has exited with {result.returncode}:", get_output(result))
        return result

    def deliver_held_bytes(self):
        """With IS_CONTROL, the held bytes are lost instead."""
        for data in [] if IS_CONTROL else self.held_segments:
            self.held_queue.put((0, data))
        self.held_queue.put((0, b""))
        time.sleep(EXECUTION_TIME_S)


def start_plaintext_cluster(*flags):
    """The proxy finds a request by its bytes, so it needs plaintext."""
    cluster = start_cluster("--plaintext", "--log-size", "8MiB", *flags)
    cluster.create_volume()
    cluster.wait_until_healthy()
    return cluster


def list_snapshots(cluster, volume):
    return cluster.get_report("snapshot", "list", volume)["snapshots"]


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.get_report("volume", "list").get("volumes", [])]


def read_pages(name, page_count):
    volume = Volume(name)
    pages = [describe_page(volume.read_range(index * PAGE_SIZE, PAGE_SIZE)[1])
             for index in range(page_count)]
    volume.close_volume()
    return pages


def test_late_copy_of_refused_deletion_deletes_volume():
    """K662: the first copy of `volume delete orders`, without --force, is delayed. The repetition
    through a standby is refused because the volume is in use, and the command fails. The writer
    gets an acknowledgment, and closes the volume. The delayed copy then arrives. Control: it is
    lost."""
    cluster = start_plaintext_cluster()
    cluster.create_volume("orders")
    writer = Volume("orders", is_writer=True)
    proxy = HoldingProxy(cluster, b"orders", skipped_count=1)  # The command first asks for the ID.
    result = proxy.run_command("volume", "delete", "orders", check=False)
    assert result.returncode == 1 and "is in use" in result.stderr, get_output(result)
    write_pages(writer, {0: "committed"})
    writer.close_volume()
    assert "orders" in list_volume_names(cluster)
    proxy.deliver_held_bytes()
    names = list_volume_names(cluster)
    check_outcome(
        "orders" in names and read_pages("orders", 1) == ["'committed'"],
        f"""expected volume orders to keep its data after `volume delete` was refused; the volumes
        are {names}, and an open gives {try_open_writer("orders")[1]}""")


def test_late_creation_gives_snapshot_other_contents():
    """K664: the first copy of `snapshot create db monday` is delayed, and the command succeeds
    through a standby. The snapshot is exported, imported as `mirror`, and deleted, and the volume
    is written. The delayed copy then arrives. The next backup is incremental if both volumes list a
    snapshot with one identity, and otherwise full. Control: the delayed copy is lost."""
    cluster = start_plaintext_cluster()
    write_and_close({0: "monday", PAGE_SIZE: "monday"})
    proxy = HoldingProxy(cluster, b"monday")
    proxy.run_command("snapshot", "create", "db", "monday")
    cluster.run("snapshot", "export", "db@monday", cluster.root / "monday.cleat")
    cluster.run("snapshot", "import", cluster.root / "monday.cleat", "mirror")
    cluster.run("snapshot", "delete", "db", "monday")
    write_and_close({0: "tuesday"})
    proxy.deliver_held_bytes()
    write_and_close({PAGE_SIZE: "tuesday"})
    cluster.run("snapshot", "create", "db", "tuesday")

    identities = {snapshot["identity"] for snapshot in list_snapshots(cluster, "mirror")}
    bases = [snapshot["name"] for snapshot in list_snapshots(cluster, "db")
             if snapshot["identity"] in identities]
    target = "mirror" if bases else "new-mirror"
    cluster.run("snapshot", "export", "db@tuesday", cluster.root / "tuesday.cleat",
                *(["--since", bases[-1]] if bases else []))
    cluster.run("snapshot", "import", cluster.root / "tuesday.cleat", target)
    original, copy = read_pages("db@tuesday", 2), read_pages(f"{target}@tuesday", 2)
    check_outcome(
        not bases and copy == original,
        f"""expected the deleted snapshot to stay deleted, and {target}@tuesday to have {original};
        db lists {bases} with the imported identity, and the imported snapshot has {copy}""")


def test_late_guard_blocks_imported_volume():
    """K664: the first copy of an import's request for its guard is delayed. The import succeeds
    through a standby, and a reader opens the volume. The delayed copy then arrives. Control: it is
    lost."""
    cluster = start_plaintext_cluster()
    write_and_close({0: "monday"})
    cluster.run("snapshot", "create", "db", "monday")
    cluster.run("snapshot", "export", "db@monday", cluster.root / "monday.cleat")
    proxy = HoldingProxy(cluster, b"unfinished-import")
    proxy.run_command("snapshot", "import", cluster.root / "monday.cleat", "restored")
    reader = Volume("restored", timeout_s=15)
    assert reader.read_range(0, PAGE_SIZE)[0] == "ok"
    proxy.deliver_held_bytes()
    read_status = reader.read_range(0, PAGE_SIZE)[0]
    open_status = try_open_writer("restored")[1]
    check_outcome(
        read_status == open_status == "ok",
        f"""expected the imported volume to stay usable; a read gives {read_status}, an open gives
        {open_status}, and its snapshots are
        {[snapshot["name"] for snapshot in list_snapshots(cluster, "restored")]}""")


def test_late_open_fails_running_import():
    """K662: the first copy of an import's open is delayed, and the open succeeds through a standby.
    The delayed copy arrives before the import's pipe ends. No other command runs. Control: it is
    lost."""
    cluster = start_plaintext_cluster()
    write_and_close({0: "monday"})
    cluster.run("snapshot", "create", "db", "monday")
    cluster.run("snapshot", "export", "db@monday", cluster.root / "monday.cleat")
    proxy = HoldingProxy(cluster, b"a writer in")
    command = cluster.spawn_process(CLEAT, "--config", proxy.config, "snapshot", "import", "-",
                                    "restored", stdin=subprocess.PIPE)
    command.stdin.write((cluster.root / "monday.cleat").read_bytes())
    command.stdin.flush()
    assert poll_until(lambda: cluster.query_json("volume", "info", "restored").get("writer_epoch"))
    assert proxy.held_segments
    proxy.deliver_held_bytes()
    command.stdin.close()
    exit_status = command.wait(60)
    open_status = try_open_writer("restored")[1]
    check_outcome(
        exit_status == 0 and open_status == "ok",
        f"""expected the only import to succeed; it exited with {exit_status}
        ("{command.get_last_log_line()}"), and an open gives {open_status}""")


@pytest.mark.parametrize("command", ["create", "clone"])
def test_late_creation_revives_deleted_volume(command):
    """K662: the first copy of `volume create` or `volume clone` is delayed, and the command
    succeeds through a standby. The volume is written and deleted. The delayed copy then arrives.
    Control: it is lost."""
    cluster = start_plaintext_cluster()
    cluster.run("snapshot", "create", "db", "monday")
    proxy = HoldingProxy(cluster, b"scratch")
    proxy.run_command("volume", *(["create", "scratch", "--size", "10GiB"] if command == "create"
                                  else ["clone", "db@monday", "scratch"]))
    write_and_close({0: "written"}, "scratch")
    cluster.run("volume", "delete", "scratch")
    proxy.deliver_held_bytes()
    names = list_volume_names(cluster)
    check_outcome(names == ["db"], f"expected only volume db after the deletion; got {names}")


def test_late_resize_grows_later_volume():
    """K662: the first copy of `volume resize` is delayed, and the command succeeds through a
    standby. The volume is deleted, and a smaller one gets its name. The delayed copy then arrives.
    Control: it is lost."""
    cluster = start_plaintext_cluster()
    cluster.create_volume("scratch")
    proxy = HoldingProxy(cluster, b"scratch", skipped_count=1)  # The first asks for a ticket.
    proxy.run_command("volume", "resize", "scratch", "--size", "100GiB")
    cluster.run("volume", "delete", "scratch")
    cluster.create_volume("scratch")
    proxy.deliver_held_bytes()
    size_gib = int(cluster.get_report("volume", "info", "scratch")["size_bytes"]) // GIB
    check_outcome(size_gib == 10, f"expected the new volume to keep 10 GiB; it has {size_gib} GiB")


def test_late_limit_undoes_later_limit():
    """K662: the first copy of `volume limit --iops 10` is delayed, and the command succeeds through
    a standby. `volume limit --iops 0` succeeds. The delayed copy then arrives. Control: it is
    lost."""
    cluster = start_plaintext_cluster()
    cluster.create_volume("scratch")
    proxy = HoldingProxy(cluster, b"scratch", skipped_count=1)  # The first asks for a ticket.
    proxy.run_command("volume", "limit", "scratch", "--iops", "10")
    cluster.run("volume", "limit", "scratch", "--iops", "0")
    proxy.deliver_held_bytes()
    limit = int(cluster.get_report("volume", "info", "scratch")["iops_limit"])
    check_outcome(limit == 0, f"expected no IOPS limit after its removal; the limit is {limit}")


def test_late_cancellation_undoes_later_drain():
    """K662: the first copy of `node drain --cancel` is delayed, and the command succeeds through a
    standby. A later `node drain` completes. The delayed copy then arrives. Control: it is lost."""
    cluster = start_plaintext_cluster()
    name = cluster.add_chunkserver("rack-4")
    cluster.run("node", "drain", name)
    proxy = HoldingProxy(cluster, name.encode())
    proxy.run_command("node", "drain", name, "--cancel")
    cluster.run("node", "drain", name)
    proxy.deliver_held_bytes()
    cluster.create_volume("later", "100GiB")
    node = cluster.get_node_states()[name]
    check_outcome(node["state"] == "drained",
                  f"""expected {name} to stay drained; it is {node["state"]}, with
                  {node["replica_count"]} replicas""")


def test_late_restore_undoes_later_commands():
    """K662: the request of `metadata restore --overwrite` is delayed, and the command is killed. A
    second command restores the backup. A volume and a snapshot are then created, and the delayed
    request arrives. Control: it is lost."""
    cluster = start_plaintext_cluster()
    path = back_up_metadata(cluster)
    proxy = HoldingProxy(cluster, b"volume_chunk/")
    leader = cluster.get_leader()
    command = cluster.spawn_process(CLEAT, "--config", proxy.config, "metadata", "restore", path,
                                    cluster.get_nodes_flag(), "--overwrite")
    assert poll_until(lambda: proxy.held_segments)
    command.kill()
    # The restore ends the leader's term, and the delayed request must find it leading again.
    standbys = [name for name in cluster.list_names("controller") if name != leader]
    cluster.stop_nodes(standbys)
    restore_metadata(cluster, path, "--overwrite", make_lost_controllers_flag(cluster, standbys))
    cluster.wait_until_healthy()
    cluster.create_volume("orders")
    cluster.run("snapshot", "create", "db", "monday")
    proxy.deliver_held_bytes()
    cluster.wait_until_healthy()
    poll_until(lambda: len(list_volume_names(cluster)) == 2 and list_snapshots(cluster, "db"), 20)
    names = [*list_volume_names(cluster),
             *(f"db@{snapshot['name']}" for snapshot in list_snapshots(cluster, "db"))]
    check_outcome(names == ["db", "orders", "db@monday"],
                  f"expected db, orders and db@monday to keep their names; got {names}")


def start_cluster_with_export():
    """With one controller, a held request holds up its command."""
    cluster = start_plaintext_cluster("--controllers", "1")
    write_and_close({0: "monday"})
    cluster.run("snapshot", "create", "db", "monday")
    cluster.run("snapshot", "export", "db@monday", cluster.root / "monday.cleat")
    return cluster, cluster.root / "monday.cleat"


def test_repetition_finishes_import_that_has_its_snapshot():
    """K612: an import is killed before its guard's deletion arrives, and is repeated.
    Control: it is killed before its open arrives."""
    cluster, path = start_cluster_with_export()
    proxy = HoldingProxy(cluster, b"a writer in" if IS_CONTROL else DELETE_SNAPSHOT_BYTES)
    command = cluster.spawn_process(CLEAT, "--config", proxy.config, "snapshot", "import", path,
                                    "restored")
    assert poll_until(lambda: proxy.held_segments, interval_s=0.01)
    command.kill()
    result = cluster.run("snapshot", "import", path, "restored", check=False)
    check_outcome(result.returncode == 0 and read_pages("restored", 1) == ["'monday'"],
                  f"expected a successful repetition; got {get_output(result)}")


def test_import_takes_over_guard_that_appears_after_its_list():
    """K612: an import has listed the snapshots when the guard of another one, which is then killed,
    is stored. Control: without the other import."""
    cluster, path = start_cluster_with_export()
    cluster.create_volume("restored")
    proxy = HoldingProxy(cluster, b"unfinished-import")
    command = cluster.spawn_process(CLEAT, "--config", proxy.config, "snapshot", "import", path,
                                    "restored")
    assert poll_until(lambda: proxy.held_segments, interval_s=0.01)
    if not IS_CONTROL:
        pause_processes([command.pid])
        other = cluster.spawn_process(CLEAT, "snapshot", "import", "-", "restored",
                                      stdin=subprocess.PIPE)
        other.stdin.write(path.read_bytes())
        other.stdin.flush()
        assert poll_until(lambda: list_snapshots(cluster, "restored"))
        other.kill()
        resume_processes([command.pid])
    proxy.deliver_held_bytes()
    check_outcome(command.wait(60) == 0 and read_pages("restored", 1) == ["'monday'"],
                  f"expected a successful import; got {command.get_last_log_line()}")
