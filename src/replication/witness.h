#pragma once

// M5. Two logs hold every committed record, unless one of them was rolled back. A merge that cannot
// rule that out needs a witness: the third member, or the writer that got the acknowledgments.

#include <algorithm>
#include <span>
#include <vector>

#include "base/byte_range.h"
#include "replication/log_merge.h"
#include "replication/log_trust.h"
#include "replication/record.h"

namespace cleat {

// Identifies the record of a successful request: it is `seq`, or at most `prefix_seq`.
struct Acknowledgment {
  Epoch epoch = 0;
  Seq seq = 0;
  Seq prefix_seq = 0;  // Lets the writer remember all earlier records as one run.
};

// A write or a discard that its writer will repeat.
struct UnansweredWrite {
  RequestId request_id = 0;
  ByteRange range;
  // The writer's snapshot ID when it was issued. No attempt has had a lower one.
  SnapshotId issue_snapshot_id = kMaxSnapshotId;
  bool is_cancelled = false;  // The `completed_below` of later requests excludes it (W6).
};

// The part of an UnansweredWrite that release 0.3.0 knows. Sent as is.
struct UnansweredRequest {
  RequestId request_id = 0;
  ByteRange range;
};

// What the writers of a chunk know.
struct WitnessReport {
  // See AcknowledgedRecords. The runs have the epoch of the acknowledgments, not of the records.
  LogRuns acknowledged;
  WriterEpoch writer_epoch = 0;
  std::vector<UnansweredWrite> unanswered_writes;  // A reader may already have seen them.
  bool sends_unanswered_writes = false;            // Otherwise its windows may hold some back.
  // Bounds the fences and markers that may be committed, although no witness knows them.
  uint32_t unwitnessed_record_count = 0;
  SnapshotId snapshot_id = 0;  // The writer's. No attempt has had a higher one.
};

// A writer's acknowledgments for one chunk. Those of the latest epoch suffice, because its merge
// included the earlier ones. It has at most one run for each write that was in flight.
class AcknowledgedRecords {
 public:
  // Returns false if the acknowledgment is from below a sealed epoch, whose merge may lack the
  // record. The request must then be repeated.
  [[nodiscard]] bool AddAcknowledgment(const Acknowledgment& acknowledgment);
  // Makes the runs final for the merge of `epoch`.
  void SealEpoch(Epoch epoch) { sealed_epoch_ = std::max(sealed_epoch_, epoch); }
  const LogRuns& GetRuns() const { return runs_; }

 private:
  void AddRun(LogRun run);

  LogRuns runs_;
  Epoch sealed_epoch_ = 0;
};

// Returns zero if `acknowledged` is empty.
inline Epoch GetAcknowledgedEpoch(const LogRuns& acknowledged) {
  return acknowledged.empty() ? 0 : acknowledged.front().epoch;
}

// Combines the acknowledgments of two writers.
LogRuns UniteAcknowledgments(const LogRuns& left, const LogRuns& right);

// Whether a merge of replies with `trusts` may lack an acknowledged record.
bool NeedsWitness(std::span<const LogTrust> trusts);

bool HasAcknowledgedRecords(const MergedLog& log, const LogRuns& acknowledged);

}  // namespace cleat
