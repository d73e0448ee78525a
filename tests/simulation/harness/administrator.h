#pragma once

#include <set>
#include <string>
#include <vector>

#include "rpc/admin_methods.h"
#include "rpc/controller_client.h"

namespace cleat {

// What an operator does with the CLI. Each public method that calls the controller retries
// transient errors until `timeout`.
class Administrator {
 public:
  Administrator(Runtime& runtime, const std::vector<std::string>& controller_addresses)
      : runtime_(runtime), rpc_(runtime), controller_(runtime, rpc_, controller_addresses) {}

  template <typename Request, typename Response>
  Task<Result<Response>> Call(Method<Request, Response> method,
                              std::type_identity_t<Request> request, Duration timeout = 60s) {
    return controller_.Call(method, std::move(request), timeout, /*attempt_timeout=*/500ms);
  }

  ControllerClient& GetControllers() { return controller_; }

  // Sends one request to the chunk's present primary.
  template <typename Request, typename Response>
  Task<Result<Packet<Response>>> CallPrimary(ChunkId chunk, Method<Request, Response> method,
                                             std::type_identity_t<Packet<Request>> request) {
    CLEAT_CO_ASSIGN_OR_RETURN(const Endpoint endpoint, co_await FindPrimary(chunk));
    co_return co_await rpc_.Call(runtime_.network.Connect(endpoint, Role::kChunkserver), method,
                                 std::move(request), /*timeout=*/10s);
  }

  // Waits for three racks first.
  Task<Result<VolumeId>> CreateVolume(std::string name, uint64_t size_bytes,
                                      Duration timeout = 60s);
  Task<Result<proto::VolumeInfo>> GetVolume(std::string name);
  Task<Result<proto::NodeProgress>> SetDraining(std::string node_name, bool is_draining);
  Task<Result<proto::NodeProgress>> RemoveNode(std::string node_name);
  Task<Result<Empty>> ReplaceDisk(std::string node_name);
  void AddJoinedNode(std::string node_name) { joined_node_names_.insert(std::move(node_name)); }
  // `backup` is the only page. `request_token` is not zero. Lists every node that has joined.
  Task<Status> RestoreMetadata(proto::BackupPage backup, uint64_t request_token,
                               Duration timeout = 60s);
  // Completes once the cluster is healthy, with no replica moving, and with `live_node_count`
  // chunkservers up if that is not zero.
  Task<Status> WaitUntilHealthy(Duration timeout, size_t live_node_count = 0);
  // As `cleat volume verify`, for one chunk. Fails with kCorruptData at the first finding.
  Task<Status> VerifyChunk(ChunkId chunk, Duration timeout = 60s);

 private:
  Task<Result<Endpoint>> FindPrimary(ChunkId chunk);

  Runtime& runtime_;
  Instant start_time_ = runtime_.clock.Now();
  Rpc rpc_;
  ControllerClient controller_;
  std::set<std::string> joined_node_names_;
};

}  // namespace cleat
