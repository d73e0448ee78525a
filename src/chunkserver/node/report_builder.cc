#include "chunkserver/node/report_builder.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "base/tuning.h"

namespace cleat {
namespace {

// A larger change of a chunk's size does not wait for kSizeReportInterval.
constexpr uint64_t kMaxUnreportedSizeChange = 4 * kMiB;

proto::PrimaryReport::Phase ConvertPhase(PrimaryPhase phase) {
  switch (phase) {
    case PrimaryPhase::kRecovering:
      return proto::PrimaryReport::RECOVERING;
    case PrimaryPhase::kAwaitingMembers:
      return proto::PrimaryReport::AWAITING_MEMBERS;
    case PrimaryPhase::kServing:
      return proto::PrimaryReport::SERVING;
    case PrimaryPhase::kReleased:
      break;
  }
  return proto::PrimaryReport::RELEASED;
}

void EncodePrimary(const PrimaryReport& report, uint64_t allocated_bytes,
                   proto::PrimaryReport& message) {
  message.set_volume_id(report.chunk.volume.value);
  message.set_chunk_index(report.chunk.index);
  message.set_epoch(report.epoch);
  message.set_phase(ConvertPhase(report.phase));
  message.set_damage_level(report.damage_level);
  message.set_allocated_bytes(allocated_bytes);
  for (const InSyncReplica& replica : report.in_sync) {
    proto::InSyncReplica& entry = *message.add_in_sync();
    entry.set_replica_id(replica.replica_id.value);
    entry.set_boot_count(replica.boot_count);
  }
}

void EncodeWitnessRequest(const PrimaryReport& report, proto::WitnessRequest& message) {
  message.set_volume_id(report.chunk.volume.value);
  message.set_chunk_index(report.chunk.index);
  message.set_epoch(report.epoch);
  message.set_absent_replica_id(report.witness_request->absent_id.value);
  message.set_lacks_acknowledged_records(report.witness_request->lacks_acknowledged_records);
}

void EncodeCopy(const CopyReport& report, proto::CopyReport& message) {
  message.set_volume_id(report.chunk.volume.value);
  message.set_chunk_index(report.chunk.index);
  message.set_round(report.rounds.GetRoundCount());
  message.set_record_count(report.rounds.GetRecordCount());
  message.set_copied_bytes(report.rounds.GetCopiedBytes());
  message.set_next_offset(report.next_offset);
  message.set_is_diverging(report.rounds.IsDiverging());
  message.set_is_rate_limited(report.is_rate_limited);
}

auto TieState(const PrimaryReport& report) {
  return std::tie(report.epoch, report.phase, report.in_sync, report.damage_level);
}

}  // namespace

double ReportBuilder::SmoothedRate::AddSample(uint64_t count, Instant now) {
  const std::chrono::duration<double> elapsed = now - measured_at;
  if (elapsed < kMinLoadSamplePeriod) return rate.value_or(0);
  const double sample =
      static_cast<double>(count - std::min(count, measured_count)) / elapsed.count();
  rate = std::lerp(rate.value_or(sample), sample, kLoadSmoothingFactor);
  measured_count = count;
  measured_at = now;
  return *rate;
}

Task<> ReportBuilder::Collect(bool is_periodic) {
  ShardHost& shard = context_.shard;
  if (is_periodic || shard.HasReportChanged()) Update(co_await shard.BuildReport());
  if (is_periodic) {
    MeasureLoad();
    resources_.StartProbe();
  }
  // In every report, because the controller stops counting a copy's bytes at its end.
  if (const Result<DiskSpace> space = context_.disk.GetSpace(); space.ok()) {
    periodic_stats_.set_total_bytes(space->total_bytes);
    periodic_stats_.set_available_bytes(space->available_bytes);
  }
}

void ReportBuilder::Update(ShardReport report) {
  const Instant now = context_.Now();
  max_write_bytes_ = report.store.max_payload_bytes;
  periodic_stats_.set_max_replica_count(report.store.max_replica_count);
  periodic_stats_.set_is_state_at_limit(report.store.is_state_at_limit);
  periodic_stats_.set_is_state_blocking_writes(report.store.is_state_blocking_writes);
  periodic_stats_.set_low_space_bytes(report.store.low_space_bytes);
  copies_ = std::move(report.copies);
  damaged_chunks_ = std::move(report.damaged_chunks);
  damaged_chunks_.resize(std::min(damaged_chunks_.size(), kMaxReportedDamagedChunks));
  log_write_latency_ = report.store.log_write_latency;
  log_bytes_written_ = report.store.log_bytes_written;
  latency_report_.MergeFrom(report.latencies);
  is_low_on_space_ = report.is_low_on_space;

  absl::flat_hash_map<ChunkId, uint64_t> sizes;
  sizes.reserve(report.replicas.size());
  absl::btree_map<ChunkId, IrregularReplica> irregular;
  for (const ReplicaReport& replica : report.replicas) {
    if (replica.condition != ReplicaCondition::kAssigned) {
      irregular[replica.chunk] = {replica.replica_id, replica.condition == ReplicaCondition::kLost,
                                  replica.sealed_epoch};
    } else if (replica.allocated_bytes != 0) {
      sizes[replica.chunk] = replica.allocated_bytes;
    }
  }
  has_irregular_changed_ |= irregular != irregular_;
  irregular_ = std::move(irregular);

  absl::btree_map<ChunkId, PrimaryState> primaries;
  periodic_stats_.clear_witness_requests();
  for (PrimaryReport& primary : report.primaries) {
    if (primary.witness_request) {
      EncodeWitnessRequest(primary, *periodic_stats_.add_witness_requests());
    }
    const ChunkId chunk = primary.chunk;
    PrimaryState state{.request_rate = {.measured_at = now}};
    if (const auto old = primaries_.find(chunk);
        old != primaries_.end() && old->second.report.epoch == primary.epoch) {
      state = std::move(old->second);
    }
    const auto size_entry = sizes.find(chunk);
    const uint64_t size = size_entry == sizes.end() ? 0 : size_entry->second;
    const auto [smaller, larger] = std::minmax(size, state.allocated_bytes);
    if (TieState(primary) != TieState(state.report) ||
        larger - smaller > std::min(smaller, kMaxUnreportedSizeChange) ||
        (larger != smaller && now - state.sent_at >= kSizeReportInterval)) {
      state.allocated_bytes = size;
      state.sent_at = now;
      changed_primaries_.insert(chunk);
    }
    state.report = std::move(primary);
    primaries.emplace_hint(primaries.end(), chunk, std::move(state));
  }
  primaries_ = std::move(primaries);
  absl::erase_if(changed_primaries_, [&](ChunkId id) { return !primaries_.contains(id); });
}

void ReportBuilder::MeasureLoad() {
  const Instant now = context_.Now();
  std::vector<std::pair<double, ChunkId>> loads;
  double total = 0;
  for (auto& [chunk, state] : primaries_) {
    const double rate = state.request_rate.AddSample(
        state.report.request_count + state.report.request_bytes / kLoadBytesPerRequest, now);
    total += rate;
    if (rate >= kMinBusyRequestsPerSecond) loads.emplace_back(rate, chunk);
  }
  std::ranges::sort(loads, std::greater());
  loads.resize(std::min(loads.size(), kBusiestChunkCount));
  periodic_stats_.set_requests_per_second(static_cast<uint64_t>(total));
  periodic_stats_.set_log_bytes_per_second(
      static_cast<uint64_t>(log_byte_rate_.AddSample(log_bytes_written_, now)));
  periodic_stats_.clear_busiest_chunks();
  for (const auto& [rate, chunk] : loads) {
    proto::ChunkLoad& load = *periodic_stats_.add_busiest_chunks();
    load.set_volume_id(chunk.volume.value);
    load.set_chunk_index(chunk.index);
    load.set_requests_per_second(static_cast<uint64_t>(rate));
  }
}

void ReportBuilder::AddReport(proto::HeartbeatRequest& request) {
  *request.mutable_latency_report() = std::exchange(latency_report_, {});
  if (request.report_kind() == proto::HeartbeatRequest::NONE) return;
  const bool is_complete = request.report_kind() == proto::HeartbeatRequest::COMPLETE;
  const auto add_primary = [&](const PrimaryState& state) {
    EncodePrimary(state.report, state.allocated_bytes, *request.add_primaries());
  };
  if (is_complete) {
    for (const auto& [chunk, state] : primaries_) add_primary(state);
  } else {
    for (const ChunkId chunk : changed_primaries_) add_primary(primaries_.at(chunk));
  }
  changed_primaries_.clear();
  if (std::exchange(has_irregular_changed_, false) || is_complete) {
    AddIrregularReplicas(*request.mutable_irregular());
  }
}

// In chunk order, so that the truncated lists of different nodes overlap.
void ReportBuilder::AddIrregularReplicas(proto::IrregularReplicas& list) const {
  for (const auto& [chunk, replica] : irregular_) {
    if (!replica.is_lost && list.replicas_size() >= kMaxIrregularReplicas) {
      list.set_is_truncated(true);
      continue;
    }
    proto::IrregularReplica& entry = *list.add_replicas();
    entry.set_volume_id(chunk.volume.value);
    entry.set_chunk_index(chunk.index);
    entry.set_replica_id(replica.id.value);
    entry.set_is_lost(replica.is_lost);
    entry.set_sealed_epoch(replica.sealed_epoch);
    if (const ChunkRecord* record = replica.is_lost ? nullptr : archive_.Find(chunk)) {
      entry.set_last_record(std::string(ViewBytes(*record)));
    }
  }
}

void ReportBuilder::AddStats(proto::NodeStats& stats) const {
  stats.MergeFrom(periodic_stats_);
  stats.set_process_token(context_.process_token);
  stats.set_max_write_bytes(max_write_bytes_);
  // Beside an unassigned replica, the mark may stay until an operator acts.
  stats.set_is_unconfirmed_copy(
      context_.has_copy_mark &&
      std::ranges::all_of(irregular_, [](const auto& entry) { return entry.second.is_lost; }));
  stats.set_saved_records_version(archive_.GetSavedVersion());
  stats.set_disk_replacement_version(context_.identity.replacement_version());
  const bool was_paused = context_.Now() < context_.last_paused_at + kPausedLatencyLifetime;
  // The store's sample is older than `available_bytes`.
  stats.set_is_low_on_space(is_low_on_space_ || stats.available_bytes() < stats.low_space_bytes());
  for (const CopyReport& copy : copies_) EncodeCopy(copy, *stats.add_copies());
  for (const ChunkId chunk : damaged_chunks_) {
    proto::ReplicaName& name = *stats.add_damaged_chunks();
    name.set_volume_id(chunk.volume.value);
    name.set_chunk_index(chunk.index);
  }
  if (!was_paused) stats.set_log_write_latency_us(log_write_latency_ / 1us);
  if (!stats.is_low_on_space() && !resources_.GetExhaustedResource().empty()) {
    stats.set_is_low_on_space(true);
    stats.set_exhausted_resource(resources_.GetExhaustedResource());
  }
  for (const uint64_t position : context_.GetPositions()) stats.add_positions(position);
  if (context_.options.describe_other_disks) AddOtherDisks(stats);
}

void ReportBuilder::AddOtherDisks(proto::NodeStats& stats) const {
  const OtherDisks others = context_.options.describe_other_disks();
  // Otherwise placement and `cleat status` would count the same space several times.
  const uint64_t share_count = others.same_file_system_count + 1;
  stats.set_total_bytes(stats.total_bytes() / share_count);
  stats.set_available_bytes(stats.available_bytes() / share_count);
  stats.set_low_space_bytes(stats.low_space_bytes() / share_count);
  for (const auto& [node_name, cause] : others.faults) {
    proto::DiskFault& fault = *stats.add_other_disk_faults();
    fault.set_node_name(node_name);
    fault.set_cause(cause);
  }
}

bool ReportBuilder::IsUnassigned(ChunkId chunk) const { return irregular_.contains(chunk); }

}  // namespace cleat
