#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/crc32c.h"
#include "base/free_list.h"
#include "store/log/log_format.h"

namespace cleat {

struct LogBatch;

// Something that the log keeps until it is released.
class LogEntry {
 public:
  static constexpr size_t kMaxInlineDescriptorBytes = 104;

  // `descriptor` stays in memory and is returned by recovery. `payload` is only cached. Its
  // `block_crcs` are computed if they are empty.
  LogEntry(std::string_view descriptor, Buffer payload, BlockCrcs block_crcs = {});

  std::string_view GetDescriptor() const { return {descriptor_.data(), descriptor_.size()}; }
  uint64_t GetPayloadBytes() const { return payload_bytes_; }
  // In a batch.
  uint64_t GetEncodedBytes() const {
    return sizeof(EntryHeader) + descriptor_.size() + payload_bytes_;
  }
  // Both are empty if the payload is not cached. The bytes have not been verified.
  const Buffer& GetCachedPayload() const { return payload_; }
  const BlockCrcs& GetBlockCrcs() const { return block_crcs_; }
  // The BlockChecksum values of a cached payload, if they were requested. Requires a durable
  // entry, because another thread may compute them until then.
  const BlockCrcs& GetImageChecksums() const { return image_checksums_; }
  // Before it is appended. The payload is whole blocks from `chunk_offset`.
  void RequestImageChecksums(uint64_t chunk_offset) {
    chunk_offset_ = chunk_offset;
    needs_image_checksums_ = true;
  }
  // Verifies the blocks of the cached payload that overlap `range`.
  bool IsCacheIntact(ByteRange range) const;
  bool IsIn(const LogBatch& batch) const { return batch_ == &batch; }
  bool IsSuperseded() const { return is_superseded_; }
  bool IsReleased() const { return is_released_; }
  bool IsDamaged() const { return is_damaged_; }
  // Before it is appended: the payload's bytes have no meaning.
  void MarkDamaged() { is_damaged_ = true; }

 private:
  friend class Log;
  friend struct BatchEncoding;

  void ComputeImageChecksums();

  Buffer payload_;
  BlockCrcs block_crcs_;
  BlockCrcs image_checksums_;
  uint64_t chunk_offset_ = 0;
  uint32_t payload_bytes_;
  uint32_t payload_offset_ = 0;  // In the data of `batch_`.
  LogBatch* batch_ = nullptr;    // Set while the entry is durable and not released.
  // Its neighbors in the log's list of cached payloads, while `batch_` and `payload_` are set.
  LogEntry* older_cached_ = nullptr;
  LogEntry* newer_cached_ = nullptr;
  bool is_submitted_ = false;
  bool is_superseded_ = false;  // Its successor has a position, so it must not move past that.
  bool is_released_ = false;
  bool is_damaged_ = false;
  bool needs_image_checksums_ = false;  // Until its first batch.
  absl::InlinedVector<char, kMaxInlineDescriptorBytes> descriptor_;
};

struct LogBatch {
  uint64_t position = 0;
  uint32_t generation = 0;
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

using BatchItems = std::vector<BatchItem, FreeListAllocator<BatchItem>>;

}  // namespace cleat
