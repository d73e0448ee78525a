#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "store/block_table.h"

namespace cleat {

struct SlotRun {
  Slot first = 0;
  uint32_t count = 0;
};

// The slots of one image file. A slot is busy while the table refers to it, while a logged record
// leases it, or while it is pooled. A pooled slot is unreferenced but still has disk space, so a
// write to it changes no file system metadata. Nothing here is stored: it is rebuilt from the table
// and the log.
class SlotAllocator {
 public:
  bool IsLoaded() const { return is_loaded_; }
  // Forgets all but the leases. To load, call AddTableReference for every block, then FinishLoad.
  void Reset();
  void FinishLoad() { is_loaded_ = true; }

  void AddTableReference(Slot slot);
  // Returns whether the slot is now unreferenced. The caller then pools or frees it.
  bool RemoveTableReference(Slot slot);
  void AddLease(Slot slot);
  void RemoveLease(Slot slot);
  bool IsLeased(Slot slot) const { return leases_.contains(slot); }

  // Returns 1 to `max_count` slots that may lack disk space, with a table reference each.
  SlotRun Allocate(uint32_t max_count);
  void Free(SlotRun run);

  void AddToPool(SlotRun run);
  // Takes `count` pooled slots in runs of at least 16 KiB, or none.
  std::vector<Slot> TakeFromPool(uint32_t count);
  // Sets the pool's target size from the requests since the last call.
  void UpdatePoolTarget();
  // Whether an overwrite of `count` blocks should move them, so that their slots join the pool.
  bool ClaimPoolGrowth(uint32_t count);
  // Takes a run from the pool, if that is above its target size.
  std::optional<SlotRun> TakeExcessRun();

 private:
  void SetBusy(Slot slot, bool is_busy);
  void RemoveFromPool(SlotRun run);
  std::optional<SlotRun> FindFreeRun(uint32_t max_count);

  bool is_loaded_ = false;
  std::vector<bool> busy_ = {true};  // Slot 0 denotes a hole.
  uint64_t busy_count_ = 1;
  Slot cursor_ = 0;
  absl::flat_hash_map<Slot, bool> leases_;  // Whether the table refers to the slot too.
  absl::btree_map<Slot, uint32_t> pool_;    // Run lengths by first slot.
  absl::btree_set<std::pair<uint32_t, Slot>> pool_by_length_;
  uint64_t pooled_count_ = 0;
  uint64_t target_count_ = 0;
  uint64_t requested_count_ = 0;
  uint64_t missed_count_ = 0;
  uint64_t growth_count_ = 0;
};

// The payload of a record that is in slots of the image, not in the log. Leases those slots.
class PlacedPayload {
 public:
  PlacedPayload(std::shared_ptr<SlotAllocator> allocator, std::vector<BlockEntry> blocks);
  PlacedPayload(const PlacedPayload&) = delete;
  ~PlacedPayload();

  std::span<const BlockEntry> GetBlocks() const { return blocks_; }

  Buffer unwritten_bytes;  // The payload, until it is durable.

 private:
  std::shared_ptr<SlotAllocator> allocator_;
  std::vector<BlockEntry> blocks_;
};

}  // namespace cleat
