#pragma once

#include <memory>
#include <optional>

#include "controller/controller_options.h"
#include "controller/metadata/metadata_store.h"
#include "io/runtime.h"
#include "rpc/admin.pb.h"

namespace cleat {

// A snapshot of one controller.
struct ControllerMetrics {
  proto::ControllerState state;
  // Only on the leader.
  std::optional<proto::ClusterStatus> status;
  proto::NodeList nodes;
};

// One controller process: a standby that follows the metadata, or the leader. It serves on
// `runtime`'s network and retries the metadata store for as long as it exists. Create, call and
// destroy it on the runtime's thread. Destroying it is equivalent to a process crash.
class Controller {
 public:
  // Fails with kInvalidArgument if an option is out of range. `runtime` and `store` must outlive
  // the controller.
  static Result<std::unique_ptr<Controller>> Create(Runtime& runtime, MetadataStore& store,
                                                    ControllerOptions options,
                                                    const SummaryStorage& storage = {});
  virtual ~Controller() = default;

  virtual bool IsLeader() const = 0;
  virtual ControllerMetrics CollectMetrics() const = 0;
  // Gives up leadership, so that a standby takes over at once, and never campaigns again.
  // Completes within a few seconds. The Task must not outlive the controller.
  virtual Task<> Resign() = 0;
};

}  // namespace cleat
