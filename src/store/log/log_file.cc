#include "store/log/log_file.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/concurrency.h"
#include "base/tuning.h"

namespace cleat {
namespace {

constexpr uint64_t kMaxBlocksPerRead = 66;

Task<Status> WriteZeros(File& file, uint64_t file_bytes) {
  const Buffer zeros = AllocateZeros(kUrgentBatchBytes / kBackgroundDepth);
  TaskWindow writes;
  for (uint64_t offset = 0; offset < file_bytes && !writes.HasFailed(); offset += zeros.size()) {
    const Buffer part = zeros.Slice(0, std::min(zeros.size(), file_bytes - offset));
    writes.Add(file.Write(offset, {part}, Durability::kUnsynced));
    co_await writes.WaitUntilBelow(kBackgroundDepth);
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await writes.Drain());
  co_return co_await file.Sync();
}

// An unreadable copy is returned as zeros, which fail its checksum.
Task<Result<Buffer>> ReadSuperblockCopies(File& file) {
  Result<Buffer> both = co_await file.Read({0, kSuperblockBytes});
  if (both.status().code() != StatusCode::kIoError) co_return both;
  const Buffer copies = AllocateZeros(kSuperblockBytes);
  for (uint64_t offset = 0; offset < kSuperblockBytes; offset += kBlockBytes) {
    const Result<Buffer> copy = co_await file.Read({offset, kBlockBytes});
    if (copy.ok()) std::ranges::copy(copy->view(), copies.data() + offset);
  }
  co_return copies;
}

Status CheckFileBytes(const Superblock& superblock, uint64_t file_bytes) {
  const uint64_t expected_bytes = superblock.log_bytes + superblock.guard_bytes;
  if (file_bytes == expected_bytes) return {};
  return {StatusCode::kCorruptData, "the log has {} bytes and was formatted with {}", file_bytes,
          expected_bytes};
}

Status ValidateSuperblock(const Superblock& superblock, uint32_t shard_index, uint64_t file_bytes) {
  if (superblock.shard_index != shard_index) {
    return {StatusCode::kCorruptData, "the log belongs to shard {}", superblock.shard_index};
  }
  CLEAT_RETURN_IF_ERROR(CheckFileBytes(superblock, file_bytes));
  const bool is_consistent = superblock.log_bytes >= kMinLogBytes &&
                             superblock.log_bytes <= file_bytes &&
                             superblock.log_bytes % kBlockBytes == 0 &&
                             superblock.generation < std::numeric_limits<uint32_t>::max() &&
                             superblock.tail_position % kBlockBytes == 0 &&
                             superblock.tail_position <= superblock.durable_position &&
                             superblock.generation_position <= superblock.durable_position &&
                             superblock.durable_position < std::numeric_limits<int64_t>::max();
  if (!is_consistent) return {StatusCode::kCorruptData, "the superblock is inconsistent"};
  return {};
}

}  // namespace

Task<Result<LogFile>> LogFile::Create(Disk& disk, std::string name, uint32_t shard_index,
                                      uint64_t log_bytes) {
  if (log_bytes < kMinLogBytes) {
    co_return Status(StatusCode::kInvalidArgument, "log size {} is below the minimum of {} bytes",
                     log_bytes, kMinLogBytes);
  }
  log_bytes = AlignDown(log_bytes, kBlockBytes);
  const Status removal = co_await disk.Remove(name);
  if (!removal.ok() && removal.code() != StatusCode::kNotFound) co_return removal;
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, co_await disk.Open(name, OpenMode::kCreate));
  CLEAT_CO_RETURN_IF_ERROR(co_await file->Allocate({0, log_bytes + kBlockBytes}));
  CLEAT_CO_RETURN_IF_ERROR(co_await WriteZeros(*file, log_bytes));
  LogFile log_file(file, {.shard_index = shard_index,
                          .log_bytes = log_bytes,
                          .guard_bytes = kBlockBytes,
                          .has_sector_crcs = 1});
  CLEAT_CO_RETURN_IF_ERROR(co_await log_file.WriteSuperblock(log_file.superblock_));
  CLEAT_CO_RETURN_IF_ERROR(co_await disk.SyncDirectory());
  co_return log_file;
}

Task<Result<LogFile>> LogFile::Open(Disk& disk, uint32_t shard_index) {
  auto opened = co_await disk.Open(GetLogFileName(shard_index), OpenMode::kExisting);
  if (opened.status().code() == StatusCode::kNotFound) {
    co_return Status(StatusCode::kCorruptData, "the log file is missing");
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, std::move(opened));
  CLEAT_CO_RETURN_IF_ERROR(co_await file->Sync());
  CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t file_bytes, co_await file->GetSize());
  CLEAT_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await ReadSuperblockCopies(*file));
  CLEAT_CO_ASSIGN_OR_RETURN(const Superblock superblock, DecodeSuperblock(bytes.view()));
  CLEAT_CO_RETURN_IF_ERROR(ValidateSuperblock(superblock, shard_index, file_bytes));
  co_return LogFile(file, superblock);
}

Task<Status> LogFile::CheckSize() {
  CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t file_bytes, co_await file_->GetSize());
  co_return CheckFileBytes(superblock_, file_bytes);
}

Task<bool> LogFile::IsSuperblockIntact() {
  const Result<Buffer> copies = co_await file_->Read({0, kSuperblockBytes});
  co_return copies.ok() && copies->view() == EncodeSuperblock(superblock_).view();
}

Task<Status> LogFile::WriteSuperblock(Superblock superblock) {
  superblock.write_count = superblock_.write_count + 1;
  CLEAT_CO_RETURN_IF_ERROR(
      co_await file_->Write(0, {EncodeSuperblock(superblock)}, Durability::kDurable));
  superblock_ = superblock;
  co_return Status();
}

ByteRange LogFile::MapUntilWrap(uint64_t position, uint64_t length) const {
  const uint64_t offset = position % GetCapacity();
  return {kSuperblockBytes + offset, std::min(length, GetCapacity() - offset)};
}

Task<Status> LogFile::Write(uint64_t position, Buffer blocks, Durability durability,
                            BufferProcessor fill) {
  CLEAT_CHECK(IsDurable(durability));
  const ByteRange first = MapUntilWrap(position, blocks.size());
  if (first.length == blocks.size()) {
    if (!fill) return file_->Write(first.offset, {std::move(blocks)}, durability);
    return file_->FillAndWrite(first.offset, std::move(blocks), durability, std::move(fill));
  }
  if (fill) fill(blocks);
  TaskWindow writes;
  writes.Add(Write(position, blocks.Slice(0, first.length), durability));
  writes.Add(Write(position + first.length,
                   blocks.Slice(first.length, blocks.size() - first.length), durability));
  return
      [](TaskWindow owned) -> Task<Status> { co_return co_await owned.Drain(); }(std::move(writes));
}

Task<Status> LogFile::ClearBlock(uint64_t position) {
  const Buffer block = AllocateZeros(kBlockBytes);
  if (position >= GetCapacity()) {
    ConvertToEmptyBatch({block.data(), kBlockBytes}, superblock_.generation,
                        position - GetCapacity());
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await Write(position, block));
  sector_crcs_->GetCrcs(position) = ComputeSectorCrcs(block.view());
  co_return Status();
}

Task<Result<Buffer>> LogFile::Read(uint64_t position, uint64_t length) {
  const ByteRange first = MapUntilWrap(position, length);
  CLEAT_CO_ASSIGN_OR_RETURN(Buffer before_wrap, co_await file_->Read(first));
  if (first.length == length) co_return before_wrap;
  CLEAT_CO_ASSIGN_OR_RETURN(const Buffer after_wrap,
                            co_await file_->Read({kSuperblockBytes, length - first.length}));
  Buffer joined = Buffer::Allocate(length);
  std::ranges::copy(after_wrap.view(), std::ranges::copy(before_wrap.view(), joined.data()).out);
  co_return joined;
}

Task<Status> LogFile::ReadBatchData(uint64_t batch_position, uint64_t generation,
                                    ByteRange data_range, char* output) {
  const uint64_t data_offset = superblock_.GetBlockDataOffset(batch_position);
  const uint64_t data_bytes = kBlockBytes - data_offset;
  const uint64_t end_index = AlignUp(data_range.end(), data_bytes) / data_bytes;
  for (uint64_t index = data_range.offset / data_bytes; index < end_index;) {
    const uint64_t length = std::min(end_index - index, kMaxBlocksPerRead) * kBlockBytes;
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer blocks,
                              co_await Read(batch_position + index * kBlockBytes, length));
    for (size_t offset = 0; offset < length; offset += kBlockBytes, ++index) {
      const std::string_view block = blocks.view().substr(offset, kBlockBytes);
      const uint64_t position = batch_position + index * kBlockBytes;
      const LogBlockHeader header = ParseLogBlockHeader(block);
      if (header.position != position || header.generation != generation ||
          !HasValidLogChecksum(block)) {
        co_return Status(StatusCode::kCorruptData, "the log block at position {} is damaged",
                         position);
      }
      const ByteRange block_range{index * data_bytes, data_bytes};
      const ByteRange part = block_range.Intersect(data_range);
      const size_t skipped_bytes = data_offset + part.offset - block_range.offset;
      output = std::copy_n(block.data() + skipped_bytes, part.length, output);
    }
  }
  co_return Status();
}

}  // namespace cleat
