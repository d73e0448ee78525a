#pragma once

#include <poll.h>
#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>

#include "io/io_thread.h"
#include "io/tls_context.h"
#include "io/tls_stream.h"
#include "io/unique_fd.h"

namespace cleat::nbd {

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
  // Whether the TCP peer may have closed its socket, with the FIN behind data that is still unread:
  // since the last WaitForAcknowledgment, input has stalled or SuspectHangup was called.
  bool MayHaveHiddenHangup() const;
  void SuspectHangup() { is_hangup_suspected_ = is_tcp_; }
  // Completes once the peer's TCP has acknowledged all that was sent, and fails if it resets the
  // connection instead, as it does for a closed socket. TCP only.
  Task<Status> WaitForAcknowledgment();

 private:
  // Whether received data has been waiting for this process to read it.
  bool IsInputStalled() const;
  // Returns a count of at least 1.
  Task<Result<size_t>> ReceiveSome(std::span<char> output);
  Task<Status> RefillBuffer();
  Task<Status> SendUnencrypted(std::span<std::string_view> parts);

  IoThread& thread_;
  UniqueFd fd_;
  const bool is_tcp_;
  bool is_hangup_suspected_ = false;
  Instant last_read_at_;
  std::unique_ptr<TlsStream> tls_;
  std::string receive_buffer_;
  std::string decrypted_;
  std::string_view unconsumed_;  // Within one of the two strings above.
};

}  // namespace cleat::nbd
