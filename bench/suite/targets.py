"""The loads of each performance target, and the figures that are read from them."""

from collections.abc import Callable
from dataclasses import replace

from .model import (DISK, MEMORY, REFERENCE, ROOFLINE_PRESET, SLOW_BULK, Cost, Fault, Interface,
                    Load, Profile, RunResult, Stream, VolumeSet)
from .rows import Curve, Metric, RateSearch, Row, select_field, select_optional_field

ROOFLINE_ID = "ROOFLINE"
KIB = 1 << 10
MIB = 1 << 20
PAGE_BYTES = 16 * KIB
REPLICA_COUNT = 3
# The fleet has 4,000 volumes and 80,000 chunks on 600 machines, so three serve 20 and 400.
FLEET_VOLUMES = VolumeSet(20, 20, layout_preset="database", working_set_fraction=1 / 4)
# Runs of a few seconds miss checkpoints, so the mix runs for 30 s by default.
MIX_TIME_FRACTION = 3
PEAK_CLIENT_COUNT = 4
# Longer than a lease.
IDLE_S = 12
# For a closed loop's median, which needs few samples.
SHORT_TIME_FRACTION = 0.25

get_p50 = select_field("page", "p50_ms")
get_rate = select_field("page", "requests_per_second")


def get_server_cores(run: RunResult) -> float | None:
    return run.server_cores or None


def get_gateway_cores(run: RunResult) -> float | None:
    return run.gateway_cores or None


def make_page_load(profile: Profile, preset: str, operation: str = "write", depth: int = 1,
                   volume_count: int = 1) -> Load:
    return Load(profile, preset, VolumeSet(volume_count),
                (Stream("page", operation, PAGE_BYTES, depth),))


def list_open_loop_metrics(target_id: str, load: Load, class_name: str, label: str,
                           p99_target: str, p999_target: str = "") -> list[Metric]:
    return [Metric(target_id, f"{label} {name}, ms", load, select_field(class_name, field_name),
                   target=target)
            for name, field_name, target in (("p50", "p50_ms", ""), ("p99", "p99_ms", p99_target),
                                             ("p99.9", "p999_ms", p999_target))]


def list_fleet_rate_metrics(target_id: str, profile: Profile, p99_target: str) -> list[Metric]:
    load = replace(make_page_load(profile, target_id.lower()), rate=6000)
    return [
        *list_open_loop_metrics(target_id, load, "page", "16 KiB at 6,000/s,", p99_target),
        Metric(target_id, "achieved writes/s", load, get_rate, higher_is_better=True),
        Metric(target_id, "server cores in use", load, get_server_cores),
        Metric(target_id, "generator lateness p99, ms", load, lambda run: run.lateness_p99_ms)]


def make_mix_load(profile: Profile, rate: int) -> Load:
    return Load(profile, "database", FLEET_VOLUMES, rate=rate, time_fraction=MIX_TIME_FRACTION,
                runs_on_bare_log=profile.uses_disk)


def divide_by_writes(cost: Cost) -> Callable[[RunResult], float | None]:
    return lambda run: (run.server_costs[cost] / run.classes["writes"].requests_per_second
                        if cost in run.server_costs else None)


def list_mix_metrics(target_id: str, load: Load, p99_target: str,
                     p999_target: str = "") -> list[Metric]:
    label = f"database mix at {load.rate:,}/s,"
    return [
        *list_open_loop_metrics(target_id, load, "commit", f"{label} commit", p99_target,
                                p999_target),
        *(Metric(target_id, f"{label} {description}, ms", load,
                 select_optional_field(class_name, field_name), target=target)
          for description, class_name, field_name, target in (
              ("small writes p99", "small_writes", "p99_ms", p99_target),
              ("small writes p99.9", "small_writes", "p999_ms", p999_target),
              ("worst volume's small writes p99", "small_writes", "worst_volume_p99_ms", ""),
              *((f"{name} p99", name, "p99_ms", "") for name in ("page", "batch", "reads")))),
        Metric(target_id, f"{label} server cores", load, get_server_cores),
        *(Metric(target_id, f"{label} server {cost.value} per write", load, divide_by_writes(cost))
          for cost in Cost if cost is not Cost.CPU_SECONDS),
        Metric(target_id, f"{label} generator lateness p99, ms", load,
               lambda run: run.lateness_p99_ms)]


def divide_by_replica_writes(field_name: str) -> Callable[[RunResult], float | None]:
    def extract(run: RunResult) -> float | None:
        if (rate := getattr(run, field_name)) is None:
            return None
        return float(rate) / (REPLICA_COUNT * run.classes["writes"].requests_per_second)
    return extract


def list_disk_mix_metrics() -> list[Metric]:
    metrics = []
    for rate, p99_target in ((2000, "1"), (6000, "1.5"), (200, "")):
        load = make_mix_load(DISK, rate)
        metrics += list_mix_metrics("T3", load, p99_target) + [
            Metric("T3", f"database mix at {rate:,}/s, disk {name} per replica write", load,
                   divide_by_replica_writes(f"disk_{name}_per_second"))
            for name in ("writes", "flushes")]
        metrics.append(Metric("T3", f"database mix at {rate:,}/s, slowest commit, ms", load,
                              select_field("commit", "max_ms"), target="3,000"))
    return metrics + [
        Metric("T17", f"cores of three servers, database mix at {rate:,}/s",
               make_mix_load(DISK, rate), get_server_cores, target=target)
        for rate, target in ((2000, "3"), (200, "1"))]


def list_front_end_metrics() -> list[Metric]:
    """A peer runs the C API's rows, so no gateway adds to its latency."""
    metrics = []
    for profile, target in ((REFERENCE, "0.8"), (DISK, "peer's ÷ 3")):
        for label, interface in (("NBD", Interface.NBD), ("a mount", Interface.MOUNT),
                                 ("the file library", Interface.FILE_LIBRARY),
                                 ("one NBD connection", Interface.NBD_WITH_ONE_CONNECTION),
                                 ("the client library", Interface.C_API)):
            load = Load(profile, "t16", VolumeSet(layout_preset="t16", interface=interface),
                        time_fraction=MIX_TIME_FRACTION,
                        runs_on_baseline=interface is not Interface.FILE_LIBRARY)
            metrics += list_open_loop_metrics("T16", load, "commit", f"through {label}, commit",
                                              "" if interface is Interface.C_API else target)
            metrics += [
                Metric("T16", f"through {label}, {description}", load, extract)
                for description, extract in (
                    ("page p99, ms", select_field("page", "p99_ms")),
                    ("2 MiB p99, ms", select_field("batch", "p99_ms")),
                    ("server cores", get_server_cores),
                    ("gateway cores", get_gateway_cores))]
    return metrics


def compute_bulk_percentage(run: RunResult) -> float:
    assert run.result_without_fault is not None
    get_bandwidth = select_field("bulk", "mib_per_second")
    return 100 * get_bandwidth(run) / get_bandwidth(run.result_without_fault)


def list_bulk_writer_metrics() -> list[Metric]:
    load = Load(REFERENCE, None, streams=(Stream("bulk", "write", MIB, depth=16),),
                fault=Fault.LIGHT_VOLUME, time_fraction=0.5)
    return [
        Metric("T18", "1 MiB writer beside a light volume, % of alone", load,
               compute_bulk_percentage, target="90", higher_is_better=True),
        Metric("T18", "that writer, MiB/s", load, select_field("bulk", "mib_per_second"),
               higher_is_better=True)]


def list_reference_mix_metrics() -> list[Metric]:
    load = make_mix_load(REFERENCE, 6000)
    return [
        *list_mix_metrics("T2", load, "0.5", "1"),
        *list_mix_metrics("T20", make_mix_load(REFERENCE, 24000), "1"),
        *(Metric("T19", f"time until the usual p99 after {label}, s",
                 replace(load, fault=fault, time_fraction=1.5), lambda run: run.recovery_s,
                 target="0.25 + drain time")
          for label, fault in (("a burst", Fault.BURST), ("a primary is killed", Fault.KILL))),
        *(Metric("T11", f"small writes p99 {label}, ms",
                 replace(load, fault=fault, time_fraction=1),
                 select_field("small_writes", "p99_ms"), target="1")
          for label, fault in (("beside a flooding volume", Fault.FLOOD),
                               ("with one disk at 50 ms", Fault.SLOW_DISK),
                               ("during a rebuild", Fault.REBUILD))),
        Metric("T11", "that rebuild, MiB/s", replace(load, fault=Fault.REBUILD, time_fraction=1),
               lambda run: run.rebuild_mib_per_second, higher_is_better=True)]


def list_peak_metrics(client_count: int) -> list[Metric]:
    """Each client has depth 64. A peer can be faster with one client than with several."""
    writes = make_page_load(MEMORY, "t6", "write", 64, client_count)
    reads = make_page_load(MEMORY, "t10-peak", "read", 64, client_count)
    depth = f"depth {client_count} × 64"
    return [
        *(Metric("T6", f"16 KiB writes/s, {depth}", replace(writes, profile=profile), get_rate,
                 target=target, higher_is_better=True)
          for profile, target in ((MEMORY, "120,000"), (DISK, "20,000"))),
        Metric("T7", f"server CPU per write, {depth}, µs", writes,
               lambda run: 1e6 * run.server_cores / get_rate(run), target="100"),
        Metric("T10", f"16 KiB reads/s, {depth}", reads, get_rate, target="350,000",
               higher_is_better=True)]


def list_closed_loop_metrics() -> list[Metric]:
    peak = make_page_load(MEMORY, "t12", "write", 64, PEAK_CLIENT_COUNT)
    mixed = Load(MEMORY, "t8", streams=(Stream("small", "write", 4 * KIB),
                                        Stream("bulk", "write", 512 * KIB, depth=4)))
    return [
        *(Metric("T5", "16 KiB at depth 1, p50, ms",
                 replace(make_page_load(profile, "t5"), time_fraction=0.5), get_p50,
                 target=f"{factor} × roofline")
          for profile, factor in ((MEMORY, 1.5), (DISK, 1.25))),
        *(Metric("T8", "4 KiB p99 beside a 512 KiB writer, ms", replace(mixed, profile=profile),
                 select_field("small", "p99_ms"), target=target)
          for profile, target in ((MEMORY, "0.3"), (DISK, "1.5"))),
        *(Metric("T8", "the 512 KiB writer, MiB/s", replace(mixed, profile=profile),
                 select_field("bulk", "mib_per_second"), target="peer's", higher_is_better=True)
          for profile in (MEMORY, DISK)),
        Metric("T10", "16 KiB read at depth 1, p50, ms",
               replace(make_page_load(MEMORY, "t10", "read"), time_fraction=0.5), get_p50,
               target="0.07"),
        *(Metric("T12", f"longest write stall, primary {label}, s", replace(peak, fault=fault),
                 lambda run: run.longest_write_stall_ms / 1000, target=target)
          for label, fault, target in (("killed", Fault.KILL, "0.03"),
                                       ("paused", Fault.PAUSE, "0.25")))]


def list_head_of_line_metrics() -> list[Metric]:
    """A 512 KiB write is held for 20 ms after it got its seq, and the small ones are due after
    10 ms. So if it takes under 30 ms, it has the lower seq, and they commit out of order."""
    load = Load(SLOW_BULK, "t9", VolumeSet(1, 1, layout_preset="t9", working_set_fraction=1 / 8))
    return [
        Metric("T9", "40 × 4 KiB behind 512 KiB, p99, ms", load, select_field("small", "p99_ms")),
        Metric("T9", "slowest 4 KiB write of all trials, ms", load,
               select_field("small", "max_ms"), target="1"),
        Metric("T9", "the 512 KiB write, p50, ms", load, select_field("bulk", "p50_ms")),
        Metric("T9", "the slowest 512 KiB write, ms", load, select_field("bulk", "max_ms"),
               target="20 to 30")]


def list_sweeps() -> list[Row]:
    rates = tuple(1000 * rate for rate in (3, 6, 10, 15, 20, 25, 30, 40, 50, 60, 70, 80, 90, 105,
                                           120))
    plotted = replace(make_page_load(MEMORY, "t1", volume_count=PEAK_CLIENT_COUNT),
                      time_fraction=0.5, runs_on_baseline=False)
    return [
        *(RateSearch("T4", f"highest 16 KiB writes/s with p99 under 1 ms, {label}",
                     Load(REFERENCE, "t4", volumes, time_fraction=2 / 3), rates, target=target,
                     higher_is_better=True)
          for label, volumes, target in (("8 volumes", VolumeSet(8), "80,000"),
                                         ("one volume", VolumeSet(), "40,000"),
                                         ("one chunk", VolumeSet(1, 1), "20,000"))),
        Curve("PLOT", "p99 against load", plotted,
              (3000, 6000, 12000, 24000, 48000, 72000, 96000, 144000))]


def make_short_load(volumes: VolumeSet, operation: str, size_bytes: int = PAGE_BYTES,
                    depth: int = 1, is_aligned: bool = True) -> Load:
    return Load(MEMORY, None, volumes, (Stream("page", operation, size_bytes, depth, is_aligned),),
                time_fraction=SHORT_TIME_FRACTION * (3 if size_bytes > 8 * MIB else 1))


def list_nbd_metrics() -> list[Metric]:
    """At depth 1 both interfaces use one chunk, and a caller that sleeps while it waits."""
    nbd = VolumeSet(1, 8, interface=Interface.NBD_WITH_FIO)
    library = VolumeSet(1, 1, working_set_fraction=1 / 8, interface=Interface.C_API_WITHOUT_POLLING)
    metrics = []
    for operation in ("write", "read"):
        metrics += [
            Metric("NBD", f"{size} {operation} at depth 1, {label}, p50, ms",
                   make_short_load(volumes, operation, size_bytes), get_p50,
                   target=target if size_bytes == PAGE_BYTES else "")
            for size, size_bytes in (("16 KiB", PAGE_BYTES), ("1 MiB", MIB))
            for label, volumes, target in (("C API without polling", library, ""),
                                           ("fio over NBD", nbd, "C API + 0.05"))]
        metrics.append(Metric("NBD", f"16 KiB {operation}s/s, fio over NBD, depth 8 × 8",
                              make_short_load(nbd, operation, depth=8), get_rate,
                              higher_is_better=True))
    return metrics


def list_size_metrics() -> list[Metric]:
    volumes = VolumeSet(working_set_fraction=0.5)
    sizes = (("512 B", 512), ("4 KiB", 4 * KIB), ("128 KiB", 128 * KIB), ("1 MiB", MIB),
             ("8 MiB", 8 * MIB), ("32 MiB", 32 * MIB))
    idle = Load(MEMORY, "t1", VolumeSet(4, 100), rate=30, time_fraction=0.5, idle_s=IDLE_S)
    return [
        *(Metric("SIZES", f"{label} {operation} at depth 1, p50, ms",
                 make_short_load(volumes, operation, size_bytes), get_p50)
          for operation in ("read", "write") for label, size_bytes in sizes),
        Metric("SIZES", "16,001 B write at any byte offset, p50, ms",
               make_short_load(volumes, "write", 16001, is_aligned=False), get_p50),
        Metric("SIZES", "16,001 B writes/s at any byte offset, depth 64",
               make_short_load(volumes, "write", 16001, 64, is_aligned=False), get_rate,
               higher_is_better=True),
        *(Metric("SIZES", f"16 KiB write to {label}, {name}, ms", load,
                 select_field("page", f"{name}_ms"))
          for label, load in (
              ("new space", make_short_load(VolumeSet(is_prefilled=False), "write")),
              (f"a chunk that was idle for {IDLE_S} s", idle))
          for name in ("p50", "p99")),
        Metric("T14", "chunkserver memory with 400 nearly empty chunks, MiB", idle,
               lambda run: run.server_resident_mib, target="512")]


def make_write_roofline_metric(profile: Profile) -> Metric:
    return Metric(
        ROOFLINE_ID, "2 round trips + 1 durable write, p50, ms", Load(profile, ROOFLINE_PRESET),
        lambda run: 2 * run.classes["round_trip"].p50_ms + run.classes["durable_write"].p50_ms)


def list_roofline_metrics() -> list[Metric]:
    metrics = []
    for profile in (MEMORY, REFERENCE, DISK):
        load = Load(profile, ROOFLINE_PRESET)
        metrics += [
            Metric(ROOFLINE_ID, f"16 KiB {label} {percentile}, ms", load,
                   select_field(class_name, f"{percentile}_ms"))
            for class_name, label in (("round_trip", "TLS round trip"),
                                      ("durable_write", "durable write"),
                                      ("fleet_rate_write", "durable write, 3 logs at 6,000/s,"))
            for percentile in ("p50", "p99")]
        metrics += [
            make_write_roofline_metric(profile),
            Metric(ROOFLINE_ID, "durable 16 KiB writes/s, one thread at depth 64", load,
                   select_field("durable_write_peak", "requests_per_second"),
                   higher_is_better=True)]
    return metrics


def list_rows() -> list[Row]:
    rows = [
        *list_fleet_rate_metrics("T1", MEMORY, "0.25"),
        *list_reference_mix_metrics(),
        *list_disk_mix_metrics(),
        *list_front_end_metrics(),
        *list_open_loop_metrics(
            "T21", Load(DISK, "t21", VolumeSet(1, 1, "t21", 1 / 8, interface=Interface.NBD),
                        time_fraction=MIX_TIME_FRACTION),
            "commit", "through NBD beside 40 MiB/s, commit", "1", "3"),
        *list_bulk_writer_metrics(),
        *list_closed_loop_metrics(),
        *list_peak_metrics(1),
        *list_peak_metrics(PEAK_CLIENT_COUNT),
        *list_head_of_line_metrics(),
        *list_sweeps(),
        *list_nbd_metrics(),
        *list_size_metrics(),
        *list_roofline_metrics()]
    return sorted(rows, key=lambda row: int(row.target_id[1:]) if row.target_id[0] == "T" else 99)
