#include "store/replica/record_index.h"

#include <algorithm>
#include <vector>

#include "base/tuning.h"

namespace cleat {

RecordIndex::RecordIndex(Log& log, const ReplicaMetadata& metadata, RecordTotals& totals)
    : log_(log),
      metadata_(metadata),
      totals_(totals),
      contiguous_seq_(metadata.checkpoint.seq),
      final_seq_(contiguous_seq_) {}

RecordIndex::LiveRecords::const_iterator RecordIndex::FindLiveAfter(Seq seq) const {
  auto next = live_.end();
  while (next != live_.begin() && std::prev(next)->first > seq) {
    if ((--next)->first - seq > kMaxLinearSearchSteps) return live_.upper_bound(seq);
  }
  return next;
}

RecordIndex::RecordPointer RecordIndex::GetLive(Seq seq) const {
  const auto found = FindLiveAfter(seq - 1);
  return found == live_.end() || found->first != seq ? nullptr : found->second;
}

void RecordIndex::PrefetchAfter(Seq seq) const {
  RecordList records;
  for (auto next = live_.upper_bound(seq);
       next != live_.end() && records.size() < kPrefetchedRecordCount; ++next) {
    records.push_back(next->second.get());
  }
  PrefetchRecords(records);
}

RecordIndex::RecordPointer RecordIndex::FindLive(Epoch epoch, Seq seq) const {
  RecordPointer record = seq > metadata_.checkpoint.seq ? GetLive(seq) : nullptr;
  return record && record->header.epoch == epoch ? record : nullptr;
}

RecordIndex::RecordPointer RecordIndex::Find(Epoch epoch, Seq seq) const {
  const auto staged = staged_.find({epoch, seq});
  const bool is_staged = staged != staged_.end() && seq > metadata_.checkpoint.seq;
  return is_staged ? staged->second : FindLive(epoch, seq);
}

void RecordIndex::ForEachLive(absl::FunctionRef<void(const RecordPointer&)> visit) const {
  for (auto next = live_.upper_bound(metadata_.checkpoint.seq); next != live_.end(); ++next) {
    visit(next->second);
  }
}

void RecordIndex::Add(RecordPointer record) {
  AddCharge(static_cast<int64_t>(record->GetCharge(log_)));
  totals_.overflow_charge += record->GetOverflowCharge();
  Insert(std::move(record));
}

void RecordIndex::Insert(RecordPointer record) {
  const RecordHeader& header = record->header;
  SetUnstable(*record, true);
  if (record->IsLive(metadata_)) {
    bytes_past_prefix_ += header.GetPayloadBytes();
    live_.emplace_hint(live_.end(), header.seq, std::move(record));
  } else {
    published_.Erase(*record);
    staged_.emplace(std::pair(header.epoch, header.seq), std::move(record));
  }
}

void RecordIndex::AddCharge(int64_t charge) {
  CLEAT_CHECK(charge >= 0 || std::cmp_greater_equal(charge_, -charge));
  charge_ += charge;
  const auto total = totals_.volume_charges.try_emplace(metadata_.chunk.volume).first;
  total->second += charge;
  if (total->second == 0) totals_.volume_charges.erase(total);
}

void RecordIndex::SetUnstable(LoggedRecord& record, bool is_unstable) {
  if (std::exchange(record.is_unstable, is_unstable) == is_unstable) return;
  const uint64_t charge = record.GetCharge(log_);
  uint64_t& total = totals_.unstable_bytes;
  CLEAT_CHECK(is_unstable || total >= charge);
  total = is_unstable ? total + charge : total - charge;
}

void RecordIndex::SetStableSeq(Seq seq) {
  if (seq <= stable_seq_) return;
  stable_seq_ = seq;
  AdvancePrefix();
}

void RecordIndex::AdvancePrefix() {
  const Seq checkpoint_seq = metadata_.checkpoint.seq;
  auto next = FindLiveAfter(contiguous_seq_);
  contiguous_seq_ = std::max(contiguous_seq_, metadata_.GetBaseSeq());
  for (; next != live_.end(); ++next) {
    if (next->first == contiguous_seq_ + 1 && next->second->is_durable) ++contiguous_seq_;
    if (next->first > contiguous_seq_) break;
    bytes_past_prefix_ -= next->second->header.GetPayloadBytes();
  }
  const Seq stable_seq = std::max(
      {metadata_.floor.seq == 0 ? stable_seq_ : 0, checkpoint_seq, metadata_.applying_seq});
  const Seq final_seq = std::min(stable_seq, contiguous_seq_);
  if (final_seq == final_seq_) return;
  for (next = FindLiveAfter(final_seq_); next != live_.end() && next->first <= final_seq; ++next) {
    SetUnstable(*next->second, false);
    const RecordHeader& header = next->second->header;
    if (header.type == RecordType::kDiscard) last_discard_seq_ = next->first;
    if (header.GetDeletedSnapshots().IsEmpty()) continue;
    last_discard_seq_ = last_deletion_seq_ = next->first;
    final_deletions_.Apply(header);
  }
  final_seq_ = final_seq;
}

void RecordIndex::Reclassify() {
  const Seq checkpoint_seq = metadata_.checkpoint.seq;
  std::vector<RecordPointer> records;
  ForEachLive([&](const RecordPointer& record) { records.push_back(record); });
  live_.erase(live_.upper_bound(checkpoint_seq), live_.end());
  DropStaged([&](const LoggedRecord& record) { return record.header.seq <= checkpoint_seq; });
  for (auto& [identity, record] : std::exchange(staged_, {})) records.push_back(std::move(record));
  contiguous_seq_ = final_seq_ = checkpoint_seq;
  bytes_past_prefix_ = 0;
  for (RecordPointer& record : records) Insert(std::move(record));
  AdvancePrefix();
}

void RecordIndex::Publish(const RecordPointer& record) {
  published_.Insert({record->header.range, record});
}

bool RecordIndex::MoveToOverflowFile(const LoggedRecord& copy) {
  const RecordPointer record = FindLive(copy.header.epoch, copy.header.seq);
  if (!record) return false;
  CLEAT_CHECK(record->entry != nullptr && record->is_durable);
  SetUnstable(*record, false);
  AddCharge(-static_cast<int64_t>(record->GetCharge(log_)));
  log_.Release(*std::exchange(record->entry, nullptr));
  record->overflow_file = copy.overflow_file;
  record->overflow_offset = copy.overflow_offset;
  totals_.overflow_charge += record->GetOverflowCharge();
  return true;
}

void RecordIndex::Release(LoggedRecord& record) {
  published_.Erase(record);
  SetUnstable(record, false);
  AddCharge(-static_cast<int64_t>(record.GetCharge(log_)));
  totals_.overflow_charge -= record.GetOverflowCharge();
  record.Release(log_);
}

void RecordIndex::DropStaged(Predicate should_drop) {
  absl::erase_if(staged_, [&](const auto& staged) {
    if (!should_drop(*staged.second)) return false;
    Release(*staged.second);
    return true;
  });
}

bool RecordIndex::DropCheckpointed(Seq seq, size_t max_count) {
  for (; !live_.empty() && live_.begin()->first <= seq; live_.erase(live_.begin())) {
    if (max_count == 0) return true;
    if (max_count-- % kPrefetchedRecordCount == 0) PrefetchAfter(0);
    Release(*live_.begin()->second);
  }
  DropStaged([&](const LoggedRecord& record) { return record.header.seq <= seq; });
  return false;
}

void RecordIndex::DropAll() {
  published_ = {};
  DropCheckpointed(UINT64_MAX, SIZE_MAX);
  bytes_past_prefix_ = 0;
}

}  // namespace cleat
