#pragma once

// The framing of messages on a byte stream, without I/O. A frame is a FramePrefix, the header and
// the payload. The connection's preamble carries the version of this format.

#include <cstdint>
#include <deque>
#include <span>
#include <string_view>

#include "base/free_list.h"
#include "io/network.h"

namespace cleat {

struct FramePrefix {
  uint32_t header_bytes = 0;
  uint32_t payload_bytes = 0;
};

// Larger frames are transferred in slices of the loop, and count against the receive memory limit.
inline constexpr uint64_t kMaxSmallFrameBytes = kMaxSmallPayloadBytes + 4 * kKiB;

inline uint64_t GetFrameBytes(const Message& message) {
  return sizeof(FramePrefix) + message.header.size() + message.payload.size();
}

// Fails if either size exceeds its limit in network.h.
Status ValidateFrameSize(uint64_t header_bytes, uint64_t payload_bytes);

// Reassembles messages from a stream that is split at arbitrary positions.
class FrameParser {
 public:
  enum class State : uint8_t {
    kReadingPrefix,
    kNeedsAllocation,  // Call AllocateMessage: a declared length alone allocates nothing.
    kReadingBody,
    kComplete,  // Call TakeMessage.
  };

  // With `computes_checksums`, a payload is checksummed as it arrives, while it is in the cache.
  explicit FrameParser(bool computes_checksums = false) : computes_checksums_(computes_checksums) {}

  State GetState() const { return state_; }
  // The declared size of the current frame. Zero in kReadingPrefix.
  uint64_t GetFrameBytes() const;

  // Removes from `bytes` as much as the current state needs. After an error the stream is unusable.
  Status Consume(std::string_view& bytes);
  // If the next bytes of the stream belong to a payload, returns its unfilled part. Consume does
  // not copy bytes that are already there.
  std::span<char> GetPayloadSpace() const;
  void AllocateMessage();
  Message TakeMessage();

 private:
  // Copies to the part of `target` that is not yet filled; `target` starts at `frame_offset`.
  void FillSection(std::span<char> target, size_t frame_offset, std::string_view& bytes);
  void UpdateBodyState();
  void UpdateChecksums();

  bool computes_checksums_;
  State state_ = State::kReadingPrefix;
  size_t received_bytes_ = 0;
  FramePrefix prefix_;
  Message message_;
};

// Messages that wait to be written to a stream, each until its due time.
class FrameQueue {
 public:
  // `total_bytes` is a counter that several queues share. It must outlive this one.
  explicit FrameQueue(uint64_t& total_bytes) : total_bytes_(total_bytes) {}
  FrameQueue(const FrameQueue&) = delete;
  ~FrameQueue() { Clear(); }

  // The message's size must be valid. Due times must not decrease. Frames whose due times differ by
  // a few microseconds wait for the last of them.
  void Push(Message message, Instant due_time);
  // Moves the next bytes of the stream that are due at `now` to `output`. Returns their count.
  // Stops at a payload of which more than `max_copied_payload_bytes` are left.
  size_t Pop(std::span<char> output, Instant now, size_t max_copied_payload_bytes = SIZE_MAX);
  // If the next bytes of the stream belong to a payload, removes and returns up to `max_bytes` of
  // it.
  Buffer PopPayload(size_t max_bytes);
  // Moves the frames of `earlier` in front of this queue's, of which no byte has been popped.
  void Prepend(FrameQueue& earlier);
  void Clear();

  bool IsEmpty() const { return entries_.empty(); }
  size_t GetMessageCount() const { return entries_.size(); }
  uint64_t GetQueuedBytes() const { return queued_bytes_; }
  // Returns the bytes that have been taken from the first frame.
  size_t GetPoppedBytes() const { return front_offset_; }
  // These require !IsEmpty().
  Instant GetNextDueTime() const { return entries_.front().due_time; }
  bool IsNextFrameBulk() const {
    return GetFrameBytes(entries_.front().message) > kMaxSmallFrameBytes;
  }

 private:
  struct Entry {
    Message message;
    Instant due_time;
  };

  // `byte_count` is at most the rest of the first frame.
  void Advance(size_t byte_count);

  std::deque<Entry, FreeListAllocator<Entry>> entries_;
  Instant group_start_time_;  // The first due time of the frames that share the last one.
  size_t front_offset_ = 0;   // Bytes of the first frame that were already popped.
  uint64_t queued_bytes_ = 0;
  uint64_t& total_bytes_;
};

}  // namespace cleat
