#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"
#include "io/unique_fd.h"

namespace cleat {

struct Completion {
  void* user_data = nullptr;
  RequestId request_id = 0;
  Status status;
  // A read's result, which Pop copies. A write's data is only carried back to be freed.
  Buffer data;
  void* read_destination = nullptr;
};

// Passes completions from I/O threads to application threads. Neither side makes a system call
// while the consumer is polling. Thread-safe.
//
// Small buffers return to the side that allocated them. With glibc, freeing another thread's memory
// takes that thread's allocator lock, on which both then sleep.
class CompletionQueue {
 public:
  // `event_fd` is an eventfd, or none if GetDescriptor is never called.
  CompletionQueue(size_t depth, UniqueFd event_fd)
      : depth_(depth), event_fd_(std::move(event_fd)) {}

  // Each successful reservation is ended by Push or by CancelReservation.
  Status Reserve();
  void CancelReservation() { --reserved_count_; }
  size_t GetReservedCount() const { return reserved_count_; }
  void Push(Completion completion);

  // Waits up to `timeout` for a completion, then appends up to `max_count` to `completions`.
  // Fills their read destinations.
  void Pop(size_t max_count, Duration timeout, std::vector<Completion>& completions);
  // From now on the descriptor is readable exactly while the queue is not empty.
  int GetDescriptor();

 private:
  using Deadline = std::chrono::steady_clock::time_point;

  bool IsEmpty() const { return head_index_ == completions_.size(); }
  void TakeCompletions(size_t max_count, std::vector<Completion>& completions);
  void DeliverData(std::span<Completion> completions);
  void UpdateDescriptor();

  const size_t depth_;
  const UniqueFd event_fd_;
  std::atomic<size_t> reserved_count_ = 0;
  // Raised after `mutex_` is released, so that a polling thread does not block on it. It can
  // therefore be briefly too low, even negative.
  std::atomic<int64_t> ready_count_ = 0;
  std::atomic<bool> is_descriptor_used_ = false;

  std::mutex mutex_;
  std::condition_variable not_empty_;
  std::vector<Completion>
      completions_;  // A deque would allocate on one side, and free on the other.
  size_t head_index_ = 0;
  std::vector<Buffer> spent_read_buffers_;  // Push frees them.
  bool is_descriptor_readable_ = false;
};

}  // namespace cleat
