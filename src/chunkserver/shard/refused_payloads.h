#pragma once

#include <algorithm>
#include <deque>
#include <map>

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
    while (!(memory = budget_.TryReserve(record.payload.size()))) EvictPayload();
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
    VolumeId GetVolume() const { return std::get<ChunkId>(key).volume; }

    Key key;
    Buffer payload;
    ByteBudget::Reservation memory;
  };

  // These writes count towards no limit, so the volume with the most bytes loses its oldest.
  void EvictPayload() {
    std::map<VolumeId, uint64_t> bytes_by_volume;
    for (const Entry& entry : entries_) bytes_by_volume[entry.GetVolume()] += entry.payload.size();
    entries_.erase(std::ranges::max_element(
        entries_, {}, [&](const Entry& entry) { return bytes_by_volume.at(entry.GetVolume()); }));
  }

  void RestartExpiry() {
    expiry_timer_.Start(kQueuedCallTimeout, [this] { entries_.clear(); });
  }

  ByteBudget budget_{kMaxQueueBytes};
  std::deque<Entry> entries_;  // The oldest first.
  Timer expiry_timer_;
};

}  // namespace cleat
