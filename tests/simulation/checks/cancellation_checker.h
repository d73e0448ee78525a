#pragma once

#include <map>

#include "base/ids.h"
#include "io/clock.h"
#include "simulation/checks/cell_layout.h"

namespace cleat {

// Decides whether one handle may report a write as cancelled. That needs a write which has been
// incomplete for the no-space timeout, is this write or one that it depends on, and precedes a
// discard of the same chunk that is waiting for an earlier request. Times are true times.
class CancellationChecker {
 public:
  explicit CancellationChecker(const CellLayout& layout) : layout_(layout) {}

  void RecordIssued(RequestId id, CellSpan span, bool is_discard, Duration time);
  void RecordResolved(RequestId id, bool is_acknowledged, Duration time);
  // Call after RecordResolved.
  bool IsCancellationAllowed(RequestId id) const;

 private:
  struct Request {
    CellSpan span;
    bool is_discard = false;
    bool has_dependency = false;  // It overlaps a request that was unresolved at its issue.
    bool is_acknowledged = false;
    Duration issue_time{};
    Duration resolve_time = Duration::max();
  };

  bool HasWaitingDiscard(RequestId id, const Request& blocked_write) const;

  const CellLayout& layout_;
  std::map<RequestId, Request> requests_;
  std::map<RequestId, CellSpan> unresolved_spans_;
};

}  // namespace cleat
