#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/callback.h"
#include "base/status.h"
#include "io/executor.h"
#include "io/io_thread.h"
#include "io/tls/certificate_expiration.h"

namespace cleat {

// Paths with this prefix are gRPC methods.
inline constexpr std::string_view kGrpcPathPrefix = "/etcdserverpb.";

// The certificates of one TLS connection.
struct HttpCertificates {
  ChainExpiration server_expiration;
  std::chrono::sys_seconds client_expiration_time;
};

enum class ConnectionReuse : uint8_t { kAllowed, kForbidden };

struct HttpProgress {
  std::string body;  // The bytes received since the previous HttpProgress.
  // Set once the exchange has ended: success if a whole response arrived, whatever its status code.
  std::optional<Status> result;
  bool was_sent = false;  // If false at the end, the server received no part of the request.
  std::optional<HttpCertificates> certificates;  // Set once `was_sent` is, unless it is plaintext.
};

// One request and its response. Destroying it cancels the exchange.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;
  virtual HttpProgress TakeProgress() = 0;
};

// HTTP/1.1 POST through libcurl, on a thread of its own. Connections are persistent, and each
// carries one exchange at a time, so no request waits behind another. A request is sent at most
// once. No exchange waits for the lookup of another's host name, and no connection is used after
// one of its certificates has expired. Use it from the executor's thread only.
//
// A gRPC call uses HTTP/2 on a new connection. If it fails, its body has the gateway's JSON error.
class HttpClient {
 public:
  // `on_progress` runs on `executor` after any exchange has made progress.
  static Result<std::unique_ptr<HttpClient>> Start(Executor& executor, std::optional<TlsFiles> tls,
                                                   Callback<> on_progress);
  virtual ~HttpClient() = default;

  // `address` is HOST:PORT. The exchange must not outlive the client.
  virtual std::unique_ptr<HttpExchange> Post(const std::string& address, std::string_view path,
                                             std::string body, ConnectionReuse reuse) = 0;
};

}  // namespace cleat
