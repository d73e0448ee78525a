#include "file_service/client/file_queue.h"

#include "base/check.h"
#include "base/spin_lock.h"

namespace cleat::file_service {
namespace {

constexpr uint64_t kDataAlignmentBytes = 64;

}  // namespace

Errno FileQueue::Connect(size_t depth) {
  if (depth == 0 || depth > kMaxChannelDepth) return EINVAL;
  slots_.resize(depth);
  for (size_t index = depth; index > 0; --index) free_slot_indexes_.push_back(index - 1);
  free_data_ranges_.Insert({0, kChannelDataBytes});
  return attachment_->ConnectChannel(channel_, static_cast<uint32_t>(depth));
}

Errno FileQueue::Submit(ClientFile& file, const Transfer& transfer) {
  if (channel_.IsInherited() || &file.GetAttachment() != attachment_.get()) return EBADF;
  const uint64_t length = transfer.range.length;
  if (length > kChannelDataBytes) return EMSGSIZE;
  const Reply handle = file.GetHandle();
  if (handle.error != 0) return handle.error;

  auto lock = LockWithSpinning(send_mutex_);
  if (channel_.IsDisconnected()) return kDisconnectedError;
  const auto& ranges = free_data_ranges_.GetRanges();
  const auto free_range =
      std::ranges::find_if(ranges, [&](ByteRange range) { return range.length >= length; });
  if (free_slot_indexes_.empty() || free_range == ranges.end()) return EAGAIN;
  const ByteRange data_range = {free_range->offset, AlignUp(length, kDataAlignmentBytes)};
  free_data_ranges_.Erase(data_range);
  const size_t index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  if (transfer.operation == Operation::kWrite) {
    lock.unlock();
    std::copy_n(static_cast<const char*>(transfer.write_source), length,
                channel_.GetData().data() + data_range.offset);
    lock = LockWithSpinning(send_mutex_);
  }
  // Only now, or a disconnection could complete the request while its source is being copied.
  slots_[index] = {/*is_used=*/true, transfer, data_range};
  channel_.SendRequest({.tag = index,
                        .operation = transfer.operation,
                        .is_read_only = attachment_->IsReadOnly(),
                        .handle = handle.value,
                        .range = transfer.range,
                        .data_range = {data_range.offset, length}});
  return 0;
}

void FileQueue::Poll(size_t max_count, Duration timeout, CompletionHandler handle_completion) {
  if (channel_.IsInherited()) return;
  std::unique_lock receive_lock(receive_mutex_, std::try_to_lock);
  if (!receive_lock) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    if (!receive_lock.try_lock_until(deadline)) return;
    timeout = deadline - std::chrono::steady_clock::now();
  }
  channel_.WaitForReply(timeout);
  for (size_t count = 0; count < max_count; ++count) {
    const std::optional<Reply> reply = TakeReply();
    if (!reply) break;
    const auto lock = LockWithSpinning(send_mutex_);
    CLEAT_CHECK(reply->tag < slots_.size() && slots_[reply->tag].is_used);
    auto& [is_used, transfer, data_range] = slots_[reply->tag];
    size_t length = reply->error == 0 ? transfer.range.length : 0;
    if (transfer.operation == Operation::kRead) {
      length = std::min(length, reply->value);
      std::copy_n(channel_.GetData().data() + data_range.offset, length,
                  static_cast<char*>(transfer.read_destination));
    }
    handle_completion(transfer.user_data, reply->error, length);
    is_used = false;
    free_slot_indexes_.push_back(reply->tag);
    free_data_ranges_.Insert(data_range);
  }
  if (is_descriptor_used_) channel_.RequestNotification();
}

std::optional<Reply> FileQueue::TakeReply() {
  const std::optional<Reply> reply = channel_.TakeReply();
  if (reply || !channel_.IsDisconnected()) return reply;
  const std::lock_guard lock(send_mutex_);
  const auto slot = std::ranges::find(slots_, true, &Slot::is_used);
  if (slot == slots_.end()) return std::nullopt;
  return Reply{.error = kDisconnectedError, .tag = static_cast<uint64_t>(slot - slots_.begin())};
}

int FileQueue::GetDescriptor() {
  if (!channel_.IsInherited() && !is_descriptor_used_.exchange(true)) {
    // A thread that has the lock makes the request at the end of its poll.
    if (const std::unique_lock lock(receive_mutex_, std::try_to_lock); lock) {
      channel_.RequestNotification();
    }
  }
  return channel_.GetSocketFd();
}

}  // namespace cleat::file_service
