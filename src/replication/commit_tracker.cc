#include "replication/commit_tracker.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace cleat {

bool CommitTracker::HasRoomFor(uint64_t payload_bytes) const {
  return unstable_sizes_.size() < kMaxRecordsPastPrefix &&
         unstable_bytes_ + payload_bytes <= kMaxBytesPastPrefix;
}

Seq CommitTracker::AddRecord(uint64_t payload_bytes) {
  CLEAT_CHECK(HasRoomFor(payload_bytes));  // W3
  unstable_sizes_.push_back(payload_bytes);
  unstable_bytes_ += payload_bytes;
  holders_.emplace_hint(holders_.end(), GetLastSeq(), 0);
  return GetLastSeq();
}

CommitTracker::SeqList CommitTracker::MarkDurable(size_t member, Seq durable_seq,
                                                  Seq contiguous_seq) {
  CLEAT_CHECK(member < kReplicaCount);  // W4: a learner has no vote.
  SeqList committed;
  contiguous_seq = std::min(contiguous_seq, GetLastSeq());
  if (contiguous_seq > contiguous_seqs_[member]) {
    auto entry = holders_.upper_bound(contiguous_seqs_[member]);
    while (entry != holders_.end() && entry->first <= contiguous_seq) {
      entry = AddHolder(entry, member, committed);
    }
    contiguous_seqs_[member] = contiguous_seq;
    AdvanceStableSeq();
  }
  if (const auto entry = holders_.find(durable_seq); entry != holders_.end()) {
    AddHolder(entry, member, committed);
  }
  return committed;
}

CommitTracker::HolderMap::iterator CommitTracker::AddHolder(HolderMap::iterator entry,
                                                            size_t member, SeqList& committed) {
  entry->second |= 1U << member;
  if (static_cast<size_t>(std::popcount(entry->second)) < kQuorumSize) return std::next(entry);
  committed.push_back(entry->first);
  return holders_.erase(entry);
}

void CommitTracker::AdvanceStableSeq() {
  auto sorted = contiguous_seqs_;
  std::ranges::sort(sorted, std::greater());
  for (; stable_seq_ < sorted[kQuorumSize - 1]; ++stable_seq_) {
    unstable_bytes_ -= unstable_sizes_.front();
    unstable_sizes_.pop_front();
  }
  // C1: every stable record is committed.
  CLEAT_CHECK(holders_.empty() || holders_.begin()->first > stable_seq_);
}

}  // namespace cleat
