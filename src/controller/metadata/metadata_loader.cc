#include "controller/metadata/metadata_loader.h"

#include <absl/strings/escaping.h>

#include "controller/metadata/metadata_keys.h"
#include "rpc/cluster_summary.pb.h"

namespace cleat {
namespace {

constexpr size_t kSliceEntryCount = 10'000;

Status MakeMalformedError() { return {StatusCode::kCorruptData, "the value is malformed"}; }

template <typename Record>
Result<uint64_t> LoadSingleton(const StoredValue& stored, SingletonState<Record>& singleton) {
  if (!singleton.record.ParseFromString(stored.value)) return MakeMalformedError();
  singleton.revision = stored.mod_revision;
  return singleton.record.version();
}

Result<uint64_t> LoadCluster(const StoredValue& stored, ClusterState& state) {
  CLEAT_ASSIGN_OR_RETURN(const uint64_t version, LoadSingleton(stored, state.cluster));
  if (const uint32_t format = state.cluster.record.format_version();
      format == 0 || format > kMetadataFormatVersion) {
    return Status(StatusCode::kUnsupportedVersion,
                  "the metadata has format version {}, not 1 to {}", format,
                  kMetadataFormatVersion);
  }
  state.forced_recovery_version = state.cluster.record.forced_recovery_version();
  state.restore_versions.insert(state.cluster.record.restore_version());
  return version;
}

Result<uint64_t> LoadNode(std::string_view key, const StoredValue& stored, ClusterState& state) {
  proto::NodeRecord record;
  if (!record.ParseFromString(stored.value) || record.node_id() == 0 ||
      key != MakeNodeKey({record.node_id()})) {
    return MakeMalformedError();
  }
  return state.ApplyNode(std::move(record), stored.mod_revision).record.version();
}

Result<uint64_t> LoadSummaryPart(const StoredValue& stored, ClusterState& state) {
  proto::SummaryPart part;
  if (!part.ParseFromString(stored.value)) return MakeMalformedError();
  state.recovery_summaries += part.contents();
  return uint64_t{0};
}

Result<uint64_t> LoadVolume(std::string_view key, const StoredValue& stored, ClusterState& state) {
  proto::VolumeRecord record;
  if (!record.ParseFromString(stored.value) || key != MakeVolumeKey({record.volume_id()}) ||
      record.size_bytes() > kMaxVolumeBytes || state.FindVolumeByName(record.name()) != nullptr) {
    return MakeMalformedError();
  }
  return state.ApplyVolume(std::move(record), stored.mod_revision).record.version();
}

Result<uint64_t> LoadChunk(std::string_view key, const StoredValue& stored, ClusterState& state) {
  CLEAT_ASSIGN_OR_RETURN(const std::vector<ChunkRecord> records, DecodeChunkRecords(stored.value));
  if (records.size() != 1 || key != MakeChunkKey(records[0].chunk)) return MakeMalformedError();
  const ChunkRecord& record = records[0];
  // A delayed duplicate of a creation can commit after its volume was deleted.
  if (state.FindChunk(record.chunk) == nullptr) return record.version;
  for (const ReplicaRecord& replica : record.replicas) {
    if (replica.node && state.FindNode(replica.node) == nullptr) {
      return Status(StatusCode::kCorruptData, "node {:016x} has no record", replica.node.value);
    }
  }
  state.ApplyChunk(record, stored.mod_revision);
  return record.version;
}

Result<uint64_t> LoadEntry(std::string_view key, const StoredValue& stored, ClusterState& state) {
  if (key == kLeaderKey) return uint64_t{0};
  if (key == kClusterKey) return LoadCluster(stored, state);
  if (state.cluster.revision == 0) {
    return Status(StatusCode::kCorruptData, "the cluster record is missing");
  }
  if (state.cluster.record.is_partly_restored()) return uint64_t{0};
  if (key == kRevocationKey) return LoadSingleton(stored, state.revocations);
  if (key.starts_with(kNodeKeyPrefix)) return LoadNode(key, stored, state);
  if (key.starts_with(kSummaryKeyPrefix)) return LoadSummaryPart(stored, state);
  if (key.starts_with(kVolumeKeyPrefix)) return LoadVolume(key, stored, state);
  if (key.starts_with(kChunkKeyPrefix)) return LoadChunk(key, stored, state);
  return Status(StatusCode::kCorruptData, "unknown key");
}

}  // namespace

Task<Result<uint64_t>> LoadMetadata(Clock& clock, MetadataSnapshot snapshot, ClusterState& state) {
  uint64_t highest_version = 0;
  size_t entry_count = 0;
  for (auto entry = snapshot.begin(); entry != snapshot.end(); entry = snapshot.erase(entry)) {
    const Result<uint64_t> version = LoadEntry(entry->first, entry->second, state);
    if (!version.ok()) {
      co_return version.status().WithContext(
          fmt::format("metadata key \"{}\"", absl::CHexEscape(entry->first)));
    }
    highest_version = std::max(highest_version, *version);
    if (++entry_count % kSliceEntryCount == 0) co_await Sleep(clock, 1us);
  }
  co_return highest_version;
}

}  // namespace cleat
