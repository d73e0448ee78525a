#include "controller/placement/reconciler.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "controller/nodes/disk_history.h"
#include "controller/placement/chunk_rules.h"
#include "controller/placement/chunk_transitions.h"
#include "controller/placement/reported_health.h"
#include "controller/restore/restored_replicas.h"
#include "controller/volumes/witness_service.h"
#include "replication/log_runs.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

// Each bounds the work of one iteration of the event loop to a few milliseconds.
constexpr size_t kReviewsPerSlice = 8192;
constexpr size_t kReviewsPerCreation = 16;
constexpr size_t kResumptionsPerCall = 2000;

// Creations leave the transaction queue short, so that a takeover never waits long behind them.
constexpr size_t kMaxWaitingCreations = 1024;
// A primary stops serving once its request is stored, and its successor's grant then queues behind
// the other requests.
constexpr size_t kMaxEvacuationsPerCommit = 32;
constexpr Duration kDeferralDelay = 500ms;
// Every running node has reached a new leader by then.
constexpr Duration kDegradedPlacementDelay = 5s;
constexpr Duration kRepairSchedulingDelay = 2ms;

// M5. A primary of release 0.3.0 names no seq for a marker, so no merge of that epoch has a
// witness.
bool HasMarkerWithoutSeq(const ChunkState& chunk) {
  return chunk.marker_position.seq == kMaxSeq && chunk.marker_position.epoch == chunk.record.epoch;
}

// Such a round needs a report from each chunk's current epoch, so an epoch change would repeat it.
bool IsMarkingAfterForcedRecovery(const ClusterState& state, const ChunkState& chunk) {
  return state.FindVolume(chunk.record.chunk.volume)->record.has_max_intact_snapshot_id();
}
constexpr Duration kLearnerTimeout = 30s;
// A heartbeat that arrives this long after an event has measured the free space after it.
constexpr Duration kHeartbeatTransitTime = 250ms;
// A link has failed if it stays down for this long. Both ends have reported their other links by
// then.
constexpr Duration kFailedLinkDelay = 3s;
constexpr uint32_t kMaxTimeoutDoublingCount = 5;
constexpr int kMaxBusyTargetsPerSource = 4;
constexpr ptrdiff_t kPrefetchDistance = 8;
constexpr size_t kCacheLineBytes = 64;

// A node's chunks are scattered over memory, and cache misses were most of the cost of a review.
void PrefetchChunk(const ChunkState& chunk) {
  for (size_t offset = 0; offset < sizeof(chunk); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(&chunk) + offset);
  }
}

bool HasLearnerFailed(const ChunkState& chunk, Instant now) {
  const NodeState& node = *chunk.nodes[kLearnerIndex];
  if (!node.IsWorking())
    return now - chunk.lag->learner.failure_time.value_or(now) > kLearnerTimeout;
  return node.HasWithdrawnFrom(*chunk.GetPrimary()) &&
         now - node.session.withdrawals_changed_at > kLearnerTimeout;
}

bool IsLearnerObsolete(const ChunkState& chunk, Instant now) {
  const NodeState& node = *chunk.nodes[kLearnerIndex];
  if (!IsReplicaIntact(chunk, kLearnerIndex) || node.HasFailedDisk() || node.IsFull() ||
      !MayReplaceMember(node, chunk, chunk.record.replaced_index) || node.is_absent ||
      (!node.is_up && now - node.liveness_changed_at > kLearnerTimeout)) {
    return true;
  }
  const uint8_t replaced_index = chunk.record.replaced_index;
  const std::optional<RepairUrgency> urgency = GetRepairUrgency(chunk, replaced_index);
  // A move gives way to the repair of another member.
  const std::optional<RepairNeed> need = FindRepairNeed(chunk);
  if (need && (!urgency || need->urgency < *urgency)) return true;
  return !chunk.record.is_balancing && !urgency && IsReplicaInSync(chunk, replaced_index);
}

// The learner must have every write. Each member that stays must have saved the record
// that names the learner, so that verification after a restore knows to ask the learner.
bool CanPromoteLearner(const ChunkState& chunk) {
  for (uint8_t index = 0; index < kReplicaSlotCount; ++index) {
    if (index != chunk.record.replaced_index && !HasSavedLearner(chunk, index)) return false;
  }
  return IsReplicaInSync(chunk, kLearnerIndex) &&
         !MustKeepMember(chunk, chunk.record.replaced_index) &&
         AreOtherMembersReady(chunk, chunk.record.replaced_index);
}

// The copy began with an earlier size of the chunk. If it may have filled the learner's disk, the
// replaced member stays until the node has reported its space since.
bool ConfirmLearnerSpace(ClusterState& state, ChunkState& chunk, Instant now) {
  NodeState& node = *chunk.nodes[kLearnerIndex];
  if (HasSpaceForCopy(node, chunk)) return true;
  std::optional<Instant>& in_sync_time = chunk.lag->learner.in_sync_time;
  if (!in_sync_time) in_sync_time = now;
  const Instant report_time = *in_sync_time + kHeartbeatTransitTime;
  if (node.last_heartbeat_at >= report_time) return true;
  if (now >= report_time) state.RequestHeartbeat(node);
  return false;
}

// A member that no node can replace gives way to another whose repair is as urgent.
std::pair<uint8_t, ReplacementTarget> SelectRepair(ClusterState& state, const ChunkState& chunk,
                                                   RepairNeed need, int64_t max_cost) {
  while (true) {
    const ReplacementTarget target = SelectReplacement(state, chunk, need.index, max_cost);
    if (target.node != nullptr || target.is_busy) return {need.index, target};
    const std::optional<RepairNeed> next = FindRepairNeed(chunk, need.index + 1);
    if (!next || next->urgency != need.urgency) return {need.index, target};
    need = *next;
  }
}

}  // namespace

Reconciler::Reconciler(LeaderContext& context, RestoreVerifier& verifier)
    : context_(context),
      state_(context.state),
      verifier_(verifier),
      lag_monitor_(context),
      repair_timer_(context.runtime.clock),
      runner_(Run()) {}

void Reconciler::ResumeDeferredChunks() {
  lag_monitor_.QueueOverdueChunks();
  const Instant now = context_.Now();
  for (size_t count = 0;
       count < kResumptionsPerCall && !deferred_.empty() && deferred_.front().first <= now;
       ++count) {
    if (ChunkState* chunk = state_.FindChunk(deferred_.front().second)) {
      chunk->is_deferred = false;
      state_.QueueForReview(*chunk);
    }
    deferred_.pop_front();
  }
}

Task<> Reconciler::WaitForReviews() {
  if (state_.HasReviews()) co_await reviews_done_.Wait();
}

Task<> Reconciler::Run() {
  Clock& clock = context_.runtime.clock;
  for (;;) {
    if (context_.CanChangeMetadata()) ReviewSlice();
    SendHeartbeatRequests();
    if (!context_.CanChangeMetadata()) {
      reviews_done_.NotifyAll();
      co_await Sleep(clock, 20ms);
      continue;
    }
    if (!state_.HasReviews()) reviews_done_.NotifyAll();
    if (has_queued_repairs_ && !repair_timer_.IsPending()) {
      repair_timer_.Start(kRepairSchedulingDelay, [this] { ScheduleRepairs(); });
    }
    if (state_.HasReviews() || state_.HasCreations()) {
      co_await Sleep(clock, state_.HasReviews() || CanCreateChunks() ? Duration(1us) : 1ms);
    } else {
      co_await state_.WaitForWork();
      co_await context_.runtime.executor.Yield();
    }
  }
}

bool Reconciler::CanCreateChunks() const {
  return context_.transactions.GetWaitingCount() < kMaxWaitingCreations;
}

void Reconciler::ReviewSlice() {
  size_t review_count = 0;
  // A node's chunks are reviewed in place, so a takeover does not queue behind single chunks.
  while (review_count < kReviewsPerSlice) {
    NodeState* node = state_.PopNodeForReview();
    if (node == nullptr) break;
    auto upcoming = std::ranges::next(node->chunks.begin(), kPrefetchDistance, node->chunks.end());
    for (const auto& [id, chunk] : node->chunks) {
      if (upcoming != node->chunks.end()) PrefetchChunk(*(upcoming++)->second);
      Review(*chunk);
    }
    review_count += node->chunks.size() + 1;
  }
  for (size_t count = 0; count < kReviewsPerSlice; ++count) {
    ChunkState* chunk = state_.PopChunkForReview();
    if (chunk == nullptr) break;
    Review(*chunk);
  }
  for (size_t cost = 0; cost < kReviewsPerSlice && CanCreateChunks();) {
    ChunkState* chunk = state_.PopChunkForCreation();
    if (chunk == nullptr) break;
    // Loading queues a chunk for creation before it reads the chunk's record.
    cost += chunk->IsStored() ? 1 : kReviewsPerCreation;
    Review(*chunk);
  }
}

void Reconciler::Review(ChunkState& chunk) {
  if (UpdateReportedHealth(state_, chunk, context_.Now())) Defer(chunk);
  if (chunk.has_pending_write || state_.FindVolume(chunk.record.chunk.volume)->is_being_deleted) {
    return;
  }
  lag_monitor_.UpdateLag(chunk);
  if (chunk.record.HasLearner() || (chunk.lag && chunk.lag->is_member_overdue)) Defer(chunk);
  if (chunk.record.is_unverified) {
    if (!verifier_.VerifyChunk(chunk)) Defer(chunk);
  } else if (!chunk.IsStored()) {
    PlaceChunk(chunk);
  } else if (chunk.record.HasPredecessor()) {
    ClearPredecessor(context_, chunk);
  } else if (GetGrantStatus(chunk) == GrantStatus::kHeld) {
    AdvanceGrant(chunk);
  } else if (!GrantNextEpoch(context_, chunk)) {
    if (const NodeState* node = FindAwaitedMember(chunk)) verifier_.SetAwaitedNode(*node);
    Defer(chunk);
  }
}

void Reconciler::PlaceChunk(ChunkState& chunk) {
  const VolumeState& volume = *state_.FindVolume(chunk.record.chunk.volume);
  if (volume.record.has_clone_source()) return;  // See CloneCreator.
  if (!verifier_.PrepareNewChunks(volume)) return Defer(chunk);
  std::optional<Copyset> copyset = SelectCopyset(state_, chunk);
  // The volume's size is stored, so no writer can open it until this chunk exists.
  if (!copyset && context_.Now() >= context_.elected_at + kDegradedPlacementDelay) {
    copyset = SelectDegradedCopyset(state_, chunk);
  }
  if (copyset) {
    CreateChunk(context_, chunk, *copyset);
  } else {
    Defer(chunk);
  }
}

void Reconciler::AdvanceGrant(ChunkState& chunk) {
  const ChunkRecord& record = chunk.record;
  if (chunk.phase == proto::PrimaryReport::SERVING) chunk.failed_primary_index = kNoIndex;
  if (record.successor_index == kNoIndex && IsPrimaryIsolated(chunk)) {
    const auto successor = SelectPrimary(chunk, context_.Now(), record.primary_index);
    if (successor) return RequestHandover(context_, chunk, *successor);
    Defer(chunk);
  }
  // M5. A primary that waits for a silent member keeps its epoch.
  if (const auto member = FindMemberReachingWitness(chunk);
      member && record.successor_index == kNoIndex) {
    return RequestHandover(context_, chunk, *member);
  }
  if (record.learner_phase == LearnerPhase::kPromoting) {
    if (chunk.phase == proto::PrimaryReport::AWAITING_MEMBERS ||
        CLEAT_MUTATION("store_members_before_start")) {
      StoreNextMembers(context_, chunk);
    }
    return;
  }
  if (record.successor_index != kNoIndex || !IsServing(chunk)) return;
  const bool needs_next_epoch = HasMarkerWithoutSeq(chunk);
  if (needs_next_epoch) Defer(chunk);
  if (record.required_member_mask != 0) {
    if (!SupersedeExplainedReplicas(state_, chunk)) return Defer(chunk);
    ClearRequiredMembers(context_, chunk);
  } else if (const std::optional<uint8_t> successor = SelectEvacuationTarget(chunk)) {
    EvacuatePrimary(chunk, *successor);
  } else if (const std::optional<uint8_t> member = FindBetterConnectedMember(chunk)) {
    EvacuatePrimary(chunk, *member);
  } else if (needs_next_epoch && !IsMarkingAfterForcedRecovery(state_, chunk)) {
    EvacuatePrimary(chunk, record.primary_index);
  } else if (record.HasLearner()) {
    AdvanceLearner(chunk);
  } else if (const std::optional<RepairNeed> need = FindRepairNeed(chunk); need) {
    chunk.GetPrimary()->repair_queues[static_cast<size_t>(need->urgency)].insert(record.chunk);
    has_queued_repairs_ = true;
  }
}

// A replica copies only from the primary.
std::optional<uint8_t> Reconciler::FindBetterConnectedMember(ChunkState& chunk) {
  const NodeState& primary = *chunk.GetPrimary();
  for (uint8_t index = 0; index < kReplicaSlotCount; ++index) {
    const NodeState* node = chunk.nodes[index];
    if (node == nullptr || index == chunk.record.replaced_index || CanCommunicate(primary, *node) ||
        !IsReplicaOnline(chunk, index))
      continue;
    Defer(chunk);
    const Instant changed_at =
        std::max(node->liveness_changed_at, node->session.withdrawals_changed_at);
    if (context_.Now() >= changed_at + kFailedLinkDelay && node->HasWithdrawnFrom(primary))
      return SelectSuccessorReaching(chunk, *node);
  }
  return std::nullopt;
}

void Reconciler::EvacuatePrimary(ChunkState& chunk, uint8_t successor_index) {
  if (evacuation_count_ < kMaxEvacuationsPerCommit) {
    ++evacuation_count_;
    RequestHandover(context_, chunk, successor_index);
    return;
  }
  waiting_evacuations_.insert(chunk.record.chunk);
  if (!evacuation_resumer_.IsRunning()) evacuation_resumer_ = ResumeEvacuations();
}

Task<> Reconciler::ResumeEvacuations() {
  TransactionQueue& transactions = context_.transactions;
  while (!waiting_evacuations_.empty()) {
    co_await (transactions.IsIdle() ? Sleep(context_.runtime.clock, 1ms)
                                    : transactions.WaitForCommit());
    evacuation_count_ = 0;
    for (size_t count = 0; count < kMaxEvacuationsPerCommit && !waiting_evacuations_.empty();
         ++count) {
      const ChunkId id = waiting_evacuations_.extract(waiting_evacuations_.begin()).value();
      if (ChunkState* chunk = state_.FindChunk(id)) state_.QueueForReview(*chunk);
    }
  }
}

void Reconciler::AdvanceLearner(ChunkState& chunk) {
  NodeState& learner = *chunk.nodes[kLearnerIndex];
  if (HasLearnerFailed(chunk, context_.Now())) {
    ++learner.unreachable_learner_count;
  } else if (!IsLearnerObsolete(chunk, context_.Now())) {
    if (!CanPromoteLearner(chunk)) return ReplaceStalledLearner(chunk);
    learner.unreachable_learner_count = 0;
    if (ConfirmLearnerSpace(state_, chunk, context_.Now())) RequestPromotion(context_, chunk);
    return;
  }
  CancelLearner(context_, chunk);
}

void Reconciler::ReplaceStalledLearner(ChunkState& chunk) {
  const Duration idle_duration = chunk.lag->learner.progress.idle_duration;
  if (idle_duration < kStalledCopyTimeout) return;
  if (chunk.record.is_balancing) return CancelLearner(context_, chunk);
  const uint8_t index = chunk.record.replaced_index;
  const ReplacementTarget target = SelectReplacement(
      state_, chunk, index, (context_.options.max_copies_per_node - 1) * kCopySlotCost);
  if (target.node == nullptr || target.is_busy) return;
  // Two targets that are only slow must not take turns without end.
  const uint32_t doubling_count =
      std::min(target.node->unreachable_learner_count, kMaxTimeoutDoublingCount);
  if (idle_duration < kStalledCopyTimeout * (1U << doubling_count)) return;
  NodeState& learner = *chunk.nodes[kLearnerIndex];
  spdlog::warn("the copy of chunk {} to node {} has not advanced for {}s: copying to node {}",
               chunk.record.chunk, learner.record.name(), idle_duration / 1s,
               target.node->record.name());
  ++learner.unreachable_learner_count;
  AddLearner(context_, chunk, index, *target.node, false);
}

void Reconciler::ScheduleRepairs() {
  if (!context_.CanChangeMetadata()) return;
  has_queued_repairs_ = false;
  for (size_t urgency = 0; urgency < kRepairUrgencyCount; ++urgency) {
    for (NodeState* source : state_.GetNodes()) {
      ScheduleRepairsFrom(*source, static_cast<RepairUrgency>(urgency));
      has_queued_repairs_ |= !source->repair_queues[urgency].empty();
    }
  }
}

void Reconciler::ScheduleRepairsFrom(NodeState& source, RepairUrgency urgency) {
  const int64_t max_cost = context_.options.max_copies_per_node * kCopySlotCost;
  absl::btree_set<ChunkId>& queue = source.repair_queues[static_cast<size_t>(urgency)];
  int busy_target_count = 0;
  for (auto entry = queue.begin();
       entry != queue.end() && busy_target_count < kMaxBusyTargetsPerSource;) {
    ChunkState* chunk = state_.FindChunk(*entry);
    std::optional<RepairNeed> need;
    if (chunk != nullptr && chunk->GetPrimary() == &source && IsSettled(*chunk) &&
        !state_.FindVolume(entry->volume)->is_being_deleted) {
      need = FindRepairNeed(*chunk);
    }
    if (need && need->urgency == urgency) {
      if (source.usage.outgoing_copy_cost + GetCopyCost(*chunk) > max_cost) return;
      const auto [index, target] = SelectRepair(state_, *chunk, *need, max_cost);
      if (target.is_busy) {
        ++busy_target_count;
        ++entry;
        continue;
      }
      if (target.node == nullptr) {
        // The files of a damaged replica may be what leaves no space for its rebuild.
        if (LacksSpaceForChunk(*chunk->nodes[index], *chunk) && HasCurrentQuorum(*chunk)) {
          UnassignLostReplica(context_, *chunk, index);
        }
        if (target.cut_off_node != nullptr && !chunk->has_pending_write) {
          const auto successor = SelectSuccessorReaching(*chunk, *target.cut_off_node);
          if (successor) EvacuatePrimary(*chunk, *successor);
        }
        Defer(*chunk);
      } else {
        AddLearner(context_, *chunk, index, *target.node, false);
      }
    }
    entry = queue.erase(entry);
  }
}

void Reconciler::Defer(ChunkState& chunk) {
  if (std::exchange(chunk.is_deferred, true)) return;
  deferred_.emplace_back(context_.Now() + kDeferralDelay, chunk.record.chunk);
}

void Reconciler::SendHeartbeatRequests() {
  for (NodeState* node : state_.TakeHeartbeatRequests()) {
    if (node->session.is_notified && node->session.channel) {
      SendNotification(*node->session.channel, kRequestHeartbeat, {});
    }
  }
}

}  // namespace cleat
