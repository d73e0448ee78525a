#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "metrics/metric_set.h"

namespace cleat {

struct ProcessSnapshot {
  MetricSet metrics;
  Status readiness;  // Why the process cannot do its job now.
};

// Serves /metrics, /healthz and /readyz over HTTP, on threads of its own.
class MetricsServer {
 public:
  // Fails if the process's threads do not answer. One call runs at a time.
  using Collector = std::function<Result<ProcessSnapshot>()>;

  // `address` has passed ValidateAddress.
  static Result<std::unique_ptr<MetricsServer>> Start(const std::string& address,
                                                      Collector collect);
  // Waits for the open connections.
  virtual ~MetricsServer() = default;

  // Waits for a running call of the collector. Later requests get status 503.
  virtual void StopCollecting() = 0;
};

}  // namespace cleat
