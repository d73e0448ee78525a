#include "client/volume_use.h"

namespace cleat {

proto::ReportUseRequest VolumeUse::BuildReport() {
  proto::ReportUseRequest request = BuildCommonFields();
  const std::span<AcknowledgedRecords> records = router_.GetAcknowledgedRecords();
  for (const auto& [chunk_index, epoch] : GetWitnessRequests().TakeRequests()) {
    // A reader may have seen that write, and it is not repeated. The merge needs the third member.
    if (writer_.HasUnrepeatableWrite(chunk_index)) continue;
    // The writer has sent nothing to a chunk that a resize has added without its knowledge.
    if (chunk_index < records.size()) records[chunk_index].SealEpoch(epoch);
    proto::WitnessReport& report = AddWitnessReport(request, chunk_index);
    report.set_epoch(epoch);
    report.set_writer_epoch(identity_.writer_epoch());
    report.set_sends_unanswered_writes(true);
    report.set_snapshot_id(router_.GetSnapshotId());
    for (const UnansweredWrite& write : writer_.RepeatUnansweredWrites(chunk_index)) {
      report.mutable_unanswered_writes()->append(
          ViewBytes(UnansweredRequest{write.request_id, write.range}));
      report.add_issue_snapshot_ids(write.issue_snapshot_id);
      if (write.is_cancelled) report.set_cancelled_write_count(report.issue_snapshot_ids_size());
    }
  }
  return request;
}

proto::ReportUseRequest VolumeUse::BuildCloseReport() {
  proto::ReportUseRequest request = BuildCommonFields();
  request.set_is_closed(true);
  const std::span<const AcknowledgedRecords> records = router_.GetAcknowledgedRecords();
  for (uint64_t chunk_index = 0; chunk_index < records.size(); ++chunk_index) {
    if (!records[chunk_index].GetRuns().empty()) AddWitnessReport(request, chunk_index);
  }
  // A reader may have seen such a write, and nobody will repeat it.
  for (const uint64_t index : writer_.ListUnansweredChunks())
    request.add_unanswered_chunk_indexes(index);
  request.set_has_unidentified_acknowledgments(!request.unanswered_chunk_indexes().empty());
  return request;
}

proto::ReportUseRequest VolumeUse::BuildCommonFields() const {
  proto::ReportUseRequest request = identity_;
  // A reader can open before any disk has saved the forced recovery.
  if (request.writer_epoch() == 0 && !has_read_) request.clear_recovery_writer_epoch();
  return request;
}

proto::WitnessReport& VolumeUse::AddWitnessReport(proto::ReportUseRequest& request,
                                                  uint64_t chunk_index) {
  proto::WitnessReport& report = *request.add_witness_reports();
  report.set_chunk_index(chunk_index);
  if (const auto records = router_.GetAcknowledgedRecords(); chunk_index < records.size()) {
    report.set_acknowledged(std::string(ViewArrayBytes<LogRun>(records[chunk_index].GetRuns())));
  }
  return report;
}

}  // namespace cleat
