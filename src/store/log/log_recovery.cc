#include "store/log/log_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/concurrency.h"
#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/log/log_limits.h"

namespace cleat {
namespace {

constexpr size_t kRecoveryDepth = kRecoveryWindowBytes / kSequentialIoBytes;

// A batch whose first block has a plausible header.
struct ScannedBatch {
  LogBlockHeader first_block;
  uint64_t block_data_bytes = 0;
  uint64_t directory_bytes = 0;
  uint32_t directory_crc = 0;
  std::string directory;           // Shorter than `directory_bytes` if one of its blocks is absent.
  uint32_t next_block_index = 0;   // After the last intact block.
  std::vector<ByteRange> missing;  // Ranges of the batch's data before `next_block_index`.
  bool is_stale = false;  // It was dropped, and the write that replaced its first block is lost.

  uint64_t GetEndPosition() const {
    return first_block.position + first_block.batch_block_count * kBlockBytes;
  }
  bool IsComplete() const {
    return missing.empty() && next_block_index == first_block.batch_block_count;
  }
  bool IsIntact(ByteRange data) const {
    return data.empty() ||
           (data.end() <= next_block_index * block_data_bytes &&
            std::ranges::none_of(missing, [&](ByteRange range) { return range.Overlaps(data); }));
  }
};

// Assembles batches from the blocks of one lap.
class LogScanner {
 public:
  explicit LogScanner(const LogFile& file)
      : superblock_(file.GetSuperblock()),
        limits_(file.GetCapacity()),
        sector_crcs_(*file.GetSectorCrcs()),
        durable_position_(superblock_.durable_position) {}

  Status AddBlock(uint64_t position, std::string_view block) {
    sector_crcs_.GetCrcs(position) = ComputeSectorCrcs(block);
    const LogBlockHeader header = ParseLogBlockHeader(block);
    const bool is_unused = header.position < position || header.generation == 0;
    const bool is_dropped =
        position >= superblock_.generation_position && header.generation < superblock_.generation;
    if (is_unused || !HasValidLogChecksum(block)) {
      if (position >= durable_position_ && IsDamaged(position, block)) {
        CLEAT_COVER("store_found_damaged_tail");
        spdlog::warn("the log block at position {} is damaged", position);
        AddUnreadableBlock(position);
      }
      if (!is_unused && !is_dropped && header.position == position) {
        AddToBatch(header, block, /*is_intact=*/false);
      }
      return {};
    }
    if (header.position > position || header.generation > superblock_.generation) {
      return {StatusCode::kCorruptData, "the block at position {} is newer than the superblock",
              position};
    }
    if (is_dropped) {
      CLEAT_COVER("store_ignored_block_of_earlier_generation");
      return {};
    }
    intact_end_position_ = position + kBlockBytes;
    AddToBatch(header, block, /*is_intact=*/true);
    return {};
  }

  // Unlike a torn block, an unreadable or damaged one may belong to an acknowledged batch. So it
  // counts as durable, and thus as damage, unless no append can have reached it.
  void AddUnreadableBlock(uint64_t position) {
    // Only unfinished batches leave no intact block. The ring's last part takes only copies, whose
    // originals stay until a superblock declares the copies durable.
    const uint64_t append_limit_position = std::min(
        std::max(intact_end_position_, durable_position_) + limits_.GetMaxUnfinishedBytes(),
        superblock_.tail_position + limits_.metadata_limit_bytes);
    if (position >= append_limit_position) return;
    durable_position_ = std::max(durable_position_, position + kBlockBytes);
  }

  uint64_t GetDurablePosition() const { return durable_position_; }
  const std::deque<ScannedBatch>& GetBatches() const { return batches_; }

 private:
  // For a block that is not intact at `position`, in the current generation: returns whether it is
  // neither the old contents nor a mixture of their sectors and those of a new block.
  bool IsDamaged(uint64_t position, std::string_view block) const {
    if (superblock_.has_sector_crcs == 0 || CLEAT_MUTATION("damaged_tail_is_torn")) return false;
    LogBlockHeader header = ParseLogBlockHeader(block);
    if (header.position != position)
      return !IsUnusedLogBlock(header, position, limits_.capacity_bytes);
    if (header.generation > superblock_.generation) return true;
    if (header.generation == superblock_.generation) {
      return header.generation != 0 && !HasUnwrittenSector(block);
    }
    // An earlier recovery dropped this block, unless the damage is in its `generation`.
    header.generation = static_cast<uint32_t>(superblock_.generation);
    return HasValidLogChecksum(std::string(ViewBytes(header)).append(block.substr(sizeof(header))));
  }

  bool ContinuesLastBatch(const LogBlockHeader& header) const {
    if (batches_.empty()) return false;
    const LogBlockHeader& first = batches_.back().first_block;
    return header.generation == first.generation &&
           header.index_in_batch < first.batch_block_count &&
           header.position == first.position + header.index_in_batch * kBlockBytes;
  }

  // Of a block that is not intact, only the directory is used, which has a checksum of its own.
  void AddToBatch(const LogBlockHeader& header, std::string_view block, bool is_intact) {
    std::string_view data = block.substr(superblock_.GetBlockDataOffset(header.position));
    const uint32_t block_index = header.index_in_batch;
    if (block_index == 0 && header.batch_block_count > 0 &&
        (is_intact || batches_.empty() || header.position >= batches_.back().GetEndPosition())) {
      const uint64_t block_data_bytes = data.size();
      const BatchHeader batch = *ConsumeStruct<BatchHeader>(data);
      if (is_intact) durable_position_ = std::max(durable_position_, batch.durable_position);
      batches_.push_back({.first_block = header,
                          .block_data_bytes = block_data_bytes,
                          .directory_bytes = batch.directory_bytes,
                          .directory_crc = batch.directory_crc});
    }
    if (!ContinuesLastBatch(header)) {
      if (is_intact && !batches_.empty() && header.position < batches_.back().GetEndPosition() &&
          header.generation > batches_.back().first_block.generation) {
        batches_.back().is_stale = true;
      }
      return;
    }
    ScannedBatch& batch = batches_.back();
    batch.directory += data.substr(0, batch.directory_bytes - batch.directory.size());
    if (!is_intact) return;
    if (block_index > batch.next_block_index) {
      batch.missing.push_back(ByteRange::FromBounds(batch.next_block_index * batch.block_data_bytes,
                                                    block_index * batch.block_data_bytes));
    }
    batch.next_block_index = block_index + 1;
  }

  Superblock superblock_;
  LogLimits limits_;
  SectorCrcTable& sector_crcs_;
  uint64_t durable_position_;
  uint64_t intact_end_position_ = 0;  // After the last intact block.
  std::deque<ScannedBatch> batches_;
};

// One bad sector fails a whole read, so this reads each block of `range` alone.
Task<Status> ScanSingleBlocks(LogFile& file, ByteRange range, LogScanner& scanner) {
  for (uint64_t position = range.offset; position < range.end(); position += kBlockBytes) {
    const Result<Buffer> block = co_await file.Read(position, kBlockBytes);
    if (block.status().code() == StatusCode::kIoError) {
      spdlog::warn("the log block at position {} is unreadable: {}", position, block.status());
      scanner.AddUnreadableBlock(position);
      continue;
    }
    CLEAT_CO_RETURN_IF_ERROR(block.status());
    CLEAT_CO_RETURN_IF_ERROR(scanner.AddBlock(position, block->view()));
  }
  co_return Status();
}

Task<Status> ScanRing(LogFile& file, LogScanner& scanner) {
  uint64_t position = file.GetSuperblock().tail_position;
  const uint64_t end_position = position + file.GetCapacity();
  uint64_t read_position = position;
  std::deque<Task<Result<Buffer>>> reads;
  while (position < end_position) {
    while (reads.size() < kRecoveryDepth && read_position < end_position) {
      const uint64_t length = std::min(kSequentialIoBytes, end_position - read_position);
      reads.push_back(file.Read(read_position, length));
      read_position += length;
    }
    Result<Buffer> result = co_await reads.front();
    reads.pop_front();
    if (result.status().code() == StatusCode::kIoError) {
      const ByteRange range{position, std::min(kSequentialIoBytes, end_position - position)};
      CLEAT_CO_RETURN_IF_ERROR(co_await ScanSingleBlocks(file, range, scanner));
      position = range.end();
      continue;
    }
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer blocks, std::move(result));
    for (size_t offset = 0; offset < blocks.size(); offset += kBlockBytes) {
      CLEAT_CO_RETURN_IF_ERROR(
          scanner.AddBlock(position + offset, blocks.view().substr(offset, kBlockBytes)));
    }
    position += blocks.size();
  }
  co_return Status();
}

std::optional<RecoveredBatch> ParseDirectory(const ScannedBatch& scanned) {
  if (scanned.is_stale || scanned.directory.size() != scanned.directory_bytes) return std::nullopt;
  RecoveredBatch batch{scanned.first_block.position, scanned.GetEndPosition(),
                       scanned.first_block.generation};
  uint64_t payload_offset = sizeof(BatchHeader) + scanned.directory_bytes;
  if (!scanned.IsIntact({0, payload_offset})) {
    // Zeros would pass for an empty directory.
    if (scanned.directory_crc == 0 || scanned.directory_crc != ComputeCrc32c(scanned.directory)) {
      return std::nullopt;
    }
    CLEAT_COVER("store_recovered_directory_of_damaged_block");
  }
  for (std::string_view directory = scanned.directory; !directory.empty();) {
    const auto header = ConsumeStruct<EntryHeader>(directory);
    if (!header || header->descriptor_bytes > directory.size()) return std::nullopt;
    batch.entries.push_back(
        {.descriptor = std::string(directory.substr(0, header->descriptor_bytes)),
         .payload_offset = static_cast<uint32_t>(payload_offset),
         .payload_bytes = header->payload_bytes,
         .is_payload_damaged = header->is_payload_lost != 0 ||
                               !scanned.IsIntact({payload_offset, header->payload_bytes})});
    directory.remove_prefix(header->descriptor_bytes);
    payload_offset += header->payload_bytes;
  }
  const uint64_t block_count =
      AlignUp(payload_offset, scanned.block_data_bytes) / scanned.block_data_bytes;
  if (block_count != scanned.first_block.batch_block_count) return std::nullopt;
  return batch;
}

Status MakeDamageError(uint64_t position, uint64_t durable_position) {
  return {StatusCode::kCorruptData,
          "the batch at position {} is damaged, and the log was durable up to position {}",
          position, durable_position};
}

Result<std::vector<RecoveredBatch>> SelectBatches(const LogScanner& scanner, ByteRange lap) {
  const uint64_t durable_position = scanner.GetDurablePosition();
  std::vector<RecoveredBatch> batches;
  uint64_t next_position = lap.offset;
  for (const ScannedBatch& scanned : scanner.GetBatches()) {
    const uint64_t position = scanned.first_block.position;
    if (position >= durable_position && !scanned.IsComplete()) {
      CLEAT_COVER("store_dropped_torn_batch");
      continue;
    }
    const bool follows_hole = position > next_position && next_position >= durable_position;
    std::optional<RecoveredBatch> batch = ParseDirectory(scanned);
    if (!batch || batch->end_position > lap.end() || (position != next_position && !follows_hole)) {
      return MakeDamageError(next_position, durable_position);
    }
    next_position = batch->end_position;
    batches.push_back(*std::move(batch));
  }
  if (next_position < durable_position) return MakeDamageError(next_position, durable_position);
  return batches;
}

// Writes one empty batch per block, so that any subset of the writes leaves a valid log.
Task<Status> FillRange(LogFile& file, ByteRange range) {
  CLEAT_COVER("store_filled_log_hole");
  CLEAT_CO_ASSIGN_OR_RETURN(const Buffer old_blocks,
                            co_await file.Read(range.offset, range.length));
  const Buffer blocks = Buffer::AllocateAligned(range.length);
  std::ranges::copy(old_blocks.view(), blocks.data());
  for (size_t offset = 0; offset < blocks.size(); offset += kBlockBytes) {
    ConvertToEmptyBatch({blocks.data() + offset, kBlockBytes}, file.GetSuperblock().generation,
                        range.offset + offset);
  }
  co_return co_await file.Write(range.offset, blocks);
}

Task<> FillHole(LogFile& file, ByteRange hole, TaskWindow& writes) {
  for (uint64_t position = hole.offset; position < hole.end(); position += kSequentialIoBytes) {
    writes.Add(FillRange(file, {position, std::min(kSequentialIoBytes, hole.end() - position)}));
    co_await writes.WaitUntilBelow(kRecoveryDepth);
  }
}

}  // namespace

Task<Result<std::vector<RecoveredBatch>>> RecoverLog(LogFile& file, bool keeps_version) {
  Superblock superblock = file.GetSuperblock();
  LogScanner scanner(file);
  CLEAT_CO_RETURN_IF_ERROR(co_await ScanRing(file, scanner));
  CLEAT_CO_ASSIGN_OR_RETURN(std::vector<RecoveredBatch> batches,
                            SelectBatches(scanner, {superblock.tail_position, file.GetCapacity()}));
  uint64_t head_position = superblock.tail_position;
  TaskWindow writes;
  for (const RecoveredBatch& batch : batches) {
    if (batch.position > head_position) {
      co_await FillHole(file, ByteRange::FromBounds(head_position, batch.position), writes);
    }
    head_position = batch.end_position;
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await writes.Drain());
  ++superblock.generation;
  superblock.generation_position = head_position;
  superblock.durable_position = head_position;
  if (superblock.has_sector_crcs == 0 && !keeps_version) {
    superblock.has_sector_crcs = 1;
    superblock.sector_crc_position = head_position;
  }
  if (!keeps_version) superblock.allows_table_ids = 1;
  CLEAT_CO_RETURN_IF_ERROR(co_await file.WriteSuperblock(superblock));
  co_return batches;
}

}  // namespace cleat
