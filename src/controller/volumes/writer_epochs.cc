#include "controller/volumes/writer_epochs.h"

#include "controller/placement/chunk_rules.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr Duration kWriterEpochTimeout = 1s;

// Any other increment, also by a controller of an earlier release, invalidates the range.
bool HasCheckedEpochs(const proto::VolumeRecord& volume) {
  return volume.checked_epochs().last_epoch() == volume.writer_epoch();
}

}  // namespace

void AddCheckedWriterEpochs(proto::VolumeRecord& volume, WriterEpoch epoch) {
  if (!HasCheckedEpochs(volume)) {
    volume.clear_checked_epochs();
    volume.mutable_checked_epochs()->set_base_epoch(volume.writer_epoch());
  }
  volume.mutable_checked_epochs()->set_last_epoch(epoch);
  volume.set_writer_epoch(epoch);
}

Task<Result<WriterEpoch>> QueryWriterEpoch(LeaderContext& context, ChunkId id) {
  const ChunkState* chunk = context.state.FindChunk(id);
  const Status unavailable(StatusCode::kUnavailable,
                           "chunk {} has not told its writer epoch; see `cleat status`", id.index);
  if (chunk == nullptr || !chunk->IsStored()) co_return unavailable;
  // A primary that no call reaches then hands over.
  if (NodeState* primary = chunk->GetPrimary()) primary->session.has_stalled_chunk = true;
  if (!IsServing(*chunk)) co_return unavailable;
  const ChunkRecord record = chunk->record;
  proto::ReplicaLogsRequest request;
  request.set_volume_id(id.volume.value);
  request.add_chunk_indexes(id.index);
  request.set_needs_writer_epoch(true);
  std::vector<std::pair<ReplicaId, Task<Result<Packet<proto::ReplicaLogs>>>>> calls;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (!IsReplicaOnline(*chunk, index)) continue;
    calls.emplace_back(record.replicas[index].id,
                       context.rpc.Call(chunk->nodes[index]->session.channel, kGetReplicaLogs,
                                        {request}, kWriterEpochTimeout));
  }
  std::vector<WriterEpoch> epochs;
  bool has_primary_answered = false;
  for (auto& [replica, call] : calls) {
    const auto response = co_await call;
    if (!response.ok() || response->body.replicas_size() != 1) continue;
    const proto::ReplicaLog& log = response->body.replicas(0);
    if (log.replica_id() != replica.value || log.is_damaged() || !log.has_writer_epoch()) continue;
    // The log of an earlier epoch may have a fence that is void.
    if (log.started_epoch() != record.epoch) continue;
    has_primary_answered |= replica == record.replicas[record.primary_index].id;
    epochs.push_back(std::max(record.initial_writer_epoch, log.writer_epoch()));
  }
  std::ranges::sort(epochs, std::greater());
  chunk = context.state.FindChunk(id);
  if (chunk == nullptr || chunk->record.epoch != record.epoch || !has_primary_answered ||
      epochs.size() < kQuorumSize || epochs[0] != epochs[kQuorumSize - 1]) {
    co_return unavailable;
  }
  co_return epochs[0];
}

void SetVolumeSize(proto::VolumeRecord& volume, uint64_t size_bytes,
                   std::optional<WriterEpoch> fenced_epoch) {
  volume.set_size_bytes(size_bytes);
  if (volume.snapshot_id() != 0) volume.set_needs_snapshot_markers(true);
  if (!fenced_epoch || !HasCheckedEpochs(volume)) return;
  proto::CheckedEpochs& epochs = *volume.mutable_checked_epochs();
  epochs.set_base_epoch(std::max(epochs.base_epoch(), *fenced_epoch));
  epochs.set_size_bytes(size_bytes);
}

void SetRecoveredChunkCount(proto::VolumeRecord& volume, uint64_t chunk_count) {
  volume.set_recovered_chunk_count(chunk_count);
  volume.set_extension_chunk_count(chunk_count);
  volume.set_extension_writer_epoch(volume.writer_epoch());
}

WriterEpoch GetWriterEpochOfRecoveredChunk(const proto::VolumeRecord& volume, uint64_t index) {
  // A controller of an earlier release adds chunks without noting the epoch.
  return index < volume.extension_chunk_count() ? volume.extension_writer_epoch()
                                                : volume.writer_epoch();
}

bool NeedsWriterEpochQuery(const proto::VolumeRecord& volume) {
  return HasCheckedEpochs(volume) && volume.checked_epochs().size_bytes() != volume.size_bytes();
}

WriterEpoch GetWriterEpochOfNewChunks(const proto::VolumeRecord& volume) {
  const proto::CheckedEpochs& epochs = volume.checked_epochs();
  const bool is_known = HasCheckedEpochs(volume) && epochs.size_bytes() == volume.size_bytes();
  return is_known ? epochs.base_epoch() : volume.writer_epoch();
}

}  // namespace cleat
