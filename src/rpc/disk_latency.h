#pragma once

// The optional trailer of a status, and of the response to a read: the latency of the
// disks that the work depends on. A client's congestion window does not take that time for a queue.

#include "base/buffer.h"
#include "base/tuning.h"

namespace cleat {

// A latency that is negligible beside kTargetQueueDelay is omitted.
inline Buffer EncodeDiskLatency(Duration latency) {
  return latency < kTargetQueueDelay / 16 ? Buffer() : Buffer::CopyFrom(ViewBytes(latency));
}

inline Duration ClampDiskLatency(Duration latency) {
  return std::clamp(latency, 0ns, kStallTimeout);
}

inline Duration DecodeDiskLatency(const Buffer& trailer) {
  std::string_view bytes = trailer.view();
  return ClampDiskLatency(ConsumeStruct<Duration>(bytes).value_or(0ns));
}

}  // namespace cleat
