#pragma once

#include <absl/functional/function_ref.h>

#include "base/range_set.h"
#include "file_service/client/client_file.h"

namespace cleat::file_service {

// Asynchronous reads and writes, on a channel of their own. Thread-safe.
class FileQueue {
 public:
  struct Transfer {
    Operation operation = Operation::kRead;
    ByteRange range;
    const void* write_source = nullptr;
    void* read_destination = nullptr;
    void* user_data = nullptr;
  };
  using CompletionHandler = absl::FunctionRef<void(void* user_data, Errno error, size_t length)>;

  explicit FileQueue(std::shared_ptr<Attachment> attachment) : attachment_(std::move(attachment)) {}

  // Call once, and use no other method after a failure.
  Errno Connect(size_t depth);
  // Fails with EAGAIN if the queue is full.
  Errno Submit(ClientFile& file, const Transfer& transfer);
  // Waits up to `timeout` for a completion, and handles up to `max_count`.
  void Poll(size_t max_count, Duration timeout, CompletionHandler handle_completion);
  int GetDescriptor();

 private:
  // The index of a slot is the tag of its request.
  struct Slot {
    bool is_used = false;
    Transfer transfer;
    ByteRange data_range;
  };

  // Returns a reply of the daemon, or after its end an error for an outstanding request.
  std::optional<Reply> TakeReply();

  const std::shared_ptr<Attachment> attachment_;
  ClientChannel channel_;
  std::atomic<bool> is_descriptor_used_ = false;
  std::timed_mutex receive_mutex_;

  std::mutex send_mutex_;  // Also guards the following.
  std::vector<Slot> slots_;
  std::vector<size_t> free_slot_indexes_;
  RangeSet free_data_ranges_;
};

}  // namespace cleat::file_service
