#include "chunkserver/primary/write_repetition.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace cleat {

WriteRepetition::WriteRepetition(Replica& replica, LogSync& sync, WitnessExchange& witness,
                                 WriterEpoch min_writer_epoch)
    : replica_(replica), sync_(sync), witness_(witness) {
  // F4. A forced recovery has given up the unanswered writes of the writers that it fenced.
  if (witness.report && witness.report->writer_epoch >= min_writer_epoch) {
    writes_ = std::move(witness.repeated_writes);
  }
  witness.repeated_writes.clear();
}

void WriteRepetition::SkipUnwitnessedSeqs(MergedLog& log) {
  if (!witness_.report) return;
  const auto gap = std::ranges::find(log.records, log.epoch, &LogRun::epoch);
  if (gap != log.records.end()) gap_seq_ = gap->first_seq;
  const uint64_t count =
      witness_.report->unanswered_writes.size() + witness_.report->unwitnessed_record_count;
  AppendNoops(log, std::min<uint64_t>(count, 4 * kMaxRequestSpan));
}

Task<Status> WriteRepetition::StartEpoch(MergedLog log) {
  if (!writes_.empty()) {
    CLEAT_CO_RETURN_IF_ERROR(co_await sync_.StartEpoch(log, {.only_stages = true}));
    CLEAT_CO_RETURN_IF_ERROR(SequenceWrites(log));
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await sync_.StageNewRecords(records_));
  co_return co_await sync_.StartEpoch(std::move(log), {.repeated_write_count = records_.size()});
}

Status WriteRepetition::SequenceWrites(const MergedLog& log) {
  const StartPlan plan = PlanStart(log, replica_.SummarizeLog(), /*image_valid_at=*/0);
  if (plan.last_seq != log.last_seq) {
    return {StatusCode::kStaleEpoch, "the local checkpoint is above the merged log"};
  }
  const std::vector<RecordHeader> headers = replica_.GetRecordLog().ListHeaders(plan.records);
  RequestTable requests = replica_.GetRecordLog().GetCheckpointRequestTable();
  SnapshotId gap_snapshot_id = requests.GetSnapshots().GetLatestId();
  for (const RecordHeader& header : headers) {
    requests.Apply(header);
    if (header.seq < gap_seq_.value_or(kMaxSeq)) {
      gap_snapshot_id = std::max(gap_snapshot_id, header.snapshot_id);
    }
  }
  const bool lacks_cancelled_write = gap_seq_ && ExcludesCancelledWrite(headers, writes_);
  LogExtension extension = SequenceRepeatedWrites(
      std::exchange(writes_, {}), log.epoch, log.last_seq, std::move(requests), gap_snapshot_id);
  // A write that was committed before a record of the log has left a gap. A fence and a dependent
  // write show that, since they wait for its commit. A cut does not exclude it.
  const auto is_fenced = [](const auto& refusal) {
    return refusal.second.code() == StatusCode::kFenced;
  };
  if (gap_seq_ && (std::ranges::any_of(extension.refusals, is_fenced) ||
                   HasDependentRecord(headers, extension.records))) {
    CLEAT_COVER("merge_lacked_preceding_write");
    witness_.lacks_records = true;
    return {StatusCode::kStaleEpoch, "the merged log lacks a write that precedes its records"};
  }
  if (extension.needs_third_member || lacks_cancelled_write) {
    CLEAT_COVER("merge_could_not_order_unanswered_write");
    witness_.lacks_records = true;
    return {StatusCode::kStaleEpoch, "an unanswered write cannot follow the merged log"};
  }
  records_ = std::move(extension.records);
  witness_.repeated_write_count = records_.size();
  if (!records_.empty()) CLEAT_COVER("merge_repeated_unanswered_writes");
  return {};
}

}  // namespace cleat
