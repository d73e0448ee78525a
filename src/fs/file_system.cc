#include "fs/file_system.h"

#include <spdlog/spdlog.h>

namespace cleat::cleatfs {
namespace {

// The parts of a longer read may be of different times.
constexpr uint64_t kMaxUnsplitReadBytes = 512 * kKiB;

struct ReadPlan {
  ByteRange file_range;
  std::vector<Extent> extents;
  uint64_t truncation_count = 0;
  uint64_t truncation_index = 0;
};

std::optional<ReadPlan> PlanRead(const Metadata& metadata, InodeNumber number, ByteRange range) {
  const Inode* inode = metadata.FindInode(number);
  if (inode == nullptr) return std::nullopt;
  const ByteRange file_range = range.Intersect({0, inode->attributes.size_bytes});
  return ReadPlan{file_range, inode->extents.FindExtents(file_range),
                  inode->attributes.truncation_count, metadata.GetTruncationIndex()};
}

Buffer JoinBuffers(const Buffer& first, const Buffer& second) {
  if (first.empty()) return second;
  const Buffer result = Buffer::Allocate(first.size() + second.size());
  std::ranges::copy(second.view(), std::ranges::copy(first.view(), result.data()).out);
  return result;
}

}  // namespace

Task<ReadResult> FileSystem::Read(InodeNumber number, ByteRange range) {
  if (GetMetadata().FindInode(number) == nullptr) {
    if (const Errno error = co_await Refresh()) co_return {error};
  }
  std::optional<ReadPlan> plan = PlanRead(GetMetadata(), number, range);
  Buffer prefix;  // From earlier attempts, and still valid for `plan`.
  for (bool is_first_attempt = true; plan; is_first_attempt = false) {
    const uint64_t generation = GetSuperblock().generation;
    CLEAT_CHECK(prefix.size() <= plan->file_range.length);
    const ByteRange remainder = {plan->file_range.offset + prefix.size(),
                                 plan->file_range.length - prefix.size()};
    const std::vector<Extent> extents =
        GetMetadata().GetInode(number).extents.FindExtents(remainder);
    const Task<Result<Buffer>> read = ReadExtents(remainder, extents);
    if (is_first_attempt) ReadAhead(number, plan->file_range);
    const Result<Buffer> data = co_await read;
    // Space is reused only after the entry that frees it is committed, so this detects any reuse.
    if (const Errno error = co_await Refresh()) co_return {error};
    std::optional<ReadPlan> current = PlanRead(GetMetadata(), number, range);
    // A dump does not show where a file has changed. Nor does the entry that precedes an overwrite
    // across an earlier size, which concerns only a read that ends at that size (F5).
    const auto find_unchanged_end = [&]() -> uint64_t {
      if (GetSuperblock().generation != generation) return 0;
      return GetMetadata().FindLowestTruncation(number, plan->truncation_index);
    };
    const auto has_range_changed = [&] {
      return plan->file_range != range || find_unchanged_end() < range.end();
    };
    bool is_valid =
        current && (current->truncation_count == plan->truncation_count || !has_range_changed());
    // The first plan may be older than this call.
    if (is_valid && is_first_attempt) {
      is_valid = current->file_range == plan->file_range && current->extents == plan->extents;
    }
    if (is_valid && data.ok()) co_return {.data = JoinBuffers(prefix, *data)};
    if (is_valid) {
      spdlog::error("cannot read inode {} at offset {}: {}", number, range.offset, data.status());
      co_return {EIO};
    }
    // A shorter attempt is more likely to fit between two changes of the file's end.
    if (!is_first_attempt && range.length > kMaxUnsplitReadBytes) {
      if (data.ok()) prefix = JoinBuffers(prefix, *data);
      const uint64_t end = std::min(range.offset + prefix.size(), find_unchanged_end());
      prefix = prefix.Slice(
          0, ByteRange::FromBounds(range.offset, AlignDown(end, kExtentAlignmentBytes)).length);
    }
    plan = std::move(current);
  }
  co_return {ESTALE};
}

Task<Result<Buffer>> FileSystem::ReadExtents(ByteRange file_range,
                                             const std::vector<Extent>& extents) {
  if (extents.empty()) CLEAT_CO_RETURN_IF_ERROR(co_await CheckNotFenced());
  if (file_range.empty()) co_return Buffer();
  if (extents.size() == 1 && extents.front().GetFileRange() == file_range) {
    co_return co_await ReadVolume(extents.front().volume_range);
  }
  std::vector<Task<Result<Buffer>>> reads;
  reads.reserve(extents.size());
  for (const Extent& extent : extents) reads.push_back(ReadVolume(extent.volume_range));
  Buffer data = Buffer::Allocate(file_range.length);
  std::memset(data.data(), 0, data.size());
  for (size_t index = 0; index < extents.size(); ++index) {
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer part, co_await reads[index]);
    std::ranges::copy(part.view(), data.data() + (extents[index].file_offset - file_range.offset));
  }
  co_return data;
}

Task<Usage> FileSystem::GetUsage() {
  co_await size_refresher_.RefreshUnlessThrottled();
  const Metadata& metadata = GetMetadata();
  const uint64_t total_bytes =
      AlignDown(volume_.GetSizeBytes(), kExtentAlignmentBytes) - GetSuperblock().GetDataOffset();
  const uint64_t max_dump_bytes = GetSuperblock().GetMaxDumpBytes();
  co_return {
      .total_bytes = total_bytes,
      .free_bytes = total_bytes - std::min(total_bytes, metadata.GetAllocatedBytes()),
      .inode_count = metadata.GetInodes().size(),
      .free_inode_count = (max_dump_bytes - std::min(max_dump_bytes, metadata.GetDumpBytes())) /
                          (kInodeRecordBytes + kEntryRecordBytes + kExtentRecordBytes)};
}

}  // namespace cleat::cleatfs
