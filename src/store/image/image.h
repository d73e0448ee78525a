#pragma once

// A chunk's contents at a checkpoint. This header and image_update.h are the only ones through
// which the rest of the store sees how blocks are laid out.

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/crc32c.h"
#include "base/range_set.h"
#include "base/synchronization.h"
#include "io/runtime.h"
#include "store/disk_scheduler.h"
#include "store/image/block_fragments.h"
#include "store/image/block_table.h"
#include "store/image/image_stack.h"
#include "store/image/image_summary.h"
#include "store/image/lru_cache.h"
#include "store/image/table_span.h"
#include "store/read_error_streak.h"

namespace cleat {

struct VerifiedBytes {
  Buffer bytes;
  std::vector<ByteRange> corrupt_ranges;  // In the chunk. `bytes` has no meaning there.
  // Some of `corrupt_ranges` could not be read, and may be intact. They must not become kDamaged.
  bool has_read_error = false;
  std::optional<uint32_t> crc;  // Of `bytes`, if it is known. Whatever changes them resets it.
};

// Returns the offsets of the blocks in which a corrupt range starts or ends.
std::set<uint64_t> ListPartlyDamagedBlocks(const VerifiedBytes& blocks);

using BlockChecksums = absl::InlinedVector<BlockChecksum, 8>;

// Whole blocks. Their checksums contain the CRC32C that they had when they were received.
struct ChecksummedBlocks {
  std::vector<Buffer> buffers;
  BlockChecksums checksums;
};

// Consecutive blocks that are all holes, or all not.
struct BlockRun {
  ByteRange range;
  Seq seq = 0;  // No record after this seq changed them.
  bool has_data = false;
  bool has_unreadable_page = false;  // The other two are then bounds.
};

// Selects what has changed above some layer. By default it selects all data, and no hole.
struct ChangeFilter {
  LayerNumber first_number = 0;  // Of the images whose data counts.
  Seq discarded_after = kUnknownSeq;
  bool includes_unwritten = false;  // The holes with seq zero, in runs of their own.
};

struct CachedTablePage {
  TablePage table;
  std::optional<Status> load_status;  // Absent while it is being read.
  Condition loaded;
};

using TablePages = std::vector<std::shared_ptr<CachedTablePage>>;

// What the images of one shard share.
struct ImageContext {
  ImageContext(Runtime& runtime, Disk& disk, DiskScheduler& scheduler, uint64_t cache_bytes,
               size_t max_file_count);

  Clock& clock;
  std::mt19937_64& random;
  Disk& disk;
  DiskScheduler& scheduler;
  LruCache<uint64_t, File> files;                                  // By cache key.
  LruCache<std::pair<uint64_t, uint64_t>, CachedTablePage> pages;  // By cache key and page index.
  Semaphore pinned_pages;  // Table pages that updates hold until they commit.
  uint64_t written_bytes = 0;
  uint64_t last_cache_key = 0;
};

// Allocates the start of both summary slots, which is enough unless thousands of pages differ in
// age.
Task<Status> ReserveSummarySlots(File& file);

// One file of an ImageStack. Reads return what it inherits from the layers below it too. Every
// returned Task must be awaited. Not thread-safe.
class Image {
 public:
  // `was_interrupted`: a crash may have interrupted an update after `summary` was stored.
  Image(ImageContext& context, ImageStack& stack, uint64_t id, LayerNumber number,
        std::string file_name, ImageSummary summary, bool was_interrupted);

  LayerNumber GetNumber() const { return number_; }
  const ImageSummary& GetSummary() const { return summary_; }
  // Call before each ImageUpdate, and make the summary durable.
  void CountUpdate();
  DiskScheduler& GetScheduler() const { return context_.scheduler; }
  Clock& GetClock() const { return context_.clock; }
  const std::string& GetFileName() const { return file_name_; }
  // Whether the file is needed, and so whether its absence is damage.
  bool HasContents() const { return !summary_.mapped_pages.empty(); }
  // A span that is not mapped, here or in a lower layer, is a hole.
  bool IsSpanMapped(uint64_t offset) const { return IsVisible(offset / kTablePageSpanBytes); }
  // Returns the start of `range` whose spans are all holes, or all not. A span for which
  // `is_written` holds is no hole. `range` is not empty.
  LeadingRun FindLeadingSpans(ByteRange range, absl::FunctionRef<bool(ByteRange)> is_written) const;
  // Returns the start of `range`, through its first `span_count` mapped spans.
  ByteRange ClipToMappedSpans(ByteRange range, uint64_t span_count) const;

  // `range` is block-aligned. During an update, a block that is written with kReplayable may be
  // reported as corrupt; any other block is returned in its old or its new version.
  Task<Result<VerifiedBytes>> Read(ByteRange range);
  // Returns a run from the start of `range`. Its blocks either all changed after `changed_after`,
  // or none did. Reads at most one table page. An unreadable one counts as changed data.
  Task<Result<BlockRun>> FindRun(ByteRange range, Seq changed_after);
  // For a block that Read reports as corrupt: returns what is known about a good copy.
  Task<std::optional<ExpectedChecksum>> FindExpectedChecksum(uint64_t offset);
  // Returns what is intact of the block at `offset`, in any state. Fails with kIoError if it is
  // unreadable.
  Task<Result<BlockFragments>> ReadFragments(uint64_t offset);
  // Whether the table that decides the block's contents lists a hole. FindRun reports such a block
  // as data if it was inherited from an unreadable table page (Y2).
  Task<bool> IsHole(uint64_t offset);
  // See TablePage::GetMergedSeqs. Returns zeros if the table page is unreadable.
  Task<MergedSeqs> FindMergedSeqs(uint64_t offset);
  // Reads from disk the table pages of the span `range`, except those that are pinned. All reads
  // are concurrent. The pages that could be read stay cached while the result exists. It evicts
  // those of the deleted layers directly below, which no snapshot's scan reloads.
  Task<TablePages> ReloadTablePages(ByteRange range);
  // Fails if the file is needed, and is truncated or persistently cannot be opened or created. The
  // Task may be dropped.
  Task<Status> CheckFile();
  // Reads one table page, and caches nothing. Fails with kUnsupportedVersion if it has another
  // version, and with kCorruptData if it shows that the file was rolled back or is another
  // replica's.
  Task<Status> CheckVersion();

  // Call whenever a read error has failed an update that the log waits for. While such calls
  // continue, a block of the file that stays unreadable for kReadErrorTimeout, on a disk that reads
  // others, fails its checksum instead. Returns whether a block is within that timeout.
  bool TrackBadSectors();

  // ---- For replicas with layers. The callers of the first two hold a token of the stack's
  // readers.

  // Returns the image whose table decides the contents of the block at `offset`.
  Task<Image*> FindBlockOwner(uint64_t offset);
  // `range` is block-aligned, and within one span. An unreadable table page counts as changed data.
  Task<Result<std::vector<BlockRun>>> ListChangedRuns(ByteRange range, ChangeFilter filter);
  // Adds to `hidden` the blocks of `span` for which an intact table sector shows that neither this
  // image nor any later one reads them from `layer`, which is below it and has that span.
  Task<> CollectHiddenBlocks(const Image& layer, ByteRange span, RangeSet& hidden);
  // Makes durable what an interrupted update has written.
  Task<Status> SyncIfInterrupted();
  // Returns the first span from `offset` on that this image maps itself, or an empty range.
  ByteRange FindOwnSpan(uint64_t offset) const {
    const uint64_t index = summary_.FindMappedPage(offset / kTablePageSpanBytes);
    return index < kTablePageCount ? GetTableSpan(index * kTablePageSpanBytes) : ByteRange();
  }
  // No record after `seq` has changed a block of this image.
  void SetMaxSeq(Seq seq) { max_seq_ = seq; }
  // Makes the summary and all earlier writes durable, and returns the checksum for LoadSummary.
  // With `writes_copy`, the other slot gets a copy if there is space for it.
  Task<Result<uint32_t>> StoreSummary(uint32_t slot_index, bool writes_copy);
  // Reads the other slot if that of `slot_index` is lost, and returns whether it was not.
  // `update_count` includes the updates that were interrupted after the summary was stored. After a
  // failure, every block counts as damaged.
  Task<Result<bool>> LoadSummary(uint32_t slot_index, uint32_t crc, uint64_t update_count);
  // Makes both slots hold the summary with checksum `crc`, which the durable metadata names. Fails
  // with kCorruptData if neither a slot nor the memory has it, and otherwise as StoreSummary.
  Task<Status> RepairSummary(uint32_t slot_index, uint32_t crc);
  // After LoadSummary has failed: maps each table page that is not all zeros. A lost write of the
  // table then goes unnoticed, so the replica may only be exported.
  Task<> RebuildSummary(uint64_t update_count);
  // The layer below has the same contents in these spans, of which `data_bytes` are allocated here.
  Task<> UnmapSpans(ByteRange range, uint64_t data_bytes);
  // Punches out both slots of blocks that no read will reach, even after a crash.
  Task<Status> FreeBlocks(ByteRange range);

  // Y8. `other` is another replica's frozen layer in the same file. Takes its summary.
  void ShareFile(Image& other);
  size_t CountSharers() const { return static_cast<size_t>(sharing_token_.use_count()); }
  bool IsShared() const { return CountSharers() > 1; }
  // For all sharers, until the next update or restart: so many of the table's blocks are freed.
  void RaiseFreedBytes(uint64_t bytes) { *sharing_token_ = std::max(*sharing_token_, bytes); }
  // ImageSummary::allocated_bytes without those.
  uint64_t CountUsedBytes() const {
    const uint64_t freed_bytes = sharing_token_ ? *sharing_token_ : 0;
    return summary_.allocated_bytes - std::min(summary_.allocated_bytes, freed_bytes);
  }

  // No read or update is in progress. The last replica that shares the file removes it.
  Task<Status> RemoveFile();

 private:
  friend class ImageStack;
  friend class ImageUpdate;

  struct OpenFailure {
    Status status;
    Instant since;
  };

  bool IsMapped(uint64_t page_index) const { return summary_.IsMapped(page_index); }
  // Whether a read that begins now may use the page.
  bool HasPage(uint64_t page_index) const {
    return IsMapped(page_index) && !hidden_range_.Overlaps({page_index * kTablePageSpanBytes, 1});
  }
  bool IsVisible(uint64_t page_index) const {
    return HasPage(page_index) ||
           (number_ != 0 && stack_.FindPageOwner(page_index, number_) != nullptr);
  }
  // Reads from the newest image through `max_number` that has the page of `range`.
  Task<Result<VerifiedBytes>> ReadFromLayer(ByteRange range, LayerNumber max_number);
  // Initializes the new `table` from the lower layer that has the page.
  Task<Status> InheritPage(uint64_t page_index, TablePage& table);
  // No record after this seq changed the block. `table` is of this image.
  Seq GetBlockSeq(const TablePage& table, uint64_t offset) const;
  TableIds GetTableIds() const;
  void RecordOpenResult(const Status& status);
  // Fails if every attempt to open or create the file has failed for some seconds.
  Status CheckOpenFailure() const;
  Task<Result<std::shared_ptr<File>>> OpenFile(OpenMode mode);
  // Fails with kIoError if the bytes are unreadable or the file is missing. `inspect` does not
  // run for the zeros that replace a bad sector.
  Task<Result<Buffer>> ReadFile(ByteRange file_range, BufferProcessor inspect = nullptr);
  // For a block of the file whose read has just failed. See TrackBadSectors.
  Task<bool> IsBadSector(uint64_t file_offset);
  // The page is mapped. A failure is not cached.
  Task<Result<std::shared_ptr<CachedTablePage>>> LoadPage(uint64_t page_index);
  // As LoadPage for each mapped page of the interval, with one read for neighboring pages. Each
  // result has its `load_status`.
  Task<TablePages> LoadPages(uint64_t first_index, uint64_t end_index);
  // Completes the load of `pages`, which are consecutive from `first_index`. Null ones are skipped.
  Task<> ReadPages(uint64_t first_index, TablePages pages);
  Task<Result<VerifiedBytes>> ReadWithinPage(ByteRange range);
  Task<Result<VerifiedBytes>> LoadPageAndRead(ByteRange range);
  // These two use `table` only before they return.
  Task<Result<VerifiedBytes>> ReadSlots(ByteRange range, const TablePage& table);
  Task<Result<VerifiedBytes>> ReadSlot(ByteRange range, const TablePage& table);
  Task<Result<BlockFragments>> LoadFragments(uint64_t offset, PageGeneration generation);
  Task<Result<VerifiedBytes>> ReadFragmentedBlock(uint64_t offset, PageGeneration generation);
  Task<Result<VerifiedBytes>> ReadAndVerify(ByteRange range, BlockState slot,
                                            BlockChecksums checksums);

  // Returns the encoded summary. Fails with kCorruptData unless it has the checksum `crc`.
  Task<Result<std::string>> ReadSummarySlot(uint32_t slot_index, uint32_t crc);
  Task<Status> WriteSummarySlot(uint32_t slot_index, std::string encoded, bool writes_copy);

  // The first layer reserves its summary slots only when it is frozen.
  uint64_t GetInitialFileBytes() const { return number_ == 0 ? kImageFileBytes : kLayerFileBytes; }

  ImageContext& context_;
  ImageStack& stack_;
  uint64_t id_;  // The same for all images of a replica.
  uint64_t cache_key_;
  LayerNumber number_;
  uint64_t min_file_bytes_ = GetInitialFileBytes();  // While it has contents.
  Seq max_seq_ = kUnknownSeq;
  ByteRange hidden_range_;  // See UnmapSpans.
  std::string file_name_;
  std::shared_ptr<uint64_t> sharing_token_;  // See ShareFile. It holds the freed bytes.
  ImageSummary summary_;
  ReadErrorStreak table_errors_;                       // Of updates.
  std::map<uint64_t, ReadErrorStreak> sector_errors_;  // By file offset. See TrackBadSectors.
  Instant tracking_end_time_ = Instant::min();
  Instant pending_error_time_ = Instant::min();  // Of the last error that was within its timeout.
  // The file may hold unsynced changes, which `summary_` does not count.
  bool was_interrupted_;
  uint64_t upgraded_page_count_ = 0;  // No page below this index has version 1.
  bool is_directory_synced_ = true;
  std::optional<OpenFailure> open_failure_;  // The first since the last successful open.
};

}  // namespace cleat
