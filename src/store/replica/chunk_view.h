#pragma once

#include <optional>

#include "base/concurrency.h"
#include "store/image/image.h"
#include "store/log/log.h"
#include "store/replica/extent_map.h"

namespace cleat {

// The most bytes that are read, copied or checksummed in one step.
inline constexpr uint64_t kMaxRunBytes = 256 * kKiB;

// Blocks that the overlay changes.
struct OverlayRun : BlockRun {
  // If not, it is a single block, whose other bytes come from the image.
  bool is_covered = true;
  bool has_discard = false;
};

// The records of a checkpoint in progress.
struct CheckpointOverlay {
  void Insert(const std::shared_ptr<const LoggedRecord>& record);

  ExtentMap extents;
  // The spans that a record writes, even if a later one discards those bytes.
  TableSpanSet written_spans;
};

// An image overlaid with log records. The caller keeps the records in the log, and keeps updates
// away from the bytes that they do not cover. Every returned Task must be awaited.
class ChunkView {
 public:
  // Reads of the image are scheduled in `flow`, unless it is the foreground, or a checkpoint, which
  // holds a permit already. Outside the overlay, the image holds no record after `image_seq`.
  ChunkView(Image& image, Seq image_seq, Log& log, const ExtentMap& overlay, DiskFlow flow)
      : image_(image), image_seq_(image_seq), log_(log), overlay_(overlay), flow_(flow) {}

  const ExtentMap& GetOverlay() const { return overlay_; }
  Clock& GetClock() const { return image_.GetClock(); }

  // `range` is not empty and needs no alignment. The image is read only for uncovered bytes. Fails
  // with kIoError if a record is unreadable.
  Task<Result<VerifiedBytes>> Read(ByteRange range) const;
  // Adds `read`, one of a long series, to `window`, and waits until the next may start. Its
  // `length` is at most kMaxRunBytes. More short reads than long ones run concurrently.
  Task<> AddRead(TaskWindow& window, uint64_t length, Task<Status> read) const;
  // Returns the first run at or after the block-aligned `offset`. One with data is within the span
  // of one table page.
  std::optional<OverlayRun> FindOverlayRun(uint64_t offset) const;
  // As Image::FindExpectedChecksum. Returns nothing for a block that the overlay changes.
  Task<std::optional<ExpectedChecksum>> FindExpectedChecksum(uint64_t offset) const;
  // As Image::IsHole. Returns false for a block that the overlay changes.
  Task<bool> IsHole(uint64_t offset) const;
  // As Image::ReadFragments, with the overlay.
  Task<Result<BlockFragments>> ReadFragments(uint64_t offset) const;

  struct Scan {
    ByteRange range;  // What was examined.
    std::vector<BlockRun> runs;
  };
  // Lists the runs of the block-aligned `range` that changed after `changed_after`, or all of them,
  // until reading them would take about `max_read_bytes`. Reads the block table from disk.
  // With `written_spans` of the overlay, a discard is no change to a span that was never written.
  Task<Result<Scan>> ScanRuns(ByteRange range, std::optional<Seq> changed_after,
                              uint64_t max_read_bytes,
                              const TableSpanSet* written_spans = nullptr) const;

 private:
  uint64_t GetMaxRunBytes() const {
    return image_.GetScheduler().LimitOperationBytes(kMaxRunBytes);
  }
  Task<> WaitForSlice() const;
  // Returns the start of `run`. It is an unchanged hole if its spans will not be mapped.
  BlockRun ClipToSpans(BlockRun run, const TableSpanSet& written_spans) const;
  Task<Result<VerifiedBytes>> ReadPiece(ByteRange range) const;
  Task<Result<VerifiedBytes>> ReadPieces(ByteRange range) const;
  Task<Result<VerifiedBytes>> ReadImageBytes(ByteRange range) const;
  Task<Result<VerifiedBytes>> ScheduleImageRead(ByteRange range) const;
  Task<Result<VerifiedBytes>> ReadExtent(const Extent& extent) const;
  Task<Result<VerifiedBytes>> ComposeExtents(ByteRange range, Extents extents) const;

  Image& image_;
  const Seq image_seq_;
  Log& log_;
  const ExtentMap& overlay_;
  const DiskFlow flow_;
};

// Fails with kOutOfRange.
Status ValidateChunkRange(ByteRange range);

}  // namespace cleat
