#include "replication/sequencer.h"

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

constexpr size_t kMaxWaitersPerRequest = kMaxOpenAttempts + 1;
constexpr size_t kRetriesPerQueueEnd = 128;

// A fence conflicts with the whole chunk (W7).
ByteRange GetConflictRange(const RecordHeader& header) {
  if (header.type != RecordType::kFence) return header.range;
  if (CLEAT_MUTATION("fence_passes_uncommitted")) return {kChunkBytes, 1};
  return {0, kChunkBytes};
}

}  // namespace

void Sequencer::Waiters::Add(ResultCallback&& callback) {
  if (callbacks_.size() == kMaxWaitersPerRequest) {
    callbacks_.front()(Status(StatusCode::kUnavailable, "superseded by a retry"));
    callbacks_.erase(callbacks_.begin());
  }
  callbacks_.push_back(std::move(callback));
}

void Sequencer::Waiters::Finish(const Result<Acknowledgment>& result) {
  for (ResultCallback& callback : callbacks_) callback(result);
  callbacks_.clear();
}

Sequencer::Sequencer(Host& host, ByteBudget& waiting_budget, Epoch epoch, Seq last_seq,
                     RequestTable requests)
    : host_(host),
      waiting_budget_(waiting_budget),
      epoch_(epoch),
      requests_(std::move(requests)),
      highest_fence_(requests_.GetWriterEpoch()),
      snapshots_(requests_.GetSnapshots()),
      commits_(last_seq) {}

void Sequencer::Submit(Submission&& submission) {
  const RecordHeader& header = submission.record.header;
  if (header.type == RecordType::kFence) {
    if (const Status status = CheckFenceOwner(submission); !status.ok()) {
      CLEAT_COVER("fence_of_used_epoch_refused");
      return submission.on_done(status);
    }
  }
  const RequestKey key = GetKey(header);
  if (const auto original = uncommitted_by_key_.find(key); original != uncommitted_by_key_.end()) {
    CLEAT_COVER("retry_joined_record");
    uncommitted_.at(original->second).waiters.Add(std::move(submission.on_done));
    return;
  }
  if (const auto original = waiting_.find(key); original != waiting_.end()) {
    // The retry may know that a dependency is complete.
    RequestId& completed_below = original->second.record.header.completed_below;
    completed_below = std::max(completed_below, header.completed_below);
    original->second.waiters.Add(std::move(submission.on_done));
    return;
  }
  // From here on older writers are refused, so they cannot keep the window busy.
  if (header.type == RecordType::kFence && header.writer_epoch > highest_fence_) {
    highest_fence_ = header.writer_epoch;
    fence_token_ = submission.open_token;
  }

  Request request{std::move(submission.record), std::move(submission.depends_on)};
  request.waiters.Add(std::move(submission.on_done));
  if (TryAdvance(request)) return;
  request.reservation = waiting_budget_.TryReserve(request.record.payload.size());
  if (request.reservation) {
    waiting_.emplace(key, std::move(request));
  } else {
    request.waiters.Finish(Status(StatusCode::kOverloaded, "too many requests are waiting"));
  }
}

const SnapshotTable* Sequencer::MarkSnapshots(ChunkId chunk, const SnapshotTable& target) {
  for (const RecordHeader& marker : snapshots_.ListMissingMarkers(chunk, target)) {
    Record record{marker};
    if (!commits_.HasRoomFor(0) || !host_.CheckAdmission(record).ok()) return nullptr;
    AppendRecord(record, {});
  }
  const bool is_stable = GetStableSeq() >= snapshot_change_seq_;
  return is_stable || CLEAT_MUTATION("snapshot_before_stable") ? &snapshots_ : nullptr;
}

void Sequencer::MarkDurable(size_t member, Seq durable_seq, Seq contiguous_seq) {
  const CommitTracker::SeqList committed =
      commits_.MarkDurable(member, durable_seq, contiguous_seq);
  for (const Seq seq : committed) Commit(seq);
  if (committed.empty()) return;
  if (waiting_.size() <= 2 * kRetriesPerQueueEnd) return RetryWaiting();
  // A whole pass for each commit would be quadratic. A chain of dependent requests advances at its
  // front, and a database's commit is among the newest. The others wait for the host's
  // RetryWaiting.
  RetryRange(waiting_.begin(), std::next(waiting_.begin(), kRetriesPerQueueEnd));
  RetryRange(std::prev(waiting_.end(), kRetriesPerQueueEnd), waiting_.end());
}

void Sequencer::RetryWaiting() { RetryRange(waiting_.begin(), waiting_.end()); }

void Sequencer::RetryRange(WaitingMap::iterator entry, WaitingMap::iterator end) {
  while (entry != end) {
    entry = TryAdvance(entry->second) ? waiting_.erase(entry) : std::next(entry);
  }
}

void Sequencer::ExpireWaiting() {
  for (auto entry = waiting_.begin(); entry != waiting_.end();) {
    if (std::exchange(entry->second.is_old, true)) {
      const std::optional<PrimaryWait> cause = entry->second.record.wait_cause;
      const bool is_queued = cause == PrimaryWait::kLogSpace || cause == PrimaryWait::kReplication;
      entry->second.waiters.Finish(
          Status(is_queued ? StatusCode::kOverloaded : StatusCode::kUnavailable,
                 "the request waited too long"));
      entry = waiting_.erase(entry);
    } else {
      ++entry;
    }
  }
}

Sequencer::RequestKey Sequencer::GetKey(const RecordHeader& header) {
  return {header.writer_epoch, header.request_id};
}

Status Sequencer::CheckFenceOwner(const Submission& fence) const {
  const WriterEpoch writer_epoch = fence.record.header.writer_epoch;
  if (writer_epoch != highest_fence_) return {};
  if (fence.open_token != 0) {
    if (fence.open_token == fence_token_) return {};
    return {StatusCode::kAlreadyExists, "writer epoch {} may belong to another writer",
            writer_epoch};
  }
  // A writer sends no write until all of its fences have succeeded.
  const bool has_writes = requests_.GetWriterEpoch() == writer_epoch &&
                          (requests_ != RequestTable(writer_epoch) || HasUncommitted());
  if (fence_token_ == 0 && !has_writes) return {};
  return {StatusCode::kFenced, "writer epoch {} belongs to another writer", writer_epoch};
}

Seq Sequencer::GetCommittedPrefix() const {
  return HasUncommitted() ? uncommitted_.begin()->first - 1 : GetLastSeq();
}

Acknowledgment Sequencer::FindAcknowledgment(RequestKey key) const {
  const Seq prefix_seq = GetCommittedPrefix();
  for (Seq seq = prefix_seq + 1; seq <= GetLastSeq(); ++seq) {
    const std::optional<RecordHeader> header = host_.FindHeader(epoch_, seq);
    if (!header) return {.epoch = epoch_, .prefix_seq = GetLastSeq()};
    if (GetKey(*header) == key && !uncommitted_.contains(seq)) return {epoch_, seq, prefix_seq};
  }
  return {.epoch = epoch_, .prefix_seq = prefix_seq};
}

std::optional<Result<Acknowledgment>> Sequencer::FindResult(const RecordHeader& header) const {
  const WriterEpoch current = requests_.GetWriterEpoch();
  if (header.writer_epoch < highest_fence_) {
    return Status(StatusCode::kFenced, "writer epoch {} was fenced by writer epoch {}",
                  header.writer_epoch, highest_fence_);
  }
  if (header.type == RecordType::kFence) {
    if (header.writer_epoch == current) return FindAcknowledgment(GetKey(header));
    return std::nullopt;
  }
  if (header.writer_epoch > current) {
    return Status(StatusCode::kUnavailable, "writer epoch {} has not fenced chunk {}",
                  header.writer_epoch, header.chunk);
  }
  if (requests_.Contains(header.request_id) && !CLEAT_MUTATION("no_deduplication")) {
    CLEAT_COVER("retry_found_result");
    return FindAcknowledgment(GetKey(header));
  }
  // Bounds the table against a client that advances `completed_below` too slowly or never.
  if (requests_.GetEntryCount() > 2 * kMaxRequestSpan &&
      requests_.CountEntriesFrom(header.completed_below) > 2 * kMaxRequestSpan) {
    return Status(StatusCode::kUnavailable, "more than {} requests follow an incomplete one",
                  kMaxRequestSpan);
  }
  return std::nullopt;
}

std::optional<PrimaryWait> Sequencer::FindBlocker(const Request& request) const {
  const RecordHeader& header = request.record.header;
  const auto is_incomplete = [&](RequestId id) {
    return id >= header.completed_below && !requests_.Contains(id);
  };
  if (std::ranges::any_of(request.depends_on, is_incomplete) ||
      window_.Overlaps(GetConflictRange(header))) {
    return PrimaryWait::kOverlap;
  }
  // W6. A delayed copy of a failed write must not follow a record that excludes it: the
  // acknowledgment of that record would not cover it (M5).
  if (GetKey(header) < completed_below_ && !CLEAT_MUTATION("no_completed_below")) {
    return PrimaryWait::kOverlap;
  }
  // M5. The prefix in its acknowledgment must pass any marker, to cover the earlier writers'
  // writes.
  if (header.type == RecordType::kFence && HasUncommitted() &&
      !CLEAT_MUTATION("fence_passes_uncommitted")) {
    return PrimaryWait::kOverlap;
  }
  // X4. Each cut can take a layer, and only the controller limits their number.
  if (const SnapshotId id = snapshots_.GetLatestId(); limits_cuts_ && header.snapshot_id > id &&
                                                      snapshots_.HasLiveSnapshot(id, id) &&
                                                      !snapshots_.GetDescriptions().contains(id)) {
    return PrimaryWait::kFailover;
  }
  if (!commits_.HasRoomFor(request.record.payload.size())) return PrimaryWait::kReplication;
  return std::nullopt;
}

bool Sequencer::TryAdvance(Request& request) {
  std::optional<Result<Acknowledgment>> result = FindResult(request.record.header);
  if (!result && HasStaleSnapshotId(request.record.header)) {
    CLEAT_COVER("stale_snapshot_id_refused");
    if (CLEAT_MUTATION("accept_stale_snapshot_id")) {
      request.record.header.snapshot_id = snapshots_.GetLatestId();
    } else if (request.record.header.snapshot_id < snapshots_.GetImportGuardId()) {
      result = MakeUnfinishedImportError();
    } else {
      result = MakeStaleSnapshotError(snapshots_.GetLatestId());
    }
  }
  if (!result) {
    if (const std::optional<PrimaryWait> cause = FindBlocker(request)) {
      request.record.wait_cause = cause;
      return false;
    }
    const Status admission = host_.CheckAdmission(request.record);
    if (admission.code() == StatusCode::kUnavailable) return false;
    if (admission.ok()) {
      Admit(request);
      return true;
    }
    result = admission;
  }
  request.waiters.Finish(*result);
  return true;
}

void Sequencer::Admit(Request& request) {
  RecordHeader& header = request.record.header;
  CLEAT_CHECK(header.writer_epoch >= requests_.GetWriterEpoch());  // W7
  window_.Insert(GetConflictRange(header));
  const bool is_new = uncommitted_by_key_.emplace(GetKey(header), GetLastSeq() + 1).second;
  CLEAT_CHECK(is_new);  // W5
  completed_below_ = std::max(completed_below_, {header.writer_epoch, header.completed_below});
  AppendRecord(request.record, std::move(request.waiters));
}

void Sequencer::AppendRecord(Record& record, Waiters&& waiters) {
  RecordHeader& header = record.header;
  header.epoch = epoch_;
  header.seq = commits_.AddRecord(record.payload.size());
  if (header.snapshot_id != snapshots_.GetLatestId() || header.IsMarker()) {
    CLEAT_CHECK(header.snapshot_id >= snapshots_.GetLatestId());  // X3
    snapshots_.Apply(header);
    snapshot_change_seq_ = header.seq;
  }
  uncommitted_.emplace_hint(uncommitted_.end(), header.seq,
                            Uncommitted{header, std::move(waiters)});
  host_.Replicate(record);
}

void Sequencer::Commit(Seq seq) {
  const auto entry = uncommitted_.find(seq);
  CLEAT_CHECK(entry != uncommitted_.end());  // W4: a record commits once.
  if (entry != uncommitted_.begin()) CLEAT_COVER("commit_out_of_order");
  Uncommitted record = std::move(entry->second);
  uncommitted_.erase(entry);
  if (!record.header.IsMarker()) {
    uncommitted_by_key_.erase(GetKey(record.header));
    window_.Erase(GetConflictRange(record.header));
  }
  requests_.Apply(record.header);
  host_.Publish(seq);
  record.waiters.Finish(Acknowledgment{epoch_, seq, GetCommittedPrefix()});
}

}  // namespace cleat
