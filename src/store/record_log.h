#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/callback.h"
#include "base/task.h"
#include "replication/floor.h"
#include "replication/history_fork.h"
#include "replication/log_runs.h"
#include "replication/record.h"
#include "replication/request_table.h"
#include "store/replica/replica_parts.h"

namespace cleat {

struct LoggedRecord;
struct PendingAppend;

enum class RecordPresence : uint8_t { kAbsent, kPending, kDurable };

// The records of one replica above its checkpoint, and the epochs that decide which of them count.
//
// A logged record is *live* if it is above the checkpoint and belongs to the log of the started
// epoch: within the seq range given to Start its identity is in that list, and above that range its
// epoch is `started_epoch`. Liveness depends on identity alone, never on position in the log. Other
// logged records are *staged*: they wait for a Start, which voids those it does not list. A later
// Seal or a restart may drop them.
class RecordLog {
 public:
  explicit RecordLog(const ReplicaParts& parts);
  RecordLog(const RecordLog&) = delete;

  // Logs `record`, which the caller has validated, and completes once it is durable. Never refuses
  // for lack of log space (it waits), so callers that can refuse ask Store::CheckCapacity first.
  // Repeating an identity joins the first append. A seq at or below the checkpoint succeeds at
  // once. Appends complete in any order, and a small record never waits for the I/O of a bulk
  // record.
  Task<Status> Append(Record record);
  // As Append, without a Task. Returns kDurable or kAbsent where that would succeed or fail at
  // once. After kPending, the durability handler runs once for the record's identity, unless the
  // store fails or the replica is deleted.
  RecordPresence StartAppend(Record record);
  // `handler` may be null. It never runs inline, and sees the new `contiguous_seq`. It may append,
  // and must not replace itself.
  using DurabilityHandler = Callback<void(const RecordHeader&, WorkClass)>;
  void SetDurabilityHandler(DurabilityHandler handler) { on_durable_ = std::move(handler); }
  // Raises `sealed_epoch`. Completes when it and every earlier Append and Start are durable.
  Task<Status> Seal(Epoch epoch);
  // Atomically sets `started_epoch` and makes `runs` the log through `last_seq`, voiding every
  // other record (R3). `runs` has no gap above the checkpoint, and its records are durable:
  // fails with kConflict otherwise.
  Task<Status> Start(Epoch epoch, LogRuns runs, Seq last_seq, HistoryForks forks = {});
  // Returns the `forks` of the last durable Start.
  const HistoryForks& GetForks() const;
  // Removes the forks of a replica that has started this log. It becomes durable in the background.
  void RemoveForks(ReplicaId replica_id);
  // Gives up the records through `floor.seq`, without waiting for a checkpoint or a copy (P2). The
  // log then continues from there as from a checkpoint, but no later record is checkpointed until a
  // copy has reached the floor and so cleared it. Stable records move to overflow files when the
  // log runs short (P6). Does nothing if the checkpoint or the floor is already that high.
  Task<Status> RaiseFloor(Floor floor);

  // Live or staged.
  RecordPresence FindRecord(Epoch epoch, Seq seq) const;
  // Returns the header of a live record, durable or pending.
  std::optional<RecordHeader> FindHeader(Epoch epoch, Seq seq) const;
  // The headers of those of `runs` that are live or staged.
  std::vector<RecordHeader> ListHeaders(const LogRuns& runs) const;
  const RequestTable& GetCheckpointRequestTable() const;
  // The live, durable records.
  LogRuns ListRecords() const;
  // Payload bytes of live records above `contiguous_seq`, pending ones included.
  uint64_t GetBytesPastPrefix() const;
  // Returns a live record, durable or pending. Fails with kNotFound or kCorruptData.
  Task<Result<Record>> ReadRecord(Epoch epoch, Seq seq);
  // The checkpoint's request table with every live, durable record applied.
  RequestTable BuildRequestTable() const;
  // The snapshots of the checkpoint and the live records through `seq`.
  SnapshotTable BuildSnapshotTable(Seq seq) const;

  // ---- Only for the store

  // Reports a failure to the DamageTracker. The Task must be awaited.
  Task<Result<Record>> LoadRecord(std::shared_ptr<LoggedRecord> record);

 private:
  // Returns null if the record is durable already.
  Result<PendingAppend*> FindOrStartAppend(Record& record);
  void CompleteAppend(PendingAppend& append, const Status& result);
  Task<Status> SaveFloor(Floor floor);
  Task<Status> WaitForEarlierWrites();

  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageTracker& damage_;
  DurabilityHandler on_durable_;
};

}  // namespace cleat
