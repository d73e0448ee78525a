#pragma once

#include <array>
#include <string_view>

#include "scheduling/cost_model.h"
#include "support/simulated_cpu.h"

namespace cleat {

enum class Resource : uint8_t { kCpu, kLink, kDisk };
inline constexpr std::array<std::string_view, 3> kResourceNames = {"cpu", "link", "disk"};

// A write passes client, primary, backup, primary and client.
inline constexpr int kHopCount = 4;

// The capacity of each machine of a sweep. The bottleneck allows about 2,500 writes of 16 KiB each
// second, which is a tenth of a real shard and keeps a run short.
struct MachineModel {
  explicit MachineModel(Resource bottleneck_resource);

  // The time for which one request occupies `resource` on its primary's machine, if it shares no
  // system call or disk operation with another. A write includes its checkpoint.
  Duration GetDemand(Resource resource, RequestShape request) const;
  // The share of the bottleneck that one request each second takes.
  double GetLoad(RequestShape request) const;
  // The latency of `request` in an idle cluster is at most this.
  Duration GetIdleLatency(RequestShape request) const;
  Duration GetDiskTime(uint64_t byte_count) const;

  Resource bottleneck;
  CpuModel cpu;
  Duration link_time_per_kib;
  Duration disk_time_per_operation;
  Duration disk_time_per_kib;
  Duration network_latency = 50us;  // One way.
  Duration disk_latency = 100us;
};

inline double ToSeconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline Duration FromSeconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace cleat
