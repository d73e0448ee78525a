#pragma once

#include <functional>
#include <optional>
#include <string>

#include "io/io_thread.h"
#include "io/tls/tls_context.h"
#include "metrics/metrics_server.h"

namespace cleat {

inline constexpr Duration kCollectionTimeout = 2s;

Status MakeCollectionTimeoutError();
void AddExpirationMetric(const std::string& kind, std::chrono::sys_seconds time, MetricSet& set);

// The HTTP endpoints of one daemon, with the metrics that every daemon has.
class MetricsEndpoint {
 public:
  // The value of `address` that turns the endpoints off.
  static constexpr std::string_view kOff = "off";

  struct Options {
    std::string address;
    // Whether `address` was configured. The default one may be taken by another daemon of the
    // machine, which is no reason not to start.
    bool is_required = false;
  };

  struct Identity {
    std::string role;
    std::string name;
    std::optional<TlsFiles> tls;  // The expiration times of both chains are exported.
    std::shared_ptr<TlsContext> nbd_tls;
  };

  explicit MetricsEndpoint(Identity identity) : identity_(std::move(identity)) {}
  MetricsEndpoint(const MetricsEndpoint&) = delete;

  // `collect` runs on a thread of the endpoint.
  Status Start(const Options& options, MetricsServer::Collector collect);
  // `collect` runs on `thread`, and its Task is destroyed there if it takes too long.
  Status Start(const Options& options, IoThread& thread,
               std::function<Task<ProcessSnapshot>()> collect);
  // `collect` does not run after this. Call it before the daemon begins to stop.
  void StopCollecting();
  // Releases the port.
  void CloseServer() { server_.reset(); }

 private:
  const Identity identity_;
  std::unique_ptr<MetricsServer> server_;
};

}  // namespace cleat
