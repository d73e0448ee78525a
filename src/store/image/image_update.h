#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <memory>
#include <vector>

#include "base/concurrency.h"
#include "base/range_set.h"
#include "store/image/image.h"

namespace cleat {

// A punch locks the file against reads for a time in proportion to its extents, and each block may
// be one.
inline constexpr uint64_t kMaxBlocksPerPunch = 8192;

enum class UpdateMode : uint8_t {
  // The log holds every byte of the blocks and will be replayed, so a crash may tear them.
  kReplayable,
  // A crash leaves each block in its old or its new version, with the matching checksum.
  kAtomic,
  // Each block keeps its slot, so a crash may leave it damaged.
  kInPlace,
};

// One set of changes to an image, at most one at a time. Call Begin, then any of the changes, which
// may run concurrently and touch each block at most once, and then Commit, or Abort after an error.
// After a Commit, Begin starts a further set with the same declarations.
// Ranges are block-aligned. kNoSpace and kUnavailable may be retried with a new update; any other
// error is a failed disk. Every returned Task must be awaited.
class ImageUpdate {
 public:
  // `readers` covers every read of `image`.
  ImageUpdate(Image& image, OperationBarrier& readers, WorkClass work_class)
      : image_(image), readers_(readers), work_class_(work_class) {}

  // Waits for the disk's permit for a change of `io_bytes`, and then adds `start()` to `window`.
  template <typename Start>
  Task<> Schedule(TaskWindow& window, uint64_t io_bytes, Start start) {
    DiskScheduler& scheduler = image_.GetScheduler();
    DiskScheduler::Permit permit = co_await scheduler.Acquire({work_class_}, io_bytes);
    window.Add(scheduler.Track(std::move(permit), start()));
  }
  DiskScheduler& GetScheduler() const { return image_.GetScheduler(); }
  Task<> WaitForSlice() { return image_.GetScheduler().WaitForSlice(work_class_); }

  // Declares that `range` has been written, before any change to it. From then on, discards in it
  // are remembered for replicas that still hold what was written.
  void MarkWritten(ByteRange range) { written_spans_.Insert(range); }
  // Declares that `range` will be discarded.
  void MarkDiscarded(ByteRange range);
  // Declares that Commit writes every mapped table page, so that they all have one generation.
  void MarkTableRewritten();
  // Declares that every block of `range` will get known contents. A table page that lies within it
  // is replaced once it has been unreadable for kDiskFailureTimeout. Any other unreadable one fails
  // the update.
  void MarkReplaced(ByteRange range);
  // `range` will be discarded. Commit frees both of its slots, whatever the table has listed.
  void FreeAtCommit(ByteRange range) {
    old_primary_slots_.push_back(range);
    old_alternate_slots_.push_back(range);
  }
  // Commit frees the unused slots of those blocks of a mapped span that changed after that seq. The
  // span counts as one change.
  Task<Status> FreeUnusedSlots(ByteRange span, Seq changed_after);
  // DiscardBlocks calls `should_defer` after each kMaxBlocksPerPunch blocks. Once it has returned
  // true, further discards keep their space, and GetDeferredRange covers them.
  void AllowDeferredPunches(Callback<bool()> should_defer) {
    should_defer_ = std::move(should_defer);
  }
  ByteRange GetDeferredRange() const { return deferred_range_; }
  // Returns the error that ends the update, because it needs the unreadable bytes of `range`.
  Status FailOnReadError(ByteRange range);

  // Waits until the table pages of the declared ranges fit the shard's limit of pinned pages.
  Task<Status> Begin();
  // Blocks that overlap `blocks.corrupt_ranges` become damaged.
  Task<Status> WriteBlocks(uint64_t offset, VerifiedBytes blocks, Seq seq, UpdateMode mode);
  // As WriteBlocks with kReplayable, within the span of one table page. It keeps the payload's
  // checksums, so a byte that was damaged in memory fails its checksum later.
  Task<Status> OverwriteBlocks(uint64_t offset, ChecksummedBlocks blocks, Seq seq);
  // Overwrites both slots. If the block was fragmented before, a crash leaves each byte in its old
  // or its new version. Otherwise it may leave the block damaged.
  Task<Status> WriteFragments(BlockFragments fragments, Seq seq);
  // Such a block has no free slot, so kAtomic does not hold for it.
  Task<Result<bool>> IsFragmented(uint64_t offset);
  // As WriteBlocks for one intact block, with TablePage::SetMergedSeq.
  Task<Status> WriteMergedBlock(uint64_t offset, Buffer block, Seq seq, Seq merged_seq);
  // The table keeps `expected_checksum`, by which a later copy can recognize a good block.
  Task<Status> MarkDamaged(ByteRange range, BlockChecksum expected_checksum, Seq seq);
  // For blocks that no read reaches. They take no space, and a read would find them damaged.
  Task<Status> MarkHidden(ByteRange range, Seq seq);
  // Commit frees the space. With `punches`, the change is replayable, needs no space, and frees it
  // at once, in tasks of that window.
  Task<Status> DiscardBlocks(ByteRange range, Seq seq, TaskWindow* punches = nullptr);
  // Rewrites the next table pages with kImageVersion, as the update's only change. The Commit of
  // the last ones clears ImageSummary::has_version1_pages.
  Task<Status> UpgradeNextPages();
  // Makes the changes durable and updates the image's summary.
  Task<Status> Commit();
  void Abort();

  // The blocks that the update has found or left damaged, or could not read.
  const RangeSet& GetDamage() const { return damage_; }
  bool HasReadError() const { return has_read_error_; }

 private:
  using Pages = TablePages;

  bool IsTracked(uint64_t page_index) const {
    return written_spans_.GetPages()[page_index] || image_.IsVisible(page_index);
  }
  // Reads concurrently the table pages that DiscardBlocks would read one at a time.
  Task<Status> LoadDiscardedPages();
  Task<Result<TablePage*>> GetTable(uint64_t page_index);
  Task<Status> WriteWithinPage(ByteRange range, VerifiedBytes blocks, Seq seq, UpdateMode mode);
  // `is_freed`: the block's slots need no punching.
  void SetBlock(TablePage& table, uint64_t offset, BlockState state, BlockChecksum checksum,
                Seq seq, bool is_freed);
  // Returns consecutive pages from a changed one, and pins those among them that are unchanged.
  Pages SelectPagesForWrite(uint64_t first_index);
  Task<Status> WritePages(uint64_t first_index, const Pages& pages);
  Task<> PunchSlots(ByteRange range, TaskWindow& punches);
  Task<Status> WriteTable();
  Task<Status> Sync();
  Task<Status> WriteFile(uint64_t file_offset, Buffer bytes, Durability durability);
  void InstallPages();
  void CollectDamage(uint64_t page_index, const TablePage& table);
  Task<Status> RecountBlocks();
  Task<Status> FreeOldSlots();

  Image& image_;
  OperationBarrier& readers_;
  const WorkClass work_class_;
  std::shared_ptr<File> file_;
  TableSpanSet written_spans_;
  std::bitset<kTablePageCount> discarded_pages_;
  std::bitset<kTablePageCount> replaced_pages_;
  Semaphore::Permit page_permit_;
  // Holding a page pins it, so that no reader loads it from disk while it is being written.
  absl::btree_map<uint64_t, std::shared_ptr<CachedTablePage>> changed_pages_;
  std::vector<ByteRange> old_primary_slots_;
  std::vector<ByteRange> old_alternate_slots_;
  RangeSet damage_;
  int64_t added_block_count_ = 0;
  uint64_t unpunched_block_count_ = 0;  // Discarded since the last wait for the punches.
  Callback<bool()> should_defer_;
  ByteRange deferred_range_;
  std::optional<uint64_t> upgrade_end_index_;
  bool is_deferring_ = false;
  bool rewrites_table_ = false;
  bool has_read_error_ = false;
  bool needs_data_before_table_ = false;
  bool needs_recount_ = false;
};

}  // namespace cleat
