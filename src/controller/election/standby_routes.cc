#include "controller/election/standby_routes.h"

#include <absl/container/flat_hash_map.h>

#include "controller/metadata/metadata_keys.h"
#include "rpc/access.h"
#include "rpc/chunk_record.h"
#include "rpc/metadata.pb.h"
#include "rpc/volume_limits.h"

namespace cleat {
namespace {

bool ParseCachedValue(const MetadataCache& cache, std::string_view key,
                      google::protobuf::MessageLite& record) {
  const StoredValue* stored = cache.FindValue(key);
  return stored != nullptr && record.ParseFromString(stored->value);
}

}  // namespace

std::optional<proto::VolumeRoutes> FindCachedRoutes(const MetadataCache& cache,
                                                    const proto::GetRoutesRequest& request,
                                                    const PeerIdentity& peer) {
  const VolumeId id{request.volume_id()};
  proto::VolumeRecord volume;
  if (std::cmp_greater(request.known_epochs_size(), kMaxVolumeBytes / kChunkBytes) ||
      !CheckVolumeAccess(peer, id).ok() || !ParseCachedValue(cache, MakeVolumeKey(id), volume)) {
    return std::nullopt;
  }
  // Without a leader that nodes reach, the primary may lack its lease, and no relay would help.
  proto::ClusterRecord cluster;
  const bool has_leader = ParseCachedValue(cache, kClusterKey, cluster) &&
                          cache.FindValue(kLeaderKey) != nullptr &&
                          !cluster.leader_address().empty() && !cluster.needs_restore();
  if (!CheckSameCluster(peer.cluster_id, cluster.cluster_id()).ok()) return std::nullopt;
  proto::VolumeRoutes routes;
  absl::flat_hash_map<NodeId, std::optional<int>> server_indexes;
  const auto add_server = [&](NodeId node_id) {
    const auto [entry, is_new] = server_indexes.try_emplace(node_id);
    if (proto::NodeRecord node; is_new && ParseCachedValue(cache, MakeNodeKey(node_id), node)) {
      entry->second = routes.servers_size();
      proto::ServerRoute& server = *routes.add_servers();
      server.set_address(node.address());
      server.set_shard_count(node.shard_count());
    }
    return entry->second;
  };
  for (const proto::ChunkEpoch& known : request.known_epochs()) {
    const StoredValue* stored = cache.FindValue(MakeChunkKey({id, known.index()}));
    const auto records = DecodeChunkRecords(stored == nullptr ? std::string_view() : stored->value);
    if (!records.ok() || records->empty()) continue;
    const ChunkRecord& chunk = records->front();
    if (chunk.epoch < known.epoch() + (has_leader ? 0 : 1) || chunk.primary_index == kNoIndex)
      continue;
    const std::optional<int> primary_index = add_server(chunk.replicas[chunk.primary_index].node);
    if (!primary_index) continue;
    proto::ChunkRoute& route = *routes.add_chunks();
    route.set_index(known.index());
    route.set_epoch(chunk.epoch);
    route.set_server_index(*primary_index);
    for (uint8_t index = 0; index < kReplicaCount; ++index) {
      if (index == chunk.primary_index) continue;
      if (const auto relay_index = add_server(chunk.replicas[index].node))
        route.add_relay_indexes(*relay_index);
    }
  }
  if (routes.chunks().empty()) return std::nullopt;
  routes.set_is_leader_unreachable(has_leader);
  routes.set_cluster_id(request.cluster_id());
  routes.set_volume_id(id.value);
  routes.set_size_bytes(volume.size_bytes());
  EncodeLimits(DecodeLimits(volume), routes);
  return routes;
}

}  // namespace cleat
