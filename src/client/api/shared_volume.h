#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "base/task_group.h"
#include "client/api/completion_queue.h"
#include "client/client_thread.h"
#include "client/request_budget.h"

namespace cleat {

// A request as the application states it.
struct Operation {
  enum class Type : uint8_t { kRead, kWrite, kDiscard, kRetry };

  Type type = Type::kRead;
  ByteRange range;
  const void* write_source = nullptr;
  void* read_destination = nullptr;
  RequestId retried_id = 0;
  void* user_data = nullptr;

  // The requests that cross a chunk's end count as a chunk of their own, since they may be waiting
  // for either side.
  uint64_t GetBudgetIndex() const {
    const uint64_t offset = std::min(range.offset, kMaxVolumeBytes);
    return 2 * (offset / kChunkBytes) + (range.length > kChunkBytes - offset % kChunkBytes ? 1 : 0);
  }
  uint64_t GetPayloadBytes() const {
    return type == Type::kRead || type == Type::kWrite ? range.length : 0;
  }
};

// Lets any thread use a Volume that runs on a ClientThread. Thread-safe; not for that thread.
class SharedVolume {
 public:
  SharedVolume(std::shared_ptr<ClientThread> thread, std::unique_ptr<Volume> volume,
               Duration timeout);
  SharedVolume(const SharedVolume&) = delete;
  ~SharedVolume();

  // Completes the outstanding operations with kCancelled. Only the destructor, which does so too,
  // may follow.
  void CloseVolume();
  void SetTimeout(Duration timeout) { timeout_ = timeout; }
  Result<uint64_t> FetchSizeBytes();

  // On success `queue` later receives one completion. Returns the request ID, or 0 for a read.
  // Blocks while the volume is at its limits, and fails with kUnavailable after the timeout.
  Result<RequestId> Submit(const Operation& operation,
                           const std::shared_ptr<CompletionQueue>& queue);

 private:
  struct Submission {
    Operation operation;
    Duration timeout;
    std::shared_ptr<CompletionQueue> queue;
    RequestId request_id = 0;
    Buffer data;
    WriteOptions write_options;
  };

  Task<Status> RefreshSize();
  // For a call that reaches no chunk. An unavailable chunk delays it only briefly.
  Task<Status> CheckNotFenced(Duration timeout);
  // Returns what remains of `timeout`.
  Result<Duration> AcquireCapacity(const Operation& operation, Duration timeout);
  void ReleaseCapacity(const Operation& operation);
  // An exception could leave the request issued, and report it as failed.
  RequestId Enqueue(Submission submission) noexcept;
  void StartSubmissions();
  Task<> Execute(Submission submission);
  Task<Status> StartWrite(Submission& submission);

  const std::shared_ptr<ClientThread> thread_;
  std::atomic<Duration> timeout_;

  std::mutex capacity_mutex_;
  std::condition_variable capacity_released_;
  RequestBudget budget_;

  std::mutex inbox_mutex_;
  RequestId next_request_id_ = 1;  // Follows the volume's, because the inbox keeps the order.
  std::vector<Submission> inbox_;

  // For the I/O thread only.
  std::vector<Submission> batch_;
  std::unique_ptr<Volume> volume_;
  TaskGroup tasks_;
};

}  // namespace cleat
