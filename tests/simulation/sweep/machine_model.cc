#include "simulation/sweep/machine_model.h"

#include "io/disk.h"
#include "support/simulated_link.h"

namespace cleat {

MachineModel::MachineModel(Resource bottleneck_resource) : bottleneck(bottleneck_resource) {
  const auto scale_time = [&](Resource resource, Duration time) {
    return resource == bottleneck ? time : time / 10;
  };
  cpu = {.time_per_callback = scale_time(Resource::kCpu, 2us),
         .time_per_message = scale_time(Resource::kCpu, 10us),
         .time_per_system_call = scale_time(Resource::kCpu, 15us),
         .time_per_socket_kib = scale_time(Resource::kCpu, 3us),
         .time_per_disk_kib = scale_time(Resource::kCpu, 750ns)};
  link_time_per_kib = scale_time(Resource::kLink, 12us);
  disk_time_per_operation = scale_time(Resource::kDisk, 40us);
  disk_time_per_kib = scale_time(Resource::kDisk, 9us);
}

Duration MachineModel::GetDemand(Resource resource, RequestShape request) const {
  const uint64_t byte_count = request.payload_bytes;
  // A log record has headers, and is padded to whole blocks.
  const uint64_t log_bytes = byte_count + kBlockBytes;
  switch (resource) {
    case Resource::kCpu: {
      // The client and both backups each exchange two messages with the primary.
      const int payload_count = request.is_read ? 1 : 3;
      const auto extra_segment_count =
          static_cast<int64_t>(byte_count / SimulatedLink::kMaxSegmentBytes);
      const Duration payload_time = ScalePerKib(cpu.time_per_socket_kib, byte_count) +
                                    extra_segment_count * cpu.GetSocketCallTime(0, 0);
      return 6 * (cpu.GetSocketCallTime(0, 1) + cpu.time_per_callback) +
             payload_count * payload_time + cpu.GetDiskCallTime(byte_count) +
             (request.is_read ? 0ns : cpu.GetDiskCallTime(log_bytes));
    }
    case Resource::kLink:
      return (request.is_read ? 1 : 2) * ScalePerKib(link_time_per_kib, byte_count);
    case Resource::kDisk:
      return GetDiskTime(byte_count) + (request.is_read ? 0ns : GetDiskTime(log_bytes));
  }
  return {};
}

double MachineModel::GetLoad(RequestShape request) const {
  return ToSeconds(GetDemand(bottleneck, request));
}

Duration MachineModel::GetIdleLatency(RequestShape request) const {
  // The client and a backup each do less than the primary.
  return 3 * GetDemand(Resource::kCpu, request) + 3 * GetDemand(Resource::kLink, request) +
         GetDemand(Resource::kDisk, request) + kHopCount * network_latency + disk_latency;
}

Duration MachineModel::GetDiskTime(uint64_t byte_count) const {
  return disk_time_per_operation + ScalePerKib(disk_time_per_kib, byte_count);
}

}  // namespace cleat
