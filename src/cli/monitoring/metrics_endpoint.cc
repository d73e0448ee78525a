#include "cli/monitoring/metrics_endpoint.h"

#include <spdlog/spdlog.h>

#include "base/parse.h"
#include "cli/command.h"
#include "io/run_task.h"
#include "io/tls/credentials.h"

namespace cleat {
namespace {

Task<Result<ProcessSnapshot>> WaitForSnapshot(Clock& clock, Task<ProcessSnapshot> task) {
  if (co_await WaitWithTimeout(clock, task, kCollectionTimeout)) co_return task.TakeResult();
  co_return MakeCollectionTimeoutError();
}

void AddProcessMetrics(const MetricsEndpoint::Identity& identity, MetricSet& set) {
  set.AddGauge("info", "The identity and the release of this process", 1,
               {{"role", identity.role},
                {"name", identity.name},
                {"version", std::string(GetProgramVersion())}});
  if (identity.nbd_tls) {
    const ChainExpiration expiration = identity.nbd_tls->ReadOwnCredential().expiration;
    AddExpirationMetric("nbd_server", expiration.certificate_time, set);
    AddExpirationMetric("nbd_authority", expiration.authority_time, set);
  }
  if (!identity.tls) return;
  if (const auto context = TlsContext::Load(*identity.tls); context.ok()) {
    AddExpirationMetric("authority", (*context)->ReadOwnCredential().expiration.authority_time,
                        set);
  }
  if (const auto certificate = ReadCertificate(identity.tls->certificate); certificate.ok()) {
    set.AddGauge("credential_expiration_timestamp_seconds", "When the credential file expires",
                 certificate->expiration_time.time_since_epoch() / 1s);
  }
}

}  // namespace

Status MakeCollectionTimeoutError() {
  return {StatusCode::kTimeout, "a thread did not answer within {}",
          FormatDuration(kCollectionTimeout)};
}

void AddExpirationMetric(const std::string& kind, std::chrono::sys_seconds time, MetricSet& set) {
  set.AddGauge("certificate_expiration_timestamp_seconds",
               "When the first certificate of this kind expires", time.time_since_epoch() / 1s,
               {{"kind", kind}});
}

Status MetricsEndpoint::Start(const Options& options, IoThread& thread,
                              std::function<Task<ProcessSnapshot>()> collect) {
  return Start(options, [&thread, collect = std::move(collect)] {
    return RunTaskAndWait(thread,
                          [&] { return WaitForSnapshot(thread.GetRuntime().clock, collect()); });
  });
}

Status MetricsEndpoint::Start(const Options& options, MetricsServer::Collector collect) {
  if (options.address == kOff) return {};
  CLEAT_RETURN_IF_ERROR(ValidateAddress(options.address));
  auto server = MetricsServer::Start(options.address, [this, collect = std::move(collect)] {
    Result<ProcessSnapshot> snapshot = collect();
    if (snapshot.ok()) AddProcessMetrics(identity_, snapshot->metrics);
    return snapshot;
  });
  if (server.ok()) {
    server_ = *std::move(server);
    spdlog::info("serving metrics on {}", options.address);
  } else if (options.is_required) {
    return server.status();
  } else {
    spdlog::warn("{}; set metrics.listen", server.status());
  }
  return {};
}

void MetricsEndpoint::StopCollecting() {
  if (server_) server_->StopCollecting();
}

}  // namespace cleat
