#include "file_service/server/content_operations.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>

namespace cleat::file_service {
namespace {

// As a mount's requests, for which every log is large enough. Parts end at multiples of this, so no
// aligned page is split.
constexpr uint64_t kMaxPartBytes = 1 * kMiB;

uint64_t GetPartBytes(uint64_t offset, uint64_t remaining_bytes) {
  if (remaining_bytes <= kMaxPartBytes) return remaining_bytes;
  return kMaxPartBytes - offset % kMaxPartBytes;
}

}  // namespace

using cleatfs::InodeNumber;

Task<> ContentOperations::CopyInSlices(std::string_view source, char* destination) {
  for (size_t start = 0; start < source.size(); start += kMaxSmallPayloadBytes) {
    if (source.size() > kMaxSmallPayloadBytes) co_await executor_.WaitForSlice(WorkClass::kBacklog);
    std::ranges::copy(source.substr(start, kMaxSmallPayloadBytes), destination + start);
  }
}

Task<Reply> ContentOperations::Read(InodeNumber number, uint64_t offset, Buffer shared_data) {
  const ByteRange range = {std::min(offset, cleatfs::kMaxFileBytes), shared_data.size()};
  co_await order_.WaitForChanges(number, range);
  // The length of a read beyond the end of the file also depends on the changes after its range.
  if (GetSizeBytes(number) < range.end()) {
    co_await order_.WaitForChanges(number, {range.offset, cleatfs::kMaxFileBytes - range.offset});
  }
  std::optional<Reply> reply;
  while (!reply) reply = co_await ReadParts(number, range, shared_data.data());
  co_return *reply;
}

Task<std::optional<Reply>> ContentOperations::ReadParts(InodeNumber number, ByteRange range,
                                                        char* destination) {
  absl::InlinedVector<std::pair<uint64_t, Task<cleatfs::ReadResult>>, 1> parts;
  for (uint64_t start = range.offset; start < range.end(); start += parts.back().first) {
    const uint64_t length = GetPartBytes(start, range.end() - start);
    parts.emplace_back(length, mount_.Read(number, {start, length}));
  }
  Reply reply;
  for (const auto& [length, read] : parts) {
    const cleatfs::ReadResult result = co_await read;
    if (result.error != 0) co_return Reply{result.error};
    // An empty part shows only that the file ended somewhere before it.
    if (result.data.size() == 0 && reply.value > 0 &&
        GetSizeBytes(number) != range.offset + reply.value) {
      co_return std::nullopt;
    }
    co_await CopyInSlices(result.data.view(), destination + reply.value);
    reply.value += result.data.size();
    if (result.data.size() < length) break;
  }
  co_return reply;
}

uint64_t ContentOperations::GetSizeBytes(InodeNumber number) const {
  const cleatfs::Inode* inode = mount_.GetMetadata().FindInode(number);
  return inode == nullptr ? 0 : inode->attributes.size_bytes;
}

Task<Reply> ContentOperations::Write(InodeNumber number, std::optional<uint64_t> offset,
                                     Buffer shared_data, bool is_serial, Task<> prerequisite) {
  cleatfs::Writer& writer = *mount_.GetWriter();
  ByteRange range = {offset.value_or(0), shared_data.size()};
  if (!range.FitsWithin(cleatfs::kMaxFileBytes)) co_return {EFBIG};
  Errno error = 0;
  {
    const ChangeOrder::PendingChange change(order_, number, offset ? range : kWholeFileRange);
    if (prerequisite.IsRunning()) co_await prerequisite;
    co_await change.WaitForEarlierChanges();
    if (!offset) range.offset = GetSizeBytes(number);
    for (uint64_t start = range.offset; start < range.end() && error == 0;) {
      const uint64_t length = GetPartBytes(start, range.end() - start);
      // A commit of another channel then waits for one page, and not for a whole burst.
      if (!is_serial) co_await executor_.WaitForSlice(WorkClass::kBacklog);
      Buffer part = Buffer::Allocate(length);
      co_await CopyInSlices(shared_data.view().substr(start - range.offset, length), part.data());
      error = co_await writer.Write(number, start, std::move(part), is_serial);
      start += length;
    }
  }
  const Errno sync_error = co_await writer.Sync(number);
  co_return {.error = error != 0 ? error : sync_error, .value = range.end()};
}

Task<Errno> ContentOperations::RunChange(InodeNumber number, PendingChange change,
                                         Task<> prerequisite,
                                         Callback<Task<Errno>()> start_change) {
  change->RestrictToInode(number);
  if (prerequisite.IsRunning()) co_await prerequisite;
  co_await change->WaitForEarlierChanges();
  if (const Errno error = co_await start_change()) co_return error;
  change.reset();
  co_return co_await mount_.GetWriter()->SyncWithTimes(number);
}

Task<Errno> ContentOperations::Truncate(InodeNumber number, uint64_t size_bytes,
                                        PendingChange change, Task<> prerequisite) {
  return RunChange(number, std::move(change), std::move(prerequisite), [=, this] {
    return mount_.GetWriter()->ChangeAttributes(number, {.size_bytes = size_bytes});
  });
}

Task<Errno> ContentOperations::Allocate(InodeNumber number, uint32_t mode, ByteRange range,
                                        Task<> prerequisite) {
  const bool is_punch = mode == (FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE);
  if (!is_punch && mode != 0 && mode != FALLOC_FL_KEEP_SIZE) return MakeCompletedTask(EOPNOTSUPP);
  if (range.empty()) return MakeCompletedTask(EINVAL);
  return RunChange(number, RegisterChange(number), std::move(prerequisite), [=, this] {
    cleatfs::Writer& writer = *mount_.GetWriter();
    return is_punch ? writer.PunchHole(number, range)
                    : writer.Allocate(number, range, /*keep_size=*/mode != 0);
  });
}

}  // namespace cleat::file_service
