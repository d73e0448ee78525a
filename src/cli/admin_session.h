#pragma once

#include <memory>
#include <optional>

#include "cli/command.h"
#include "client/client_config.h"
#include "io/run_task.h"
#include "rpc/controller_client.h"
#include "rpc/revocation_exchange.h"

namespace cleat {

// A command's connection to a cluster. Its methods block, and are for the main thread.
class AdminSession {
 public:
  // Longer than a controller failover.
  static constexpr Duration kDefaultTimeout = 15s;

  // State of the I/O thread.
  struct Context {
    Context(Runtime& thread_runtime, const ClientConfig& config)
        : runtime(thread_runtime),
          controller_addresses(config.controllers),
          rpc(runtime),
          controllers(runtime, rpc, controller_addresses),
          revocations(runtime.clock, rpc, controllers.GetChannels(), config.cluster_id) {
      controllers.SetControllerCheck([this](size_t index, Duration timeout) {
        return revocations.CheckController(index, timeout);
      });
    }

    Runtime& runtime;
    const std::vector<std::string> controller_addresses;
    Rpc rpc;
    ControllerClient controllers;
    RevocationPoller revocations;
  };

  static Result<std::unique_ptr<AdminSession>> Open(const std::filesystem::path& config_path);
  ~AdminSession();

  // See ClusterSelector.
  void AllowOtherCluster();
  ClusterSelector CopyClusterSelector();

  // `start` has the signature Task<T>(Context&), and runs on the I/O thread.
  template <typename Start>
  auto Run(Start start) {
    return RunTaskAndWait(*thread_, [&] { return start(*context_); });
  }

  // Calls the controller leader, retrying until `timeout`.
  template <typename Request, typename Response>
  Result<Response> Call(Method<Request, Response> method,
                        const std::type_identity_t<Request>& request,
                        Duration timeout = kDefaultTimeout, Duration attempt_timeout = 2s) {
    return Run([&](Context& context) {
      return context.controllers.Call(method, request, timeout, attempt_timeout);
    });
  }

 private:
  std::unique_ptr<IoThread> thread_;
  std::optional<Context> context_;
};

// Opens a session for one call.
template <typename Request, typename Response>
Result<Response> CallController(const GlobalOptions& global, Method<Request, Response> method,
                                const std::type_identity_t<Request>& request) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  return session->Call(method, request);
}

// Returns a random, nonzero value that lets the controller recognize a repeated request.
uint64_t GenerateRequestToken();

}  // namespace cleat
