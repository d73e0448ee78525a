#include "simulation/checks/cancellation_checker.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace cleat {
namespace {

// The documented 5 s, on a clock that is 2% fast.
constexpr Duration kMinNoSpaceTimeout = 4900ms;

bool Overlaps(CellSpan first, CellSpan second) {
  return first.begin < second.end && second.begin < first.end;
}

}  // namespace

void CancellationChecker::RecordIssued(RequestId id, CellSpan span, bool is_discard,
                                       Duration time) {
  const bool has_dependency = std::ranges::any_of(
      unresolved_spans_, [span](const auto& entry) { return Overlaps(entry.second, span); });
  requests_[id] = {
      .span = span, .is_discard = is_discard, .has_dependency = has_dependency, .issue_time = time};
  unresolved_spans_[id] = span;
}

void CancellationChecker::RecordResolved(RequestId id, bool is_acknowledged, Duration time) {
  if (unresolved_spans_.erase(id) == 0) return;
  requests_.at(id).is_acknowledged = is_acknowledged;
  requests_.at(id).resolve_time = time;
}

bool CancellationChecker::IsCancellationAllowed(RequestId id) const {
  const Request& write = requests_.at(id);
  if (write.is_discard) return false;
  std::vector<CellSpan> dependent_spans = {write.span};
  for (auto entry = std::make_reverse_iterator(requests_.upper_bound(id));
       entry != requests_.rend(); ++entry) {
    const Request& earlier = entry->second;
    const auto overlaps_earlier = [&](CellSpan span) { return Overlaps(span, earlier.span); };
    if (earlier.resolve_time < write.issue_time ||
        std::ranges::none_of(dependent_spans, overlaps_earlier)) {
      continue;
    }
    dependent_spans.push_back(earlier.span);
    if (!earlier.is_discard && !earlier.is_acknowledged && HasWaitingDiscard(id, earlier)) {
      return true;
    }
  }
  return false;
}

bool CancellationChecker::HasWaitingDiscard(RequestId id, const Request& blocked_write) const {
  const Request& write = requests_.at(id);
  const uint64_t first_chunk = layout_.GetChunkIndex(blocked_write.span.begin);
  const uint64_t last_chunk = layout_.GetChunkIndex(blocked_write.span.end - 1);
  return std::any_of(requests_.upper_bound(id), requests_.end(), [&](const auto& entry) {
    const Request& discard = entry.second;
    return discard.is_discard && discard.has_dependency &&
           layout_.GetChunkIndex(discard.span.begin) <= last_chunk &&
           layout_.GetChunkIndex(discard.span.end - 1) >= first_chunk &&
           std::max(discard.issue_time, blocked_write.issue_time + kMinNoSpaceTimeout) <=
               std::min({discard.resolve_time, blocked_write.resolve_time, write.resolve_time});
  });
}

}  // namespace cleat
