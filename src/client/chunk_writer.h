#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>

#include "base/byte_budget.h"
#include "client/abandoned_write.h"
#include "client/last_writer_map.h"
#include "client/log_detector.h"
#include "client/router.h"

namespace cleat {

// A write to one chunk, or a discard if `payload` is empty.
struct ChunkWrite {
  RequestId request_id = 0;
  ByteRange range;
  Buffer payload;
  uint32_t payload_crc = 0;
  std::optional<Instant> issue_time;  // Reset once it has been sent.
  bool is_serial = false;

  RequestShape GetShape() const {
    return {.payload_bytes = payload.size(), .is_serial = is_serial};
  }
};

// The incomplete writes of one chunk, in issue order (W1, W5, W6). It decides when each may be
// sent, and with which `depends_on` and `completed_below`. Not thread-safe.
class ChunkWriter {
 public:
  // Writes are numbered densely in issue order. Request IDs are not dense within a chunk.
  using WriteIndex = uint64_t;

  class Listener {
   public:
    virtual ~Listener() = default;
    // The write committed, or was refused and can no longer pass a later one. May call Add.
    virtual void HandleWriteFinished(uint64_t chunk_index, RequestId request_id,
                                     const Status& status) = 0;
    // The write, or one that it depends on, has lacked space for a while. It is still retried,
    // unless a later discard cannot be sent: then it finishes with kCancelled.
    virtual void HandleNoSpace(RequestId request_id, const Status& status) = 0;
    // Follows the calls of HandleNoSpace for one write and those that it holds. May call Add.
    virtual void HandleFullChunk(uint64_t chunk_index, const Status& status) = 0;
    virtual bool MayCancelWrites() const = 0;
  };

  // The volume's chunks share `volume_needs_reserve`, so that writes to several chunks in turn wait
  // for space only once. They also share `dependent_budget`, for the writes that have been sent
  // before their dependencies are complete, and `cancelled_budget`, for HasUnrepeatableWrite.
  ChunkWriter(Router& router, Listener& listener, uint64_t chunk_index, WriterEpoch writer_epoch,
              bool& volume_needs_reserve, ByteBudget& dependent_budget,
              ByteBudget& cancelled_budget);
  ChunkWriter(const ChunkWriter&) = delete;

  bool IsIdle() const { return entries_.empty(); }
  // See Volume::GetWriteBehindBytes.
  uint64_t GetWriteBehindBytes() const { return write_behind_bytes_; }
  // Sends each write that may be committed, unless a copy is in flight. Returns them, with the IDs
  // that the primary knows.
  std::vector<UnansweredWrite> RepeatUnansweredWrites();
  // Returns copies of the writes that may be committed, for use after the router's failure.
  std::list<AbandonedWrite> ListAbandonedWrites() const;
  // Whether an incomplete write may be committed, even if it is now held or refused.
  bool HasUnansweredWrite() const;
  // Whether a write has failed after an attempt without an answer, and no acknowledgment covers a
  // record of that attempt yet.
  bool HasUnwitnessedWrite() const { return has_uncovered_write_ || !covering_writes_.empty(); }
  // Whether such a write is not among those of RepeatUnansweredWrites, because it was not cancelled
  // or exceeded `cancelled_budget`. The writer is no witness (M5) for the chunk meanwhile.
  bool HasUnrepeatableWrite() const { return has_unrepeatable_write_; }
  // Fixes the write's position in the order. It is sent only after Release.
  WriteIndex Add(ChunkWrite write);
  // Never calls the listener inline.
  void Release(WriteIndex index);
  // Fails a write that was not released.
  void Reject(WriteIndex index, Status status);
  // Violates W6. Only for the mutation "abandon_write_on_timeout".
  void Abandon(WriteIndex index);

 private:
  enum class State : uint8_t {
    kUnreleased,
    kHeld,  // Waits for the volume's limits, its dependencies or kMaxRequestSpan.
    kSent,
    kNoSpace,  // Retried periodically. Its dependents are held.
    // A delayed copy could still be applied, until the primary has seen a `completed_below` above
    // it. So it stays incomplete, and holds its dependents, until it is the oldest write.
    kRefused,
  };

  struct Entry final : PrimaryCall, FreeListAllocated {
    Entry(ChunkWriter& owner, WriteIndex index, ChunkWrite write)
        : owner(owner), index(index), write(std::move(write)) {}

    Status SendAttempt(Rpc& rpc, const std::shared_ptr<Channel>& channel) override;
    Result<Duration> AcceptResponse(Message response) override;
    void HandleAnswer(const Status& status) override { owner.HandleAnswer(*this, status); }
    bool IsDiscard() const override { return write.payload.empty(); }

    bool MayBeCommitted() const { return HasUnansweredAttempt() || has_repetition; }
    WriteRequest MakeRequest() const;
    DependencyList ListDependencies() const;

    ChunkWriter& owner;
    WriteIndex index;
    ChunkWrite write;
    // Its ID for the primary. `completed_below` needs these to rise in the order of Add, so it
    // exceeds `write.request_id` if a later request was added first.
    RequestId wire_id = 0;
    RequestId first_completed_below = 0;  // No attempt has had a lower `completed_below`.
    SnapshotId issue_snapshot_id = owner.router_.GetSnapshotId();  // See UnansweredWrite.
    State state = State::kUnreleased;
    bool is_admitted = false;  // By the volume's limits.
    bool may_use_reserve = false;
    bool has_repetition = false;         // A Repetition has sent it.
    bool omits_payload = false;          // See kWrite.
    std::optional<uint64_t> log_offset;  // See LogDetector.
    Status refusal;
    LastWriterMap::WriteList dependencies;  // Includes those that have completed since.
    LastWriterMap::WriteList dependents;
    size_t incomplete_dependency_count = 0;
    ByteBudget::Reservation dependent_reservation;
    std::optional<Promise<Status>> answer;  // For `no_space_task`.
    Task<> no_space_task;
  };

  // Sends a write to a merge (M5) while its own call is inactive or omits the payload. Only the
  // write's own call decides its result.
  struct Repetition final : PrimaryCall {
    explicit Repetition(Entry& entry) : entry(entry) {}

    Status SendAttempt(Rpc& rpc, const std::shared_ptr<Channel>& channel) override;
    Result<Duration> AcceptResponse(Message response) override {
      return entry.AcceptResponse(std::move(response));
    }
    void HandleAnswer(const Status& status) override {
      entry.owner.router_.AdoptSnapshotId(status);
    }
    bool IsDiscard() const override { return entry.IsDiscard(); }

    Entry& entry;
  };

  struct CancelledWrite {
    CancelledWrite(Router& router, const Entry& entry, ByteBudget::Reservation reservation)
        : write(router, entry.MakeRequest(), entry.write.payload, {}, entry.issue_snapshot_id),
          reservation(std::move(reservation)) {}

    AbandonedWrite write;
    ByteBudget::Reservation reservation;
  };

  // Returns null if the write is complete.
  Entry* FindEntry(WriteIndex index) const;
  void HandleAdmission(Entry& entry);
  // Disregards the volume's limits.
  bool IsSendable(const Entry& entry) const;
  void SendIfPossible(Entry& entry);
  void SendCandidates();
  void HandleAnswer(Entry& entry, const Status& status);
  // Begins with the answer in `entry.answer`.
  Task<> RetryWhileFull(Entry& entry);
  // The writes that lack space share one request, which has no payload and no cost under a limit.
  Task<bool> IsStillFull();
  Task<Status> CallPrimary(Entry& entry, bool may_use_reserve);
  // Returns the incomplete writes that depend on `entry`, directly or not.
  absl::btree_set<WriteIndex> CollectDependents(const Entry& entry) const;
  void HoldDependents(const Entry& entry);
  void ReportNoSpace(const Entry& entry, const Status& status, bool includes_discards);
  // Returns nothing if that write may not be cancelled. The result need not overlap it: a
  // cancelled write holds its dependents until every older write is complete.
  std::optional<WriteIndex> FindLastHeldDiscardAfter(WriteIndex index) const;
  // Cancels the dependents that precede the discard, and returns the result for `entry`.
  Status CancelDependentWrites(const Entry& entry, WriteIndex discard_index);
  void Finish(WriteIndex index, Status status);
  // For an entry that is about to be removed. See HasUnwitnessedWrite.
  void AddUnwitnessedWrite(const Entry& entry);
  // For the oldest entry, which has failed and may be committed. See HasUnrepeatableWrite.
  void KeepCancelledWrite(const Entry& entry);
  void Remove(WriteIndex index);

  Router& router_;
  Listener& listener_;
  ChunkId chunk_;
  WriterEpoch writer_epoch_;
  LastWriterMap last_writers_;
  LogDetector log_detector_;
  absl::btree_set<WriteIndex> candidates_;  // Writes that may have become sendable.
  absl::btree_set<WriteIndex> discards_;    // The incomplete ones.
  WriteIndex first_index_ = 0;
  RequestId last_wire_id_ = 0;
  // See HasUnwitnessedWrite. Any record of such a write precedes that of a write which depends on
  // it, or whose `completed_below` excludes it.
  RequestId last_unwitnessed_id_ = 0;
  absl::btree_set<WriteIndex> covering_writes_;   // Each depends on such a write.
  bool has_uncovered_write_ = false;              // One has no incomplete dependent.
  absl::btree_set<WriteIndex> sent_beyond_span_;  // Serial writes, complete or not.
  uint64_t write_behind_bytes_ = 0;
  Instant write_behind_expiry_ = Instant::min();
  Semaphore space_check_lock_{1};
  Instant space_check_time_ = Instant::min();
  bool is_full_ = false;  // At that time.
  Instant next_fence_check_time_ = Instant::min();
  bool needs_reserve_ = false;  // From a report of kNoSpace until a write succeeds without it.
  bool& volume_needs_reserve_;  // The same, for writes to any chunk.
  ByteBudget& dependent_budget_;
  ByteBudget& cancelled_budget_;
  std::list<CancelledWrite> cancelled_writes_;  // In issue order, while HasUnwitnessedWrite holds.
  bool has_unrepeatable_write_ = false;
  absl::btree_set<WriteIndex> over_budget_;  // Held only for lack of `dependent_budget_`.
  // From the oldest incomplete write on. Complete writes are null.
  std::deque<std::unique_ptr<Entry>> entries_;
  std::map<WriteIndex, Repetition> repetitions_;
  Task<> finished_task_;  // A task cannot destroy itself.
};

}  // namespace cleat
