#pragma once

#include <cstdint>

#include "base/units.h"

namespace cleat {

// Sizes the window of one queue of requests, in units of GetRequestCost. The window shrinks only
// while the queue both keeps a backlog and is reported to cause contention. It does no I/O and
// reads no clock. The measurements behind it are in journal/volume-isolation.md.
class WindowController {
 public:
  // A request is outstanding from its arrival until its answer.
  void AddRequest(uint64_t cost, Instant now);
  void RemoveRequest(uint64_t cost, Instant now);
  void ReportContention() { has_contention_ = true; }
  // Takes the smallest window at once, if many requests are outstanding. Returns whether they are.
  bool HandleLogShortage(Instant now);

  uint64_t GetWindowCost() const { return window_cost_; }
  bool HasBacklog(Instant now) const;
  // The pause after a request of N reduced windows, so that it is in flight for 1/N of the time.
  Duration ComputePause(uint64_t cost, Duration service_time) const;

 private:
  static constexpr uint64_t kMaxWindowCost = 4 * kMiB;

  // Accounts for the time since the last call, and adjusts the window if that is due.
  void AdvanceTime(Instant now);
  void AdjustWindow(Instant now);

  uint64_t window_cost_ = kMaxWindowCost;
  uint64_t outstanding_cost_ = 0;
  bool has_contention_ = false;
  // Rises while many requests are outstanding, and falls faster while few are.
  Duration backlog_time_{};
  Instant update_time_ = Instant::min();
  Instant adjustment_time_ = Instant::min();
  Instant fast_increase_time_ = Instant::min();
};

}  // namespace cleat
