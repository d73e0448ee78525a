#include "nbd/write_order.h"

#include <absl/cleanup/cleanup.h>

namespace cleat::nbd {

Task<Status> WriteOrder::IssueInOrder(ByteRange range, Repetition repetition,
                                      std::optional<Task<Status>> permission,
                                      Callback<Task<Status>()> issue) {
  if (!permission && repetition == Repetition::kNever &&
      FindOverlap(range, entries_.end()) == nullptr) {
    return issue();
  }
  return WaitAndIssue(range, repetition, std::move(permission), std::move(issue));
}

WriteOrder::Entry* WriteOrder::FindOverlap(ByteRange range, Entries::iterator end) {
  while (end != entries_.begin()) {
    if ((--end)->range.Overlaps(range)) return &*end;
  }
  return nullptr;
}

Task<Status> WriteOrder::WaitAndIssue(ByteRange range, Repetition repetition,
                                      std::optional<Task<Status>> permission,
                                      Callback<Task<Status>()> issue) {
  Task<Status> request;
  {
    const auto entry = entries_.insert(entries_.end(), {range});
    const absl::Cleanup remove_entry = [this, entry] {
      entry->removed.NotifyAll();
      entries_.erase(entry);
    };
    if (permission) CLEAT_CO_RETURN_IF_ERROR(co_await *permission);
    while (Entry* earlier = FindOverlap(range, entry)) co_await earlier->removed.Wait();
    request = issue();
    if (repetition == Repetition::kPossible) co_await request.WaitUntilDone();
  }
  co_return co_await request;
}

}  // namespace cleat::nbd
