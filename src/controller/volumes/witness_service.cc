#include "controller/volumes/witness_service.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"
#include "controller/volumes/open_writers.h"
#include "replication/witness.h"

namespace cleat {
namespace {

// A writer that runs and reaches the leader has answered by then, even if it is idle.
constexpr Duration kWriterReportTimeout = kUseReportInterval + kUnusableServerTimeout;
// Bounds a volume's record. A further gap counts as acknowledged, which can only delay a merge.
constexpr int kMaxAcknowledgmentGaps = 1024;
// Such a writer is waiting for the chunk, so it answers at once if it runs.
constexpr Duration kOpeningWriterTimeout = 500ms;
// A report has at most one run, and one unanswered write, for each request in flight.
constexpr size_t kMaxReportEntryCount = 2 * kMaxRequestSpan;
// Each of these bounds the no-ops that a merge logs for records that no witness knows.
constexpr uint64_t kMaxUnwitnessedFences = 1024;
constexpr uint64_t kMaxUnwitnessedMarkers = 64;
// For the reports in one heartbeat response. Further ones follow in the next.
constexpr size_t kMaxReportBytesPerVolume = kMiB;
constexpr size_t kMaxReportBytesPerResponse = 8 * kMiB;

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
  LogRuns gaps;
  for (const auto& gap : volume.acknowledgment_gaps()) {
    if (std::cmp_equal(gap.chunk_index(), chunk_index))
      gaps.push_back({gap.first_seq(), gap.last_seq(), epoch});
  }
  return FindGaps(gaps, 1, volume.acknowledged_seqs(chunk_index), epoch);
}

// The leader is the witness of its markers, as a writer is of its writes.
LogRuns GetMarkerAcknowledgments(const proto::VolumeRecord& volume, const ChunkState& chunk) {
  MarkerPosition position = chunk.marker_position;
  if (const auto index = static_cast<int>(chunk.record.chunk.index);
      position.seq == 0 &&
      index < std::min(volume.marker_epochs_size(), volume.marker_seqs_size())) {
    position = {volume.marker_epochs(index), volume.marker_seqs(index)};
  }
  if (position.seq == 0 || CLEAT_MUTATION("markers_without_witness")) return {};
  return {{1, position.seq, position.epoch}};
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

// What the writers of a chunk know, as far as they have reported.
struct WriterEvidence {
  proto::WitnessReport last_report;  // Of the latest writer whose fence was acknowledged.
  LogRuns acknowledged;
  bool is_complete = true;  // Apart from the writers whose opens have not completed.
  std::vector<uint64_t> silent_opener_ids;  // The handles of those that are awaited.
};

WriterEvidence CollectEvidence(const ClusterState& state, const ChunkState& chunk,
                               bool is_member_lost) {
  const ChunkId id = chunk.record.chunk;
  const proto::VolumeRecord& volume = state.FindVolume(id.volume)->record;
  const auto find_report = [&](const proto::OpenWriter& writer) {
    const auto& reports = chunk.witness_wait->reports_by_handle_id;
    const auto entry = reports.find(writer.handle_id());
    return entry != reports.end() && entry->second.report.writer_epoch() == writer.writer_epoch()
               ? &entry->second
               : nullptr;
  };
  std::vector<const proto::OpenWriter*> writers;
  const proto::OpenWriter* last = nullptr;
  for (const proto::OpenWriter& writer : volume.open_writers()) {
    // F4. A forced recovery has fenced the writer, and given up its records.
    if (is_member_lost && writer.writer_epoch() < chunk.record.initial_writer_epoch) continue;
    writers.push_back(&writer);
    const WitnessWait::WriterReport* entry = find_report(writer);
    if (entry != nullptr && entry->has_fenced &&
        (last == nullptr || IsPredecessor(volume, *last, writer))) {
      last = &writer;
    }
  }
  WriterEvidence evidence{
      .acknowledged = GetFinalAcknowledgments(volume, static_cast<int>(id.index)),
      .is_complete = last != nullptr ||
                     (volume.has_all_acknowledgments() &&
                      std::ranges::count(volume.unanswered_chunk_indexes(), id.index) == 0)};
  for (const proto::OpenWriter* writer : writers) {
    if (last != nullptr && IsPredecessor(volume, *writer, *last)) continue;
    const WitnessWait::WriterReport* entry = find_report(*writer);
    if (entry == nullptr || entry->report.epoch() != chunk.record.epoch) {
      // Until its open completes, `last` has no record but the fence that it has reported.
      if (writer->is_opening() && writer != last)
        evidence.silent_opener_ids.push_back(writer->handle_id());
      evidence.is_complete &= writer->is_opening();
    }
    if (entry == nullptr) continue;
    evidence.acknowledged =
        UniteAcknowledgments(evidence.acknowledged, *DecodeRuns(entry->report.acknowledged()));
    if (writer == last) evidence.last_report = entry->report;
  }
  // A restored record lacks a writer that opened after the backup, until that has reported.
  evidence.is_complete &= std::max(id.volume.value, GetAcknowledgedEpoch(evidence.acknowledged)) >=
                          state.cluster.record.restore_version();
  return evidence;
}

// Such a writer has written nothing, but the merge may lack its fence. So its open must fail.
// One that has reported stays, since it may be the only witness of a dead predecessor.
void AbortIncompleteOpens(LeaderContext& context, ChunkState& chunk,
                          std::span<const uint64_t> handle_ids) {
  std::optional<Instant>& wait_time = chunk.witness_wait->opening_writer_wait_time;
  if (!wait_time) wait_time = context.Now();
  const VolumeState& volume = *context.state.FindVolume(chunk.record.chunk.volume);
  if (context.Now() < *wait_time + kOpeningWriterTimeout || volume.has_pending_write ||
      volume.is_being_deleted) {
    return;
  }
  CLEAT_COVER("incomplete_open_aborted");
  proto::VolumeRecord record = volume.record;
  for (const uint64_t handle_id : handle_ids) RemoveOpeningWriter(record, handle_id);
  std::ignore = context.writer.WriteVolume(std::move(record));
}

// Whether an operator has accepted that the merge may lack the writes of the lost member. Damage
// alone is no such consent: the member's disk may still have the last copy.
bool IsLossAccepted(const ChunkState& chunk, uint8_t lost_index) {
  const NodeState& node = *chunk.nodes[lost_index];
  const DiskId disk = chunk.record.replicas[lost_index].disk;
  // A forced recovery has abandoned it, or it was unassigned while the others were in sync.
  if (!disk) return true;
  return !chunk.witness_wait->lacks_acknowledged_records &&
         (IsDeclaredLost(node) || disk != node.GetDisk());
}

// Each writer epoch after `witness_epoch` may have a fence, and an unfinished round has markers.
uint32_t CountUnwitnessedRecords(const proto::VolumeRecord& volume, WriterEpoch witness_epoch) {
  const WriterEpoch last_epoch = std::max(witness_epoch, volume.closed_writer_epoch());
  const uint64_t fence_count = volume.writer_epoch() - std::min(volume.writer_epoch(), last_epoch);
  return static_cast<uint32_t>(std::min(fence_count, kMaxUnwitnessedFences) +
                               (volume.needs_snapshot_markers() ? kMaxUnwitnessedMarkers : 0));
}

// Returns nothing while the report of a writer, or the command of an operator, is awaited.
std::optional<proto::WitnessReport> CombineReports(LeaderContext& context, ChunkState& chunk) {
  WitnessWait& wait = *chunk.witness_wait;
  const ChunkId id = chunk.record.chunk;
  const std::optional<uint8_t> absent_index = FindAbsentIndex(chunk);
  const bool is_member_lost = absent_index && IsMemberLost(chunk, *absent_index);
  WriterEvidence evidence = CollectEvidence(context.state, chunk, is_member_lost);
  wait.has_timed_out = is_member_lost && !evidence.is_complete &&
                       context.Now() >= wait.started_at + kWriterReportTimeout;
  if (evidence.is_complete && !evidence.silent_opener_ids.empty()) {
    AbortIncompleteOpens(context, chunk, evidence.silent_opener_ids);
    return std::nullopt;
  }
  wait.opening_writer_wait_time.reset();
  const proto::VolumeRecord& volume = context.state.FindVolume(id.volume)->record;
  LogRuns acknowledged =
      UniteAcknowledgments(evidence.acknowledged, GetMarkerAcknowledgments(volume, chunk));
  if (context.state.cluster.record.restore_version() != 0 &&
      CLEAT_MUTATION("trust_quorum_after_restore")) {
    acknowledged.clear();
  } else if (!evidence.is_complete) {
    // No witness exists once the member is lost and the writer has ended.
    if (!wait.has_timed_out || !IsLossAccepted(chunk, *absent_index)) return std::nullopt;
    CLEAT_COVER("witness_lost");
    evidence.last_report.clear_sends_unanswered_writes();
  }
  proto::WitnessReport combined = std::move(evidence.last_report);
  combined.set_volume_id(id.volume.value);
  combined.set_chunk_index(id.index);
  combined.set_epoch(chunk.record.epoch);
  combined.set_unwitnessed_record_count(CountUnwitnessedRecords(volume, combined.writer_epoch()));
  combined.set_acknowledged(std::string(ViewArrayBytes<LogRun>(acknowledged)));
  return combined;
}

std::string DescribeWitnessWait(const VolumeState& volume, const ChunkState& chunk,
                                uint8_t absent_index) {
  const std::string& node_name = chunk.nodes[absent_index]->record.name();
  const bool is_lost = IsMemberLost(chunk, absent_index);
  if (FindLostRecordHolder(chunk)) {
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
  if (!index || !IsMemberLost(chunk, *index)) return std::nullopt;
  const WitnessWait& wait = *chunk.witness_wait;
  const bool needs_consent =
      wait.lacks_acknowledged_records || (wait.has_timed_out && !IsLossAccepted(chunk, *index));
  return needs_consent ? index : std::nullopt;
}

std::optional<uint8_t> FindMemberReachingWitness(const ChunkState& chunk) {
  const std::optional<uint8_t> absent_index = FindAbsentIndex(chunk);
  if (!absent_index || chunk.GetPrimary() == nullptr ||
      chunk.phase != proto::PrimaryReport::RECOVERING || !IsReplicaIntact(chunk, *absent_index) ||
      CanCommunicate(*chunk.GetPrimary(), *chunk.nodes[*absent_index])) {
    return std::nullopt;
  }
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (index != *absent_index && IsReplicaOnline(chunk, index) &&
        CanCommunicate(*chunk.nodes[index], *chunk.nodes[*absent_index])) {
      return index;
    }
  }
  return std::nullopt;
}

Status ValidateWitnessReports(const proto::ReportUseRequest& request) {
  if (std::cmp_greater(request.unanswered_chunk_indexes_size(), GetChunkCount(kMaxVolumeBytes))) {
    return {StatusCode::kTooLarge, "unanswered_chunk_indexes has {} entries",
            request.unanswered_chunk_indexes_size()};
  }
  uint64_t min_index = 0;
  for (const proto::WitnessReport& report : request.witness_reports()) {
    const uint64_t index = report.chunk_index();
    if (index < min_index || index >= GetChunkCount(kMaxVolumeBytes)) {
      return {StatusCode::kInvalidArgument,
              "chunk_index {} of a witness report is repeated, out of order or out of range",
              index};
    }
    min_index = index + 1;
    if (report.acknowledged().size() > kMaxReportEntryCount * sizeof(LogRun) ||
        report.unanswered_writes().size() > kMaxReportEntryCount * sizeof(UnansweredRequest) ||
        std::cmp_greater(report.issue_snapshot_ids_size(), kMaxReportEntryCount)) {
      return {StatusCode::kTooLarge, "the witness report of chunk {} has over {} entries", index,
              kMaxReportEntryCount};
    }
    const std::optional<LogRuns> runs = DecodeRuns(report.acknowledged());
    if (!runs ||
        std::cmp_not_equal(std::ranges::count(*runs, GetAcknowledgedEpoch(*runs), &LogRun::epoch),
                           runs->size())) {
      return {StatusCode::kInvalidArgument, "the witness report of chunk {} has malformed runs",
              index};
    }
  }
  return {};
}

void AnswerWitnessRequests(LeaderContext& context, const NodeState& node,
                           proto::HeartbeatResponse& response) {
  absl::btree_map<uint64_t, size_t> bytes_by_volume_id;
  size_t total_bytes = 0;
  for (const proto::WitnessRequest& request : node.session.stats.witness_requests()) {
    ChunkState* chunk = context.state.FindChunk({{request.volume_id()}, request.chunk_index()});
    if (chunk == nullptr || chunk->GetPrimary() != &node ||
        chunk->record.epoch != request.epoch()) {
      continue;
    }
    WitnessWait& wait = StartWitnessWait(*chunk, {request.absent_replica_id()}, context.Now());
    wait.lacks_acknowledged_records |= request.lacks_acknowledged_records();
    if (FindMemberReachingWitness(*chunk)) context.state.QueueForReview(*chunk);
    if (request.lacks_acknowledged_records() && !FindLostRecordHolder(*chunk)) continue;
    size_t& volume_bytes = bytes_by_volume_id[request.volume_id()];
    if (volume_bytes >= kMaxReportBytesPerVolume || total_bytes >= kMaxReportBytesPerResponse)
      continue;
    if (std::optional<proto::WitnessReport> report = CombineReports(context, *chunk)) {
      const size_t report_bytes = report->ByteSizeLong();
      volume_bytes += report_bytes;
      total_bytes += report_bytes;
      *response.add_witness_reports() = *std::move(report);
    }
  }
}

proto::ReportUseResponse ExchangeWitnessReports(ClusterState& state, VolumeState& volume,
                                                const proto::ReportUseRequest& request) {
  proto::ReportUseResponse response;
  const proto::OpenWriter* writer = FindOpenWriter(volume.record, request.user().handle_id());
  if (writer == nullptr || request.writer_epoch() == 0) return response;
  for (const proto::WitnessReport& report : request.witness_reports()) {
    const ChunkState* chunk = state.FindChunk({volume.GetId(), report.chunk_index()});
    if (chunk == nullptr || !chunk->witness_wait) continue;
    auto& reports = chunk->witness_wait->reports_by_handle_id;
    absl::erase_if(reports, [&](const auto& entry) {
      return FindOpenWriter(volume.record, entry.first) == nullptr;
    });
    WitnessWait::WriterReport& entry = reports[writer->handle_id()];
    if (report.epoch() < entry.report.epoch()) continue;
    if (report.epoch() > entry.report.epoch() && chunk->GetPrimary() != nullptr) {
      state.RequestHeartbeat(*chunk->GetPrimary());
    }
    entry = {report, request.has_fenced() || !report.acknowledged().empty()};
    entry.report.set_writer_epoch(request.writer_epoch());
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
    if (std::cmp_greater_equal(report.chunk_index(), chunk_count)) continue;
    const auto index = static_cast<int>(report.chunk_index());
    const LogRuns stored = GetFinalAcknowledgments(volume, index);
    const LogRuns united = UniteAcknowledgments(stored, *DecodeRuns(report.acknowledged()));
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

void AddMarkerPositions(const VolumeState& volume, proto::VolumeRecord& record) {
  const auto chunk_count = static_cast<int>(volume.chunks.size());
  record.mutable_marker_epochs()->Resize(chunk_count, 0);
  record.mutable_marker_seqs()->Resize(chunk_count, 0);
  for (int index = 0; index < chunk_count; ++index) {
    const MarkerPosition position = volume.chunks[index].marker_position;
    if (position.seq == 0) continue;
    record.set_marker_epochs(index, position.epoch);
    record.set_marker_seqs(index, position.seq);
  }
}

void ClearFinalAcknowledgments(proto::VolumeRecord& volume, uint64_t chunk_index) {
  if (std::cmp_less(chunk_index, volume.marker_seqs_size())) {
    volume.set_marker_seqs(static_cast<int>(chunk_index), 0);
  }
  if (std::cmp_less(chunk_index, volume.acknowledged_seqs_size())) {
    volume.set_acknowledged_seqs(static_cast<int>(chunk_index), 0);
    SetAcknowledgmentGaps(volume, chunk_index, {});
  }
}

std::vector<std::string> DescribeWitnessWaits(const ClusterState& state) {
  absl::btree_map<std::string, uint64_t> chunk_counts;
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    // A chunk counts as unverified until it has served after a restore.
    constexpr std::array kWaitingStates = {ChunkHealth::kUnavailable, ChunkHealth::kUnverified};
    const auto has_chunks = [&counts = volume->health_counts](ChunkHealth health) {
      return counts[static_cast<size_t>(health)] > 0;
    };
    if (std::ranges::none_of(kWaitingStates, has_chunks)) continue;
    for (const ChunkState& chunk : volume->chunks) {
      const std::optional<uint8_t> absent_index = FindAbsentIndex(chunk);
      if (absent_index && std::ranges::count(kWaitingStates, chunk.health) > 0) {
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
