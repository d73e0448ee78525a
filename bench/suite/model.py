"""What the suite runs, and what each system under test returns."""

import enum
from dataclasses import dataclass, field, replace
from typing import Protocol

CLEAT_NAME = "Cleat"
BASELINE_NAME = "Baseline"


class BenchmarkError(Exception):
    """A system could not be started or measured."""


@dataclass(frozen=True)
class Profile:
    name: str
    uses_disk: bool = False
    # Only Cleat can inject latency, so no peer runs in a profile that has these options.
    injection_options: tuple[str, ...] = ()


MEMORY = Profile("memory")
DISK = Profile("disk", uses_disk=True)
REFERENCE = Profile("reference", False, ("--disk-latency", "50us", "--network-latency", "25us"))
SLOW_BULK = Profile(
    "reference, bulk +20 ms", False, (*REFERENCE.injection_options, "--bulk-write-latency", "20ms"))
PROFILES = (MEMORY, REFERENCE, SLOW_BULK, DISK)


# In place of a `cleat bench` preset, selects the measurements of `cleat-roofline`.
ROOFLINE_PRESET = "roofline"


class Fault(enum.Enum):
    KILL = enum.auto()
    PAUSE = enum.auto()
    SLOW_DISK = enum.auto()
    REBUILD = enum.auto()
    FLOOD = enum.auto()
    LIGHT_VOLUME = enum.auto()
    BURST = enum.auto()


class Interface(enum.Enum):
    C_API = enum.auto()
    C_API_WITHOUT_POLLING = enum.auto()
    NBD_WITH_FIO = enum.auto()
    NBD = enum.auto()  # The log, the pages and the bulk writes each have a connection.
    NBD_WITH_ONE_CONNECTION = enum.auto()
    MOUNT = enum.auto()
    FILE_LIBRARY = enum.auto()


@dataclass(frozen=True)
class VolumeSet:
    """Cleat volumes that consecutive loads share. A peer has one volume for all loads."""

    volume_count: int = 1
    chunks_per_volume: int = 12
    layout_preset: str = "t6"  # Its regions and readers are prepared.
    working_set_fraction: float = 1.0
    is_prefilled: bool = True
    interface: Interface = Interface.C_API


@dataclass(frozen=True)
class Stream:
    """Uniformly random requests, in a closed loop unless the load has a rate."""

    name: str
    operation: str  # "read" or "write".
    size_bytes: int
    depth: int = 1
    is_aligned: bool = True


@dataclass(frozen=True)
class Load:
    profile: Profile
    preset: str | None  # Without one, Cleat runs `streams` too.
    volumes: VolumeSet = VolumeSet()
    streams: tuple[Stream, ...] = ()  # The preset's equivalent, if fio can generate that.
    rate: int | None = None
    fault: Fault | None = None
    time_fraction: float = 1.0  # Of the warm-up and the measured time.
    idle_s: float = 0.0  # The volumes are left idle for this long first, and get no warm-up.
    runs_on_baseline: bool = True
    # The roofline makes as many durable writes, as its "commit" class.
    runs_on_bare_log: bool = False

    @property
    def runs_on_peers(self) -> bool:
        return self.preset not in (None, ROOFLINE_PRESET) and not self.profile.injection_options

    @property
    def runs_on_fio_peers(self) -> bool:
        return self.runs_on_peers and bool(self.streams)

    def format_label(self) -> str:
        streams = [f"{stream.operation} {stream.size_bytes}" for stream in self.streams]
        return " ".join(str(part) for part in (
            self.profile.name, self.preset or " ".join(streams),
            f"{self.volumes.volume_count}x{self.volumes.chunks_per_volume}", self.rate,
            self.fault and self.fault.name.lower(),
            self.volumes.interface is not Interface.C_API and self.volumes.interface.name.lower())
            if part)


@dataclass(frozen=True)
class ClassResult:
    p50_ms: float
    p99_ms: float
    p999_ms: float
    max_ms: float
    requests_per_second: float
    mib_per_second: float
    worst_volume_p99_ms: float


class Cost(enum.Enum):
    CPU_SECONDS = "CPU seconds"
    CONTEXT_SWITCHES = "switches"
    PACKETS = "packets"  # TCP segments that were sent, bare acknowledgments included.
    ALLOCATIONS = "allocations"  # Calls of `operator new`.
    SYSTEM_CALLS = "syscalls"


CostRates = dict[Cost, float]  # Per second.


@dataclass
class RunResult:
    classes: dict[str, ClassResult]  # By stream name; for Cleat also "small_writes" and others.
    server_cores: float = 0.0
    gateway_cores: float = 0.0
    server_costs: CostRates = field(default_factory=dict)
    client_costs: CostRates = field(default_factory=dict)  # With the generator and any gateway.
    server_resident_mib: float = 0.0
    longest_write_stall_ms: float = 0.0
    lateness_p99_ms: float | None = None
    rebuild_mib_per_second: float | None = None
    disk_writes_per_second: float | None = None  # Of the whole block device, as is the next.
    disk_flushes_per_second: float | None = None
    # The start of each interval in seconds, and the p99 of its small writes in milliseconds.
    timeline: list[tuple[float, float]] = field(default_factory=list)
    recovery_s: float | None = None
    result_without_fault: "RunResult | None" = None
    details: object = field(default=None, repr=False)  # The load generator's own report.


@dataclass(frozen=True)
class RunSettings:
    duration_s: float
    warmup_s: float
    working_set_mib: int

    def scale_to_load(self, load: Load) -> "RunSettings":
        return replace(
            self, duration_s=self.duration_s * load.time_fraction,
            warmup_s=0 if load.idle_s else self.warmup_s * load.time_fraction,
            working_set_mib=int(self.working_set_mib * load.volumes.working_set_fraction))


class System(Protocol):
    name: str

    def supports_load(self, load: Load) -> bool: ...

    def prepare_volumes(self, load: Load) -> None:
        """Precedes the loads on `load.volumes`. Systems are prepared concurrently."""

    def run_load(self, load: Load) -> RunResult: ...

    def release_volumes(self) -> None:
        """Follows the last of those loads. Fails if the volumes hold wrong data."""
