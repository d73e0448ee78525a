#include "controller/volumes/witness_service.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"
#include "replication/witness.h"

namespace cleat {
namespace {

// A writer that runs and reaches the leader has answered by then, even if it is idle.
constexpr Duration kWriterReportTimeout = kUseReportInterval + kUnusableServerTimeout;
// Bounds a volume's record. A further gap counts as acknowledged, which can only delay a merge.
constexpr int kMaxAcknowledgmentGaps = 1024;

std::optional<uint8_t> FindAbsentIndex(const ChunkState& chunk) {
  for (uint8_t index = 0; chunk.witness_wait && index < kReplicaCount; ++index) {
    if (chunk.record.replicas[index].id == chunk.witness_wait->absent_id) return index;
  }
  return std::nullopt;
}

LogRuns GetFinalAcknowledgments(const proto::VolumeRecord& volume, int chunk_index) {
  if (chunk_index >= std::min(volume.acknowledged_epochs_size(), volume.acknowledged_seqs_size()) ||
      volume.acknowledged_seqs(chunk_index) == 0) {
    return {};
  }
  const Epoch epoch = volume.acknowledged_epochs(chunk_index);
  LogRuns runs = {{1, volume.acknowledged_seqs(chunk_index), epoch}};
  for (const auto& gap : volume.acknowledgment_gaps()) {
    if (std::cmp_not_equal(gap.chunk_index(), chunk_index)) continue;
    runs = SubtractRuns(runs, LogRuns{{gap.first_seq(), gap.last_seq(), epoch}});
  }
  return runs;
}

void SetAcknowledgmentGaps(proto::VolumeRecord& volume, uint64_t chunk_index, const LogRuns& gaps) {
  auto& entries = *volume.mutable_acknowledgment_gaps();
  const auto is_replaced = [&](const auto& entry) { return entry.chunk_index() == chunk_index; };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_replaced), entries.end());
  for (const LogRun& gap : gaps) {
    if (entries.size() >= kMaxAcknowledgmentGaps) break;
    auto& entry = *entries.Add();
    entry.set_chunk_index(chunk_index);
    entry.set_first_seq(gap.first_seq);
    entry.set_last_seq(gap.last_seq);
  }
}

// Returns nothing while the report of a writer is awaited.
std::optional<proto::WitnessReport> CombineReports(const LeaderContext& context,
                                                   const ChunkState& chunk) {
  const WitnessWait& wait = *chunk.witness_wait;
  const ChunkId id = chunk.record.chunk;
  const proto::VolumeRecord& volume = context.state.FindVolume(id.volume)->record;
  LogRuns acknowledged = GetFinalAcknowledgments(volume, static_cast<int>(id.index));
  const std::optional<uint8_t> absent_index = FindAbsentIndex(chunk);
  const bool is_member_lost = absent_index && IsMemberLost(chunk, *absent_index);
  proto::WitnessReport combined;
  bool is_complete = true;
  bool covers_closed_writers = volume.has_all_acknowledgments();
  for (int index = volume.open_writers_size() - 1; index >= 0; --index) {
    const proto::OpenWriter& writer = volume.open_writers(index);
    // F4. A forced recovery has fenced the writer, and given up its records.
    if (is_member_lost && writer.writer_epoch() < chunk.record.initial_writer_epoch) break;
    const auto entry = wait.reports_by_handle_id.find(writer.handle_id());
    if (entry == wait.reports_by_handle_id.end()) {
      is_complete = false;
      continue;
    }
    const auto& [report, has_fenced] = entry->second;
    is_complete &= report.epoch() == chunk.record.epoch;
    acknowledged = UniteAcknowledgments(acknowledged, *DecodeRuns(report.acknowledged()));
    if (has_fenced) {
      combined = report;
      covers_closed_writers = true;
      break;
    }
  }
  is_complete &= covers_closed_writers;
  // A restored record lacks a writer that opened after the backup, until that has reported.
  const uint64_t restore_version = context.state.cluster.record.restore_version();
  is_complete &= std::max(id.volume.value, GetAcknowledgedEpoch(acknowledged)) >= restore_version;
  if (restore_version != 0 && CLEAT_MUTATION("trust_quorum_after_restore")) {
    acknowledged.clear();
  } else if (!is_complete) {
    // No witness exists once the member is lost and the writer has ended.
    if (!is_member_lost || context.Now() < wait.started_at + kWriterReportTimeout) {
      return std::nullopt;
    }
    CLEAT_COVER("witness_lost");
  }
  combined.set_volume_id(id.volume.value);
  combined.set_chunk_index(id.index);
  combined.set_epoch(chunk.record.epoch);
  combined.set_acknowledged(std::string(ViewArrayBytes<LogRun>(acknowledged)));
  return combined;
}

std::string DescribeWitnessWait(const VolumeState& volume, const ChunkState& chunk,
                                uint8_t absent_index) {
  const std::string& node_name = chunk.nodes[absent_index]->record.name();
  const bool is_lost = IsMemberLost(chunk, absent_index);
  if (is_lost && chunk.witness_wait->lacks_acknowledged_records) {
    return fmt::format(
        "may have lost acknowledged writes that only node {} had; bring back its disk, "
        "or run `cleat volume force-recover {} --accept-data-loss`",
        node_name, volume.record.name());
  }
  if (is_lost) return fmt::format("wait up to {} s for their writer", kWriterReportTimeout / 1s);
  return fmt::format(
      "wait for node {0}, which may have acknowledged writes that the other members lack "
      "since a crash; start it, or run `cleat node remove {0} --no-wait` if it is lost",
      node_name);
}

WitnessWait& StartWitnessWait(ChunkState& chunk, ReplicaId absent_id, Instant now) {
  if (!chunk.witness_wait) chunk.witness_wait = std::make_unique<WitnessWait>(WitnessWait{now});
  WitnessWait& wait = *chunk.witness_wait;
  if (std::exchange(wait.absent_id, absent_id) != absent_id)
    wait.lacks_acknowledged_records = false;
  return wait;
}

}  // namespace

bool IsAwaitedAsWitness(const NodeState& node) {
  return std::ranges::any_of(node.chunks, [&](const auto& entry) {
    const std::optional<uint8_t> index = FindAbsentIndex(*entry.second);
    return index && entry.second->nodes[*index] == &node;
  });
}

std::optional<uint8_t> FindLostRecordHolder(const ChunkState& chunk) {
  const std::optional<uint8_t> index = FindAbsentIndex(chunk);
  const bool has_lost_records =
      index && chunk.witness_wait->lacks_acknowledged_records && IsMemberLost(chunk, *index);
  return has_lost_records ? index : std::nullopt;
}

void AnswerWitnessRequests(LeaderContext& context, const NodeState& node,
                           proto::HeartbeatResponse& response) {
  for (const proto::WitnessRequest& request : node.session.stats.witness_requests()) {
    ChunkState* chunk = context.state.FindChunk({{request.volume_id()}, request.chunk_index()});
    if (chunk == nullptr || chunk->GetPrimary() != &node ||
        chunk->record.epoch != request.epoch()) {
      continue;
    }
    WitnessWait& wait = StartWitnessWait(*chunk, {request.absent_replica_id()}, context.Now());
    wait.lacks_acknowledged_records |= request.lacks_acknowledged_records();
    if (request.lacks_acknowledged_records() && !FindLostRecordHolder(*chunk)) continue;
    if (std::optional<proto::WitnessReport> report = CombineReports(context, *chunk)) {
      *response.add_witness_reports() = *std::move(report);
    }
  }
}

proto::ReportUseResponse ExchangeWitnessReports(ClusterState& state, VolumeState& volume,
                                                const proto::ReportUseRequest& request) {
  const auto is_open = [&](uint64_t handle_id) {
    return std::ranges::count(volume.record.open_writers(), handle_id,
                              &proto::OpenWriter::handle_id) > 0;
  };
  proto::ReportUseResponse response;
  if (request.writer_epoch() == 0 || !is_open(request.user().handle_id())) return response;
  for (const proto::WitnessReport& report : request.witness_reports()) {
    const ChunkState* chunk = state.FindChunk({volume.GetId(), report.chunk_index()});
    if (chunk == nullptr || !chunk->witness_wait || !DecodeRuns(report.acknowledged())) continue;
    auto& reports = chunk->witness_wait->reports_by_handle_id;
    absl::erase_if(reports, [&](const auto& entry) { return !is_open(entry.first); });
    WitnessWait::WriterReport& entry = reports[request.user().handle_id()];
    if (report.epoch() < entry.report.epoch()) continue;
    if (report.epoch() > entry.report.epoch() && chunk->GetPrimary() != nullptr) {
      state.RequestHeartbeat(*chunk->GetPrimary());
    }
    entry = {report, request.has_fenced() || !report.acknowledged().empty()};
  }
  for (const ChunkState& chunk : volume.chunks) {
    if (!chunk.witness_wait) continue;
    proto::ChunkEpoch& next_request = *response.add_witness_requests();
    next_request.set_index(chunk.record.chunk.index);
    next_request.set_epoch(chunk.record.epoch);
  }
  return response;
}

bool AddFinalAcknowledgments(proto::VolumeRecord& volume, const proto::ReportUseRequest& request) {
  if (!request.is_closed()) return false;
  const auto chunk_count = static_cast<int>(GetChunkCount(volume.size_bytes()));
  bool has_changed = false;
  for (const proto::WitnessReport& report : request.witness_reports()) {
    const std::optional<LogRuns> reported = DecodeRuns(report.acknowledged());
    if (!reported || std::cmp_greater_equal(report.chunk_index(), chunk_count)) continue;
    const auto index = static_cast<int>(report.chunk_index());
    const LogRuns stored = GetFinalAcknowledgments(volume, index);
    const LogRuns united = UniteAcknowledgments(stored, *reported);
    if (united == stored) continue;
    volume.mutable_acknowledged_epochs()->Resize(chunk_count, 0);
    volume.mutable_acknowledged_seqs()->Resize(chunk_count, 0);
    volume.set_acknowledged_epochs(index, united.back().epoch);
    volume.set_acknowledged_seqs(index, united.back().last_seq);
    SetAcknowledgmentGaps(volume, report.chunk_index(),
                          FindGaps(united, 1, united.back().last_seq, united.back().epoch));
    has_changed = true;
  }
  return has_changed;
}

void ClearFinalAcknowledgments(proto::VolumeRecord& volume, uint64_t chunk_index) {
  if (std::cmp_less(chunk_index, volume.acknowledged_seqs_size())) {
    volume.set_acknowledged_seqs(static_cast<int>(chunk_index), 0);
    SetAcknowledgmentGaps(volume, chunk_index, {});
  }
}

std::vector<std::string> DescribeWitnessWaits(const ClusterState& state) {
  absl::btree_map<std::string, uint64_t> chunk_counts;
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    if (volume->health_counts[static_cast<size_t>(ChunkHealth::kUnavailable)] == 0) continue;
    for (const ChunkState& chunk : volume->chunks) {
      const std::optional<uint8_t> absent_index = FindAbsentIndex(chunk);
      if (absent_index && chunk.health == ChunkHealth::kUnavailable) {
        ++chunk_counts[DescribeWitnessWait(*volume, chunk, *absent_index)];
      }
    }
  }
  std::vector<std::string> lines;
  for (const auto& [description, count] : chunk_counts) {
    lines.push_back(fmt::format("{} chunks {}", count, description));
  }
  return lines;
}

}  // namespace cleat
