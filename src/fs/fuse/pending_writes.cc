#include "fs/fuse/pending_writes.h"

namespace cleat::cleatfs {

PendingWrites::Ticket PendingWrites::AddWrite(InodeNumber number, ByteRange range) {
  const Ticket ticket = {number, next_position_++};
  writes_[ticket].range = range;
  return ticket;
}

void PendingWrites::RemoveWrite(Ticket ticket) {
  writes_.extract(ticket).mapped().removed.NotifyAll();
}

// Searches backwards, so that each write of a series to one range wakes only the next.
Task<> PendingWrites::WaitForEarlierWrites(Ticket ticket, ByteRange range) {
  while (true) {
    const std::reverse_iterator begin(writes_.lower_bound(ticket));
    const std::reverse_iterator end(writes_.lower_bound({ticket.first, 0}));
    const auto earlier = std::find_if(
        begin, end, [range](const auto& entry) { return entry.second.range.Overlaps(range); });
    if (earlier == end) co_return;
    co_await earlier->second.removed.Wait();
  }
}

}  // namespace cleat::cleatfs
