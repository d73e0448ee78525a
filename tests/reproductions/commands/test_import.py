"""Imports and exports beside a second command, a deleted volume, a full disk and a limit."""

import contextlib
import functools
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable

from harness.command import CLEAT
from testbed.client import OpenError, Volume, describe_page, fill_range, write_and_close
from testbed.cluster import CHUNKSERVERS, Cluster, start_cluster
from testbed.conditions import wait_for_empty_logs
from testbed.disks import list_free_mib, restart_on_disk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import LoggedProcess, get_output, pause_processes
from testbed.timing import poll_until
from testbed.units import GIB, KIB, MIB, PAGE_SIZE

# The importer submits its extents in batches of this size.
BATCH_SIZE = 16 * MIB


def export_chain(cluster: Cluster, data_size: int) -> tuple[Path, Path]:
    """Export `monday`, with `data_size` bytes of "m", and the changes of `tuesday`, with "t"."""
    cluster.create_volume("db")
    writer = Volume("db", is_writer=True)
    for name in ("monday", "tuesday"):
        for offset in range(0, data_size, MIB):
            writer.write_checked(offset, name[0].encode() * MIB)
        cluster.run("snapshot", "create", "db", name)
    writer.close_volume()
    full_path, incremental_path = cluster.root / "monday.cleat", cluster.root / "tuesday.cleat"
    cluster.run("snapshot", "export", "db@monday", full_path)
    cluster.run("snapshot", "export", "db@tuesday", incremental_path, "--since", "monday")
    return full_path, incremental_path


def describe_contents(name: str, data_size: int) -> str:
    """Return the first byte of each MiB, with "0" for a zero, or else the error."""
    try:
        reader = Volume(name, timeout_s=20)
    except OpenError as error:
        return f"open: {error}"
    contents = ""
    for offset in range(0, data_size, MIB):
        status, data = reader.read_range(offset, 1)
        if status != "ok":
            return f"read: {status}"
        contents += data.replace(b"\0", b"0").decode()
    reader.close_volume()
    return contents


def list_snapshots(cluster: Cluster, volume: str) -> list[str]:
    snapshots = cluster.wait_for_field("snapshots", "snapshot", "list", volume)
    return [snapshot["name"] for snapshot in snapshots]


def start_piped_import(cluster: Cluster, data: bytes) -> LoggedProcess:
    """Start an import into `restored`, and send it `data` without closing the pipe."""
    process = cluster.spawn_process(CLEAT, "snapshot", "import", "-", "restored",
                                    stdin=subprocess.PIPE)
    send_data(process, data)
    return process


def send_data(process: LoggedProcess, data: bytes) -> None:
    assert process.stdin
    process.stdin.write(data)
    process.stdin.flush()


def finish_import(process: LoggedProcess) -> str:
    """Close the pipe, and return the exit status with the last line of the output."""
    if process.stdin:
        with contextlib.suppress(BrokenPipeError):
            process.stdin.close()
    return f"{process.wait(100)} ({process.get_last_log_line()})"


def start_and_pause_at_log_line(cluster: Cluster, start_process: Callable[[], LoggedProcess],
                                text: str) -> LoggedProcess:
    """Start a process, and pause it once the controller has logged another line with `text`."""
    initial_count = cluster.read_log("controller-1").count(text)
    process = start_process()
    assert poll_until(lambda: cluster.read_log("controller-1").count(text) > initial_count,
                      30, 0.001), f"the controller has not logged {text!r}: {process.read_log()}"
    pause_processes([process.pid])
    return process


def test_stalled_import_of_deleted_volume_leaves_new_volume_alone():
    """K665: an import has all its input, but its pipe stays open, as with a hung ssh. The operator
    deletes the volume and imports the same export again. Meanwhile, the first pipe closes.

    Control: the first pipe closes after the second import has ended."""
    cluster = start_cluster("--controllers", 1)
    data_size = 3 * BATCH_SIZE
    stream = export_chain(cluster, data_size)[0].read_bytes()
    first_import = start_piped_import(cluster, stream)
    time.sleep(3)
    cluster.run("volume", "delete", "restored", "--force")
    second_import = start_piped_import(cluster, stream[:len(stream) // 2])
    time.sleep(2)
    if not IS_CONTROL:
        log_step("first import:", finish_import(first_import))
    send_data(second_import, stream[len(stream) // 2:])
    result = finish_import(second_import)
    log_step("first import:", finish_import(first_import))
    contents = describe_contents("restored@monday", data_size)
    check_outcome(second_import.returncode != 0 or contents == "m" * (data_size // MIB),
                  f"""expected only "m" in each MiB of restored@monday after a successful import;
                  the import gave {result}, and the snapshot has {contents}""")


def test_concurrent_imports_leave_no_partial_contents():
    """K666: a second import of the same export begins just after the first has taken its guard. The
    second is paused before it deletes that guard, while the first begins to write. The first
    import's input is then truncated.

    Control: the second import is not paused."""
    cluster = start_cluster("--controllers", 1, "--network-latency", "20ms")
    data_size = 2 * BATCH_SIZE
    full_path, incremental_path = export_chain(cluster, data_size)
    cluster.run("snapshot", "import", full_path, "restored")
    stream = incremental_path.read_bytes()
    first_import = start_and_pause_at_log_line(
        cluster, lambda: start_piped_import(cluster, stream[:4 * KIB]),
        "creating snapshot restored@unfinished-import ")
    start_import = functools.partial(cluster.spawn_process, CLEAT, "snapshot", "import",
                                     incremental_path, "restored")
    if IS_CONTROL:
        second_import = start_import()
        second_import.wait(60)
    else:
        second_import = start_and_pause_at_log_line(cluster, start_import, "deleting snapshot")
    first_import.send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        send_data(first_import, stream[4 * KIB:BATCH_SIZE + MIB])
        time.sleep(2)
    second_import.send_signal(signal.SIGCONT)
    results = [finish_import(second_import), finish_import(first_import)]
    snapshots = list_snapshots(cluster, "restored")
    contents = describe_contents("restored", data_size)
    log_step("repeated import:", get_output(
        cluster.run("snapshot", "import", incremental_path, "restored", check=False)))
    check_outcome("unfinished-import" in snapshots or set(contents) == {snapshots[-1][0]},
                  f"""expected a guard, or the contents of the newest snapshot; the imports gave
                  {results}, the snapshots are {snapshots}, and the volume has {contents}""")


def test_concurrent_repetitions_leave_volume_readable():
    """K666: after a killed import, two repetitions overlap: the second takes its temporary snapshot
    just before the first deletes the guard. A third repetition runs alone.

    Control: the second repetition begins after the first has ended."""
    cluster = start_cluster("--controllers", 1, "--network-latency", "20ms")
    data_size = 2 * BATCH_SIZE
    full_path, incremental_path = export_chain(cluster, data_size)
    cluster.run("snapshot", "import", full_path, "restored")
    start_piped_import(cluster, incremental_path.read_bytes()[:BATCH_SIZE + 2 * MIB]).kill()
    start_import = functools.partial(cluster.spawn_process, CLEAT, "snapshot", "import",
                                     incremental_path, "restored")
    if IS_CONTROL:
        first_import = start_import()
        first_import.wait(60)
        second_import = start_import()
    else:
        first_import = start_and_pause_at_log_line(cluster, start_import, "deleting snapshot")
        second_import = start_and_pause_at_log_line(cluster, start_import,
                                                    "creating snapshot restored@unfinished-import.")
        first_import.send_signal(signal.SIGCONT)
    log_step("first repetition:", finish_import(first_import))
    second_import.send_signal(signal.SIGCONT)
    log_step("second repetition:", finish_import(second_import))
    result = finish_import(start_import())
    snapshots = list_snapshots(cluster, "restored")
    for name in set(snapshots) - {"monday", "tuesday"}:
        log_step(get_output(cluster.run("snapshot", "delete", "restored", name, check=False)))
        log_step("fourth repetition:", finish_import(start_import()))
    contents = describe_contents("restored", data_size)
    check_outcome(contents == "t" * (data_size // MIB),
                  f"""expected only "t" in each MiB; the last repetition gave {result}, the
                  snapshots are {snapshots}, and the volume gave {contents}""")


def test_import_that_fills_disks_is_cancelled():
    """K671: an incremental import has more data than the disks have free space.

    Control: the disks are large enough, and the export is truncated instead."""
    cluster = start_cluster("--controllers", 1, "--log-size", "16MiB")
    cluster.create_volume("db")
    writer = Volume("db", is_writer=True)
    writer.write_checked(0, b"m" * MIB)
    cluster.run("snapshot", "create", "db", "monday")
    fill_range(writer, 160 * MIB, MIB)
    writer.close_volume()
    cluster.run("snapshot", "create", "db", "tuesday")
    full_path, incremental_path = cluster.root / "monday.cleat", cluster.root / "tuesday.cleat"
    cluster.run("snapshot", "export", "db@monday", full_path)
    cluster.run("snapshot", "export", "db@tuesday", incremental_path, "--since", "monday")
    cluster.run("volume", "delete", "db", "--force")
    assert poll_until(lambda: not any(cluster.directory.glob("*/data/*.image")))
    mount_points = [restart_on_disk(cluster, name, 400 if IS_CONTROL else 150)
                    for name in CHUNKSERVERS]
    cluster.wait_until_healthy()
    if IS_CONTROL:
        os.truncate(incremental_path, incremental_path.stat().st_size - 1)
    cluster.run("snapshot", "import", full_path, "restored")
    results = []
    for _ in range(3):
        results.append(get_output(cluster.run("snapshot", "import", incremental_path, "restored",
                                              check=False))[-200:])
        time.sleep(5)
    contents = describe_contents("restored", 2 * MIB)
    check_outcome(contents == "m0",
                  f"""expected the earlier contents "m0" after the failed imports {results}; the
                  volume gave {contents}, with {list_free_mib(mount_points)} MiB free""")


def test_cancelled_import_lacks_space_for_base():
    """K895: a truncated incremental import has discarded the data of its base, and other files take
    the free space before it is cancelled. Control: they take none."""
    base_size = 64 * MIB
    cluster = start_cluster("--controllers", 1, "--log-size", "16MiB")
    cluster.create_volume("db")
    writer = Volume("db", is_writer=True)
    for offset in range(0, base_size, MIB):
        writer.write_checked(offset, b"m" * MIB)
    cluster.run("snapshot", "create", "db", "monday")
    assert writer.discard_range(0, base_size) == "ok"
    for offset in range(base_size, base_size + BATCH_SIZE + 2 * MIB, MIB):
        writer.write_checked(offset, b"t" * MIB)
    writer.close_volume()
    cluster.run("snapshot", "create", "db", "tuesday")
    full_path, incremental_path = cluster.root / "monday.cleat", cluster.root / "tuesday.cleat"
    cluster.run("snapshot", "export", "db@monday", full_path)
    cluster.run("snapshot", "export", "db@tuesday", incremental_path, "--since", "monday")
    cluster.run("volume", "delete", "db", "--force")
    assert poll_until(lambda: not any(cluster.directory.glob("*/data/*.image")))
    mount_points = [restart_on_disk(cluster, name, 400) for name in CHUNKSERVERS]
    cluster.wait_until_healthy()
    cluster.run("snapshot", "import", full_path, "restored")
    importer = start_piped_import(cluster, incremental_path.read_bytes()[:-1])
    wait_for_empty_logs(cluster)
    for mount_point, free_mib in zip(mount_points, list_free_mib(mount_points)):
        with open(mount_point / "other", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 1 if IS_CONTROL else (free_mib - 24) * MIB)
    result = finish_import(importer)
    contents = describe_contents("restored", base_size)
    check_outcome(contents == "m" * (base_size // MIB),
                  f"expected the base after the cancelled import ({result}); got {contents}")


def test_import_completes_under_bandwidth_limit():
    """K672: an incremental import of 40 MiB goes into a volume with a bandwidth limit of 1 MiB/s.

    Control: the limit is 2 MiB/s."""
    cluster = start_cluster("--controllers", 1)
    full_path, incremental_path = export_chain(cluster, 40 * MIB)
    cluster.run("snapshot", "import", full_path, "restored")
    cluster.run("volume", "limit", "restored", "--bandwidth", "2MiB" if IS_CONTROL else "1MiB")
    result = cluster.run("snapshot", "import", incremental_path, "restored", check=False)
    check_outcome(result.returncode == 0,
                  f"""expected a successful import; it gave {get_output(result)[-300:]}, and the
                  snapshots are {list_snapshots(cluster, "restored")}""")


def test_truncated_import_keeps_volume_size():
    """K672: the truncated export is of a snapshot after a resize. The operator then imports the
    intact export of an earlier snapshot, with the same base.

    Control: the truncated export is not imported."""
    cluster = start_cluster("--controllers", 1)
    full_path, incremental_path = export_chain(cluster, MIB)
    cluster.run("volume", "resize", "db", "--size", "20GiB")
    cluster.run("snapshot", "create", "db", "wednesday")
    truncated_path = cluster.root / "wednesday.cleat"
    cluster.run("snapshot", "export", "db@wednesday", truncated_path, "--since", "monday")
    os.truncate(truncated_path, truncated_path.stat().st_size // 2)
    cluster.run("snapshot", "import", full_path, "restored")
    if not IS_CONTROL:
        log_step(cluster.get_error("snapshot", "import", truncated_path, "restored"))
    size = Volume("restored").get_size()
    result = cluster.run("snapshot", "import", incremental_path, "restored", check=False)
    check_outcome(result.returncode == 0,
                  f"""expected 10 GiB and a successful import of tuesday; the volume has
                  {size // GIB} GiB, and the import gave {get_output(result)}""")


def test_refused_import_leaves_running_import_alone():
    """K667: while a full import runs, the next export of the chain is imported too early, as by an
    overlapping scheduled job. It is refused, because its base does not exist yet.

    Control: the early import is left out."""
    cluster = start_cluster("--controllers", 1)
    data_size = 2 * BATCH_SIZE
    full_path, incremental_path = export_chain(cluster, data_size)
    stream = full_path.read_bytes()
    full_import = start_piped_import(cluster, stream[:BATCH_SIZE + 2 * MIB])
    if not IS_CONTROL:
        log_step(cluster.get_error("snapshot", "import", incremental_path, "restored"))
    with contextlib.suppress(BrokenPipeError):
        send_data(full_import, stream[BATCH_SIZE + 2 * MIB:])
    result = finish_import(full_import)
    snapshots = list_snapshots(cluster, "restored")
    contents = describe_contents("restored", data_size)
    check_outcome("unfinished-import" in snapshots or contents == "m" * (data_size // MIB),
                  f"""expected a guard, or only "m" in each MiB; the full import gave {result}, the
                  snapshots are {snapshots}, and the volume opens with {contents}""")


def test_export_replaces_no_file():
    """K663: while an export runs, the export of another snapshot is completed under the same file
    name.

    Control: the second export begins after the first has ended."""
    cluster = start_cluster("--controllers", 1)
    export_chain(cluster, 2 * BATCH_SIZE)
    cluster.run("volume", "limit", "db", "--bandwidth", "8MiB")
    cluster.create_volume("other")
    cluster.run("snapshot", "create", "other", "monday")
    path = cluster.root / "backup.cleat"
    first_export = cluster.spawn_process(CLEAT, "snapshot", "export", "db@monday", path)
    assert poll_until(lambda: any(cluster.root.glob("backup.cleat*")), interval_s=0.01)
    if IS_CONTROL:
        first_export.wait(60)
    second_export = cluster.run("snapshot", "export", "other@monday", path, check=False)
    check_outcome(first_export.wait(60) != 0 or second_export.returncode != 0,
                  f"""expected one of two exports to one file to fail; they gave
                  "{first_export.get_last_log_line()}" and "{get_output(second_export)}", and the
                  file has {path.stat().st_size} bytes""")


def test_overwriting_import_that_fills_disks_is_cancelled():
    """K671: an incremental import overwrites more data than the disks have free space, so its
    revert needs all that it has freed. Control: larger disks, and a truncated export."""
    cluster = start_cluster("--controllers", 1, "--log-size", "16MiB")
    data_size = 70 * MIB
    full_path, incremental_path = export_chain(cluster, data_size)
    cluster.run("volume", "delete", "db", "--force")
    assert poll_until(lambda: not any(cluster.directory.glob("*/data/*.image")))
    for name in CHUNKSERVERS:
        restart_on_disk(cluster, name, 400 if IS_CONTROL else 150)
    cluster.wait_until_healthy()
    if IS_CONTROL:
        os.truncate(incremental_path, incremental_path.stat().st_size - 1)
    cluster.run("snapshot", "import", full_path, "restored")
    error = cluster.get_error("snapshot", "import", incremental_path, "restored")
    contents = describe_contents("restored", data_size)
    check_outcome(contents == "m" * (data_size // MIB),
                  f"""expected only "m" in each MiB; the import gave {error[-300:]}, and the volume
                  gave {contents}""")


def test_import_of_smaller_snapshot_keeps_data_of_base():
    """K1364: `mirror` has 18 GiB, and imports snapshots of 12 GiB. Between two of them, it takes
    snapshot `local` with a page at 15 GiB, and discards that page. `copy` imports `local`, and the
    changes from it to the next imported snapshot. Control: the source has 18 GiB too."""
    cluster = start_cluster()
    cluster.create_volume("db", "18GiB" if IS_CONTROL else "12GiB")
    cluster.create_volume("mirror", "18GiB")
    tail_offset = 15 * GIB

    def transfer_snapshot(source, target, *flags):
        path = cluster.root / source
        cluster.run("snapshot", "export", source, path, *flags)
        cluster.run("snapshot", "import", path, target)

    def read_page(name, offset):
        volume = Volume(name)
        status, data = volume.read_range(offset, PAGE_SIZE)
        volume.close_volume()
        assert status == "ok", status
        return describe_page(data)

    for name in ("monday", "tuesday"):
        write_and_close({0: name})
        cluster.run("snapshot", "create", "db", name)
    transfer_snapshot("db@monday", "mirror")
    write_and_close({tail_offset: "discarded"}, "mirror")
    cluster.run("snapshot", "create", "mirror", "local")
    writer = Volume("mirror", is_writer=True)
    assert writer.discard_range(tail_offset, MIB) == "ok"
    writer.close_volume()
    transfer_snapshot("db@tuesday", "mirror", "--since", "monday")

    transfer_snapshot("mirror@local", "copy")
    transfer_snapshot("mirror@tuesday", "copy", "--since", "local")
    assert "discarded" in read_page("copy@local", tail_offset)
    assert "tuesday" in read_page("copy@tuesday", 0)
    cluster.run("volume", "clone", "copy@tuesday", "clone")
    cluster.run("volume", "resize", "clone", "--size", "18GiB")
    pages = {name: read_page(name, tail_offset) for name in ("mirror", "copy", "clone")}
    check_outcome(set(pages.values()) == {"zeros"}, f"expected zeros at 15 GiB; got {pages}")
