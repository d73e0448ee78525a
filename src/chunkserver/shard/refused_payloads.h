#pragma once

#include <algorithm>
#include <deque>

#include "base/byte_budget.h"
#include "base/tuning.h"
#include "io/clock.h"
#include "replication/record.h"

namespace cleat {

// The payloads of the bulk writes that were last refused for their snapshot ID (X5). The writer
// repeats such a write without its payload, whose transfer may take longer than the next snapshot.
class RefusedPayloads {
 public:
  explicit RefusedPayloads(Clock& clock) : expiry_timer_(clock) {}

  void AddPayload(const Record& record) {
    const Key key{record.header.chunk, record.header.writer_epoch, record.header.request_id};
    std::erase_if(entries_, [&](const Entry& entry) { return entry.key == key; });
    ByteBudget::Reservation memory;
    while (!(memory = budget_.TryReserve(record.payload.size()))) entries_.pop_front();
    entries_.push_back({key, record.payload, std::move(memory)});
    RestartExpiry();
  }

  // Returns an empty buffer if the payload has been dropped.
  Buffer FindPayload(ChunkId chunk, WriterEpoch writer_epoch, RequestId request_id) {
    const auto entry =
        std::ranges::find(entries_, Key{chunk, writer_epoch, request_id}, &Entry::key);
    if (entry == entries_.end()) return {};
    RestartExpiry();
    return entry->payload;
  }

 private:
  using Key = std::tuple<ChunkId, WriterEpoch, RequestId>;

  struct Entry {
    Key key;
    Buffer payload;
    ByteBudget::Reservation memory;
  };

  void RestartExpiry() {
    expiry_timer_.Start(kQueuedCallTimeout, [this] { entries_.clear(); });
  }

  ByteBudget budget_{kMaxQueueBytes};
  std::deque<Entry> entries_;  // The oldest first.
  Timer expiry_timer_;
};

}  // namespace cleat
