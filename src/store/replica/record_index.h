#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "store/replica/descriptors.h"
#include "store/replica/extent_map.h"

namespace cleat {

// Sums over the replicas of a store.
struct RecordTotals {
  uint64_t unstable_bytes = 0;   // The charge of the records that may not be checkpointed yet.
  uint64_t overflow_charge = 0;  // See LoggedRecord::GetOverflowCharge.
  absl::flat_hash_map<VolumeId, uint64_t> volume_charges;  // In the log. None is zero.
};

// One replica's logged records, live and staged (see RecordLog). Releases the log entry of each
// record that it drops. Records at or below the checkpoint stay until DropCheckpointed, for reads
// that began earlier, and only GetLive returns them.
class RecordIndex {
 public:
  using RecordPointer = std::shared_ptr<LoggedRecord>;
  using Predicate = absl::FunctionRef<bool(const LoggedRecord&)>;

  // `metadata` is the durable one.
  RecordIndex(Log& log, const ReplicaMetadata& metadata, RecordTotals& totals);

  Seq GetContiguousSeq() const { return contiguous_seq_; }
  Seq GetStableSeq() const { return stable_seq_; }
  // The highest seq that may be checkpointed.
  Seq GetFinalSeq() const { return final_seq_; }
  // The end of the gap-free records that are stable. Above a floor they are not final yet.
  Seq GetStablePrefixSeq() const { return std::min(stable_seq_, contiguous_seq_); }
  Seq GetLastDiscardSeq() const { return last_discard_seq_; }
  // These two describe the deletions of snapshots that have become final in this process.
  Seq GetLastDeletionSeq() const { return last_deletion_seq_; }
  const SnapshotTable& GetFinalDeletions() const { return final_deletions_; }
  uint64_t GetBytesPastPrefix() const { return bytes_past_prefix_; }
  uint64_t GetCharge() const { return charge_; }
  const ExtentMap& GetPublished() const { return published_; }

  // These return null if there is none.
  RecordPointer GetLive(Seq seq) const;
  RecordPointer FindLive(Epoch epoch, Seq seq) const;
  RecordPointer Find(Epoch epoch, Seq seq) const;
  // Visits the live records above the checkpoint in order.
  void ForEachLive(absl::FunctionRef<void(const RecordPointer&)> visit) const;

  // Calls PrefetchRecords for the first live records after `seq`.
  void PrefetchAfter(Seq seq) const;

  // `record` is above the checkpoint, and its identity is new.
  void Add(RecordPointer record);
  void SetStableSeq(Seq seq);
  // Lowers the stable seq to the final seq, so that it covers no record that is still absent.
  void ClampStableSeq() { stable_seq_ = std::min(stable_seq_, final_seq_); }
  // Call after a record has become durable, and after the metadata's checkpoint has risen.
  void AdvancePrefix();
  // Call after the metadata's started epoch has changed, or its floor has risen.
  void Reclassify();
  void Publish(const RecordPointer& record);
  // Replaces the log entry of a live record by `copy`. Returns false if the record is gone.
  bool MoveToOverflowFile(const LoggedRecord& copy);

  void DropStaged(Predicate should_drop);
  // Drops up to `max_count` records at or below `seq`. Returns whether any is left.
  bool DropCheckpointed(Seq seq, size_t max_count);
  void DropAll();

 private:
  using LiveRecords = absl::btree_map<Seq, RecordPointer>;

  // As upper_bound. Most lookups are near the end, where the nodes are still in the cache.
  LiveRecords::const_iterator FindLiveAfter(Seq seq) const;
  void Insert(RecordPointer record);
  void AddCharge(int64_t charge);
  void SetUnstable(LoggedRecord& record, bool is_unstable);
  void Release(LoggedRecord& record);

  Log& log_;
  const ReplicaMetadata& metadata_;
  RecordTotals& totals_;
  LiveRecords live_;
  absl::btree_map<std::pair<Epoch, Seq>, RecordPointer> staged_;
  ExtentMap published_;
  Seq contiguous_seq_;
  Seq stable_seq_ = 0;
  Seq final_seq_;
  Seq last_discard_seq_ = 0;  // Among the records that have become final.
  Seq last_deletion_seq_ = 0;
  SnapshotTable final_deletions_;
  uint64_t bytes_past_prefix_ = 0;
  uint64_t charge_ = 0;
};

}  // namespace cleat
