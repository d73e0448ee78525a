#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "store/record_log.h"
#include "store/replica/record_index.h"
#include "store/replica/replica_parts.h"

namespace cleat {

// Moves records that cannot be checkpointed from the log to overflow files: those of a partial
// replica (P6), of a retired one, and of a chunk that commits nothing.
class RecordSpiller {
 public:
  RecordSpiller(const ReplicaParts& parts, RecordLog& record_log);
  RecordSpiller(const RecordSpiller&) = delete;

  // Starts moving stable records, if the log is short of space.
  void ScheduleSpill();
  // Moves records that are not stable, if none became stable since the last call.
  void SpillIfStalled();
  // Call when `overflow_seq` is raised for records that are not stable.
  void RecordLogExtension();

 private:
  Seq GetSpillLimit() const;
  bool ShouldSpill() const;
  Task<Status> RunSpills();
  Task<Status> SpillUnstableRecords();
  // Moves some of the gap-free records after `last_seq`, through `limit_seq` at most. Returns the
  // seq that it has reached.
  Task<Result<Seq>> SpillRecords(Seq last_seq, Seq limit_seq);
  Task<Result<std::shared_ptr<OverflowFile>>> CopyToOverflowFile(
      std::vector<RecordIndex::RecordPointer> logged_records);

  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageTracker& damage_;
  RecordLog& record_log_;
  Seq spilled_seq_ = 0;  // No record above the floor and through this seq takes log space.
  std::optional<Seq> polled_stable_seq_;  // At the last SpillIfStalled.
  bool is_spilling_ = false;
  bool has_extended_log_ = false;  // `overflow_seq` was raised without a floor.
};

}  // namespace cleat
