"""Reads of log blocks that an earlier process wrote at the same position."""

import signal

from testbed.client import Volume
from testbed.cluster import start_cluster
from testbed.conditions import wait_for_empty_logs, wait_until_ready
from testbed.disks import format_medium, mount_loop_device, move_data_directory
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_program, start_thread
from testbed.timing import poll_until
from testbed.units import MIB

LABEL_SIZE = 16
WRITE_SIZE = 7 * MIB


class LossyDisk:
    """Restarts node `name` on ext4 over lossy_disk.c."""

    def __init__(self, cluster, name):
        mount_point = cluster.root / f"disk-{name}"
        medium, device_file, self.stall_trigger, self.loss_trigger = (
            mount_point.with_suffix(suffix)
            for suffix in (".img", ".device", ".stall", ".loss"))
        program = get_program("lossy_disk")
        mount_point.mkdir()
        device_file.touch()
        cluster.spawn_process(program, format_medium(medium, 500, "ext4"), device_file,
                              self.stall_trigger, self.loss_trigger).wait_until_ready(
                                  lambda: device_file.stat().st_size)
        mount_loop_device(device_file, mount_point)
        cluster.stop_node(name)
        move_data_directory(cluster, name, mount_point, "--sparse=never")
        cluster.start_node_and_wait_until_healthy(name)


def make_payload():
    """Each label names its own offset."""
    payload = bytearray(b"".join(b"offset %08x." % offset
                                 for offset in range(0, WRITE_SIZE, LABEL_SIZE)))
    for offset, marker in ((MIB // 2, b"LOSS-MARKER."), (2 * MIB, b"STALL-MARKER")):
        payload[offset:offset + 2 * len(marker)] = 2 * marker  # A block boundary can split one.
    return bytes(payload)


def test_lost_log_write_exposes_block_of_killed_process():
    """K702: a primary is killed while it logs a large write, which its recovery then drops as torn.
    The next process logs other bytes at the same positions, and the disk loses the write of one
    block. The other two replicas stay intact.

    Control: the primary is killed before the write. The disk loses the same block."""
    cluster = start_cluster("--controllers", "1", "--log-size", "128MiB", "--cache-size", "4MiB")
    cluster.create_volume()
    cluster.wait_until_healthy()
    target = cluster.get_backups()[0]
    disk = LossyDisk(cluster, target)
    cluster.restart_until_primary(target)
    writer = Volume(is_writer=True, timeout_s=90)
    payload = make_payload()
    if IS_CONTROL:
        cluster.kill_node(target)
        writer.write_checked(0, payload)
    else:
        disk.stall_trigger.touch()
        write_thread = start_thread(writer.write_checked, 0, payload)
        assert poll_until(lambda: disk.stall_trigger.stat().st_size, interval_s=0.005)
        cluster.signal_node(target, signal.SIGKILL)
        disk.stall_trigger.unlink()
        cluster.kill_node(target)
        write_thread.join()

    disk.loss_trigger.touch()
    cluster.start_node(target)
    wait_until_ready(cluster, target)
    assert poll_until(lambda: not disk.loss_trigger.exists()), "the disk has lost no write"
    cluster.wait_until_healthy()
    wait_for_empty_logs(cluster)
    cluster.wait_until_healthy()
    cluster.restart_until_primary(target)
    log_step("reports of damage:", cluster.count_log_lines("damaged"))

    status, data = writer.read_range(0, WRITE_SIZE)
    assert status == "ok", status
    wrong_offsets = [offset for offset in range(0, WRITE_SIZE, LABEL_SIZE)
                     if data[offset:offset + LABEL_SIZE] != payload[offset:offset + LABEL_SIZE]]
    example = "".join(
        f", such as {data[offset:offset + 2 * LABEL_SIZE]!r} instead of "
        f"{payload[offset:offset + 2 * LABEL_SIZE]!r}" for offset in wrong_offsets[1:2])
    check_outcome(not wrong_offsets, f"""expected the acknowledged bytes; got "ok" with
                  {len(wrong_offsets) * LABEL_SIZE} wrong bytes{example}""")
