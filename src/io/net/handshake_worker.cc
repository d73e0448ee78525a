#include "io/net/handshake_worker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/tuning.h"

namespace cleat {
namespace {

std::string FormatSourceHost(const SocketAddress& peer) {
  const std::string address = FormatAddress(peer);
  return address.substr(0, address.rfind(':'));
}

}  // namespace

Task<> PendingHandshakes::WaitForSlot() {
  for (;; co_await Sleep(clock_, kHandshakeSlotPollInterval)) {
    std::erase_if(entries_, [](const Entry& entry) { return entry.task.IsDone(); });
    if (entries_.size() < max_count_) co_return;
    if (clock_.Now() - entries_.front().start_time >= kContendedHandshakeTimeout) break;
  }
  entries_.pop_front();
}

bool PendingHandshakes::TryPreempt(const std::string& source) {
  if (4 * entries_.size() <= max_count_) return false;
  std::erase_if(entries_, [](const Entry& entry) { return entry.task.IsDone(); });
  if (entries_.empty() || entries_.front().source == source) return false;
  const size_t held_count = std::ranges::count(entries_, entries_.front().source, &Entry::source);
  const size_t own_count = std::ranges::count(entries_, source, &Entry::source);
  if (4 * held_count <= max_count_ || held_count <= 2 * own_count + 1) return false;
  if (entries_.size() >= max_count_) entries_.pop_front();
  return true;
}

void PendingHandshakes::AddOrEvict(Task<> task) {
  std::erase_if(entries_, [](const Entry& entry) { return entry.task.IsDone(); });
  if (entries_.size() >= max_count_) entries_.pop_front();
  Add(std::move(task));
}

void WarningLimiter::LogWarning(const Status& status) {
  if (clock_.Now() < next_warning_time_) return;
  next_warning_time_ = clock_.Now() + kHandshakeWarningInterval;
  spdlog::warn("{}", status);
}

void WarningLimiter::LogRefusal(const SocketAddress& peer, const Status& status) {
  if (status.code() == StatusCode::kUnavailable) return;
  LogWarning(status.WithContext("refused a connection from " + FormatAddress(peer)));
}

HandshakeWorker::HandshakeWorker(EventLoop& loop, std::vector<UringThread*> threads)
    : loop_(loop),
      threads_(std::move(threads)),
      limits_(threads_.front()->GetLimits()),
      warnings_(loop),
      handshakes_(loop, limits_.max_pending_handshakes) {
  for (UringThread* thread : threads_) {
    tls_by_thread_.push_back(thread->GetTlsContext());
    CLEAT_CHECK((tls_by_thread_.back() == nullptr) == (tls_by_thread_.front() == nullptr));
  }
}

void HandshakeWorker::Enqueue(Request request) {
  const std::string host = FormatSourceHost(request.peer);
  if (handshakes_.TryPreempt(host)) return StartHandshake(std::move(request));
  SourceQueue<Request>& queue = queues_[request.preamble.is_server != 0 ? 1 : 0];
  queue.Push(host, std::move(request));
  if (!starter_.IsRunning()) starter_ = StartHandshakes();
}

Task<> HandshakeWorker::StartHandshakes() {
  while (!std::ranges::all_of(queues_, &SourceQueue<Request>::IsEmpty)) {
    for (SourceQueue<Request>& queue : queues_) {
      std::optional<Request> request;
      while (!request && !queue.IsEmpty()) {
        request = queue.Pop();
        // Under overload, the oldest peers would time out in the middle of every handshake.
        if (loop_.Now() - request->accepted_at > limits_.handshake_timeout * 3 / 4) request.reset();
      }
      if (!request) continue;
      co_await handshakes_.WaitForSlot();
      StartHandshake(*std::move(request));
      co_await Sleep(loop_, 0ns);  // Lets the handshakes in progress continue.
    }
  }
}

void HandshakeWorker::StartHandshake(Request request) {
  std::string host = FormatSourceHost(request.peer);
  handshakes_.Add(AuthenticatePeer(std::move(request)), std::move(host));
}

Task<> HandshakeWorker::AuthenticatePeer(Request request) {
  AsyncSocket socket(loop_, std::move(request.fd));
  Result<EstablishedSocket> result = co_await CancelAfterTimeout(
      loop_, RunServerHandshake(socket, request.preamble, tls_by_thread_),
      request.accepted_at + limits_.handshake_timeout - loop_.Now(), "the handshake");
  if (result.ok()) {
    UringThread& thread = *threads_[result->thread_index];
    thread.PostSocket(*std::move(result));
  } else {
    warnings_.LogRefusal(request.peer, result.status());
  }
}

}  // namespace cleat
