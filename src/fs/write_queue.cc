#include "fs/write_queue.h"

#include <spdlog/spdlog.h>

#include "base/product_limits.h"
#include "base/tuning.h"

namespace cleat::cleatfs {
namespace {

// Small, because a commit's write queues behind these in the connection and in the replicas' logs.
constexpr size_t kMaxQueuedRequests = 128;
// However little space the disks have. It holds kMaxQueuedRequests pages of a database.
constexpr uint64_t kMinWriteBehindBytes = 1 * kMiB;
constexpr uint64_t kReserveFactor = 2;
constexpr size_t kMaxRequestsWithCommits = 3 * kMaxQueuedRequests;
// Well below the smallest reserve of a full disk, which must take all of these and the journal.
constexpr uint64_t kMaxBytesWithCommits = kReserveFactor * kMaxWriteBehindBytes + 4 * kMiB;
constexpr Duration kNoSpaceWarningInterval = 10s;
constexpr Duration kFullChunkPollInterval = 1s;
// PostgreSQL fills each new WAL segment with zeros, and extends tables with pages of zeros.
constexpr size_t kMinDiscardedWriteBytes = 4 * kKiB;

bool IsAllZeros(std::string_view bytes) {
  return bytes.front() == '\0' && bytes.starts_with(bytes.substr(1));
}

}  // namespace

void WriteQueue::StartWrite(uint64_t offset, Buffer data, Dependents dependents, bool is_serial) {
  if (!failure_.ok()) return;
  const ByteRange range = {offset, data.size()};
  // Discards commute with each other, so only these need to precede the write.
  for (auto next = deferred_discards_.begin(); next != deferred_discards_.end();) {
    if (const auto discard = next++; discard->range.Overlaps(range)) {
      tasks_.Add(RunDeferredDiscard(discard));
    }
  }
  // A crash could keep a shortened write and lose the incomplete one that it relies on.
  const bool overlaps_request = std::ranges::any_of(
      requests_, [range](const Request& request) { return request.range.Overlaps(range); });
  const ByteRange changed =
      overlaps_request ? range : recent_writes_.FindChangedRange(offset, data);
  RecordChange(range, data);
  data = data.Slice(changed.offset - offset, changed.length);
  if (data.size() >= kMinDiscardedWriteBytes && IsAllZeros(data.view())) data = {};
  is_serial &= std::ranges::none_of(requests_, [&](const Request& other) {
    return other.has_payload && other.dependents.inode == dependents.inode;
  });
  const auto request = requests_.insert(requests_.end(), {changed, dependents, !data.empty()});
  tasks_.Add(RunRequest(request, std::move(data), {.is_serial = is_serial}));
}

void WriteQueue::RecordChange(ByteRange range, const Buffer& data) {
  recent_writes_.RecordWrite(range, data);
  cache_.RecordWrite(range, data);
}

void WriteQueue::StartDiscard(ByteRange range, Dependents dependents) {
  RecordChange(range, {});
  const auto discard = deferred_discards_.insert(deferred_discards_.end(), {range, dependents});
  discard->is_deferred = std::make_shared<bool>(true);
  ++deferred_discard_counts_[dependents.inode];
  discard_scheduler_.AddDiscard(dependents.inode, range,
                                [this, discard, is_deferred = discard->is_deferred] {
                                  return *is_deferred ? RunDeferredDiscard(discard) : Task<>();
                                });
}

Task<> WriteQueue::DiscardUnusedRange(ByteRange range) {
  if (!failure_.ok()) co_return;
  RecordChange(range, {});
  std::ignore = co_await SendRequest(range, {}, {});
}

void WriteQueue::ScheduleUnusedRangeDiscard(ByteRange range, std::function<void()> on_sent) {
  ++unused_range_count_;
  discard_scheduler_.AddDiscard(/*inode=*/0, range, [this, range, on_sent = std::move(on_sent)] {
    Task<> discard = RunUnusedRangeDiscard(range);
    on_sent();
    return discard;
  });
}

Task<> WriteQueue::RunUnusedRangeDiscard(ByteRange range) {
  co_await DiscardUnusedRange(range);
  if (--unused_range_count_ == 0) unused_ranges_discarded_.NotifyAll();
}

Task<> WriteQueue::WaitForUnusedRangeDiscards() {
  while (unused_range_count_ > 0) co_await unused_ranges_discarded_.Wait();
}

Task<> WriteQueue::RunDeferredDiscard(RequestList::iterator discard) {
  const InodeNumber inode = discard->dependents.inode;
  if (--deferred_discard_counts_[inode] == 0) deferred_discard_counts_.erase(inode);
  requests_.splice(requests_.end(), deferred_discards_, discard);
  *discard->is_deferred = false;
  return RunRequest(discard, {}, {});
}

Task<Status> WriteQueue::WriteAndWait(uint64_t offset, Buffer data) {
  const ByteRange range = {offset, data.size()};
  StartWrite(offset, std::move(data), {});
  return WaitForRange(range);
}

Task<> WriteQueue::RunRequest(RequestList::iterator request, Buffer data, WriteOptions options) {
  const uint64_t data_bytes = data.size();
  const InodeNumber inode = request->dependents.inode;
  ++request_counts_[inode];
  const uint64_t chunk_index = request->range.offset / kChunkBytes;
  payload_bytes_ += data_bytes;
  if (data_bytes != 0) chunk_payload_bytes_[chunk_index] += data_bytes;
  if (failure_.ok()) RecordFailure(co_await SendRequest(request->range, std::move(data), options));
  payload_bytes_ -= data_bytes;
  if (data_bytes != 0) {
    chunk_payload_bytes_[chunk_index] -= data_bytes;
    if (chunk_payload_bytes_[chunk_index] == 0) chunk_payload_bytes_.erase(chunk_index);
  }
  if (--request_counts_[inode] == 0) request_counts_.erase(inode);
  request->completed.NotifyAll();
  requests_.erase(request);
  capacity_freed_.NotifyAll();
}

Task<Status> WriteQueue::SendRequest(ByteRange range, Buffer data, WriteOptions options) {
  const RequestId request_id = volume_.GetNextRequestId();
  const Task<Status> first_attempt =
      data.empty() ? volume_.Discard(range, kNoTimeout)
                   : volume_.Write(range.offset, std::move(data), kNoTimeout, options);
  Status status = co_await first_attempt;
  while (status.code() == StatusCode::kNoSpace) {
    if (clock_.Now() >= next_warning_time_) {
      spdlog::warn("new writes fail until the cluster has space: {}", status);
      next_warning_time_ = clock_.Now() + kNoSpaceWarningInterval;
    }
    // The status does not say which part lacked space.
    RecordFullChunk(range.offset / kChunkBytes);
    RecordFullChunk((range.end() - 1) / kChunkBytes);
    status = co_await volume_.Retry(request_id, kNoTimeout);
  }
  co_return status;
}

Task<bool> WriteQueue::IsFull(ByteRange range) {
  for (const uint64_t index : std::set(full_chunk_indexes_)) {
    if (!range.Overlaps({index * kChunkBytes, kChunkBytes})) continue;
    if (co_await volume_.IsChunkFull(index)) co_return true;
    full_chunk_indexes_.erase(index);
  }
  co_return false;
}

Task<> WriteQueue::FindFullChunks() {
  std::vector<Task<>> checks(AlignUp(volume_.GetSizeBytes(), kChunkBytes) / kChunkBytes);
  for (size_t index = 0; index < checks.size(); ++index) checks[index] = RecordChunkIfFull(index);
  for (const Task<>& check : checks) co_await check;
}

Task<> WriteQueue::RecordChunkIfFull(uint64_t chunk_index) {
  if (co_await volume_.IsChunkFull(chunk_index)) RecordFullChunk(chunk_index);
}

void WriteQueue::RecordFullChunk(uint64_t chunk_index) {
  full_chunk_indexes_.insert(chunk_index);
  if (!full_chunk_poller_.IsRunning()) full_chunk_poller_ = PollFullChunks();
}

// One chunk that is still full suffices for HasLackedSpace, and a write checks its own.
Task<> WriteQueue::PollFullChunks() {
  while (HasLackedSpace() && failure_.ok()) {
    co_await Sleep(clock_, kFullChunkPollInterval);
    co_await IsFull({0, kMaxVolumeBytes});
  }
}

template <typename Predicate>
Task<Status> WriteQueue::WaitForMatching(Predicate matches) {
  std::vector<Task<>> completions;
  for (RequestList* list : {&requests_, &deferred_discards_}) {
    for (Request& request : *list) {
      if (matches(request)) completions.push_back(request.completed.Wait());
    }
  }
  for (const Task<>& completion : completions) co_await completion;
  co_return failure_;
}

Task<Status> WriteQueue::WaitForRange(ByteRange range) {
  return WaitForMatching([range](const Request& request) { return request.range.Overlaps(range); });
}

Task<Status> WriteQueue::WaitForInode(InodeNumber inode) {
  return WaitForMatching(
      [inode](const Request& request) { return request.dependents.inode == inode; });
}

Task<Status> WriteQueue::WaitForJournalDependencies() {
  return WaitForMatching([](const Request& request) { return request.dependents.journal; });
}

bool WriteQueue::HasCapacity(InodeNumber inode, bool is_commit,
                             absl::FunctionRef<std::vector<Extent>()> find_targets) const {
  const auto is_below_chunk_limits = [&](uint64_t factor, uint64_t extra_bytes = 0) {
    const auto has_capacity = [&](const auto& chunk) {
      return IsBelowChunkLimit(chunk.first, factor, extra_bytes);
    };
    // A request counts for the chunk in which it starts.
    const auto needs_no_reserve = [this](const Extent& target) {
      return IsBelowChunkLimit(target.volume_range.offset / kChunkBytes);
    };
    return std::ranges::all_of(chunk_payload_bytes_, has_capacity) ||
           std::ranges::all_of(find_targets(), needs_no_reserve);
  };
  const auto is_below_limits = [&](uint64_t factor) {
    return requests_.size() < factor * kMaxQueuedRequests &&
           payload_bytes_ < factor * kMaxWriteBehindBytes && is_below_chunk_limits(factor);
  };
  if (deferred_discard_counts_.contains(inode)) return false;
  if (is_below_limits(1)) return true;
  if (request_counts_.contains(inode)) return false;
  if (!is_commit) return is_below_limits(kReserveFactor);
  return requests_.size() < kMaxRequestsWithCommits && payload_bytes_ < kMaxBytesWithCommits &&
         is_below_chunk_limits(kReserveFactor, /*extra_bytes=*/2 * kMinWriteBehindBytes);
}

bool WriteQueue::IsBelowChunkLimit(uint64_t chunk_index, uint64_t factor,
                                   uint64_t extra_bytes) const {
  const auto chunk = chunk_payload_bytes_.find(chunk_index);
  const uint64_t queued_bytes = chunk == chunk_payload_bytes_.end() ? 0 : chunk->second;
  if (queued_bytes < factor * kMinWriteBehindBytes + extra_bytes) return true;
  const uint64_t limit_bytes = volume_.GetWriteBehindBytes(chunk_index);
  // The next write, of up to 1 MiB, must fit too.
  return limit_bytes >= kMaxWriteBehindBytes ||
         queued_bytes + kMiB <= factor * limit_bytes + extra_bytes;
}

void WriteQueue::RecordFailure(const Status& status) {
  if (status.ok() || !failure_.ok()) return;
  failure_ = status;
  spdlog::error("every further operation on this mount fails: {}", status);
}

}  // namespace cleat::cleatfs
