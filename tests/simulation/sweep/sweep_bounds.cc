#include "simulation/sweep/sweep_bounds.h"

#include <cmath>

#include "support/simulated_link.h"

namespace cleat {
namespace {

constexpr uint64_t kLargestOperationBytes = 520 * kKiB;

// The most requests of `load` that are foreground work at one time.
int64_t CountForegroundRequests(const LoadSpec& load) {
  if (load.request.IsBulk()) return 0;
  const uint64_t count = kPriorityBudgetCost / GetCost(load.request.payload_bytes);
  return static_cast<int64_t>(load.IsOpenLoop() ? count
                                                : std::min(count, load.depth) * load.handle_count);
}

double GetCapacityBytesPerSecond(const MachineModel& machine, RequestShape request) {
  return static_cast<double>(request.payload_bytes) / machine.GetLoad(request);
}

}  // namespace

Duration GetForegroundLatencyBound(const SweepCase& sweep_case, const MachineModel& machine) {
  // All other foreground work may be ahead. A flood has some only when it begins.
  Duration foreground_wait{};
  int64_t busy_connection_count = kReplicaCount - 1;
  for (const LoadSpec& load : sweep_case.loads) {
    if (load.depth * GetCost(load.request.payload_bytes) <= kPriorityBudgetCost &&
        &load != &sweep_case.GetLightLoad()) {
      foreground_wait +=
          CountForegroundRequests(load) * machine.GetDemand(machine.bottleneck, load.request);
    }
    if (load.request.is_read) busy_connection_count += static_cast<int64_t>(load.handle_count);
  }
  switch (machine.bottleneck) {
    case Resource::kCpu:  // Slices take a third of a busy thread.
      foreground_wait = foreground_wait * 3 / 2;
      break;
    case Resource::kLink:  // The two foreground connections share it with the others.
      foreground_wait = foreground_wait * (2 + busy_connection_count) / 2;
      break;
    case Resource::kDisk:  // The DiskWindow's target is twice a latency that includes this wait.
      foreground_wait *= 2;
      break;
  }
  const Duration slice_time = machine.cpu.GetDiskCallTime(kLargestOperationBytes);
  // On the primary's link, each other connection may have one turn.
  const Duration link_wait = busy_connection_count * ScalePerKib(machine.link_time_per_kib,
                                                                 SimulatedLink::kMaxSegmentBytes);
  // The DiskWindow holds background operations at twice their idle latency, and lets one more
  // start. A record may also wait for an earlier write of the log.
  const Duration operation_time = machine.GetDiskTime(kLargestOperationBytes);
  const Duration disk_wait =
      (2 * kMinDiskQueueDepth + 1) * operation_time + machine.disk_latency + kUnpacedDiskQueueDelay;
  return machine.GetIdleLatency(sweep_case.GetSteadyLoad().request) + foreground_wait +
         kHopCount * slice_time + 2 * link_wait + disk_wait;
}

Duration GetLogReadDelayBound(const MachineModel& machine) {
  // One step of copy-forward, in blocks of the log.
  return 256 * machine.GetDiskTime(16 * kKiB + kBlockBytes);
}

Duration GetBacklogLatencyBound(const SweepCase& sweep_case, const MachineModel& machine) {
  // The target counts the disk's latency under load, and the log's wait for its turn, twice. Before
  // that turn, checkpoints may take their weight in the largest operations.
  const Duration turn_delay = kAdmittedWorkWeight * machine.GetDiskTime(kLargestOperationBytes);
  const Duration target_latency = kTargetQueueDelay + 2 * (2 * machine.disk_latency + turn_delay) +
                                  kHopCount * machine.network_latency;
  // A window may double before it sees a latency above its target.
  return 2 * target_latency + GetForegroundLatencyBound(sweep_case, machine);
}

Duration GetDrainTimeBound(const SweepCase& sweep_case, size_t request_count) {
  const LoadSpec& steady = sweep_case.GetSteadyLoad();
  const double fair_rate = sweep_case.GetFairShare() / sweep_case.machine.GetLoad(steady.request);
  return FromSeconds(static_cast<double>(request_count) / (fair_rate - steady.rate));
}

Duration GetWindowGrowthTimeBound(const MachineModel& machine) {
  // A window doubles in each round trip. The client's must follow the disk's.
  const Duration round_trip = 2 * machine.disk_latency + kHopCount * machine.network_latency;
  const double window_cost =
      GetCost(16 * kKiB) * ToSeconds(round_trip) / machine.GetLoad({16 * kKiB});
  const double doubling_count =
      std::max(0.0, std::ceil(std::log2(window_cost / kInitialWindowCost)));
  return FromSeconds(2 * doubling_count * ToSeconds(round_trip));
}

Duration GetRepairTimeBound(const SweepCase& sweep_case) {
  const MachineModel& machine = sweep_case.machine;
  double work_seconds = 0;
  for (const LoadSpec& load : sweep_case.loads) {
    const RequestShape write = {load.request.payload_bytes};
    work_seconds +=
        static_cast<double>(load.data_bytes) / GetCapacityBytesPerSecond(machine, write);
  }
  // On a disk, repair is a flow of weight 1, as the backlog is on a thread.
  const bool is_disk_bound = machine.bottleneck == Resource::kDisk;
  return FromSeconds(work_seconds /
                     GetClassShare(is_disk_bound ? WorkClass::kBacklog : WorkClass::kRepair));
}

double GetClassShare(WorkClass work_class) {
  int total_weight = 0;
  for (const WorkClass other :
       {WorkClass::kBacklog, WorkClass::kReplication, WorkClass::kCheckpoint, WorkClass::kRepair}) {
    total_weight += GetWeight(other);
  }
  // Slices have a third of a thread that always has foreground work.
  return kMinEfficiency / 3 * GetWeight(work_class) / total_weight;
}

uint64_t GetAdmittedBytesBound(const SweepCase& sweep_case) {
  // Little's law. Each handle may add its foreground requests, and one request for each chunk.
  const MachineModel& machine = sweep_case.machine;
  const int primary_count = sweep_case.uses_all_primaries ? kReplicaCount : 1;
  double byte_rate = 0;
  uint64_t extra_bytes = 0;
  for (const LoadSpec& load : sweep_case.loads) {
    byte_rate =
        std::max(byte_rate, primary_count * GetCapacityBytesPerSecond(machine, load.request));
    extra_bytes += (CountForegroundRequests(load) + primary_count * load.handle_count) *
                   load.request.payload_bytes;
  }
  const double latency_seconds = ToSeconds(GetBacklogLatencyBound(sweep_case, machine));
  return static_cast<uint64_t>(byte_rate * latency_seconds) + extra_bytes;
}

}  // namespace cleat
