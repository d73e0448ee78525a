#include "simulation/sweep/sweep_case.h"

#include <ranges>

namespace cleat {
namespace {

constexpr std::array kDisturbanceNames = {"failover",
                                          "pause",
                                          "burst",
                                          "overload",
                                          "rebuild",
                                          "slow backup disk",
                                          "narrow backup disk",
                                          "narrow backup link",
                                          "slow disks",
                                          "slow network"};
constexpr std::array kNeighborNames = {"no neighbor", "bulk writer", "own bulk writes",
                                       "page flood",  "readers",     "crowd"};
constexpr RequestShape kPageWrite = {16 * kKiB};
constexpr uint64_t kFloodBytes = 32 * kMiB;

// A flood has all its data in progress, which is almost a second of work.
LoadSpec MakeFlood(const std::string& name, RequestShape request, size_t handle_count = 1) {
  return {.name = name,
          .volume_name = name,
          .request = request,
          .depth = kFloodBytes / request.payload_bytes / handle_count,
          .handle_count = handle_count,
          .data_bytes = kFloodBytes};
}

std::vector<LoadSpec> ListNeighborLoads(Neighbors neighbors) {
  LoadSpec bulk = MakeFlood("bulk", {512 * kKiB});
  switch (neighbors) {
    case Neighbors::kNone:
      return {};
    case Neighbors::kBulkWriter:
      return {bulk};
    case Neighbors::kOwnBulkWrites:
      bulk.volume_name = "light";
      bulk.base_offset = kGiB;
      return {bulk};
    case Neighbors::kPageFlood:
      return {MakeFlood("flood", kPageWrite)};
    case Neighbors::kReaders:
      return {MakeFlood("one-reader", {16 * kKiB, true}),
              MakeFlood("eight-readers", {16 * kKiB, true}, 8)};
    case Neighbors::kCrowd:
      break;
  }
  std::vector<LoadSpec> loads = {bulk};
  for (int index = 0; index < 4; ++index) {
    const std::string name = fmt::format("crowd{}", index);
    loads.push_back({name, name, kPageWrite, /*rate=*/0, /*depth=*/12, 1, kFloodBytes / 4});
  }
  return loads;
}

Resource SelectBottleneck(uint64_t seed) {
  const uint64_t row_index = seed / kDisturbanceNames.size();
  const uint64_t column_index = seed % kDisturbanceNames.size();
  return Resource((column_index + row_index + row_index / kNeighborNames.size()) %
                  kResourceNames.size());
}

}  // namespace

SweepCase::SweepCase(uint64_t seed)
    : disturbance(Disturbance(seed % kDisturbanceNames.size())),
      neighbors(Neighbors(seed / kDisturbanceNames.size() % kNeighborNames.size())),
      machine(SelectBottleneck(seed)) {
  Random random(seed);
  loads = {{"light", "light", {4 * kKiB}, /*rate=*/200, 0, 1, kMiB},
           {"steady", "steady", kPageWrite, /*rate=*/0, 0, 1, kFloodBytes}};
  std::ranges::copy(ListNeighborLoads(neighbors), std::back_inserter(loads));
  loads[1].rate = random.DrawChoice({0.1, 0.4, 0.8}) * GetFairShare() / machine.GetLoad(kPageWrite);
  // Primaries move off a machine only if its disk has a high latency.
  uses_all_primaries = random.DrawBool(1.0 / 3) && disturbance != Disturbance::kNarrowBackupLink &&
                       disturbance != Disturbance::kNarrowBackupDisk;
  outage_time = random.DrawLogUniformDuration({200ms, 2s});
  slow_latency = random.DrawChoice({5ms, 20ms, 50ms, 100ms, 200ms});
}

std::string SweepCase::Describe() const {
  return fmt::format("{}, {}, {}-bound, {:.0f} pages/s, {}, outage {} ms, slow latency {} ms",
                     kDisturbanceNames[static_cast<size_t>(disturbance)],
                     kNeighborNames[static_cast<size_t>(neighbors)],
                     kResourceNames[static_cast<size_t>(machine.bottleneck)], GetSteadyLoad().rate,
                     uses_all_primaries ? "three primaries" : "one primary", outage_time / 1ms,
                     slow_latency / 1ms);
}

double SweepCase::GetFairShare() const {
  const double light_load = GetLightLoad().rate * machine.GetLoad(GetLightLoad().request);
  size_t share_count = 0;
  for (const LoadSpec& load : loads | std::views::drop(1)) {
    // TCP divides a link among connections, whatever their volumes.
    share_count += machine.bottleneck == Resource::kLink ? load.handle_count : 1;
  }
  return (kMinEfficiency - light_load) / static_cast<double>(share_count);
}

}  // namespace cleat
