#pragma once

// M5. The third member may have committed records that a merge with a rolled-back member lacks,
// and that no witness has an acknowledgment for. This decides what the merge adds in their place.

#include <span>
#include <vector>

#include "replication/sequencer.h"

namespace cleat {

// A copy of an UnansweredWrite that its writer has sent to the new primary.
struct RepeatedWrite {
  Record record;
  absl::InlinedVector<RequestId, 2> depends_on;
  // These and the snapshot ID of `record` bound those of all its attempts.
  SnapshotId min_snapshot_id = kMaxSnapshotId;
  SnapshotId max_snapshot_id = 0;
  bool is_cancelled = false;  // See UnansweredWrite.
};

// Each cut can take a layer, so a writer must not choose their number (X4).
inline constexpr size_t kMaxRepeatedCuts = 64;

struct LogExtension {
  std::vector<Record> records;
  // The writes that are fenced or have a stale snapshot ID, and so have no record.
  std::vector<std::pair<RequestId, Status>> refusals;
  // A write may have been committed before a cut of the log, or `records` exceed kMaxRepeatedCuts.
  bool needs_third_member = false;
};

// Admits `writes`, which are in issue order, as the records of `epoch` that follow `last_seq`.
// `requests` covers the log so far. Omits a write whose dependency is missing: it never committed.
// Each gets the lowest snapshot ID with which it may have been committed. `gap_snapshot_id` is the
// ID of the merged logs before their first gap, if they have one.
LogExtension SequenceRepeatedWrites(std::span<const RepeatedWrite> writes, Epoch epoch,
                                    Seq last_seq, RequestTable requests,
                                    SnapshotId gap_snapshot_id = kMaxSnapshotId);

// Whether the log with `headers` has a write that depends on one of `added`. That one was then
// committed before it, so it cannot follow the log.
bool HasDependentRecord(std::span<const RecordHeader> headers, std::span<const Record> added);

// Whether a record of `headers` excludes a cancelled one of `writes` that they lack (W6). If the
// log has a gap, that write may have been committed there, and cannot follow the log.
bool ExcludesCancelledWrite(std::span<const RecordHeader> headers,
                            std::span<const RepeatedWrite> writes);

void AppendNoops(MergedLog& log, uint64_t count);

}  // namespace cleat
