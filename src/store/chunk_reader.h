#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/task.h"
#include "base/work_class.h"
#include "store/image_origins.h"
#include "store/replica/replica_parts.h"

namespace cleat {

struct RangeDigest {
  bool IsDamaged() const { return !corrupt_ranges.empty(); }

  ByteRange range;                        // The part of the chunk that was examined.
  uint64_t digest = 0;                    // It covers contents and offsets, so zeros equal holes.
  std::vector<ByteRange> corrupt_ranges;  // If there is any, `digest` has no meaning.
  // Some of `corrupt_ranges` could not be read. The second means that they may yet be: such errors
  // have not lasted for kReadErrorTimeout.
  bool has_read_error = false;
  bool has_recent_read_error = false;
  ImageOrigins origins;  // Only MemberAccess sets it.
};

struct ReadBytes {
  Buffer bytes;
  std::optional<uint32_t> crc;  // Their CRC32C, if their verification has computed it.
};

// Reads the contents of one replica. Read first waits for a checkpoint through `image_valid_at`.
// That one ignores retention, but like any other it needs Checkpointer::SetStableSeq.
class ChunkReader {
 public:
  explicit ChunkReader(const ReplicaParts& parts);
  ChunkReader(const ChunkReader&) = delete;

  // Makes one live record, durable or pending, visible to Read (W4). Records that overlap are
  // published in order of seq.
  void Publish(Seq seq);
  // Makes exactly the live records visible. For a primary that begins to serve.
  void PublishAll();
  // Returns the image overlaid with the published records, as of one instant between the call and
  // its completion (D1). Fails with kCorruptData rather than return a byte that fails its checksum.
  Task<Result<ReadBytes>> Read(ByteRange range, WorkClass work_class);
  Task<Result<Buffer>> Read(ByteRange range);
  // Describes what Read would return now, for a `range` that is not empty. It needs no I/O, so
  // holes are whole table pages: 2 MiB that no write has touched.
  Result<LeadingRun> FindLeadingRun(ByteRange range) const;
  // Reads from disk and digests the contents as of `seq`, published or not. Stops at a block
  // boundary after about `max_read_bytes`; holes cost nothing. `range` is block-aligned. Fails with
  // kConflict unless the image is at or below `seq` and `contiguous_seq` is at or above it.
  Task<Result<RangeDigest>> ComputeDigest(ByteRange range, Seq seq, uint64_t max_read_bytes);

 private:
  Task<Result<ReadBytes>> ReadPublished(ByteRange range, WorkClass work_class);
  Task<Result<RangeDigest>> DigestAt(ByteRange range, Seq seq, uint64_t max_read_bytes);
  // Returns the part of the known damage in `range` that some snapshot still has.
  Task<Result<std::vector<ByteRange>>> FindSnapshotDamage(ByteRange range);

  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageTracker& damage_;
  ReplicaImage& image_;
};

}  // namespace cleat
