#include "fs/discard_scheduler.h"

#include "base/product_limits.h"

namespace cleat::cleatfs {
namespace {

// Divided among the queues. Half of the WriteQueue's limit, which leaves capacity for writes.
constexpr size_t kMaxSentDiscards = 64;

}  // namespace

void DiscardScheduler::AddDiscard(InodeNumber inode, ByteRange range,
                                  std::function<Task<>()> send) {
  const auto entry =
      queues_.try_emplace({inode, range.offset / kChunkBytes, (range.end() - 1) / kChunkBytes})
          .first;
  entry->second.discards.push_back(std::move(send));
  AddSenderIfAllowed(entry);
}

size_t DiscardScheduler::GetSenderLimit() const {
  return std::max<size_t>(kMaxSentDiscards / queues_.size(), 1);
}

void DiscardScheduler::AddSenderIfAllowed(QueueMap::iterator entry) {
  const Queue& queue = entry->second;
  if (queue.discards.empty() || queue.sender_count >= GetSenderLimit()) return;
  senders_.Add(SendDiscards(entry));
}

Task<> DiscardScheduler::SendDiscards(QueueMap::iterator entry) {
  Queue& queue = entry->second;
  ++queue.sender_count;
  while (!queue.discards.empty() && queue.sender_count <= GetSenderLimit()) {
    const Task<> discard = queue.discards.front()();
    queue.discards.pop_front();
    AddSenderIfAllowed(entry);  // The limit rises when another queue ends.
    if (discard.IsRunning()) co_await discard;
  }
  if (--queue.sender_count == 0) queues_.erase(entry);
}

}  // namespace cleat::cleatfs
