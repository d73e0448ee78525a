#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>

#include "base/ids.h"
#include "base/pooled_containers.h"
#include "base/product_limits.h"

namespace cleat {

// How far a log may run ahead of its gap-free prefix (W3).
inline constexpr uint64_t kMaxRecordsPastPrefix = 8192;
inline constexpr uint64_t kMaxBytesPastPrefix = 128 * kMiB;

// Decides, from what each member has made durable, which records of one epoch are committed (W4)
// and which are stable (C1). Members are indexes below kReplicaCount.
class CommitTracker {
 public:
  using SeqList = absl::InlinedVector<Seq, 4>;

  // A quorum has started the epoch with the log through `last_seq`.
  explicit CommitTracker(Seq last_seq) : stable_seq_(last_seq) {}

  Seq GetStableSeq() const { return stable_seq_; }
  Seq GetLastSeq() const { return stable_seq_ + unstable_sizes_.size(); }
  bool HasRoomFor(uint64_t payload_bytes) const;

  // Returns the new record's seq.
  Seq AddRecord(uint64_t payload_bytes);
  // Notes that `member` durably holds `durable_seq` (zero for none) and every record through
  // `contiguous_seq`. Returns the records that this commits.
  SeqList MarkDurable(size_t member, Seq durable_seq, Seq contiguous_seq);

 private:
  using HolderMap = PooledMap<Seq, uint8_t>;

  HolderMap::iterator AddHolder(HolderMap::iterator entry, size_t member, SeqList& committed);
  void AdvanceStableSeq();

  Seq stable_seq_;
  std::deque<uint64_t, FreeListAllocator<uint64_t>> unstable_sizes_;
  uint64_t unstable_bytes_ = 0;
  HolderMap holders_;  // For each uncommitted record, a bit mask of members.
  std::array<Seq, kReplicaCount> contiguous_seqs_{};
};

}  // namespace cleat
