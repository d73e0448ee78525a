#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>

#include "base/byte_budget.h"
#include "base/callback.h"
#include "base/pooled_containers.h"
#include "replication/commit_tracker.h"
#include "replication/in_flight_window.h"
#include "replication/request_table.h"
#include "replication/witness.h"

namespace cleat {

using ResultCallback = Callback<void(const Result<Acknowledgment>&)>;

// A write, discard or fence from a client. The record is valid, and has no epoch or seq yet.
struct Submission {
  Record record;
  absl::InlinedVector<RequestId, 2> depends_on;
  ResultCallback on_done;   // Called exactly once, unless the sequencer is destroyed first.
  uint64_t open_token = 0;  // Of a fence. Zero from a client of an earlier release.
};

// The write path of a serving primary, for one epoch: admission, ordering, deduplication, fencing
// and commit (W2, W4, W5, W7, X5). It does no I/O and reads no clock.
class Sequencer {
 public:
  // Its methods must not call the sequencer's non-const methods.
  class Host {
   public:
    virtual ~Host() = default;
    // Returns kUnavailable to hold the request until RetryWaiting, or another error to refuse it.
    // It may set `record.wait_cause`.
    virtual Status CheckAdmission(Record& record) = 0;
    // Sends the record to every log. The host reports durability through MarkDurable.
    virtual void Replicate(const Record& record) = 0;
    // Makes a committed record visible to reads. It is acknowledged next.
    virtual void Publish(Seq seq) = 0;
    // For a record of this epoch that is not stable. Returns nothing if the disk has failed.
    virtual std::optional<RecordHeader> FindHeader(Epoch epoch, Seq seq) const = 0;
  };

  // `requests` covers the committed log through `last_seq`. Held requests use `waiting_budget`.
  Sequencer(Host& host, ByteBudget& waiting_budget, Epoch epoch, Seq last_seq,
            RequestTable requests);

  void Submit(Submission&& submission);
  // X4. A request may then make a cut although the previous snapshot has no description.
  void DisableCutLimit() { limits_cuts_ = false; }
  // X2, X9. Logs the markers that the chunk lacks of `target`, as far as they can be admitted now.
  // Returns the chunk's table once it includes `target` and is stable (X6), and until then null.
  const SnapshotTable* MarkSnapshots(ChunkId chunk, const SnapshotTable& target);
  // See CommitTracker::MarkDurable.
  void MarkDurable(size_t member, Seq durable_seq, Seq contiguous_seq);
  void RetryWaiting();
  // Refuses the requests that were already waiting at the previous call.
  void ExpireWaiting();
  // Answers the waiters of the oldest uncommitted record with a transient error. The record stays.
  void AnswerOldestRecord(const Status& status) {
    if (HasUncommitted()) uncommitted_.begin()->second.waiters.Finish(status);
  }

  Seq GetCommittedPrefix() const;
  Seq GetStableSeq() const { return commits_.GetStableSeq(); }
  Seq GetLastSeq() const { return commits_.GetLastSeq(); }
  const SnapshotTable& GetCommittedSnapshots() const { return requests_.GetSnapshots(); }
  // Returns the epoch of the last committed fence.
  WriterEpoch GetWriterEpoch() const { return requests_.GetWriterEpoch(); }
  bool HasUncommitted() const { return !uncommitted_.empty(); }
  size_t GetUncommittedCount() const { return uncommitted_.size(); }
  bool HasWaiting() const { return !waiting_.empty(); }
  // X5. Such a request adds no record.
  bool HasStaleSnapshotId(const RecordHeader& header) const {
    return header.snapshot_id < snapshots_.GetLatestId();
  }
  // Whether the request is committed, or never will be.
  bool IsRequestComplete(WriterEpoch writer_epoch, RequestId request_id) const {
    return writer_epoch != GetWriterEpoch() || requests_.Contains(request_id);
  }

 private:
  // The copies of one request that await its result.
  class Waiters {
   public:
    void Add(ResultCallback&& callback);
    void Finish(const Result<Acknowledgment>& result);

   private:
    absl::InlinedVector<ResultCallback, 1> callbacks_;
  };

  struct Request {
    Record record;
    absl::InlinedVector<RequestId, 2> depends_on;
    Waiters waiters;
    ByteBudget::Reservation reservation;
    bool is_old = false;
  };

  struct Uncommitted {
    RecordHeader header;
    Waiters waiters;
  };

  // A fence has request ID 0, so it sorts before the writes of its writer.
  using RequestKey = std::pair<WriterEpoch, RequestId>;

  using WaitingMap = std::map<RequestKey, Request>;

  void RetryRange(WaitingMap::iterator entry, WaitingMap::iterator end);
  static RequestKey GetKey(const RecordHeader& header);
  // Fails if the fence has the highest writer epoch, which another open may have brought (W7).
  Status CheckFenceOwner(const Submission& fence) const;
  // Every record through the result is committed.
  // For a retry. The request table does not keep the seq of a request.
  Acknowledgment FindAcknowledgment(RequestKey key) const;
  // Returns the result of a request that needs no new record.
  std::optional<Result<Acknowledgment>> FindResult(const RecordHeader& header) const;
  // Returns why the request cannot be admitted yet, if other records are the reason.
  std::optional<PrimaryWait> FindBlocker(const Request& request) const;
  // Answers or admits the request. Returns false if it must wait.
  bool TryAdvance(Request& request);
  void Admit(Request& request);
  void AppendRecord(Record& record, Waiters&& waiters);
  void Commit(Seq seq);

  Host& host_;
  ByteBudget& waiting_budget_;
  Epoch epoch_;
  RequestTable requests_;  // Covers the committed records.
  WriterEpoch highest_fence_;
  uint64_t fence_token_ = 0;     // Of the fence that raised `highest_fence_` in this epoch, if any.
  SnapshotTable snapshots_;      // Covers the admitted records.
  Seq snapshot_change_seq_ = 0;  // The last of this epoch that changed `snapshots_`.
  RequestKey completed_below_;   // The highest among the records of this epoch.
  bool limits_cuts_ = true;
  CommitTracker commits_;
  InFlightWindow window_;
  PooledMap<Seq, Uncommitted> uncommitted_;
  PooledMap<RequestKey, Seq> uncommitted_by_key_;
  WaitingMap waiting_;
};

}  // namespace cleat
