#include "client/chunk_writer.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "client/volume.h"
#include "rpc/client_messages.h"

namespace cleat {
namespace {

// A checkpoint or a discard often frees space within this time, so kNoSpace is reported after it.
constexpr Duration kNoSpaceTimeout = 5s;
// Commits may pass a burst that exceeds the span. A primary accepts twice the span.
constexpr size_t kMaxWritesBeyondSpan = kMaxRequestSpan / 2;
// A witness report may have twice the span.
constexpr size_t kMaxCancelledWrites = kMaxRequestSpan / 4;

}  // namespace

ChunkWriter::ChunkWriter(Router& router, Listener& listener, uint64_t chunk_index,
                         WriterEpoch writer_epoch, bool& volume_needs_reserve,
                         ByteBudget& dependent_budget, ByteBudget& cancelled_budget)
    : router_(router),
      listener_(listener),
      chunk_{router.GetVolumeId(), chunk_index},
      writer_epoch_(writer_epoch),
      volume_needs_reserve_(volume_needs_reserve),
      dependent_budget_(dependent_budget),
      cancelled_budget_(cancelled_budget) {}

std::vector<UnansweredWrite> ChunkWriter::RepeatUnansweredWrites() {
  std::vector<UnansweredWrite> writes;
  for (CancelledWrite& cancelled : cancelled_writes_) {
    if (cancelled.write.IsAcknowledged()) continue;
    writes.emplace_back(cancelled.write.RepeatWrite()).is_cancelled = true;
  }
  for (const std::unique_ptr<Entry>& entry : entries_) {
    if (!entry || !entry->MayBeCommitted()) continue;
    writes.push_back({entry->wire_id, entry->write.range, entry->issue_snapshot_id});
    if (entry->IsActive() && !entry->omits_payload) {
      entry->ResendCall();
      continue;
    }
    entry->has_repetition = true;
    Repetition& repetition = repetitions_.try_emplace(entry->index, *entry).first->second;
    if (!repetition.IsActive()) {
      router_.StartCallDespiteFailure(repetition, chunk_.index, entry->write.GetShape());
    }
    repetition.ResendCall();
  }
  return writes;
}

std::list<AbandonedWrite> ChunkWriter::ListAbandonedWrites() const {
  std::list<AbandonedWrite> writes;
  for (const std::unique_ptr<Entry>& entry : entries_) {
    if (!entry || !entry->MayBeCommitted()) continue;
    writes.emplace_back(router_, entry->MakeRequest(), entry->write.payload,
                        entry->ListDependencies(), entry->issue_snapshot_id);
  }
  return writes;
}

bool ChunkWriter::HasUnansweredWrite() const {
  return std::ranges::any_of(entries_,
                             [](const auto& entry) { return entry && entry->MayBeCommitted(); });
}

ChunkWriter::WriteIndex ChunkWriter::Add(ChunkWrite write) {
  // Other volumes may have filled the disks. A stall does not lower the limit, because the writes
  // that exceed a lower one would delay the caller's commits to other chunks.
  if (IsIdle() && router_.GetClock().Now() >= write_behind_expiry_) write_behind_bytes_ = 0;
  const WriteIndex index = first_index_ + entries_.size();
  Entry& entry = *entries_.emplace_back(std::make_unique<Entry>(*this, index, std::move(write)));
  if (!entry.IsDiscard()) entry.log_offset = log_detector_.MatchWrite(entry.write.range);
  entry.write.is_serial |= entry.log_offset.has_value();
  entry.wire_id = last_wire_id_ = std::max(entry.write.request_id, last_wire_id_ + 1);
  if (entry.write.payload.empty()) discards_.insert(index);
  entry.dependencies = last_writers_.Assign(entry.write.range, index);
  entry.incomplete_dependency_count = entry.dependencies.size();
  for (const WriteIndex dependency : entry.dependencies) {
    FindEntry(dependency)->dependents.push_back(index);
  }
  return index;
}

// A write takes its turn under the volume's limits before it waits for its dependencies. Otherwise
// each write of an overlapping series would queue behind all the writes that were issued later.
void ChunkWriter::Release(WriteIndex index) {
  Entry& entry = *FindEntry(index);
  entry.state = State::kHeld;
  if (router_.TryAdmit(entry.write.GetShape())) return HandleAdmission(entry);
  router_.WaitForAdmission(entry, entry.write.GetShape(), [this, &entry](Duration wait_time) {
    if (entry.write.issue_time) *entry.write.issue_time += wait_time;  // It is not queue time.
    HandleAdmission(entry);
  });
}

void ChunkWriter::HandleAdmission(Entry& entry) {
  entry.is_admitted = true;
  SendIfPossible(entry);
  SendCandidates();
}

void ChunkWriter::Reject(WriteIndex index, Status status) { Finish(index, std::move(status)); }

void ChunkWriter::Abandon(WriteIndex index) {
  const Entry* entry = FindEntry(index);
  if (entry != nullptr && entry->state == State::kSent) Finish(index, Status());
}

ChunkWriter::Entry* ChunkWriter::FindEntry(WriteIndex index) const {
  const bool in_range = index >= first_index_ && index - first_index_ < entries_.size();
  return in_range ? entries_[index - first_index_].get() : nullptr;
}

// A write that is sent before its dependencies would only occupy the primary's memory.
bool ChunkWriter::IsSendable(const Entry& entry) const {
  if (entry.state != State::kHeld) return false;
  const bool may_exceed_span =
      entry.write.is_serial && sent_beyond_span_.size() < kMaxWritesBeyondSpan;
  if ((entry.index - first_index_ >= kMaxRequestSpan && !may_exceed_span) ||
      entry.incomplete_dependency_count > kMaxDependencies) {
    CLEAT_COVER("client_held_write_over_limit");
    return false;
  }
  return std::ranges::all_of(entry.dependencies, [&](WriteIndex dependency_index) {
    const Entry* dependency = FindEntry(dependency_index);
    return dependency == nullptr || dependency->state == State::kSent;
  });
}

void ChunkWriter::SendIfPossible(Entry& entry) {
  if (!entry.is_admitted || !IsSendable(entry)) return;
  // While it waits at the primary, it holds the windows that independent writes need.
  if (entry.incomplete_dependency_count > 0 && !entry.write.payload.empty()) {
    entry.dependent_reservation = dependent_budget_.TryReserve(GetCost(entry.write.payload.size()));
    if (!entry.dependent_reservation) {
      over_budget_.insert(entry.index);
      return;
    }
  }
  over_budget_.erase(entry.index);
  entry.state = State::kSent;
  if (entry.index - first_index_ >= kMaxRequestSpan) sent_beyond_span_.insert(entry.index);
  if (const std::optional<Instant> time = std::exchange(entry.write.issue_time, std::nullopt)) {
    router_.AddQueueTime(router_.GetClock().Now() - *time);
    entry.first_completed_below = entries_.front()->wire_id;
  }
  entry.may_use_reserve = entry.omits_payload = false;
  router_.StartAdmittedCall(entry, chunk_.index, entry.write.GetShape());
  candidates_.insert(entry.dependents.begin(), entry.dependents.end());
}

void ChunkWriter::SendCandidates() {
  while (!candidates_.empty()) {
    Entry* entry = FindEntry(*candidates_.begin());
    candidates_.erase(candidates_.begin());
    if (entry != nullptr) SendIfPossible(*entry);
  }
}

void ChunkWriter::HandleAnswer(Entry& entry, const Status& status) {
  if (!status.ok() && !router_.GetFailure().ok()) return;  // The owner fails every write.
  const bool has_omitted_payload = std::exchange(entry.omits_payload, false);
  if (!status.ok() && router_.AdoptSnapshotId(status)) {
    entry.omits_payload = entry.write.GetShape().IsBulk();
    return router_.StartUnthrottledCall(
        entry, chunk_.index, entry.omits_payload ? RequestShape() : entry.write.GetShape());
  }
  if (has_omitted_payload && !status.ok()) {
    CLEAT_COVER("client_resent_omitted_payload");
    return router_.StartUnthrottledCall(entry, chunk_.index, entry.write.GetShape());
  }
  if (status.ok() && !entry.write.payload.empty() && !entry.may_use_reserve) {
    volume_needs_reserve_ = needs_reserve_ = false;
  }
  if (!entry.no_space_task.IsRunning()) {
    if (status.code() != StatusCode::kNoSpace) return Finish(entry.index, status);
    entry.answer.emplace();
    entry.no_space_task = RetryWhileFull(entry);
  }
  entry.answer->Set(status);
}

Task<> ChunkWriter::RetryWhileFull(Entry& entry) {
  Status status = co_await entry.answer->GetTask();
  const Instant no_space_time = router_.GetClock().Now();
  while (status.code() == StatusCode::kNoSpace) {
    if (!router_.GetFailure().ok()) co_return;
    CLEAT_COVER("client_write_found_no_space");
    if (std::exchange(entry.state, State::kNoSpace) == State::kSent) HoldDependents(entry);
    const Duration no_space_duration = router_.GetClock().Now() - no_space_time;
    if (no_space_duration >= kNoSpaceTimeout || needs_reserve_ || volume_needs_reserve_) {
      const std::optional<WriteIndex> discard_index = FindLastHeldDiscardAfter(entry.index);
      ReportNoSpace(entry, status, /*includes_discards=*/!discard_index);
      if (discard_index) {
        status = CancelDependentWrites(entry, *discard_index);
        break;
      }
      volume_needs_reserve_ = needs_reserve_ = !listener_.MayCancelWrites();
      // After any failure, the next attempt without the reserve decides the result.
      if (needs_reserve_ && !entry.write.payload.empty() &&
          (co_await CallPrimary(entry, /*may_use_reserve=*/true)).ok()) {
        status = Status();
        break;
      }
    }
    Duration delay = std::clamp(no_space_duration / 2, kMinNoSpaceRetryDelay, kMaxRetryDelay);
    if (no_space_duration < kNoSpaceTimeout) {
      delay = std::min(delay, kNoSpaceTimeout - no_space_duration);
    }
    co_await Sleep(router_.GetClock(), delay);
    if (entry.write.payload.empty() || !co_await IsStillFull()) {
      status = co_await CallPrimary(entry, /*may_use_reserve=*/false);
    }
    // A primary serves, so the merge has ended. Repeated dependents would only wait in its memory.
    repetitions_.clear();
  }
  finished_task_ = std::move(entry.no_space_task);
  Finish(entry.index, std::move(status));
}

Task<bool> ChunkWriter::IsStillFull() {
  const Instant min_check_time = router_.GetClock().Now() - kMinNoSpaceRetryDelay;
  const Semaphore::Permit lock = co_await space_check_lock_.Acquire();
  if (space_check_time_ <= min_check_time) {
    is_full_ = co_await router_.IsChunkFull(chunk_.index);
    // Unlike the check for space, this counts towards an IOPS limit.
    if (is_full_ && min_check_time >= next_fence_check_time_) {
      // A chunk serves no read during an import.
      const Task<> detection = router_.DetectFence(chunk_.index);
      co_await WaitWithTimeout(router_.GetClock(), detection, kMaxRetryDelay);
      next_fence_check_time_ = min_check_time + kMaxRetryDelay / 2;
    }
    space_check_time_ = router_.GetClock().Now();
  }
  co_return is_full_;
}

Task<Status> ChunkWriter::CallPrimary(Entry& entry, bool may_use_reserve) {
  entry.may_use_reserve = may_use_reserve;
  Task<Status> answer = entry.answer.emplace().GetTask();
  router_.StartCall(entry, chunk_.index, entry.write.GetShape());
  return answer;
}

WriteRequest ChunkWriter::Entry::MakeRequest() const {
  return {.chunk = owner.chunk_,
          .range = write.range,
          .writer_epoch = owner.writer_epoch_,
          .request_id = wire_id,
          .completed_below = owner.entries_.front()->wire_id,
          .payload_crc = write.payload_crc};
}

DependencyList ChunkWriter::Entry::ListDependencies() const {
  DependencyList ids;
  for (const WriteIndex dependency_index : dependencies) {
    if (const Entry* dependency = owner.FindEntry(dependency_index)) {
      ids.push_back(dependency->wire_id);
    }
  }
  if (CLEAT_MUTATION("ignore_depends_on")) ids.clear();
  return ids;
}

Status ChunkWriter::Entry::SendAttempt(Rpc& rpc, const std::shared_ptr<Channel>& channel) {
  Packet<WriteRequest> packet =
      MakeWritePacket(MakeRequest(), omits_payload ? Buffer() : write.payload,
                      owner.router_.GetSnapshotId(), ListDependencies());
  packet.is_urgent = write.is_serial;
  const auto write_method = may_use_reserve ? kWriteFromReserve : kWrite;
  return Start(rpc, channel, write.payload.empty() ? kDiscard : write_method, std::move(packet));
}

Status ChunkWriter::Repetition::SendAttempt(Rpc& rpc, const std::shared_ptr<Channel>& channel) {
  return Start(rpc, channel, IsDiscard() ? kDiscard : kWrite,
               MakeWritePacket(entry.MakeRequest(), entry.write.payload,
                               entry.owner.router_.GetSnapshotId(), entry.ListDependencies()));
}

Result<Duration> ChunkWriter::Entry::AcceptResponse(Message response) {
  CLEAT_ASSIGN_OR_RETURN(const Packet<WriteResponse> packet,
                         Rpc::DecodeResponse(kWrite, std::move(response)));
  Result<Duration> latency = owner.router_.RecordAcknowledgment(owner.chunk_.index, packet.body);
  if (latency.ok()) {
    std::string_view payload = packet.payload.view();
    owner.write_behind_bytes_ = ConsumeStruct<uint64_t>(payload).value_or(kMaxWriteBehindBytes);
    owner.write_behind_expiry_ = owner.router_.GetClock().Now() + kSpaceSampleLifetime;
  }
  if (latency.ok() && owner.HasUnwitnessedWrite() && packet.body.prefix_seq >= packet.body.seq) {
    owner.covering_writes_.erase(index);
    if (first_completed_below > owner.last_unwitnessed_id_) {
      owner.covering_writes_.clear();
      owner.has_uncovered_write_ = false;
    }
    if (!owner.HasUnwitnessedWrite()) {
      owner.cancelled_writes_.clear();
      owner.has_unrepeatable_write_ = false;
    }
  }
  return latency;
}

absl::btree_set<ChunkWriter::WriteIndex> ChunkWriter::CollectDependents(const Entry& entry) const {
  absl::btree_set<WriteIndex> collected;
  std::vector<const Entry*> unvisited = {&entry};
  while (!unvisited.empty()) {
    const Entry* dependency = unvisited.back();
    unvisited.pop_back();
    for (const WriteIndex index : dependency->dependents) {
      const Entry* dependent = FindEntry(index);
      if (dependent != nullptr && collected.insert(index).second) unvisited.push_back(dependent);
    }
  }
  return collected;
}

// They are sent again later, with current `depends_on` and `completed_below` values.
void ChunkWriter::HoldDependents(const Entry& entry) {
  for (const WriteIndex index : CollectDependents(entry)) {
    Entry& dependent = *FindEntry(index);
    if (dependent.state != State::kSent) continue;
    dependent.state = State::kHeld;
    dependent.no_space_task = {};
    dependent.CancelCall();
    dependent.dependent_reservation.reset();
  }
}

void ChunkWriter::ReportNoSpace(const Entry& entry, const Status& status, bool includes_discards) {
  listener_.HandleNoSpace(entry.write.request_id, status);
  absl::btree_set<WriteIndex> held_writes = CollectDependents(entry);
  if (&entry == entries_.front().get()) {
    for (size_t offset = kMaxRequestSpan; offset < entries_.size(); ++offset) {
      if (entries_[offset] && entries_[offset]->state == State::kHeld)
        held_writes.insert(first_index_ + offset);
    }
  }
  for (const WriteIndex index : held_writes) {
    const ChunkWrite& dependent = FindEntry(index)->write;
    if (includes_discards || !dependent.payload.empty()) {
      listener_.HandleNoSpace(dependent.request_id, status);
    }
  }
  listener_.HandleFullChunk(chunk_.index, status);
}

std::optional<ChunkWriter::WriteIndex> ChunkWriter::FindLastHeldDiscardAfter(
    WriteIndex index) const {
  if (FindEntry(index)->write.payload.empty() || !listener_.MayCancelWrites()) return std::nullopt;
  const auto discard =
      std::ranges::find_if(discards_.rbegin(), discards_.rend(), [this](WriteIndex other) {
        const Entry& entry = *FindEntry(other);
        return entry.state == State::kHeld && !IsSendable(entry);
      });
  if (discard == discards_.rend() || *discard < index) return std::nullopt;
  return *discard;
}

Status ChunkWriter::CancelDependentWrites(const Entry& entry, WriteIndex discard_index) {
  CLEAT_COVER("client_write_cancelled_for_discard");
  Status status(StatusCode::kCancelled,
                "the write lacked space, and was cancelled so that discard {} can free space",
                FindEntry(discard_index)->write.request_id);
  for (const WriteIndex index : CollectDependents(entry)) {
    Entry& dependent = *FindEntry(index);
    if (index < discard_index && dependent.state == State::kHeld &&
        !dependent.write.payload.empty()) {
      dependent.state = State::kRefused;
      dependent.refusal = status;
    }
  }
  return status;
}

void ChunkWriter::Finish(WriteIndex index, Status status) {
  absl::InlinedVector<std::pair<RequestId, Status>, 1> results;
  Entry& entry = *FindEntry(index);
  if (status.ok()) {
    results.emplace_back(entry.write.request_id, Status());
    Remove(index);
  } else {
    CLEAT_COVER("client_write_refused");
    entry.state = State::kRefused;
    entry.refusal = std::move(status);
    HoldDependents(entry);
  }
  while (!entries_.empty() && entries_.front()->state == State::kRefused) {
    const Entry& refused = *entries_.front();
    if (refused.MayBeCommitted()) {
      AddUnwitnessedWrite(refused);
      KeepCancelledWrite(refused);
    }
    results.emplace_back(refused.write.request_id, refused.refusal);
    Remove(first_index_);
  }
  SendCandidates();
  for (const auto& [request_id, result] : results)
    listener_.HandleWriteFinished(chunk_.index, request_id, result);
}

void ChunkWriter::AddUnwitnessedWrite(const Entry& entry) {
  covering_writes_.erase(entry.index);
  last_unwitnessed_id_ = std::max(last_unwitnessed_id_, entry.wire_id);
  const auto dependent = std::ranges::find_if(
      entry.dependents, [this](WriteIndex index) { return FindEntry(index) != nullptr; });
  if (dependent == entry.dependents.end()) {
    has_uncovered_write_ = true;
  } else {
    covering_writes_.insert(*dependent);
  }
}

void ChunkWriter::KeepCancelledWrite(const Entry& entry) {
  ByteBudget::Reservation reservation;
  if (entry.refusal.code() == StatusCode::kCancelled &&
      cancelled_writes_.size() < kMaxCancelledWrites) {
    reservation = cancelled_budget_.TryReserve(entry.write.payload.size());
  }
  has_unrepeatable_write_ |= !reservation;
  if (reservation) cancelled_writes_.emplace_back(router_, entry, std::move(reservation));
}

void ChunkWriter::Remove(WriteIndex index) {
  if (covering_writes_.contains(index)) AddUnwitnessedWrite(*FindEntry(index));
  const std::unique_ptr<Entry> entry = std::move(entries_[index - first_index_]);
  repetitions_.erase(index);
  over_budget_.erase(index);
  last_writers_.Erase(entry->write.range, index);
  if (entry->write.payload.empty()) discards_.erase(index);
  if (!entry->IsDiscard()) log_detector_.RecordCompletion(entry->write.range, entry->log_offset);
  for (const WriteIndex dependent_index : entry->dependents) {
    if (Entry* dependent = FindEntry(dependent_index)) {
      if (--dependent->incomplete_dependency_count == 0 && dependent->dependent_reservation) {
        dependent->dependent_reservation.reset();
        if (!over_budget_.empty()) candidates_.insert(over_budget_.extract(over_budget_.begin()));
      }
      candidates_.insert(dependent_index);
    }
  }
  while (!entries_.empty() && entries_.front() == nullptr) {
    if (entries_.size() > kMaxRequestSpan) candidates_.insert(first_index_ + kMaxRequestSpan);
    sent_beyond_span_.erase(first_index_ + kMaxRequestSpan);
    entries_.pop_front();
    ++first_index_;
  }
}

}  // namespace cleat
