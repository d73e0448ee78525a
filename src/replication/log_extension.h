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
};

struct LogExtension {
  std::vector<Record> records;
  // The writes that are fenced or have a stale snapshot ID, and so have no record.
  std::vector<std::pair<RequestId, Status>> refusals;
};

// Admits `writes`, which are in issue order, as the records of `epoch` that follow `last_seq`.
// `requests` covers the log so far. Omits a write whose dependency is missing: it never committed.
LogExtension SequenceRepeatedWrites(std::span<const RepeatedWrite> writes, Epoch epoch,
                                    Seq last_seq, RequestTable requests);

// Whether the log with `headers` has a write that depends on one of `added`. That one was then
// committed before it, so it cannot follow the log.
bool HasDependentRecord(std::span<const RecordHeader> headers, std::span<const Record> added);

void AppendNoops(MergedLog& log, uint64_t count);

}  // namespace cleat
