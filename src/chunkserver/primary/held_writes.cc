#include "chunkserver/primary/held_writes.h"

#include <algorithm>

namespace cleat {

bool HeldWrites::AddWrite(Entry entry) {
  const RecordHeader header = entry.submission.record.header;
  const auto position = entries_.insert(entries_.end(), std::move(entry));
  return last_copies_.insert_or_assign({header.writer_epoch, header.request_id}, position).second;
}

std::list<HeldWrites::Entry> HeldWrites::TakeWrites() {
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
    writes.push_back({held.record, held.depends_on});
  }
  return writes;
}

void HeldWrites::RefuseWrite(WriterEpoch writer_epoch, RequestId request_id, const Status& status) {
  const auto copy = last_copies_.extract({writer_epoch, request_id});
  if (copy.empty()) return;
  copy.mapped()->reply.SendStatus(status);
  entries_.erase(copy.mapped());
}

}  // namespace cleat
