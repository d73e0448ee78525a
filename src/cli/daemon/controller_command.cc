#include <spdlog/spdlog.h>

#include <array>

#include "cli/daemon/daemon_config.h"
#include "cli/daemon/daemon_process.h"
#include "cli/daemon/summary_file.h"
#include "cli/log_sink.h"
#include "cli/monitoring/daemon_metrics.h"
#include "controller/controller.h"
#include "io/run_task.h"

namespace cleat {
namespace {

Status RunController(const GlobalOptions& global) {
  DaemonProcess process;
  StartLogThread();
  CLEAT_ASSIGN_OR_RETURN(ControllerConfig config, LoadControllerConfig(global.config));
  config.options.get_wall_time = [] { return std::chrono::system_clock::now(); };
  CLEAT_RETURN_IF_ERROR(CheckOwnCredential(config.io, Role::kController, config.options.name));
  const SummaryStorage summary_storage = OpenSummaryFile(config);
  CLEAT_ASSIGN_OR_RETURN(const auto thread, IoThread::Start("controller", config.io));
  const std::array threads = {thread.get()};
  CLEAT_ASSIGN_OR_RETURN(const auto listener, Listener::Start(config.listen_address, threads));
  spdlog::info("controller {} is listening on {}", config.options.name, config.listen_address);

  Runtime& runtime = thread->GetRuntime();
  std::unique_ptr<MetadataStore> store;
  std::unique_ptr<Controller> controller;
  Status status = CallAndWait(*thread, [&]() -> Status {
    CLEAT_ASSIGN_OR_RETURN(store, CreateEtcdStore(runtime, config.etcd));
    CLEAT_ASSIGN_OR_RETURN(controller,
                           Controller::Create(runtime, *store, config.options, summary_storage));
    return {};
  });
  MetricsEndpoint metrics({"controller", config.options.name, config.io.tls});
  if (status.ok()) {
    status = metrics.Start(config.metrics, *thread, [&] {
      return MakeCompletedTask(DescribeController(controller->CollectMetrics()));
    });
  }
  if (status.ok()) {
    process.ReportReady();
    status = process.WaitForTermination();
    metrics.StopCollecting();
    RunTaskAndWait(*thread, [&] { return controller->Resign(); });
  }
  thread->RunAndWait([&] {
    controller.reset();
    store.reset();
  });
  return status;
}

void DefineController(Command cleat) {
  cleat.AddSubcommand("controller", "Run a controller in the foreground").SetAction(RunController);
}

const CommandRegistration kControllerRegistration(DefineController);

}  // namespace
}  // namespace cleat
