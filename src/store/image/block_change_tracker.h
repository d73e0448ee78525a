#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <cstdint>

#include "store/image/block_table.h"

namespace cleat {

// The blocks of one replica that have changed after `base_seq`. Unlike the block table, it tells
// apart the blocks that share a seq. It is not durable.
class BlockChangeTracker {
 public:
  // No record after `base_seq` has changed a block yet.
  explicit BlockChangeTracker(Seq base_seq) : base_seq_(base_seq) {}

  // Call for each change of a table entry. `seq` is as for TablePage::SetBlock.
  void RecordChange(uint64_t offset, Seq seq) {
    if (seq > base_seq_) changed_blocks_[offset / kTablePageSpanBytes].set(GetBlockIndex(offset));
  }
  // No record after the result changed the block at `offset`.
  Seq GetSeqBound(uint64_t offset) const {
    const auto page = changed_blocks_.find(offset / kTablePageSpanBytes);
    const bool has_changed = page != changed_blocks_.end() && page->second[GetBlockIndex(offset)];
    return has_changed ? kUnknownSeq : base_seq_;
  }

 private:
  static size_t GetBlockIndex(uint64_t offset) {
    return offset % kTablePageSpanBytes / kBlockBytes;
  }

  Seq base_seq_;
  // By page index.
  absl::btree_map<uint64_t, std::bitset<kTablePageSpanBytes / kBlockBytes>> changed_blocks_;
};

}  // namespace cleat
