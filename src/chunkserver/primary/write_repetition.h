#pragma once

// M5. A reader may have seen a write that has no answer, and that a rollback has removed from the
// merged log. The start of an epoch voids the third member's record of it. So each replica starts
// only together with a new record of each such write.

#include "chunkserver/primary/recovery.h"

namespace cleat {

class WriteRepetition {
 public:
  // Takes the writes that the report of `witness` lists, if the merge has relied on one.
  WriteRepetition(Replica& replica, LogSync& sync, WitnessExchange& witness,
                  WriterEpoch min_writer_epoch);

  // Appends no-ops for the seq values that the third member may have used. Release 0.3.0 checks no
  // HistoryFork, and would skip a new record that is below its checkpoint.
  void SkipUnwitnessedSeqs(MergedLog& log);
  // As LogSync::StartEpoch, with the writes that `log` lacks. Fails with kStaleEpoch after it has
  // set `lacks_records` of the witness, if one cannot follow `log`.
  Task<Status> StartEpoch(MergedLog log);

 private:
  Status SequenceWrites(const MergedLog& log);

  Replica& replica_;
  LogSync& sync_;
  WitnessExchange& witness_;
  std::vector<RepeatedWrite> writes_;  // Until they are sequenced.
  std::vector<Record> records_;
  std::optional<Seq> gap_seq_;  // The first that the merged logs lack.
};

}  // namespace cleat
