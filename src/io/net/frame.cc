#include "io/net/frame.h"

#include <algorithm>

namespace cleat {
namespace {

constexpr Duration kMaxGroupDuration = 8us;

}  // namespace

Status ValidateFrameSize(uint64_t header_bytes, uint64_t payload_bytes) {
  if (header_bytes <= kMaxMessageHeaderBytes && payload_bytes <= kMaxMessagePayloadBytes) return {};
  return {StatusCode::kTooLarge,
          "a frame has {} header bytes and {} payload bytes; the limits are {} and {}",
          header_bytes,
          payload_bytes,
          kMaxMessageHeaderBytes,
          kMaxMessagePayloadBytes};
}

uint64_t FrameParser::GetFrameBytes() const {
  if (state_ == State::kReadingPrefix) return 0;
  return sizeof(prefix_) + prefix_.header_bytes + prefix_.payload_bytes;
}

Status FrameParser::Consume(std::string_view& bytes) {
  if (state_ == State::kReadingPrefix) {
    FillSection({reinterpret_cast<char*>(&prefix_), sizeof(prefix_)}, 0, bytes);
    if (received_bytes_ < sizeof(prefix_)) return {};
    CLEAT_RETURN_IF_ERROR(ValidateFrameSize(prefix_.header_bytes, prefix_.payload_bytes));
    state_ = State::kNeedsAllocation;
  } else if (state_ == State::kReadingBody) {
    const Buffer& header = message_.header;
    const Buffer& payload = message_.payload;
    FillSection({header.data(), header.size()}, sizeof(prefix_), bytes);
    FillSection({payload.data(), payload.size()}, sizeof(prefix_) + header.size(), bytes);
    UpdateBodyState();
    if (computes_checksums_) UpdateChecksums();
  }
  return {};
}

std::span<char> FrameParser::GetPayloadSpace() const {
  const size_t payload_offset = sizeof(prefix_) + prefix_.header_bytes;
  if (state_ != State::kReadingBody || received_bytes_ < payload_offset) return {};
  return std::span(message_.payload.data(), message_.payload.size())
      .subspan(received_bytes_ - payload_offset);
}

void FrameParser::AllocateMessage() {
  CLEAT_CHECK(state_ == State::kNeedsAllocation);
  const bool is_whole_blocks =
      prefix_.payload_bytes > 0 && prefix_.payload_bytes % kBlockBytes == 0;
  message_ = {Buffer::Allocate(prefix_.header_bytes),
              is_whole_blocks ? Buffer::AllocateAligned(prefix_.payload_bytes)
                              : Buffer::Allocate(prefix_.payload_bytes)};
  UpdateBodyState();
}

Message FrameParser::TakeMessage() {
  CLEAT_CHECK(state_ == State::kComplete);
  state_ = State::kReadingPrefix;
  received_bytes_ = 0;
  return std::move(message_);
}

void FrameParser::FillSection(std::span<char> target, size_t frame_offset,
                              std::string_view& bytes) {
  if (bytes.empty() || received_bytes_ >= frame_offset + target.size()) return;
  target = target.subspan(received_bytes_ - frame_offset);
  const size_t size = std::min(bytes.size(), target.size());
  if (bytes.data() != target.data()) bytes.copy(target.data(), size);
  bytes.remove_prefix(size);
  received_bytes_ += size;
}

void FrameParser::UpdateBodyState() {
  state_ = received_bytes_ == GetFrameBytes() ? State::kComplete : State::kReadingBody;
}

void FrameParser::UpdateChecksums() {
  const size_t payload_offset = sizeof(prefix_) + prefix_.header_bytes;
  if (received_bytes_ <= payload_offset) return;
  size_t end = received_bytes_ - payload_offset;
  if (state_ != State::kComplete) end = AlignDown(end, kBlockBytes);
  auto& [crc, block_crcs] = message_.checksums;
  const size_t begin = block_crcs.size() * kBlockBytes;
  crc = ComputeBlockCrcs(message_.payload.view().substr(begin, end - begin), block_crcs, crc);
}

void FrameQueue::Push(Message message, Instant due_time) {
  queued_bytes_ += GetFrameBytes(message);
  total_bytes_ += GetFrameBytes(message);
  entries_.push_back({std::move(message), due_time});
  if (due_time == Instant()) return;
  // Without injected latency, frames that are queued together would share one system call.
  if (due_time > group_start_time_ + kMaxGroupDuration) group_start_time_ = due_time;
  for (auto entry = entries_.rbegin();
       entry != entries_.rend() && entry->due_time >= group_start_time_; ++entry) {
    entry->due_time = due_time;
  }
}

size_t FrameQueue::Pop(std::span<char> output, Instant now, size_t max_copied_payload_bytes) {
  size_t size = 0;
  while (size < output.size() && !IsEmpty() && GetNextDueTime() <= now) {
    const Buffer& header = entries_.front().message.header;
    const Buffer& payload = entries_.front().message.payload;
    const FramePrefix prefix = {static_cast<uint32_t>(header.size()),
                                static_cast<uint32_t>(payload.size())};
    const size_t remaining_bytes = GetFrameBytes(entries_.front().message) - front_offset_;
    const bool copies_payload =
        std::min(remaining_bytes, payload.size()) <= max_copied_payload_bytes;
    const size_t start_size = size;
    size_t skipped_bytes = front_offset_;
    for (const std::string_view section :
         {ViewBytes(prefix), header.view(), copies_payload ? payload.view() : ""}) {
      const size_t offset = std::min(skipped_bytes, section.size());
      size += section.copy(output.data() + size, output.size() - size, offset);
      skipped_bytes -= offset;
    }
    Advance(size - start_size);
    if (!copies_payload) break;
  }
  return size;
}

Buffer FrameQueue::PopPayload(size_t max_bytes) {
  if (IsEmpty()) return {};
  const Message& message = entries_.front().message;
  const size_t remaining_bytes = GetFrameBytes(message) - front_offset_;
  if (remaining_bytes > message.payload.size()) return {};
  Buffer part = message.payload.Slice(message.payload.size() - remaining_bytes,
                                      std::min(remaining_bytes, max_bytes));
  Advance(part.size());
  return part;
}

void FrameQueue::Advance(size_t byte_count) {
  queued_bytes_ -= byte_count;
  total_bytes_ -= byte_count;
  front_offset_ += byte_count;
  if (front_offset_ < GetFrameBytes(entries_.front().message)) return;
  entries_.pop_front();
  front_offset_ = 0;
}

void FrameQueue::Prepend(FrameQueue& earlier) {
  CLEAT_CHECK(front_offset_ == 0);
  entries_.swap(earlier.entries_);
  std::ranges::move(earlier.entries_, std::back_inserter(entries_));
  front_offset_ = earlier.front_offset_;
  queued_bytes_ += earlier.queued_bytes_;
  total_bytes_ += earlier.queued_bytes_;
  earlier.Clear();
}

void FrameQueue::Clear() {
  total_bytes_ -= std::exchange(queued_bytes_, 0);
  front_offset_ = 0;
  entries_.clear();
}

}  // namespace cleat
