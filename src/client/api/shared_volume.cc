#include "client/api/shared_volume.h"

#include <absl/cleanup/cleanup.h>

#include "base/crc32c.h"
#include "base/memory_reserve.h"
#include "base/spin_lock.h"
#include "base/tuning.h"
#include "client/chunk_parts.h"
#include "io/run_task.h"

namespace cleat {
namespace {

// The checksum is of the copy, so it holds even if the application modifies `source`. Each slice
// is still in the cache when it is read.
uint32_t CopyWithCrc(std::string_view source, char* destination) {
  uint32_t crc = 0;
  for (size_t offset = 0; offset < source.size(); offset += kBytesPerSlice) {
    const size_t size = source.copy(destination + offset, kBytesPerSlice, offset);
    crc = ComputeCrc32c({destination + offset, size}, crc);
  }
  return crc;
}

}  // namespace

SharedVolume::SharedVolume(std::shared_ptr<ClientThread> thread, std::unique_ptr<Volume> volume,
                           Duration timeout)
    : thread_(std::move(thread)), timeout_(timeout), volume_(std::move(volume)) {}

SharedVolume::~SharedVolume() {
  CloseVolume();
  thread_->WaitForCloseReports();
}

void SharedVolume::CloseVolume() {
  thread_->GetIoThread().RunAndWait([this] {
    tasks_.CancelAll();
    volume_.reset();
  });
}

Result<uint64_t> SharedVolume::FetchSizeBytes() {
  IoThread& thread = thread_->GetIoThread();
  CLEAT_RETURN_IF_ERROR(RunTaskAndWait(thread, [this] { return RefreshSize(); }));
  uint64_t size_bytes = 0;
  thread.RunAndWait([&] { size_bytes = volume_->GetSizeBytes(); });
  return size_bytes;
}

Task<Status> SharedVolume::RefreshSize() {
  const Task<Status> fence_check = CheckNotFenced(timeout_);
  CLEAT_CO_RETURN_IF_ERROR(co_await volume_->RefreshSize(timeout_));
  co_return co_await fence_check;
}

Task<Status> SharedVolume::CheckNotFenced(Duration timeout) {
  return volume_->CheckNotFenced(std::clamp(timeout, 0ns, kUnusableServerTimeout));
}

Result<RequestId> SharedVolume::Submit(const Operation& operation,
                                       const std::shared_ptr<CompletionQueue>& queue) {
  const uint64_t payload_bytes = operation.GetPayloadBytes();
  CLEAT_RETURN_IF_ERROR(CheckPayloadSize(payload_bytes));
  CLEAT_RETURN_IF_ERROR(queue->Reserve());
  absl::Cleanup cancel_reservation = [&] { queue->CancelReservation(); };
  CLEAT_ASSIGN_OR_RETURN(const Duration timeout, AcquireCapacity(operation, timeout_));
  absl::Cleanup release_capacity = [&] { ReleaseCapacity(operation); };
  Submission submission{operation, timeout, queue, operation.retried_id};
  if (operation.type == Operation::Type::kWrite) {
    submission.data = Buffer::Allocate(payload_bytes);
    submission.write_options.is_serial = submission.queue->GetReservedCount() == 1;
    submission.write_options.data_crc = CopyWithCrc(
        {static_cast<const char*>(operation.write_source), payload_bytes}, submission.data.data());
  }
  std::move(release_capacity).Cancel();
  std::move(cancel_reservation).Cancel();
  return Enqueue(std::move(submission));
}

Result<Duration> SharedVolume::AcquireCapacity(const Operation& operation, Duration timeout) {
  // Independent of the payload's size, or small requests could starve a large one.
  const auto has_capacity = [this, index = operation.GetBudgetIndex()] {
    return budget_.HasRoomForRequest(index) && budget_.HasRoomForBytes(index, 1);
  };
  std::unique_lock lock = LockWithSpinning(capacity_mutex_);
  // A refused retry would report "not applied" for a write that continues.
  if (operation.type != Operation::Type::kRetry && !has_capacity()) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    if (!capacity_released_.wait_until(lock, deadline, has_capacity)) {
      return Status(StatusCode::kUnavailable,
                    "the request was not issued: {} requests with {} bytes are outstanding",
                    budget_.GetTotal().request_count, budget_.GetTotal().byte_count);
    }
    if (timeout < kNoTimeout) timeout = std::max(deadline - std::chrono::steady_clock::now(), 0ns);
  }
  // The allocator may keep what it got from the reserve, so a few requests are always accepted.
  if (const Status status = MemoryReserve::Refill();
      !status.ok() && budget_.GetTotal().request_count >= kMaxRequestsWithoutReserve) {
    return status;
  }
  budget_.AddUsage(operation.GetBudgetIndex(), {1, operation.GetPayloadBytes()});
  return timeout;
}

void SharedVolume::ReleaseCapacity(const Operation& operation) {
  {
    const auto lock = LockWithSpinning(capacity_mutex_);
    budget_.RemoveUsage(operation.GetBudgetIndex(), {1, operation.GetPayloadBytes()});
  }
  capacity_released_.notify_all();
}

RequestId SharedVolume::Enqueue(Submission submission) noexcept {
  const MemoryReserve::Scope reserve;
  const Operation::Type type = submission.operation.type;
  std::unique_lock lock = LockWithSpinning(inbox_mutex_);
  if (type == Operation::Type::kWrite || type == Operation::Type::kDiscard) {
    submission.request_id = next_request_id_++;
  }
  const RequestId request_id = submission.request_id;
  inbox_.push_back(std::move(submission));
  const bool is_first = inbox_.size() == 1;
  lock.unlock();
  if (is_first) thread_->GetIoThread().GetRuntime().executor.Post([this] { StartSubmissions(); });
  return request_id;
}

void SharedVolume::StartSubmissions() {
  {
    const auto lock = LockWithSpinning(inbox_mutex_);
    batch_.swap(inbox_);
  }
  for (Submission& submission : batch_) tasks_.Add(Execute(std::move(submission)));
  batch_.clear();
}

Task<> SharedVolume::Execute(Submission submission) {
  const Operation& operation = submission.operation;
  Completion completion{.user_data = operation.user_data,
                        .request_id = submission.request_id,
                        .status = Status(StatusCode::kCancelled),
                        .read_destination = operation.read_destination};
  // Also runs if the task is cancelled.
  const absl::Cleanup deliver = [&] {
    ReleaseCapacity(operation);
    std::exchange(submission.queue, nullptr)->Push(std::move(completion));
  };
  const Clock& clock = thread_->GetIoThread().GetRuntime().clock;
  const Instant start_time = clock.Now();
  bool needs_fence_check = operation.range.empty();
  if (operation.type == Operation::Type::kRead) {
    Result<Buffer> data = co_await volume_->Read(operation.range, submission.timeout);
    completion.status = data.status();
    if (data.ok()) completion.data = *std::move(data);
  } else {
    if (submission.data.size() <= kMaxSmallPayloadBytes) completion.data = submission.data;
    const Task<Status> write = StartWrite(submission);
    needs_fence_check = write.IsDone();
    completion.status = co_await write;
  }
  const StatusCode code = completion.status.code();
  if (code == StatusCode::kUnavailable) co_return;  // A refusal must need no more memory.
  // These results do not come from a chunk's check of the writer epoch.
  if (needs_fence_check || code == StatusCode::kOutOfRange || code == StatusCode::kNoSpace) {
    const Status status = co_await CheckNotFenced(submission.timeout - (clock.Now() - start_time));
    if (!status.ok()) completion.status = status;
  }
}

Task<Status> SharedVolume::StartWrite(Submission& submission) {
  const Operation& operation = submission.operation;
  if (operation.type == Operation::Type::kRetry) {
    return volume_->Retry(submission.request_id, submission.timeout);
  }
  CLEAT_CHECK(submission.request_id == volume_->GetNextRequestId());
  if (operation.type == Operation::Type::kDiscard) {
    return volume_->Discard(operation.range, submission.timeout);
  }
  return volume_->Write(operation.range.offset, std::move(submission.data), submission.timeout,
                        submission.write_options);
}

}  // namespace cleat
