#include "store/slot_allocator.h"

#include <algorithm>
#include <utility>

namespace cleat {
namespace {

// A database page stays contiguous, so that reading it takes one I/O.
constexpr uint32_t kMinRunSlots = 4;
constexpr size_t kMinGrowthSlots = 512;

}  // namespace

void SlotAllocator::Reset() {
  const auto leases = std::move(leases_);
  *this = {};
  for (const auto& [slot, is_in_table] : leases) AddLease(slot);
}

void SlotAllocator::SetBusy(Slot slot, bool is_busy) {
  if (slot >= busy_.size()) busy_.resize(slot + 1);
  busy_count_ += static_cast<int>(is_busy) - static_cast<int>(busy_[slot]);
  busy_[slot] = is_busy;
}

void SlotAllocator::AddTableReference(Slot slot) {
  SetBusy(slot, true);
  if (const auto lease = leases_.find(slot); lease != leases_.end()) lease->second = true;
}

bool SlotAllocator::RemoveTableReference(Slot slot) {
  const auto lease = leases_.find(slot);
  if (lease == leases_.end()) return true;
  lease->second = false;
  return false;
}

void SlotAllocator::AddLease(Slot slot) {
  SetBusy(slot, true);
  leases_[slot] = false;
}

void SlotAllocator::RemoveLease(Slot slot) {
  const auto lease = leases_.extract(slot);
  if (lease && !lease.mapped()) is_loaded_ ? AddToPool({slot, 1}) : Free({slot, 1});
}

std::optional<SlotRun> SlotAllocator::FindFreeRun(uint32_t max_count) {
  while (cursor_ < busy_.size()) {
    SlotRun run{cursor_, 0};
    for (; cursor_ < busy_.size() && !busy_[cursor_] && run.count < max_count; ++cursor_) {
      ++run.count;
    }
    if (run.count >= std::min(max_count, kMinRunSlots)) return run;
    ++cursor_;
  }
  return std::nullopt;
}

SlotRun SlotAllocator::Allocate(uint32_t max_count) {
  CLEAT_CHECK(is_loaded_);
  std::optional<SlotRun> run = FindFreeRun(max_count);
  if (!run && busy_count_ < busy_.size() / 8 * 7) {
    cursor_ = 0;
    run = FindFreeRun(max_count);
  }
  if (!run) {
    cursor_ = static_cast<Slot>(busy_.size());
    busy_.resize(busy_.size() + std::max(kMinGrowthSlots, busy_.size() / 64));
    run = FindFreeRun(max_count);
  }
  CLEAT_CHECK(run && run->first + run->count <= kMaxSlotCount);
  for (uint32_t index = 0; index < run->count; ++index) SetBusy(run->first + index, true);
  return *run;
}

void SlotAllocator::Free(SlotRun run) {
  for (uint32_t index = 0; index < run.count; ++index) SetBusy(run.first + index, false);
}

void SlotAllocator::AddToPool(SlotRun run) {
  if (const auto next = pool_.find(run.first + run.count); next != pool_.end()) {
    run.count += next->second;
    RemoveFromPool({next->first, next->second});
  }
  if (auto previous = pool_.lower_bound(run.first); previous != pool_.begin()) {
    --previous;
    if (previous->first + previous->second == run.first) {
      run = {previous->first, previous->second + run.count};
      RemoveFromPool({previous->first, previous->second});
    }
  }
  pool_[run.first] = run.count;
  pool_by_length_.emplace(run.count, run.first);
  pooled_count_ += run.count;
}

void SlotAllocator::RemoveFromPool(SlotRun run) {
  pool_.erase(run.first);
  pool_by_length_.erase({run.count, run.first});
  pooled_count_ -= run.count;
}

std::vector<Slot> SlotAllocator::TakeFromPool(uint32_t count) {
  requested_count_ += count;
  std::vector<Slot> slots;
  while (slots.size() < count && pooled_count_ >= count - slots.size()) {
    const auto missing_count = static_cast<uint32_t>(count - slots.size());
    auto best = pool_by_length_.lower_bound({missing_count, 0});
    if (best == pool_by_length_.end()) --best;
    const SlotRun run{best->second, best->first};
    if (run.count < std::min(missing_count, kMinRunSlots)) break;
    RemoveFromPool(run);
    const uint32_t taken_count = std::min(run.count, missing_count);
    for (uint32_t index = 0; index < taken_count; ++index) slots.push_back(run.first + index);
    if (taken_count < run.count) AddToPool({run.first + taken_count, run.count - taken_count});
  }
  if (slots.size() == count) return slots;
  for (const Slot slot : slots) AddToPool({slot, 1});
  missed_count_ += count;
  return {};
}

void SlotAllocator::UpdatePoolTarget() {
  // The slots of one checkpoint return only while the next one's records arrive.
  target_count_ = std::max(3 * std::exchange(requested_count_, 0), target_count_ / 2);
  growth_count_ = std::exchange(missed_count_, 0);
}

bool SlotAllocator::ClaimPoolGrowth(uint32_t count) {
  if (growth_count_ < count) return false;
  growth_count_ -= count;
  return true;
}

std::optional<SlotRun> SlotAllocator::TakeExcessRun() {
  if (pooled_count_ <= target_count_) return std::nullopt;
  const auto [count, first] = *pool_by_length_.begin();
  RemoveFromPool({first, count});
  return SlotRun{first, count};
}

PlacedPayload::PlacedPayload(std::shared_ptr<SlotAllocator> allocator,
                             std::vector<BlockEntry> blocks)
    : allocator_(std::move(allocator)), blocks_(std::move(blocks)) {
  for (const BlockEntry& block : blocks_) allocator_->AddLease(block.slot);
}

PlacedPayload::~PlacedPayload() {
  for (const BlockEntry& block : blocks_) allocator_->RemoveLease(block.slot);
}

}  // namespace cleat
