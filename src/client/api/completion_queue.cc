#include "client/api/completion_queue.h"

#include <absl/container/inlined_vector.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/product_limits.h"
#include "base/spin_lock.h"
#include "base/tuning.h"
#include "io/loop/spin_wait.h"

namespace cleat {

using std::chrono::steady_clock;

Status CompletionQueue::Reserve() {
  for (size_t count = reserved_count_; count < depth_;) {
    if (reserved_count_.compare_exchange_weak(count, count + 1)) return {};
  }
  return {StatusCode::kUnavailable, "the queue already has its depth of {} requests", depth_};
}

void CompletionQueue::Push(Completion completion) {
  absl::InlinedVector<Buffer, 2> spent_buffers;  // Freed last, and outside the lock.
  {
    const auto lock = LockWithSpinning(mutex_);
    completions_.push_back(std::move(completion));
    for (; spent_buffers.size() < 2 && !spent_read_buffers_.empty();
         spent_read_buffers_.pop_back()) {
      spent_buffers.push_back(std::move(spent_read_buffers_.back()));
    }
    UpdateDescriptor();
  }
  ++ready_count_;
  not_empty_.notify_one();
}

void CompletionQueue::Pop(size_t max_count, Duration timeout,
                          std::vector<Completion>& completions) {
  const bool waits = ready_count_ <= 0;
  // A caller that the descriptor woke may be ahead of `ready_count_`, and must not miss the event.
  if (waits && timeout <= 0ns && !is_descriptor_used_) return;
  const Deadline start_time = steady_clock::now();
  if (waits)
    SpinUntil([this] { return ready_count_.load(std::memory_order_relaxed) > 0; }, timeout);
  std::unique_lock lock = LockWithSpinning(mutex_);
  if (IsEmpty() && steady_clock::now() < start_time + timeout) {
    not_empty_.wait_until(lock, start_time + timeout, [this] { return !IsEmpty(); });
  }
  const size_t previous_count = completions.size();
  TakeCompletions(max_count, completions);
  lock.unlock();
  if (waits && timeout > 0ns) RecordWaitTime(steady_clock::now() - start_time);
  DeliverData(std::span(completions).subspan(previous_count));
}

void CompletionQueue::TakeCompletions(size_t max_count, std::vector<Completion>& completions) {
  const size_t count = std::min(max_count, completions_.size() - head_index_);
  std::ranges::move(std::span(completions_).subspan(head_index_, count),
                    std::back_inserter(completions));
  head_index_ += count;
  if (2 * head_index_ >= completions_.size()) {
    completions_.erase(
        completions_.begin(),
        completions_.begin() + static_cast<ptrdiff_t>(std::exchange(head_index_, 0)));
  }
  ready_count_ -= static_cast<int64_t>(count);
  reserved_count_ -= count;
  UpdateDescriptor();
}

void CompletionQueue::DeliverData(std::span<Completion> completions) {
  bool has_read_buffers = false;
  for (Completion& completion : completions) {
    auto* destination = static_cast<char*>(completion.read_destination);
    if (destination != nullptr) std::ranges::copy(completion.data.view(), destination);
    if (destination == nullptr || completion.data.size() > kMaxSmallPayloadBytes) {
      completion.data = {};
    }
    has_read_buffers |= !completion.data.empty();
  }
  if (!has_read_buffers) return;
  const auto lock = LockWithSpinning(mutex_);
  for (Completion& completion : completions) {
    Buffer data = std::move(completion.data);
    if (!data.empty() && spent_read_buffers_.size() < kMaxSpentReadBuffers) {
      spent_read_buffers_.push_back(std::move(data));
    }
  }
}

int CompletionQueue::GetDescriptor() {
  const std::lock_guard lock(mutex_);
  is_descriptor_used_ = true;
  UpdateDescriptor();
  return event_fd_.get();
}

void CompletionQueue::UpdateDescriptor() {
  if (!is_descriptor_used_ || is_descriptor_readable_ == !IsEmpty()) return;
  is_descriptor_readable_ = !IsEmpty();
  if (is_descriptor_readable_) {
    eventfd_write(event_fd_.get(), 1);
  } else {
    eventfd_t value = 0;
    eventfd_read(event_fd_.get(), &value);
  }
}

}  // namespace cleat
