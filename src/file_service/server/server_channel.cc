#include "file_service/server/server_channel.h"

#include <poll.h>
#include <sys/socket.h>

#include "io/loop/spin_wait.h"

namespace cleat::file_service {

Task<Status> ServerChannel::ServeRequests() {
  Status status;
  for (bool was_answered_at_once = false; status.ok();) {
    if (was_answered_at_once) co_await PollRing();
    if (!was_answered_at_once || !HasRequest()) {
      memory_->rings.requests.needs_notification = 1;
      co_await (HasRequest() ? thread_.GetRuntime().executor.WaitForSlice(WorkClass::kBacklog)
                             : thread_.WaitForDescriptor(socket_fd_, POLLIN));
    }
    if (!ReceiveNotifications()) break;
    const uint64_t reply_count = reply_count_;
    status = StartRequests();
    was_answered_at_once = reply_count_ > reply_count && cleatfs::HasSwitch('p');
  }
  while (reply_count_ < request_count_) co_await became_idle_.Wait();
  co_return status;
}

Task<> ServerChannel::PollRing() {
  Runtime& runtime = thread_.GetRuntime();
  const Instant deadline = runtime.clock.Now() + 50us;
  do {
    co_await runtime.executor.WaitForSlice(WorkClass::kBacklog);
  } while (!HasRequest() && runtime.clock.Now() < deadline);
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
  Reply reply = co_await session_.ExecuteRequest(request, std::move(shared_data), is_serial);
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
