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
                                    Seq last_seq, RequestTable requests,
                                    SnapshotId gap_snapshot_id) {
  LogExtension extension;
  const SnapshotTable merged_snapshots = requests.GetSnapshots();
  RecordCollector collector(extension.records);
  ByteBudget waiting_budget(0);
  Sequencer sequencer(collector, waiting_budget, epoch, last_seq, std::move(requests));
  sequencer.DisableCutLimit();  // The description may be lost together with the write.
  size_t cut_count = 0;
  for (const RepeatedWrite& write : writes) {
    Record record = write.record;
    const RequestId id = record.header.request_id;
    const SnapshotId min_id = std::min(write.min_snapshot_id, record.header.snapshot_id);
    const SnapshotId max_id = std::max(write.max_snapshot_id, record.header.snapshot_id);
    const SnapshotId latest_id = sequencer.GetCommittedSnapshots().GetLatestId();
    // X5 still refuses it if the writer does not know `latest_id`.
    record.header.snapshot_id = std::clamp(latest_id, min_id, max_id);
    if (!sequencer.IsRequestComplete(record.header.writer_epoch, id)) {
      cut_count += min_id > latest_id ? 1 : 0;
      extension.needs_third_member |=
          cut_count > kMaxRepeatedCuts ||
          merged_snapshots.HasLiveSnapshot(std::max(min_id, gap_snapshot_id) + 1, kMaxSnapshotId);
    }
    sequencer.Submit({std::move(record), write.depends_on,
                      [&extension, id](const Result<Acknowledgment>& result) {
                        const Status& status = result.status();
                        if (status.code() == StatusCode::kFenced ||
                            ParseStaleSnapshotError(status)) {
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

bool ExcludesCancelledWrite(std::span<const RecordHeader> headers,
                            std::span<const RepeatedWrite> writes) {
  return std::ranges::any_of(writes, [&](const RepeatedWrite& write) {
    if (!write.is_cancelled) return false;
    const RecordHeader& cancelled = write.record.header;
    bool is_excluded = false;
    for (const RecordHeader& header : headers) {
      if (header.IsMarker() || header.writer_epoch != cancelled.writer_epoch) continue;
      if (header.request_id == cancelled.request_id) return false;
      is_excluded |= header.completed_below > cancelled.request_id;
    }
    return is_excluded;
  });
}

void AppendNoops(MergedLog& log, uint64_t count) {
  if (count == 0) return;
  AppendRun(log.records, {log.last_seq + 1, log.last_seq + count, log.epoch});
  log.last_seq += count;
}

}  // namespace cleat
