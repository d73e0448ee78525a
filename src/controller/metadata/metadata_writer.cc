#include "controller/metadata/metadata_writer.h"

#include "controller/metadata/metadata_keys.h"

namespace cleat {
namespace {

constexpr size_t kMaxVersionFieldBytes = 11;

// Makes `action` run on commit, after the actions that `change` already has.
void AddAction(MetadataChange& change, Callback<void(uint64_t, Revision)> action) {
  change.on_committed = [earlier = std::move(change.on_committed), action = std::move(action)](
                            uint64_t version, Revision revision) mutable {
    if (earlier) earlier(version, revision);
    action(version, revision);
  };
}

// `apply` has the signature void(Record, Revision).
template <typename Record, typename Apply>
void AddWrite(MetadataChange& change, std::string key, Revision expected_revision, Record record,
              Apply apply) {
  const auto shared = std::make_shared<Record>(std::move(record));
  change.writes.push_back({std::move(key), expected_revision,
                           shared->ByteSizeLong() + kMaxVersionFieldBytes,
                           [shared](uint64_t version) {
                             shared->set_version(version);
                             return shared->SerializeAsString();
                           }});
  AddAction(change,
            [shared, apply](uint64_t, Revision revision) { apply(std::move(*shared), revision); });
}

template <typename Record>
void AddSingletonWrite(MetadataChange& change, std::string_view key,
                       SingletonState<Record>& singleton, Record record) {
  AddWrite(change, std::string(key), singleton.revision, std::move(record),
           [&singleton](Record committed, Revision revision) {
             singleton.record = std::move(committed);
             singleton.revision = revision;
           });
}

ChunkRecord StampVersion(ChunkRecord record, uint64_t version) {
  record.version = version;
  for (ReplicaRecord& replica : record.replicas) {
    if (replica.id && replica.added_version == 0) replica.added_version = version;
  }
  return record;
}

}  // namespace

void MetadataWriter::WriteChunk(ChunkState& chunk, const ChunkRecord& record, NodeState* deposed) {
  CLEAT_CHECK(!std::exchange(chunk.has_pending_write, true));
  VolumeState& volume = *state_.FindVolume(record.chunk.volume);
  ++volume.pending_chunk_write_count;
  if (deposed != nullptr) ++deposed->pending_takeover_count;
  state_.UpdatePlan(chunk, record);

  MetadataChange change;
  change.writes.push_back(
      {MakeChunkKey(record.chunk), chunk.revision, sizeof(record), [record](uint64_t version) {
         return std::string(ViewBytes(StampVersion(record, version)));
       }});
  change.on_committed = [this, &chunk, &volume, record, deposed](uint64_t version,
                                                                 Revision revision) {
    chunk.has_pending_write = false;
    --volume.pending_chunk_write_count;
    if (deposed != nullptr) --deposed->pending_takeover_count;
    state_.ApplyChunk(StampVersion(record, version), revision);
  };
  queue_.Submit(std::move(change));
}

Task<> MetadataWriter::WriteNode(proto::NodeRecord record) {
  const NodeId id{record.node_id()};
  CLEAT_CHECK(pending_nodes_.insert(id).second);
  const NodeState* node = state_.FindNode(id);
  MetadataChange change;
  AddWrite(change, MakeNodeKey(id), node == nullptr ? 0 : node->revision, std::move(record),
           [this, id](proto::NodeRecord committed, Revision revision) {
             pending_nodes_.erase(id);
             state_.ApplyNode(std::move(committed), revision).is_being_replaced = false;
           });
  return Submit(std::move(change));
}

Task<> MetadataWriter::WriteVolume(proto::VolumeRecord record, bool is_barrier) {
  MetadataChange change{.is_barrier = is_barrier};
  AddVolumeWrite(change, std::move(record));
  return Submit(std::move(change));
}

Task<> MetadataWriter::WriteCluster(proto::ClusterRecord record) {
  MetadataChange change;
  AddClusterWrite(change, std::move(record));
  return Submit(std::move(change));
}

Task<> MetadataWriter::CreateVolumes(proto::ClusterRecord cluster,
                                     const std::vector<proto::VolumeRecord>& volumes) {
  MetadataChange change;
  AddClusterWrite(change, std::move(cluster));
  for (const proto::VolumeRecord& volume : volumes) AddVolumeWrite(change, volume);
  return Submit(std::move(change));
}

Task<> MetadataWriter::DeleteVolume(proto::ClusterRecord cluster, VolumeId volume) {
  const VolumeState& deleted = *state_.FindVolume(volume);
  CLEAT_CHECK(deleted.is_being_deleted && !deleted.has_pending_write &&
              deleted.pending_chunk_write_count == 0);
  MetadataChange change{.deletions = MakeVolumeKeyRanges(volume)};
  // The cluster record also keeps the highest version, which the deleted records may have had.
  AddClusterWrite(change, std::move(cluster));
  AddAction(change,
            [this, volume](uint64_t version, Revision) { state_.EraseVolume(volume, version); });
  return Submit(std::move(change));
}

Task<> MetadataWriter::WriteRevocations(proto::RevocationRecord record) {
  MetadataChange change;
  AddSingletonWrite(change, kRevocationKey, state_.revocations, std::move(record));
  AddAction(change, [this](uint64_t version, Revision) { state_.AdvanceAllAssignments(version); });
  return Submit(std::move(change));
}

void MetadataWriter::AddVolumeWrite(MetadataChange& change, proto::VolumeRecord record) {
  const VolumeId id{record.volume_id()};
  VolumeState* volume = state_.FindVolume(id);
  if (volume != nullptr) CLEAT_CHECK(!std::exchange(volume->has_pending_write, true));
  AddWrite(change, MakeVolumeKey(id), volume == nullptr ? 0 : volume->revision, std::move(record),
           [this](proto::VolumeRecord committed, Revision revision) {
             state_.ApplyVolume(std::move(committed), revision).has_pending_write = false;
           });
}

void MetadataWriter::AddClusterWrite(MetadataChange& change, proto::ClusterRecord record) {
  AddSingletonWrite(change, kClusterKey, state_.cluster, std::move(record));
}

Task<> MetadataWriter::Submit(MetadataChange change) {
  const Promise<> committed;
  AddAction(change, [committed](uint64_t, Revision) { committed.Set(); });
  queue_.Submit(std::move(change));
  return committed.GetTask();
}

}  // namespace cleat
