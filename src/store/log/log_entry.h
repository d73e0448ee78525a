#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <list>
#include <memory>
#include <string>

#include "base/crc32c.h"
#include "store/log/log_format.h"

namespace cleat {

struct LogBatch;

// Something that the log keeps until it is released.
class LogEntry {
 public:
  // `descriptor` stays in memory and is returned by recovery. `payload` is only cached. Its
  // `block_crcs` are computed if they are empty.
  LogEntry(std::string descriptor, Buffer payload, BlockCrcs block_crcs = {});

  std::string_view GetDescriptor() const { return descriptor_; }
  uint64_t GetPayloadBytes() const { return payload_bytes_; }
  // In a batch.
  uint64_t GetEncodedBytes() const {
    return sizeof(EntryHeader) + descriptor_.size() + payload_bytes_;
  }
  // Both are empty if the payload is not cached. The bytes have not been verified.
  const Buffer& GetCachedPayload() const { return payload_; }
  const BlockCrcs& GetBlockCrcs() const { return block_crcs_; }
  bool IsIn(const LogBatch& batch) const { return batch_ == &batch; }
  bool IsSuperseded() const { return is_superseded_; }
  bool IsReleased() const { return is_released_; }
  bool IsDamaged() const { return is_damaged_; }
  // Before it is appended: the payload's bytes have no meaning.
  void MarkDamaged() { is_damaged_ = true; }

 private:
  friend class Log;

  // Verifies the blocks of the cached payload that overlap `range`.
  bool IsCacheIntact(ByteRange range) const;

  std::string descriptor_;
  Buffer payload_;
  BlockCrcs block_crcs_;
  uint32_t payload_bytes_;
  uint32_t payload_offset_ = 0;  // In the data of `batch_`.
  LogBatch* batch_ = nullptr;    // Set while the entry is durable and not released.
  std::list<LogEntry*>::iterator cache_position_;  // Valid if `batch_` and `payload_` are set.
  bool is_submitted_ = false;
  bool is_superseded_ = false;  // Its successor has a position, so it must not move past that.
  bool is_released_ = false;
  bool is_damaged_ = false;
};

struct LogBatch {
  uint64_t position = 0;
  bool is_durable = false;
  uint32_t entry_count = 0;  // Entries not yet released or copied forward.
  uint32_t reader_count = 0;
  absl::InlinedVector<std::shared_ptr<LogEntry>, 1> entries;
};

// An entry of a batch that is being written.
struct BatchItem {
  std::shared_ptr<LogEntry> entry;
  Buffer payload;
  uint32_t payload_offset = 0;
};

}  // namespace cleat
