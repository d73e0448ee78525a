#include "chunkserver/primary/partial_block_checker.h"

#include <absl/cleanup/cleanup.h>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/chunk_view.h"

namespace cleat {
namespace {

constexpr size_t kMaxPartialBlockReads = 2 * kBackgroundDepth;

}  // namespace

Status PartialBlockChecker::CheckRange(ByteRange range, WorkClass work_class) {
  const ByteRange blocks = WidenToBlocks(range);
  if (range.empty() || (blocks == range && checks_.empty())) return {};
  const auto is_covered = [range](uint64_t offset) {
    return range.Intersect({offset, kBlockBytes}).length == kBlockBytes;
  };
  auto entry = checks_.lower_bound(range.offset);
  while (entry != checks_.end() && is_covered(entry->first)) entry = checks_.erase(entry);
  const ReplicaState& state = replica_.GetState();
  if (std::exchange(damage_discovery_count_, state.damage_discovery_count) !=
      state.damage_discovery_count) {
    std::erase_if(checks_, [](const auto& check) { return check.second.result.ok(); });
  }
  const bool is_degraded = !group_.AreAllVotersAvailable(replica_.GetContext().Now());
  Status status;
  for (const uint64_t offset : {blocks.offset, blocks.end() - kBlockBytes}) {
    if (is_covered(offset) || !(is_degraded || state.damage.Contains({offset, kBlockBytes}))) {
      continue;
    }
    // The reads bypass the disk scheduler. Foreground writes have a budget of their own.
    if (work_class != WorkClass::kForeground && read_count_ >= kMaxPartialBlockReads &&
        !checks_.contains(offset)) {
      return Status(StatusCode::kUnavailable);
    }
    const auto [check, is_new] = checks_.try_emplace(offset);
    if (is_new) check->second.task = CheckBlock(offset, check->second);
    if (status.ok()) status = check->second.result;
  }
  return status;
}

void PartialBlockChecker::ExpireResults(Instant now) {
  std::erase_if(checks_, [now](const auto& check) { return now >= check.second.expiry; });
}

Task<> PartialBlockChecker::CheckBlock(uint64_t offset, BlockCheck& check) {
  CLEAT_COVER("partial_write_checked_block");
  ++read_count_;
  const absl::Cleanup end_read = [this] { --read_count_; };
  const Instant start_time = replica_.GetContext().Now();
  const auto read = reads_.ReadWithRepair({offset, kBlockBytes}, WorkClass::kForeground);
  const bool has_waiter = !read.IsDone();
  const Status status = (co_await read).status();
  check.expiry = replica_.GetContext().Now();
  if (status.ok()) {
    check.result = status;
    // On a slow disk too, it must outlast the check of the change's other block.
    check.expiry += kStallTimeout + (check.expiry - start_time);
  } else {
    check.result = {status.code(), "{}; a write must cover that whole block of {} bytes", status,
                    kBlockBytes};
  }
  if (has_waiter && !timer_.IsPending()) timer_.Start(0s, [this] { on_checked_(); });
}

}  // namespace cleat
