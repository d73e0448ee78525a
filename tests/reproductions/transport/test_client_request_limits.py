"""What the holder of one volume's credential can do to the users of other volumes."""

import contextlib
import struct
import time

from testbed.client import Volume
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import start_thread
from testbed.rpc_client import RpcConnection, encode_field, issue_credential
from testbed.timing import measure_call, poll_until

REPORT_USE_METHOD = 75
READ_METHOD = 4
CHARGE_METHOD = 6
GET_ROUTES_METHOD = 71
NOT_LEADER_STATUS = 15
STALL_BOUND_S = 15


def measure_longest_write(volume, duration_s):
    """Return the longest latency and the last status of the writes within `duration_s`."""
    longest_s, status, deadline = 0, "ok", time.monotonic() + duration_s
    while status == "ok" and time.monotonic() < deadline:
        status, latency_s = measure_call(volume.write_range, 0, b"page")
        longest_s = max(longest_s, latency_s)
        time.sleep(0.05)
    return longest_s, status


def test_close_report_does_not_stall_other_volumes():
    """K750: trigger: the writer's credential of `tenant` sends each leader one close report of 65
    KB, in which 1,025 runs of chunk 0 precede 20,000 empty entries. Control: the runs have no
    gaps."""
    cluster = start_cluster()
    cluster.create_volume()
    cluster.create_volume("tenant")
    cluster.wait_until_healthy()
    bundle = issue_credential(cluster, "writer", "tenant")
    volume = Volume(is_writer=True, timeout_s=40)
    step = 1 if IS_CONTROL else 2
    runs = b"".join(struct.pack("<3Q", seq, seq, 1 << 62) for seq in range(1, 1025 * step, step))
    report = (encode_field(1, cluster.wait_for_field("volume_id", "volume", "info", "tenant"))
              + encode_field(3, 1) + encode_field(6, encode_field(4, runs))
              + encode_field(6, b"") * 20000)

    def send_report(name, port):
        connection = RpcConnection(bundle, port, timeout_s=3)
        with contextlib.suppress(TimeoutError):
            while connection.call_method(REPORT_USE_METHOD, report)[0] == NOT_LEADER_STATUS:
                time.sleep(0.1)
        log_step(f"{name} has accepted the report of {len(report)} bytes")

    for name in cluster.list_names("controller"):
        start_thread(send_report, name, cluster.get_port(name))
    longest_s, status = measure_longest_write(volume, 40)
    check_outcome(longest_s < STALL_BOUND_S, f"""expected each write of the volume db within
                  {STALL_BOUND_S} s; the longest took {longest_s:.1f} s, and the last gave
                  {status[:200]}""")


def test_revoked_reader_does_not_stall_writer():
    """K751: trigger: a reader's credential charges 10 minutes to the volume's IOPS limit in one
    request, and is then revoked. Control: it charges 10 ms."""
    iops_limit = 10000
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.run("volume", "limit", "db", "--iops", iops_limit)
    cluster.wait_until_healthy()
    bundle = issue_credential(cluster, "reader", "db")
    volume = Volume(is_writer=True, timeout_s=40)
    measure_longest_write(volume, 2)
    connection = RpcConnection(bundle, cluster.get_port(cluster.get_primary()), thread_index=1)
    cost_ns = 10**7 if IS_CONTROL else 600 * 10**9
    status_code, body, _ = connection.call_method(
        CHARGE_METHOD, struct.pack("<5Q", cluster.get_volume_id(), cost_ns, 0, iops_limit, 0))
    assert status_code == 0, body
    cluster.run("credentials", "revoke", bundle)
    longest_s, status, deadline = 0, "ok", time.monotonic() + 10
    while status == "ok" and time.monotonic() < deadline:
        status, latency_s = measure_call(volume.write_range, 0, b"page")
        longest_s = max(longest_s, latency_s)
    check_outcome(longest_s < STALL_BOUND_S, f"""expected each write within {STALL_BOUND_S} s; the
                  longest took {longest_s:.1f} s, and the last gave {status[:200]}; is_healthy is
                  {cluster.is_healthy()}""")


def test_reader_floods_controller_with_large_requests():
    """K860: trigger: a reader's credential sends requests for routes of 16 MB, on 16
    connections. Control: they have a few bytes."""
    cluster = start_cluster("--controllers", "1")
    cluster.create_volume()
    cluster.wait_until_healthy()
    bundle = issue_credential(cluster, "reader", "db")
    request = (encode_field(1, cluster.get_volume_id())
               + encode_field(2000, bytes(3 if IS_CONTROL else 15_900_000)))
    port, deadline, accepted_counts = cluster.get_port("controller-1"), time.monotonic() + 8, []

    def send_requests():
        connection, accepted_count = RpcConnection(bundle, port, timeout_s=60), 0
        with contextlib.suppress(OSError, struct.error):
            while time.monotonic() < deadline:
                accepted_count += connection.call_method(GET_ROUTES_METHOD, request)[0] == 0
                time.sleep(0.5)
        accepted_counts.append(accepted_count)

    start_time = time.monotonic()
    for _ in range(16):
        start_thread(send_requests)
    assert poll_until(lambda: len(accepted_counts) == 16, 120)
    duration_s, accepted_bytes = time.monotonic() - start_time, sum(accepted_counts) * len(request)
    assert accepted_bytes > 0
    check_outcome(accepted_bytes <= 24e6 + 2e6 * duration_s,
                  f"expected the controller to parse at most 24 MB, and 2 MB a second; it took"
                  f" {accepted_bytes / 1e6:.0f} MB in {duration_s:.0f} s")


def test_modified_client_gets_limit_from_each_disk():
    """K882: trigger: a reader's credential reads from the primaries on three disks, and never
    charges the volume's buckets. Control: it reads from one."""
    iops_limit, duration_s, burst_s = 50, 5, 1
    cluster = start_cluster("--controllers", "1")
    cluster.run("volume", "create", "db", "--size", "90GiB", "--iops", iops_limit)
    cluster.wait_until_healthy()
    bundle, volume_id = issue_credential(cluster, "reader", "db"), cluster.get_volume_id()
    indexes = {chunk["primary"]: chunk["index"] for chunk in cluster.list_chunks()}
    assert len(indexes) == 3
    targets = [(RpcConnection(bundle, cluster.get_port(name), thread_index=1),
                struct.pack("<5Q", volume_id, index, 0, 1, 0))
               for name, index in list(indexes.items())[:1 if IS_CONTROL else 3]]
    start_time, read_count = time.monotonic(), 0
    while (elapsed_s := time.monotonic() - start_time) < duration_s:
        read_count += sum(connection.call_method(READ_METHOD, request)[0] == 0
                          for connection, request in targets)
        time.sleep(0.002)
    max_count = round(1.25 * iops_limit * (elapsed_s + burst_s))
    assert read_count > 0
    check_outcome(read_count <= max_count, f"expected at most {max_count} reads; got {read_count}")
