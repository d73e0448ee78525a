#pragma once

#include <poll.h>
#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>

#include "io/io_thread.h"
#include "io/tls/tls_context.h"
#include "io/tls/tls_stream.h"
#include "io/unique_fd.h"
#include "nbd/client_identity.h"

namespace cleat::nbd {

// A TCP peer that is reachable is never silent for much longer.
inline constexpr Duration kKeepaliveInterval = 1s;

// The certificates that a TLS session rests on.
struct SessionCredentials {
  PeerIdentity client;
  uint64_t server_credential_id = 0;
  std::chrono::sys_seconds expiration_time;  // The earliest of both chains.
};

// A byte stream on a non-blocking socket, optionally with TLS. One receive and one send may be in
// progress at a time. A large transfer lets the event loop run between slices. Loop thread only.
class SocketStream {
 public:
  SocketStream(IoThread& thread, UniqueFd fd);

  // Fills `output`. Continues `*crc` over the bytes, unless it is null.
  Task<Status> Receive(std::span<char> output, uint32_t* crc = nullptr);
  // `parts` must stay valid until the Task completes.
  Task<Status> Send(std::span<std::string_view> parts);
  Task<Status> SendBytes(std::string bytes);

  // Runs the server side of a TLS handshake.
  Task<Result<SessionCredentials>> StartTls(TlsContext& context);
  // Ends the TLS session, if there is one. The peer may already have left.
  Task<> ShutDownTls();
  // Receive fails once it has consumed what has already arrived.
  void StopReceiving();
  // Ends both directions, so the peer cannot go on sending.
  void Disconnect();

  // For poll(2). It has an event if the peer has closed its side or reset the connection, even if
  // input is still unread. Over TCP this shows only once all of the peer's data has arrived.
  pollfd MakeHangupQuery() const { return {.fd = fd_.get(), .events = POLLRDHUP}; }
  // Whether the connection is closed in both directions, as after a reset.
  bool IsClosed() const;

  // Whether the peer is known to have read all that was sent, or to have closed with some of it
  // unread. Over TCP, whatever was sent counts as read.
  bool HasPeerReadAll() const;
  bool HasPeerDiscardedData() const { return !is_tcp_ && is_reset_; }

  bool IsTcp() const { return is_tcp_; }
  // The peer's IP address. Empty for a Unix socket.
  const std::string& GetPeerHost() const { return peer_host_; }
  Task<ClientIdentity> IdentifyPeer(Duration timeout) {
    return IdentifyClient(thread_.GetRuntime().clock, fd_.get(), peer_host_, timeout);
  }
  int64_t GetSentBytes() const { return sent_bytes_; }
  // How many of those the peer's TCP has acknowledged. A closed socket acknowledges none. TCP only.
  int64_t GetAcknowledgedBytes() const;
  // Whether no TCP segment has arrived since `time`, not even the answer to a keepalive.
  bool IsSilentSince(Instant time);

 private:
  // Returns a count of at least 1.
  Task<Result<size_t>> ReceiveSome(std::span<char> output);
  Task<Status> RefillBuffer();
  Task<Status> SendUnencrypted(std::span<std::string_view> parts);

  IoThread& thread_;
  UniqueFd fd_;
  const bool is_tcp_;
  const std::string peer_host_;
  int64_t sent_bytes_ = 0;
  bool is_reset_ = false;
  bool has_filled_slice_ = false;  // In the last receive, so more input has probably arrived.
  Instant last_segment_time_;      // A lower bound.
  std::unique_ptr<TlsStream> tls_;
  std::string receive_buffer_;
  std::string decrypted_;
  std::string_view unconsumed_;  // Within one of the two strings above.
};

}  // namespace cleat::nbd
