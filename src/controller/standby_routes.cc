#include "controller/standby_routes.h"

#include "controller/metadata_keys.h"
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

std::optional<proto::VolumeRoutes> FindLaterRoutes(const MetadataCache& cache,
                                                   const proto::GetRoutesRequest& request,
                                                   const PeerIdentity& peer) {
  const VolumeId id{request.volume_id()};
  proto::VolumeRecord volume;
  if (std::cmp_greater(request.known_epochs_size(), kMaxVolumeBytes / kChunkBytes) ||
      !CheckVolumeAccess(peer, id).ok() || !ParseCachedValue(cache, MakeVolumeKey(id), volume)) {
    return std::nullopt;
  }
  proto::VolumeRoutes routes;
  for (const proto::ChunkEpoch& known : request.known_epochs()) {
    const StoredValue* stored = cache.FindValue(MakeChunkKey({id, known.index()}));
    const auto records = DecodeChunkRecords(stored == nullptr ? std::string_view() : stored->value);
    if (!records.ok() || records->empty()) continue;
    const ChunkRecord& chunk = records->front();
    proto::NodeRecord primary;
    if (chunk.epoch <= known.epoch() || chunk.primary_index == kNoIndex ||
        !ParseCachedValue(cache, MakeNodeKey(chunk.replicas[chunk.primary_index].node), primary)) {
      continue;
    }
    proto::ChunkRoute& route = *routes.add_chunks();
    route.set_index(known.index());
    route.set_epoch(chunk.epoch);
    route.set_server_index(routes.servers_size());
    proto::ServerRoute& server = *routes.add_servers();
    server.set_address(primary.address());
    server.set_shard_count(primary.shard_count());
  }
  if (routes.chunks().empty()) return std::nullopt;
  routes.set_cluster_id(request.cluster_id());
  routes.set_volume_id(id.value);
  routes.set_size_bytes(volume.size_bytes());
  EncodeLimits(DecodeLimits(volume), routes);
  return routes;
}

}  // namespace cleat
