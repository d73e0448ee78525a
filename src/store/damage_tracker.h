#pragma once

#include <span>

#include "base/synchronization.h"
#include "replication/log_runs.h"
#include "replication/record.h"
#include "store/read_error_streak.h"
#include "store/replica/replica_parts.h"
#include "store/replica_state.h"

namespace cleat {

// What a replica knows of its own damage. The knowledge is a hint for the repair, and never decides
// what a read returns: so a failed read may add to it.
class DamageTracker {
 public:
  // It is the only writer of `state`.
  DamageTracker(const ReplicaParts& parts, DamageState& state);
  DamageTracker(const DamageTracker&) = delete;

  const DamageState& GetState() const { return state_; }
  const RangeSet& GetRanges() const { return state_.damage; }
  // Completes at some time after each change of the ranges, and may complete without one.
  Task<> WaitForDamageChange() { return damage_changed_.Wait(); }
  // The live, durable records whose payload is known to be lost, or failed its last ReadRecord.
  LogRuns ListDamagedRecords() const;
  // Logs `record` in place of the durable record in the log that has its header. Fails
  // with kConflict if there is none. Waits for log space as RecordLog::Append does.
  Task<Status> ReplaceDamagedRecord(Record record);
  // Sets DamageState::is_damaged and ends the checkpoints: the files and records stay as they are
  // until the deletion.
  void Retire(const Status& cause);

  // ---- Only for the store

  // Takes the stored ranges, and adds those of the records whose payload is lost.
  void RecoverDamage();
  // Of the `examined` ranges, only the `damaged` ones stay damaged.
  void ReplaceDamage(std::span<const ByteRange> examined, std::span<const ByteRange> damaged);
  void AddDamage(std::span<const ByteRange> damaged);
  // Adds the `damaged` ranges of a client's read, and returns its error if there is any.
  Status CheckRead(std::span<const ByteRange> damaged);
  // Counts a read error of a digest or a copy. Returns whether they have lasted for
  // kReadErrorTimeout.
  bool AddScanError();
  // As AddScanError, but true from then until no damage is left: a copy may take longer to reach
  // the next bad sector than such errors may pause.
  bool AddExportError();

  // Sets DamageState::is_damaged.
  void MarkImageUnusable(const Status& cause);
  bool IsRetired() const { return is_retired_; }

 private:
  Task<Status> SaveDamage();
  Task<Status> LogReplacement(Record record);

  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageState& state_;
  ReadErrorStreak scan_errors_;
  bool has_bad_sector_ = false;
  bool is_saving_damage_ = false;
  bool is_retired_ = false;
  Condition damage_changed_;
};

}  // namespace cleat
