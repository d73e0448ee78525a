#pragma once

#include <cstdint>

#include "base/ids.h"

namespace cleat {

// The rounds of block copying since a replica last had all records. Each round copies what changed
// during the previous one, so catch-up converges if each spans fewer records than that one.
class CopyRounds {
 public:
  // A round that resumes, or that replaces an aborted one, keeps its number.
  void BeginRound(Seq checkpoint_seq, Seq target_seq) {
    if (round_count_ == 0 || checkpoint_seq >= target_seq_) {
      const uint64_t record_count = target_seq - checkpoint_seq;
      // The second round is long because `copy_rate` has limited the first.
      is_diverging_ = round_count_ > 1 && record_count >= record_count_;
      record_count_ = record_count;
      copied_bytes_ = 0;
      ++round_count_;
    }
    target_seq_ = target_seq;
  }
  void AddBytes(uint64_t bytes) { copied_bytes_ += bytes; }

  uint32_t GetRoundCount() const { return round_count_; }
  // These three describe the latest round.
  uint64_t GetRecordCount() const { return record_count_; }
  uint64_t GetCopiedBytes() const { return copied_bytes_; }
  bool IsDiverging() const { return is_diverging_; }

 private:
  uint32_t round_count_ = 0;
  bool is_diverging_ = false;
  Seq target_seq_ = 0;
  uint64_t record_count_ = 0;
  uint64_t copied_bytes_ = 0;
};

}  // namespace cleat
