#pragma once

#include <cstdint>

#include "base/units.h"

namespace cleat {

// Tells a flood from a burst in one queue of requests: a burst drains. It counts completed work
// and not time, so a stall makes no flood. Costs are of GetRequestCost. It reads no clock.
class FloodDetector {
 public:
  // A request is outstanding from its arrival until its answer.
  void AddRequest(uint64_t cost, Instant now);
  // `is_backlog_elsewhere` is whether more requests are known to wait in the client.
  void RemoveRequest(uint64_t cost, bool is_backlog_elsewhere, Instant now);

  bool IsFlood() const;
  bool IsDeep() const;

 private:
  uint64_t outstanding_cost_ = 0;
  uint64_t completed_cost_ = 0;  // Since the queue last drained.
  Instant completion_time_;
  Instant flood_start_time_;
};

}  // namespace cleat
