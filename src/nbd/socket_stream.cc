#include "nbd/socket_stream.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/crc32c.h"
#include "io/net/handshake.h"

namespace cleat::nbd {
namespace {

// The most that a connection transfers in each direction in one iteration of the loop.
constexpr size_t kSliceBytes = 66 * kKiB;
constexpr size_t kMaxSliceParts = 256;
// The resolution of the times in TCP_INFO.
constexpr Duration kMaxKernelTick = 10ms;

bool IsTcpSocket(int fd) {
  int domain = 0;
  socklen_t size = sizeof(domain);
  CLEAT_CHECK(getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0);
  return domain != AF_UNIX;
}

std::string FindPeerHost(int fd) {
  SocketAddress address{.length = sizeof(sockaddr_storage)};
  if (getpeername(fd, address.get(), &address.length) != 0) return {};  // It has been reset.
  const std::string text = FormatAddress(address);
  return text.substr(0, text.rfind(':'));
}

absl::InlinedVector<iovec, 8> GetSlice(std::span<std::string_view> parts) {
  absl::InlinedVector<iovec, 8> slice;
  size_t remaining_bytes = kSliceBytes;
  for (const std::string_view part : parts.first(std::min(parts.size(), kMaxSliceParts))) {
    const size_t size = std::min(part.size(), remaining_bytes);
    slice.push_back({const_cast<char*>(part.data()), size});
    remaining_bytes -= size;
    if (remaining_bytes == 0) break;
  }
  return slice;
}

void RemovePrefix(std::span<std::string_view>& parts, size_t size) {
  for (; !parts.empty() && parts.front().size() <= size; parts = parts.subspan(1)) {
    size -= parts.front().size();
  }
  if (!parts.empty()) parts.front().remove_prefix(size);
}

Task<> WaitForNextIteration(IoThread& thread) {
  const Promise<> promise;
  thread.GetRuntime().executor.Post([promise] { promise.Set(); });
  return promise.GetTask();
}

}  // namespace

SocketStream::SocketStream(IoThread& thread, UniqueFd fd)
    : thread_(thread),
      fd_(std::move(fd)),
      is_tcp_(IsTcpSocket(fd_.get())),
      peer_host_(is_tcp_ ? FindPeerHost(fd_.get()) : ""),
      receive_buffer_(kSliceBytes, '\0') {}

Task<Status> SocketStream::Receive(std::span<char> output, uint32_t* crc) {
  while (!output.empty()) {
    size_t size = 0;
    if (!unconsumed_.empty()) {
      size = unconsumed_.copy(output.data(), output.size());
      unconsumed_.remove_prefix(size);
    } else if (!tls_ && output.size() >= kSliceBytes) {
      CLEAT_CO_ASSIGN_OR_RETURN(size, co_await ReceiveSome(output));
    } else {
      CLEAT_CO_RETURN_IF_ERROR(co_await RefillBuffer());
    }
    if (crc != nullptr) *crc = ComputeCrc32c({output.data(), size}, *crc);
    output = output.subspan(size);
  }
  co_return Status();
}

Task<Status> SocketStream::Send(std::span<std::string_view> parts) {
  if (!tls_) co_return co_await SendUnencrypted(parts);
  while (!parts.empty()) {
    std::string plaintext;
    for (const auto& [data, size] : GetSlice(parts))
      plaintext.append(static_cast<char*>(data), size);
    RemovePrefix(parts, plaintext.size());
    std::string ciphertext;
    std::string_view records = tls_->Encrypt(plaintext, ciphertext);
    CLEAT_CO_RETURN_IF_ERROR(co_await SendUnencrypted({&records, 1}));
    if (!parts.empty()) co_await WaitForNextIteration(thread_);
  }
  co_return Status();
}

Task<Status> SocketStream::SendBytes(std::string bytes) {
  std::string_view part = bytes;
  co_return bytes.empty() ? Status() : co_await Send({&part, 1});
}

Task<Result<SessionCredentials>> SocketStream::StartTls(TlsContext& context) {
  // Otherwise unauthenticated bytes would be taken as sent within the TLS session.
  if (!unconsumed_.empty()) {
    co_return Status(StatusCode::kInvalidArgument, "{} plaintext bytes follow NBD_OPT_STARTTLS",
                     unconsumed_.size());
  }
  UniqueFd duplicate(fcntl(fd_.get(), F_DUPFD_CLOEXEC, 0));
  if (!duplicate) co_return MakeSocketError(errno, "duplicate the socket");
  AsyncSocket socket(dynamic_cast<EventLoop&>(thread_.GetRuntime().executor), std::move(duplicate));
  OwnCredential own;
  CLEAT_CO_ASSIGN_OR_RETURN(EstablishedSocket established,
                            co_await AcceptTls(socket, context, own));
  tls_ = std::move(established.tls);
  co_return SessionCredentials{
      std::move(established.peer), own.credential_id,
      std::min(*established.expiration_time, own.expiration.GetEarliestTime())};
}

Task<> SocketStream::ShutDownTls() {
  if (!tls_) co_return;
  const std::string record = tls_->EncryptCloseNotify();
  std::string_view part = record;
  std::ignore = co_await SendUnencrypted({&part, 1});
}

void SocketStream::StopReceiving() { shutdown(fd_.get(), SHUT_RD); }

void SocketStream::Disconnect() { shutdown(fd_.get(), SHUT_RDWR); }

bool SocketStream::IsClosed() const {
  pollfd entry{.fd = fd_.get()};
  return poll(&entry, 1, 0) > 0;
}

// A close empties the queue too.
bool SocketStream::HasPeerReadAll() const {
  int queued_bytes = 0;
  return is_tcp_ ||
         (ioctl(fd_.get(), SIOCOUTQ, &queued_bytes) == 0 && queued_bytes == 0 && !IsClosed());
}

int64_t SocketStream::GetAcknowledgedBytes() const {
  int unacknowledged_bytes = 0;
  CLEAT_CHECK(ioctl(fd_.get(), SIOCOUTQ, &unacknowledged_bytes) == 0);
  return sent_bytes_ - unacknowledged_bytes;
}

bool SocketStream::IsSilentSince(Instant time) {
  if (!is_tcp_ || last_segment_time_ >= time) return false;
  const Instant now = thread_.GetRuntime().clock.Now();
  tcp_info info{};
  socklen_t size = sizeof(info);
  CLEAT_CHECK(getsockopt(fd_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0);
  last_segment_time_ =
      now - 1ms * std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv) - kMaxKernelTick;
  return last_segment_time_ < time;
}

// Waiting first saves a failing system call, and lets the loop send what was received before.
Task<Result<size_t>> SocketStream::ReceiveSome(std::span<char> output) {
  while (true) {
    const Task<> readiness = has_filled_slice_ ? WaitForNextIteration(thread_)
                                               : thread_.WaitForDescriptor(fd_.get(), POLLIN);
    co_await readiness;
    const ssize_t size = recv(fd_.get(), output.data(), std::min(output.size(), kSliceBytes), 0);
    has_filled_slice_ = std::cmp_equal(size, kSliceBytes);
    if (size > 0) co_return static_cast<size_t>(size);
    if (size == 0) co_return MakeEndOfStreamError();
    is_reset_ |= errno == ECONNRESET;
    if (errno != EAGAIN) co_return MakeSocketError(errno, "receive");
  }
}

Task<Status> SocketStream::RefillBuffer() {
  CLEAT_CO_ASSIGN_OR_RETURN(const size_t size, co_await ReceiveSome(receive_buffer_));
  std::string_view received(receive_buffer_.data(), size);
  if (tls_) {
    CLEAT_CO_ASSIGN_OR_RETURN(received, tls_->Decrypt(received, decrypted_));
  }
  unconsumed_ = received;
  co_return Status();
}

Task<Status> SocketStream::SendUnencrypted(std::span<std::string_view> parts) {
  while (true) {
    auto slice = GetSlice(parts);
    const msghdr message = {.msg_iov = slice.data(), .msg_iovlen = slice.size()};
    if (const ssize_t size = sendmsg(fd_.get(), &message, MSG_NOSIGNAL); size >= 0) {
      RemovePrefix(parts, size);
      sent_bytes_ += size;
      if (parts.empty()) co_return Status();
      co_await WaitForNextIteration(thread_);
    } else if (errno == EAGAIN) {
      co_await thread_.WaitForDescriptor(fd_.get(), POLLOUT);
    } else {
      is_reset_ |= errno == ECONNRESET;
      co_return MakeSocketError(errno, "send");
    }
  }
}

}  // namespace cleat::nbd
