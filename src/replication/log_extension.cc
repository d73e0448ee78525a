#include "replication/log_extension.h"

#include <algorithm>

namespace cleat {
namespace {

class RecordCollector final : public Sequencer::Host {
 public:
  explicit RecordCollector(std::vector<Record>& records) : records_(records) {}

  Status CheckAdmission(Record& /*record*/) override { return {}; }
  void Replicate(const Record& record) override { records_.push_back(record); }
  void Publish(Seq /*seq*/) override {}
  std::optional<RecordHeader> FindHeader(Epoch /*epoch*/, Seq /*seq*/) const override {
    return std::nullopt;
  }

 private:
  std::vector<Record>& records_;
};

}  // namespace

LogExtension SequenceRepeatedWrites(std::span<const RepeatedWrite> writes, Epoch epoch,
                                    Seq last_seq, RequestTable requests) {
  LogExtension extension;
  RecordCollector collector(extension.records);
  ByteBudget waiting_budget(0);
  Sequencer sequencer(collector, waiting_budget, epoch, last_seq, std::move(requests));
  for (const RepeatedWrite& write : writes) {
    const RequestId id = write.record.header.request_id;
    sequencer.Submit(
        {write.record, write.depends_on, [&extension, id](const Result<Acknowledgment>& result) {
           const Status& status = result.status();
           if (status.code() == StatusCode::kFenced || ParseStaleSnapshotError(status)) {
             extension.refusals.emplace_back(id, status);
           }
         }});
    for (size_t member = 0; member < kQuorumSize; ++member) {
      sequencer.MarkDurable(member, 0, sequencer.GetLastSeq());
    }
  }
  return extension;
}

bool HasDependentRecord(std::span<const RecordHeader> headers, std::span<const Record> added) {
  return std::ranges::any_of(added, [&](const Record& record) {
    return std::ranges::any_of(headers, [&](const RecordHeader& header) {
      return !header.IsMarker() && header.writer_epoch == record.header.writer_epoch &&
             header.request_id > record.header.request_id &&
             header.range.Overlaps(record.header.range);
    });
  });
}

void AppendNoops(MergedLog& log, uint64_t count) {
  if (count == 0) return;
  AppendRun(log.records, {log.last_seq + 1, log.last_seq + count, log.epoch});
  log.last_seq += count;
}

}  // namespace cleat
