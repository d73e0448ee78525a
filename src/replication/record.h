#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/crc32c.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"
#include "base/wait_times.h"
#include "base/work_class.h"

namespace cleat {

enum class RecordType : uint32_t { kWrite = 1, kDiscard = 2, kFence = 3, kNoop = 4 };

// A record's identity is (epoch, seq): records of a chunk with equal identities are equal.
// Stored and sent as is.
struct RecordHeader {
  ChunkId chunk;
  Epoch epoch = 0;
  Seq seq = 0;
  ByteRange range;  // Empty for a fence or a no-op.
  WriterEpoch writer_epoch = 0;
  RequestId request_id = 0;
  RequestId completed_below = 0;
  uint32_t payload_crc = 0;  // Computed by the client.
  RecordType type = RecordType::kNoop;

  uint64_t GetPayloadBytes() const { return type == RecordType::kWrite ? range.length : 0; }
  bool operator==(const RecordHeader&) const = default;
};

struct Record {
  RecordHeader header;
  Buffer payload;
  Instant received_at;  // At the primary, for metrics. Neither stored nor sent.
  // The checksums from the pass that verified `header.payload_crc`. Not sent. If this is
  // empty, the store computes it.
  BlockCrcs block_crcs;
  // What last delayed its admission, for metrics. Neither stored nor sent.
  std::optional<PrimaryWait> wait_cause;
  bool may_use_reserve = false;  // For admission (kWriteFromReserve). Neither stored nor sent.
  WorkClass work_class = WorkClass::kForeground;  // Neither stored nor sent.
  bool is_payload_lost = false;  // No replica has a good copy, and `payload` is zeros.
};

// Checks the type, the range and the payload's length.
Status ValidateRecordFormat(const Record& record);
Status CheckPayloadCrc(uint32_t actual_crc, uint32_t expected_crc);

}  // namespace cleat
