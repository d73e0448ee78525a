#include "controller/snapshots/snapshot_marker.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "controller/snapshots/snapshot_records.h"
#include "controller/volumes/witness_service.h"
#include "replication/log_runs.h"
#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

constexpr Duration kMinMarkerInterval = 2ms;
constexpr Duration kMaxMarkerInterval = 500ms;

}  // namespace

SnapshotMarker::SnapshotMarker(LeaderContext& context, RestoreVerifier& verifier,
                               VolumeId volume_id)
    : context_(context), verifier_(verifier), volume_id_(volume_id), runner_(RunRounds()) {}

void SnapshotMarker::HandleRecordChange() {
  if (runner_.IsRunning()) return changed_.NotifyAll();
  runner_ = RunRounds();
}

bool SnapshotMarker::HasTimedOut(uint64_t identity) const {
  return identity == timed_out_identity_ && context_.Now() < timed_out_at_ + kSnapshotTimeout / 2;
}

std::string SnapshotMarker::DescribeDelay() const {
  return fmt::format("chunk {} has not answered; see `cleat status`", awaited_chunk_index_);
}

Task<> SnapshotMarker::RunRounds() {
  round_ = {.start_time = context_.Now()};
  SnapshotId pending_id = 0;
  Instant deadline;
  while (const VolumeState* volume = context_.state.FindVolume(volume_id_)) {
    if (has_surveyed_chunks_ && !volume->record.needs_snapshot_markers()) break;
    if (volume->has_pending_write || volume->is_being_deleted) {
      co_await context_.transactions.WaitForCommit();
      continue;
    }
    if (SnapshotTable target = BuildSnapshotTable(volume->record); target != round_.target) {
      round_ = {.target = std::move(target), .start_time = context_.Now()};
    }
    const bool is_ready = context_.CanChangeMetadata() && verifier_.CheckSizeIsKnown(*volume).ok();
    if (const SnapshotId id = GetPendingSnapshotId(volume->record); id != pending_id) {
      pending_id = id;
      // One from a restored backup may have been completed since, so it has no timeout.
      const bool is_restored = id < context_.state.cluster.record.restore_version();
      deadline = is_restored ? Instant::max() : context_.Now() + kSnapshotTimeout;
    }
    if (is_ready && SendMarkers(*volume)) {
      if (const auto& descriptions = round_.target.GetDescriptions(); !descriptions.empty()) {
        described_id_ = descriptions.rbegin()->first;
      }
      if (volume->record.needs_snapshot_markers() || round_.reported != round_.target) {
        proto::VolumeRecord record = volume->record;
        ApplyReportedSnapshots(record, round_.reported,
                               context_.state.GetReportedSnapshotIdentities(volume_id_),
                               context_.GenerateId());
        AddMarkerPositions(*volume, record);
        co_await context_.writer.WriteVolume(std::move(record));
      }
      has_surveyed_chunks_ = true;
    } else if (is_ready && pending_id != 0 && context_.Now() >= deadline) {
      CLEAT_COVER("snapshot_timed_out");
      spdlog::warn("snapshot {} of volume {} has timed out: {}", pending_id, volume->record.name(),
                   DescribeDelay());
      proto::VolumeRecord record = volume->record;
      timed_out_identity_ = record.snapshots().rbegin()->identity();
      timed_out_at_ = context_.Now();
      RemoveSnapshots(record, {pending_id, pending_id});
      co_await context_.writer.WriteVolume(std::move(record));
    } else {
      const Task<> change = changed_.Wait();
      co_await WaitWithTimeout(context_.runtime.clock, change,
                               std::clamp<Duration>((context_.Now() - round_.start_time) / 4,
                                                    kMinMarkerInterval, kMaxMarkerInterval));
    }
  }
  round_ = {};
}

bool SnapshotMarker::SendMarkers(const VolumeState& volume) {
  round_.marked_epochs.resize(volume.chunks.size());
  std::map<NodeId, proto::MarkSnapshotsRequest> requests;
  bool is_complete = true;
  for (const ChunkState& chunk : volume.chunks) {
    const uint64_t index = chunk.record.chunk.index;
    // Only a forced recovery can undo a record that has a witness.
    const Epoch min_epoch = volume.record.has_max_intact_snapshot_id()
                                ? chunk.record.epoch + (chunk.has_pending_write ? 1 : 0)
                                : 0;
    if (round_.marked_epochs[index] >= std::max<Epoch>(min_epoch, 1)) continue;
    if (std::exchange(is_complete, false)) awaited_chunk_index_ = index;
    NodeState* primary = chunk.GetPrimary();
    if (primary == nullptr) continue;
    primary->session.has_stalled_chunk = true;  // One that no call reaches then hands over.
    if (!primary->session.channel || round_.calls[primary->id].IsRunning()) continue;
    (*requests[primary->id].mutable_chunk_epochs())[index] = chunk.record.epoch;
  }
  for (auto& [node, request] : requests) {
    request.set_volume_id(volume_id_.value);
    request.set_table(round_.target.Encode());
    round_.calls[node] =
        CallNode(context_.state.FindNode(node)->session.channel, std::move(request));
  }
  return is_complete;
}

Task<> SnapshotMarker::CallNode(std::shared_ptr<Channel> channel,
                                proto::MarkSnapshotsRequest request) {
  const auto response =
      co_await context_.rpc.Call(channel, kMarkSnapshots, {request}, kUnusableServerTimeout);
  const auto table = response.ok() ? SnapshotTable::Decode(response->body.table()) : std::nullopt;
  if (!table) co_return;
  round_.reported.Merge(*table);
  const proto::MarkSnapshotsResponse& marks = response->body;
  for (int position = 0; position < marks.chunk_indexes_size(); ++position) {
    const uint64_t index = marks.chunk_indexes(position);
    const auto requested = request.chunk_epochs().find(index);
    ChunkState* chunk = context_.state.FindChunk({volume_id_, index});
    // M5. The merge of a later epoch may have passed without this report.
    if (requested == request.chunk_epochs().end() || chunk == nullptr || chunk->has_pending_write ||
        chunk->record.epoch != requested->second) {
      continue;
    }
    round_.marked_epochs[index] = chunk->record.epoch;
    // Release 0.3.0 names no seq, so only the third member or a later epoch is a witness.
    chunk->marker_position = {chunk->record.epoch, position < marks.stable_seqs_size()
                                                       ? marks.stable_seqs(position)
                                                       : kMaxSeq};
    // The reconciler then requests that epoch.
    if (chunk->marker_position.seq == kMaxSeq) context_.state.QueueForReview(*chunk);
  }
}

}  // namespace cleat
