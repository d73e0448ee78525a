#include "simulation/harness/administrator.h"

#include <fmt/ranges.h>

#include "controller/metadata/metadata_keys.h"
#include "rpc/chunk_record.h"
#include "rpc/client_messages.h"
#include "rpc/metadata.pb.h"
#include "rpc/routing_methods.h"

namespace cleat {
namespace {

constexpr uint64_t kUnixTimeSeconds = 1'800'000'000;
constexpr Duration kPollInterval = 100ms;

}  // namespace

Task<Result<VolumeId>> Administrator::CreateVolume(std::string name, uint64_t size_bytes,
                                                   Duration timeout) {
  proto::CreateVolumeRequest request;
  request.set_name(name);
  request.set_size_bytes(size_bytes);
  request.set_request_token(runtime_.random() | 1);
  const Instant deadline = runtime_.clock.Now() + timeout;
  while (true) {
    const auto volume = co_await Call(kCreateVolume, request, timeout);
    if (volume.ok()) co_return VolumeId{volume->volume_id()};
    if (volume.status().code() != StatusCode::kConflict || runtime_.clock.Now() >= deadline) {
      co_return volume.status();
    }
    co_await Sleep(runtime_.clock, kPollInterval);
  }
}

Task<Result<proto::VolumeInfo>> Administrator::GetVolume(std::string name) {
  proto::GetVolumeRequest request;
  request.set_name(std::move(name));
  return Call(kGetVolume, request);
}

Task<Result<proto::NodeProgress>> Administrator::SetDraining(std::string node_name,
                                                             bool is_draining) {
  proto::DrainNodeRequest request;
  request.set_name(std::move(node_name));
  request.set_cancel(!is_draining);
  return Call(kDrainNode, request);
}

Task<Result<proto::NodeProgress>> Administrator::RemoveNode(std::string node_name) {
  proto::RemoveNodeRequest request;
  request.set_name(std::move(node_name));
  request.set_request_token(runtime_.random() | 1);
  return Call(kRemoveNode, request);
}

Task<Result<Empty>> Administrator::ReplaceDisk(std::string node_name) {
  proto::ReplaceDiskRequest request;
  request.set_name(std::move(node_name));
  request.set_request_token(runtime_.random() | 1);
  return Call(kReplaceDisk, request);
}

Task<Status> Administrator::RestoreMetadata(proto::BackupPage backup, uint64_t request_token,
                                            Duration timeout) {
  proto::RestoreRequest request;
  request.set_request_token(request_token);
  request.set_is_last_page(true);
  request.set_overwrite(true);
  request.set_unix_time_seconds(kUnixTimeSeconds + (runtime_.clock.Now() - start_time_) / 1s);
  *request.mutable_entries() = backup.entries();
  for (const proto::MetadataEntry& entry : backup.entries()) {
    proto::NodeRecord node;
    if (entry.key().starts_with(kNodeKeyPrefix) && node.ParseFromString(entry.value()) &&
        ComputeNodeId(node.name()).value == node.node_id()) {
      AddJoinedNode(node.name());
    }
  }
  request.mutable_node_names()->Add(joined_node_names_.begin(), joined_node_names_.end());
  co_return (co_await Call(kRestoreMetadata, std::move(request), timeout)).status();
}

Task<Status> Administrator::WaitUntilHealthy(Duration timeout, size_t live_node_count) {
  const Instant deadline = runtime_.clock.Now() + timeout;
  while (true) {
    CLEAT_CO_ASSIGN_OR_RETURN(const proto::ClusterStatus status,
                              co_await Call(kGetClusterStatus, {}, timeout));
    if (status.healthy() && status.moving_chunk_count() == 0 &&
        status.live_node_count() >= live_node_count) {
      co_return Status();
    }
    if (runtime_.clock.Now() >= deadline) {
      co_return Status(StatusCode::kTimeout, "not healthy after {} s, {} nodes up: {} | {} | {}",
                       timeout / 1s, status.live_node_count(), fmt::join(status.reasons(), "; "),
                       fmt::join(status.warnings(), "; "), fmt::join(status.operations(), "; "));
    }
    co_await Sleep(runtime_.clock, kPollInterval);
  }
}

Task<Status> Administrator::VerifyChunk(ChunkId chunk, Duration timeout) {
  const Instant deadline = runtime_.clock.Now() + timeout;
  for (uint64_t offset = 0; offset < kChunkBytes;) {
    const auto response = co_await CallPrimary(chunk, kVerify, {{chunk, offset}});
    if (response.ok()) {
      offset = response->body.next_offset;
    } else if (response.status().code() == StatusCode::kCorruptData ||
               runtime_.clock.Now() >= deadline) {
      co_return response.status();
    } else {
      co_await Sleep(runtime_.clock, kPollInterval);
    }
  }
  co_return Status();
}

Task<Result<Endpoint>> Administrator::FindPrimary(ChunkId chunk) {
  proto::GetRoutesRequest request;
  request.set_volume_id(chunk.volume.value);
  request.add_chunk_indexes(chunk.index);
  CLEAT_CO_ASSIGN_OR_RETURN(const proto::VolumeRoutes routes, co_await Call(kGetRoutes, request));
  if (!routes.chunks(0).has_server_index()) {
    co_return Status(StatusCode::kUnavailable, "chunk {} has no primary", chunk);
  }
  const auto& server = routes.servers(static_cast<int>(routes.chunks(0).server_index()));
  co_return Endpoint{server.address(),
                     GetShardThreadIndex(GetShardIndex(chunk, server.shard_count()))};
}

}  // namespace cleat
