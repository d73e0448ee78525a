#include "cli/bench/verifying_queue.h"

#include <algorithm>

#include "base/product_limits.h"
#include "cli/bench/data_pattern.h"

namespace cleat::bench {
namespace {

void CountFailure(const Request& request, const Status& status, uint64_t& count,
                  std::string& first_message) {
  if (count++ > 0) return;
  const char* operation = request.operation == Operation::kRead    ? "read"
                          : request.operation == Operation::kWrite ? "write"
                                                                   : "discard";
  first_message = fmt::format("volume '{}': {} of {} bytes at offset {}: {}", request.volume->name,
                              operation, request.range.length, request.range.offset, status);
}

}  // namespace

VerifyingQueue::VerifyingQueue(Backend& backend, Measurement& measurement)
    : backend_(&backend),
      measurement_(&measurement),
      slots_(kMaxOutstandingRequests),
      write_buffer_(kMaxSmallPayloadBytes) {
  free_slots_.reserve(slots_.size());
  for (Slot& slot : slots_) free_slots_.push_back(&slot);
}

bool VerifyingQueue::IsFull() const {
  return free_slots_.empty() || outstanding_bytes_ >= kMaxOutstandingBytes;
}

void VerifyingQueue::Submit(const Request& request) {
  CLEAT_CHECK(!IsFull());
  Slot& slot = *free_slots_.back();
  free_slots_.pop_back();
  slot.request = request;
  const ByteRange range = request.range;
  outstanding_bytes_ += range.length;

  char* data = nullptr;
  if (request.operation == Operation::kWrite) {
    slot.version_or_token = request.volume->model.BeginWrite(range);
    const uint64_t key = request.volume->model.GetKey(slot.version_or_token);
    if (range.length > kMaxSmallPayloadBytes ||
        bulk_writes_.HasOverlappingWrite(request.handle, range)) {
      return bulk_writes_.Enqueue({request.handle, range, key, &slot.request.submitted_at, &slot});
    }
    data = write_buffer_.data();
    FillPattern(key, range.offset, {data, range.length});
  } else if (request.operation == Operation::kRead) {
    // Zeroed, so that a read that stores nothing cannot pass with an earlier read's data.
    slot.read_buffer = Buffer::Allocate(range.length);
    data = slot.read_buffer.data();
    std::fill_n(data, range.length, '\0');
    slot.version_or_token = request.volume->model.BeginRead();
  }
  slot.request.submitted_at = BenchClock::now();
  const Status status = backend_->Submit(request.handle, request.operation, range, data, &slot);
  if (!status.ok()) FinishRequest(slot, status);
}

void VerifyingQueue::FinishRequest(Slot& slot, const Status& status) {
  const Request& request = slot.request;
  VolumeModel& model = request.volume->model;
  if (!status.ok()) {
    CountFailure(request, status, measurement_->error_count, measurement_->first_error);
  } else if (request.operation == Operation::kWrite) {
    model.AcknowledgeWrite(slot.version_or_token);
  } else if (request.operation == Operation::kRead) {
    ++measurement_->verified_read_count;
    const Status verdict =
        model.FinishRead(slot.version_or_token, request.range.offset, slot.read_buffer.view());
    if (!verdict.ok()) {
      CountFailure(request, verdict, measurement_->mismatch_count, measurement_->first_mismatch);
    }
  }
  slot.read_buffer = {};
  outstanding_bytes_ -= request.range.length;
  free_slots_.push_back(&slot);
}

std::span<const Request> VerifyingQueue::Poll(Duration timeout) {
  completions_.clear();
  completed_requests_.clear();
  backend_->Poll(timeout, completions_);
  bulk_writes_.TakeFailures(completions_);
  const TimePoint now = BenchClock::now();
  for (const Backend::Completion& completion : completions_) {
    Slot& slot = *static_cast<Slot*>(completion.user_data);
    slot.request.completed_at = now;
    if (completion.status.ok()) completed_requests_.push_back(slot.request);
    FinishRequest(slot, completion.status);
  }
  return completed_requests_;
}

void VerifyingQueue::Drain() {
  while (outstanding_count() > 0) Poll(1s);
}

}  // namespace cleat::bench
