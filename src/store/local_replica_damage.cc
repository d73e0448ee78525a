// What a replica knows of its own damage. The knowledge is a hint for the repair, and never decides
// what a read returns: so a failed read may add to it.

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/local_replica.h"

namespace cleat {

void LocalReplica::ReplaceDamage(std::span<const ByteRange> examined,
                                 std::span<const ByteRange> damaged) {
  if (damaged.empty() && state_.damage.IsEmpty()) return;
  RangeSet damage = state_.damage;
  for (const ByteRange range : examined) damage.Erase(range);
  bool has_new_damage = false;
  for (const ByteRange range : damaged) {
    has_new_damage |= !state_.damage.Contains(WidenToBlocks(range));
    damage.Insert(WidenToBlocks(range));
  }
  damage.Coarsen(kMaxDamagedRanges);
  if (damage == state_.damage) return;
  if (state_.damage.IsEmpty()) {
    spdlog::warn("the replica of chunk {} is damaged or unreadable at offset {}", durable_.chunk,
                 damage.GetRanges().front().offset);
  }
  next_.damage = state_.damage = std::move(damage);
  state_.damage_discovery_count += has_new_damage ? 1 : 0;
  if (!std::exchange(is_saving_damage_, true)) std::ignore = Detach(SaveDamage());
}

void LocalReplica::AddDamage(std::span<const ByteRange> damaged) { ReplaceDamage({}, damaged); }

// The waiters run from here, and not inside the operation that found the damage.
Task<Status> LocalReplica::SaveDamage() {
  Status status;
  do {
    co_await image_.GetScheduler().WaitForSlice(WorkClass::kRepair);
    damage_changed_.NotifyAll();
    status = co_await SaveSnapshot(/*is_requested=*/false);
  } while (status.ok() && durable_.damage != next_.damage);
  is_saving_damage_ = false;
  damage_changed_.NotifyAll();
  co_return status;
}

void LocalReplica::Retire(const Status& cause) {
  CLEAT_COVER("store_retired_damaged_replica");
  spdlog::error("the replica of chunk {} is unusable, and is kept until it is replaced: {}",
                durable_.chunk, cause);
  state_.is_damaged = is_retired_ = true;
}

}  // namespace cleat
