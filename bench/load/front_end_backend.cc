#include <malloc.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <list>
#include <thread>

#include "base/product_limits.h"
#include "base/spin_lock.h"
#include "load/front_end.h"

namespace cleat::bench {
namespace {

// A database's log writer is running when a commit begins, so no sample includes its wake-up.
constexpr Duration kLogThreadSpinTime = 100ms;
// Waking a thread for each request of a burst would slow the generator.
constexpr Duration kDataThreadSpinTime = 100us;
// As in cleat_poll.
constexpr Duration kPollSpinTime = 2ms;

class FrontEndBackend final : public Backend {
 public:
  explicit FrontEndBackend(uint64_t log_end_offset) : log_end_offset_(log_end_offset) {}

  Status Start(const FrontEndFactory& open_front_end) {
    CLEAT_ASSIGN_OR_RETURN(front_end_,
                           open_front_end([this](const FrontEndRequest& request, Status status) {
                             FinishRequest(request, std::move(status));
                           }));
    for (size_t index = 0; index < kRequestClassCount; ++index) {
      const Duration spin_time =
          RequestClass(index) == RequestClass::kLog ? kLogThreadSpinTime : kDataThreadSpinTime;
      threads_.emplace_back([=, this](const std::stop_token& stop) {
        StartRequests(stop, queues_[index], spin_time);
      });
    }
    return {};
  }

  Result<OpenedVolume> Open(const std::string&, size_t, bool) override {
    return OpenedVolume{.size_bytes = front_end_->GetSizeBytes()};
  }

  void Close(Handle) override {}

  Status Submit(Handle, Operation operation, ByteRange range, char* data,
                void* user_data) override {
    if (operation == Operation::kDiscard) {
      return {StatusCode::kInvalidArgument, "--no-prefill needs the C API"};
    }
    FrontEndRequest request{operation, range, SelectClass(range), {}, data, user_data};
    if (operation == Operation::kWrite) request.payload = Buffer::CopyFrom({data, range.length});
    const auto lock = LockWithSpinning(mutex_);
    const auto entry = requests_.insert(requests_.end(), std::move(request));
    if (!EnqueueUnlessOverlapping(entry)) held_requests_.push_back(entry);
    return {};
  }

  void Poll(Duration timeout, std::vector<Completion>& completions) override {
    const TimePoint start = BenchClock::now();
    while (!has_completions_ && BenchClock::now() - start < std::min(timeout, kPollSpinTime)) {
      front_end_->ReceiveReplies(0ns);
      std::this_thread::yield();
    }
    timeout = std::max(timeout - kPollSpinTime, 0ns);
    timeout = front_end_->ReceiveReplies(has_completions_ ? 0ns : timeout);
    if (timeout == 0ns && !has_completions_) return;
    auto lock = LockWithSpinning(mutex_);
    completed_.wait_for(lock, timeout, [this] { return has_completions_.load(); });
    std::ranges::move(std::exchange(completions_, {}), std::back_inserter(completions));
    has_completions_ = false;
  }

 private:
  using Requests = std::list<FrontEndRequest>;

  struct ClassQueue {
    std::deque<const FrontEndRequest*> requests;
    std::atomic<bool> has_requests = false;
    std::condition_variable_any changed;
  };

  RequestClass SelectClass(ByteRange range) const {
    if (range.end() <= log_end_offset_) return RequestClass::kLog;
    return range.length > kMaxSmallPayloadBytes ? RequestClass::kBulk : RequestClass::kPage;
  }

  // Overlapping writes must take effect in the order of their submission.
  bool EnqueueUnlessOverlapping(Requests::iterator request) {
    if (request->operation == Operation::kWrite &&
        std::any_of(requests_.begin(), request, [&](const FrontEndRequest& earlier) {
          return earlier.operation == Operation::kWrite && earlier.range.Overlaps(request->range);
        })) {
      return false;
    }
    ClassQueue& queue = queues_[static_cast<size_t>(request->request_class)];
    queue.requests.push_back(&*request);
    queue.has_requests = true;
    queue.changed.notify_one();
    return true;
  }

  void StartRequests(const std::stop_token& stop, ClassQueue& queue, Duration spin_time) {
    while (true) {
      const TimePoint spin_end = BenchClock::now() + spin_time;
      while (!queue.has_requests && BenchClock::now() < spin_end) std::this_thread::yield();
      auto lock = LockWithSpinning(mutex_);
      if (!queue.changed.wait(lock, stop, [&] { return queue.has_requests.load(); })) return;
      const FrontEndRequest& request = *queue.requests.front();
      queue.requests.pop_front();
      queue.has_requests = !queue.requests.empty();
      lock.unlock();
      front_end_->StartRequest(request);
    }
  }

  void FinishRequest(const FrontEndRequest& request, Status status) {
    const Buffer payload = request.payload;  // Freed outside the lock.
    const auto lock = LockWithSpinning(mutex_);
    completions_.push_back({request.user_data, std::move(status)});
    requests_.erase(std::ranges::find_if(
        requests_, [&](const FrontEndRequest& other) { return &other == &request; }));
    held_requests_.remove_if([this](auto held) { return EnqueueUnlessOverlapping(held); });
    has_completions_ = true;
    completed_.notify_one();
  }

  const uint64_t log_end_offset_;
  std::mutex mutex_;
  Requests requests_;  // The incomplete ones, oldest first.
  std::list<Requests::iterator> held_requests_;
  std::array<ClassQueue, kRequestClassCount> queues_;
  std::vector<Completion> completions_;
  std::atomic<bool> has_completions_ = false;
  std::condition_variable completed_;
  std::unique_ptr<FrontEnd> front_end_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<Backend>> CreateFrontEndBackend(const FrontEndFactory& open_front_end,
                                                       uint64_t log_end_offset) {
  // Otherwise glibc returns the payloads of each burst to the kernel, and faults them in again.
  mallopt(M_TRIM_THRESHOLD, kMaxOutstandingBytes);
  mallopt(M_MMAP_THRESHOLD, kMaxRequestBytes);
  auto backend = std::make_unique<FrontEndBackend>(log_end_offset);
  CLEAT_RETURN_IF_ERROR(backend->Start(open_front_end));
  return backend;
}

}  // namespace cleat::bench
