#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/synchronization.h"
#include "base/tuning.h"
#include "io/loop/fd_watcher.h"
#include "io/network.h"
#include "scheduling/send_window.h"

namespace cleat {

struct SocketAddress {
  sockaddr_storage storage = {};
  socklen_t length = sizeof(storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

enum class NameLookup : uint8_t {
  kNumericOnly,  // Never blocks. A host name gives kNotFound.
  kBlocking,
};

// Resolves HOST:PORT or [IPV6]:PORT to at least one address. Malformed text gives kInvalidArgument.
Result<std::vector<SocketAddress>> ResolveAddress(const std::string& address, NameLookup lookup);
std::string FormatAddress(const SocketAddress& address);

// Returns a non-blocking socket with the options of every Cleat connection. Accepted sockets
// inherit them from the listening one.
Result<UniqueFd> CreateTcpSocket(const SocketAddress& address,
                                 Duration send_timeout = kSendTimeout);
// Sets TCP_USER_TIMEOUT. After an error, the previous value stays.
void SetSendTimeout(int fd, Duration timeout);
// Returns zeros on an error.
TransferCounters ReadTransferCounters(int fd);
// Updates `window`, and makes it the size of the send buffer.
void ApplySendWindow(int fd, SendWindow& window, Instant now);

// As Status::FromErrno, with the code kUnavailable: the peer or the network may recover.
Status MakeSocketError(int error_number, std::string_view operation);
Status MakeEndOfStreamError();

// A non-blocking socket with awaitable operations, for connection set-up. Its tasks must not
// outlive it. Loop thread only.
class AsyncSocket {
 public:
  AsyncSocket(EventLoop& loop, UniqueFd fd);

  int GetFd() const { return fd_.get(); }
  // Ends the use of this object.
  UniqueFd ReleaseFd();

  // Completes at the next change of readiness. Await it after EAGAIN.
  Task<> WaitForEvent() { return changed_.Wait(); }
  Task<Status> Connect(SocketAddress address);
  Task<Status> SendAll(std::string bytes);
  Task<Result<std::string>> ReceiveExactly(size_t size);

 private:
  UniqueFd fd_;
  Condition changed_;
  std::optional<FdWatcher> watcher_;
};

}  // namespace cleat
