#include "file_service/server/server_channel.h"

#include <poll.h>
#include <sys/socket.h>

#include "io/loop/spin_wait.h"

namespace cleat::file_service {
namespace {

constexpr Duration kRingPollTime = 50us;

}  // namespace

Task<Status> ServerChannel::ServeRequests() {
  Status status;
  for (bool should_poll = false; status.ok();) {
    const Instant wait_start_time = runtime_.clock.Now();
    co_await WaitForRequest(should_poll ? wait_start_time + kRingPollTime : wait_start_time);
    const bool was_prompt = runtime_.clock.Now() < wait_start_time + 2 * kRingPollTime;
    if (!ReceiveNotifications()) break;
    const uint64_t reply_count = reply_count_;
    status = StartRequests();
    // As in a scan of cached data, where a notification would cost as much as the read.
    should_poll = was_prompt && reply_count_ > reply_count && GetMaxSpinningThreadCount() > 0;
  }
  while (reply_count_ < request_count_) co_await became_idle_.Wait();
  co_return status;
}

// Always suspends, so that no process can occupy the loop. May also end without a request.
Task<> ServerChannel::WaitForRequest(Instant poll_deadline) {
  while (runtime_.clock.Now() < poll_deadline) {
    co_await runtime_.executor.WaitForSlice(WorkClass::kBacklog);
    if (HasRequest()) co_return;
  }
  const bool may_lack_notification = memory_->rings.requests.needs_notification.exchange(1) == 0;
  const Task<> wait = may_lack_notification && HasRequest()
                          ? runtime_.executor.WaitForSlice(WorkClass::kBacklog)
                          : thread_.WaitForDescriptor(socket_fd_, POLLIN);
  co_await wait;
}

// The end of the socket follows its last byte, and must be seen before the ring is read (L3).
bool ServerChannel::ReceiveNotifications() const {
  constexpr int kMaxReceiveCount = 4;  // A correct process has sent at most two bytes.
  std::array<char, 8> bytes{};
  for (int count = 0; count < kMaxReceiveCount; ++count) {
    const ssize_t size = recv(socket_fd_, bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (size <= 0) return size < 0 && errno == EAGAIN;
  }
  return false;
}

Status ServerChannel::StartRequests() {
  Ring<Request>& ring = memory_->rings.requests;
  const uint64_t entry_count = ring.entry_count;
  if (entry_count < request_count_ || entry_count - reply_count_ > depth_) {
    return {StatusCode::kInvalidArgument, "request count {} after {} replies exceeds the depth {}",
            entry_count, reply_count_, depth_};
  }
  while (request_count_ < entry_count) {
    Request request = ring.entries[request_count_ % depth_];
    asm volatile("" : "+m"(request));  // The compiler must not read the ring again (L1).
    const ByteRange data_range = request.data_range;
    if (!data_range.FitsWithin(kChannelDataBytes) ||
        active_data_bytes_ + data_range.length > kChannelDataBytes) {
      return {StatusCode::kInvalidArgument, "{} data bytes at offset {} exceed the shared memory",
              data_range.length, data_range.offset};
    }
    requests_.Add(RunRequest(request));
  }
  return {};
}

Task<> ServerChannel::RunRequest(Request request) {
  const auto [data_offset, data_bytes] = request.data_range;
  const bool is_serial = request_count_++ == reply_count_;
  if (is_serial) ++busy_channel_count_;
  active_data_bytes_ += data_bytes;
  Buffer shared_data({memory_, memory_->data.data() + data_offset}, data_bytes);
  Reply reply =
      co_await session_.ExecuteRequest(request, std::move(shared_data), is_serial, socket_fd_);
  reply.tag = request.tag;
  active_data_bytes_ -= data_bytes;
  memory_->rings.allows_polling.store(busy_channel_count_ <= GetMaxSpinningThreadCount(),
                                      std::memory_order_relaxed);
  if (memory_->rings.replies.PublishEntry(reply_count_, depth_, reply))
    SendNotification(socket_fd_);
  if (request_count_ > reply_count_) co_return;
  --busy_channel_count_;
  became_idle_.NotifyAll();
}

}  // namespace cleat::file_service
