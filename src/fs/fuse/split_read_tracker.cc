#include "fs/fuse/split_read_tracker.h"

#include <absl/cleanup/cleanup.h>

#include "fs/fuse/calling_thread.h"

namespace cleat::cleatfs {
namespace {

// Bounds the cost for an open file without split calls. A check can take two scheduler ticks.
constexpr int kMaxCheckCount = 64;
// A request that the kernel has ended early has this many parts of memory pages.
constexpr uint64_t kMinSplitRequestBytes = 256;

}  // namespace

Task<ReadResult> SplitReadTracker::ReadRange(pid_t thread_id, uint64_t handle, ByteRange range,
                                             ReadFunction read) {
  OpenFile& state = files_[handle];  // The read keeps it from being released.
  const uint64_t page_end = AlignUp(range.end(), kMaxAtomicPageBytes);
  const bool may_split_page = range.end() < page_end && range.length >= kMinSplitRequestBytes &&
                              thread_id != 0 &&
                              (state.has_split_calls || state.check_count < kMaxCheckCount);
  const auto previous = state.remainders.extract(thread_id);
  Promise<std::string> remainder;
  if (may_split_page) {
    DropExitedThreads(state.remainders);
    state.remainders[thread_id] = {range.end(), remainder.GetTask()};
  }
  const absl::Cleanup finish = [&] {
    if (!remainder.IsSet()) remainder.Set(std::string());
  };
  std::string data;
  if (previous && previous.mapped().offset == range.offset) {
    data = co_await previous.mapped().data;
    // A bad buffer may have ended that call.
    if (!data.empty()) {
      if (!co_await IsSplitAt(thread_id, range.offset)) data.clear();
    }
  }
  ReadResult result;
  if (data.empty()) {
    result = co_await read(range);
    if (!may_split_page || result.data.size() < range.length || !reader_.PrepareWorker())
      co_return result;
    state.check_count = std::min(state.check_count + 1, kMaxCheckCount);
    // A synchronous caller has had the time of that read to fall asleep.
    if (!state.has_split_calls && polling_threads_.contains(thread_id)) {
      if (co_await IsThreadRunnable(reader_, thread_id)) co_return result;
    }
  }
  bool splits_page = false;
  if (may_split_page) splits_page = co_await IsSplitAt(thread_id, range.end());
  if (data.empty() && !splits_page) co_return result;
  state.has_split_calls = true;
  const ByteRange missing =
      ByteRange::FromBounds(range.offset + data.size(), splits_page ? page_end : range.end());
  result = co_await read(missing);
  if (result.error != 0) co_return result;
  data += result.data.view();
  if (splits_page && data.size() > range.length) remainder.Set(data.substr(range.length));
  co_return {.data = Buffer::CopyFrom(std::string_view(data).substr(0, range.length))};
}

Task<bool> SplitReadTracker::IsSplitAt(pid_t thread_id, uint64_t offset) {
  const SystemCall call = co_await WaitForSystemCall(reader_, thread_id);
  if (call.number < 0 && polling_threads_.try_emplace(thread_id).second)
    DropExitedThreads(polling_threads_);
  if (!call.HasManyReadBuffers()) co_return false;
  const Task<std::optional<bool>> check = reader_.RunCheck([=] {
    const ByteRange range = FindVectoredRange(thread_id, call);
    return range.offset < offset && offset < range.end();
  });
  co_return (co_await check).value_or(false);
}

}  // namespace cleat::cleatfs
