#pragma once

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/crc32c.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"
#include "base/wait_times.h"
#include "base/work_class.h"

namespace cleat {

enum class RecordType : uint32_t {
  kWrite = 1,
  kDiscard = 2,
  kFence = 3,
  kNoop = 4,
  kSnapshotMarker = 5,
  kSnapshotDescription = 6
};

inline constexpr SnapshotId kMaxSnapshotId = INT64_MAX;

// Inclusive. `first` is at least 1, unless both are zero.
struct SnapshotIdRange {
  SnapshotId first = 0;
  SnapshotId last = 0;

  bool IsEmpty() const { return last == 0; }
  bool operator==(const SnapshotIdRange&) const = default;
};

// X11. What a metadata restore needs to list a complete snapshot again.
struct SnapshotDescription {
  uint64_t size_bytes : 63 = 0;
  uint64_t is_import_guard : 1 = 0;

  bool operator==(const SnapshotDescription&) const = default;
};

// A record's identity is (epoch, seq): records of a chunk with equal identities are equal.
// Stored and sent with EncodeRecordHeader.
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
  SnapshotId snapshot_id = 0;  // X3. The record is in no snapshot with this ID or a lower one.

  uint64_t GetPayloadBytes() const { return type == RecordType::kWrite ? range.length : 0; }
  // Whether it is no writer's request, and only changes the SnapshotTable.
  bool IsMarker() const { return type >= RecordType::kSnapshotMarker; }
  SnapshotIdRange GetDeletedSnapshots() const {
    if (type != RecordType::kSnapshotMarker) return {};
    return {completed_below, request_id};
  }
  size_t GetEncodedBytes() const {
    return snapshot_id == 0 ? sizeof(*this) - sizeof(snapshot_id) : sizeof(*this);
  }
  bool operator==(const RecordHeader&) const = default;
};

// X2, X9. Raises the chunk's snapshot ID to `snapshot_id`, and deletes the snapshots in `deleted`.
RecordHeader MakeSnapshotMarker(ChunkId chunk, SnapshotId snapshot_id,
                                SnapshotIdRange deleted = {});
// X11. Raises the chunk's snapshot ID to `snapshot_id`, and describes the snapshot `described_id`.
RecordHeader MakeDescriptionMarker(ChunkId chunk, SnapshotId snapshot_id, SnapshotId described_id,
                                   SnapshotDescription description);

// Writes `header.GetEncodedBytes()` bytes, and returns their end. A `snapshot_id` of zero is
// omitted, which gives the encoding of release 0.2.0.
char* EncodeRecordHeader(const RecordHeader& header, char* output);
void AppendRecordHeader(const RecordHeader& header, std::string& output);
// Removes one encoded header from the front of `bytes`. Returns nothing if it is malformed.
std::optional<RecordHeader> ConsumeRecordHeader(std::string_view& bytes);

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
  bool is_urgent = false;                         // See Packet. Not stored.
  bool is_payload_lost = false;  // No replica has a good copy, and `payload` is zeros.
};

// Checks the type, the range, the snapshot IDs and the payload's length.
Status ValidateRecordFormat(const Record& record);
Status CheckPayloadCrc(uint32_t actual_crc, uint32_t expected_crc);

}  // namespace cleat
