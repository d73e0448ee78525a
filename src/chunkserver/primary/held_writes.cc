#include "chunkserver/primary/held_writes.h"

#include <algorithm>

namespace cleat {

bool HeldWrites::AddWrite(Entry entry) {
  const RecordHeader header = entry.submission.record.header;
  const auto position = entries_.insert(entries_.end(), std::move(entry));
  return last_copies_.insert_or_assign({header.writer_epoch, header.request_id}, position).second;
}

bool HeldWrites::ReserveListedWrite(const RecordHeader& header, const WitnessReport& report,
                                    ByteBudget& merge_budget) {
  if (header.writer_epoch != report.writer_epoch ||
      last_copies_.contains({header.writer_epoch, header.request_id}) ||
      !std::ranges::binary_search(report.unanswered_writes, header.request_id, {},
                                  &UnansweredWrite::request_id)) {
    return false;
  }
  if (!report_reservation_) {
    uint64_t byte_count = 0;  // A report does not show which entries are discards.
    for (const UnansweredWrite& write : report.unanswered_writes) {
      byte_count += std::min(write.range.length, kMaxRequestBytes) + kQueueEntryBytes;
    }
    byte_count = std::min(byte_count, kMaxRepeatedWriteBytes - kQueueEntryBytes);
    report_reservation_ = merge_budget.TryReserve(byte_count);
    unused_report_bytes_ = report_reservation_ ? byte_count : 0;
  }
  const uint64_t byte_count = header.GetPayloadBytes() + kQueueEntryBytes;
  if (byte_count > unused_report_bytes_) return false;
  unused_report_bytes_ -= byte_count;
  return true;
}

std::list<HeldWrites::Entry> HeldWrites::TakeWrites() {
  report_reservation_.reset();
  last_copies_.clear();
  return std::exchange(entries_, {});
}

bool HeldWrites::HasUnansweredWrites(const WitnessReport& report) const {
  // The last ones are the likeliest to be missing.
  return std::all_of(report.unanswered_writes.rbegin(), report.unanswered_writes.rend(),
                     [&](const UnansweredWrite& write) {
                       return write.request_id != 0 &&
                              last_copies_.contains({report.writer_epoch, write.request_id});
                     });
}

std::vector<RepeatedWrite> HeldWrites::ListUnansweredWrites(const WitnessReport& report) const {
  std::vector<RepeatedWrite> writes;
  for (const UnansweredWrite& write : report.unanswered_writes) {
    const Submission& held = last_copies_.at({report.writer_epoch, write.request_id})->submission;
    writes.push_back({held.record, held.depends_on, write.issue_snapshot_id, report.snapshot_id,
                      write.is_cancelled});
  }
  return writes;
}

}  // namespace cleat
