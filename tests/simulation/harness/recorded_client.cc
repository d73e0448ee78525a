#include "simulation/harness/recorded_client.h"

#include <spdlog/spdlog.h>

namespace cleat {
namespace {

constexpr size_t kPayloadPoolBytes = 40 * kMiB;
constexpr uint64_t kMaxReadAllBytes = 1 * kMiB;

Buffer GeneratePayloadPool() {
  Buffer pool = Buffer::Allocate(kPayloadPoolBytes);
  Random random(0);
  for (size_t offset = 0; offset < pool.size(); offset += sizeof(uint64_t)) {
    const uint64_t bits = random.DrawBits();
    std::memcpy(pool.data() + offset, &bits, sizeof(bits));
  }
  return pool;
}

// A slice of random bytes costs nothing to create, and is compared at the speed of memcmp.
Buffer DrawPayload(Random& random, size_t size) {
  static const Buffer pool = GeneratePayloadPool();
  return pool.Slice(random.DrawInteger(0, pool.size() - size), size);
}

}  // namespace

RecordedClient& RecordedClient::Start(Cluster& cluster, Node& node, CheckedVolume& volume,
                                      AccessMode mode) {
  const Role role = mode == AccessMode::kWriter ? Role::kWriter : Role::kReader;
  node.process = &node.machine.StartProcess({.identity = {.role = role, .volume = volume.id}});
  return node.process->Emplace<RecordedClient>(cluster, node, volume, mode);
}

RecordedClient::RecordedClient(Cluster& cluster, Node& node, CheckedVolume& volume, AccessMode mode)
    : cluster_(cluster),
      name_(node.GetName()),
      volume_(volume),
      mode_(mode),
      client_(node.process->GetRuntime(), cluster.GetControllerAddresses(), name_,
              cluster.GetClusterId()) {
  if (mode == AccessMode::kWriter) ++volume.writer_count;
}

Task<Status> RecordedClient::Open(Duration timeout) {
  forced_recovery_count_at_open_ = cluster_.CountForcedRecoveries(volume_.id);
  Result<std::unique_ptr<Volume>> handle =
      co_await client_.OpenVolume(volume_.name, mode_, timeout);
  if (!handle.ok()) {
    CheckError(handle.status());
    co_return handle.status();
  }
  is_fenced_ = false;
  handle_ = *std::move(handle);
  cancellations_.emplace(volume_.layout);
  spdlog::info("opened {} with writer epoch {}", volume_.name, handle_->GetWriterEpoch());
  if (mode_ == AccessMode::kWriter) volume_.history.RecordWriterOpened(handle_->GetWriterEpoch());
  co_return Status();
}

Task<Status> RecordedClient::Write(CellSpan span, Duration timeout, WriteOptions options) {
  const size_t size = volume_.layout.GetRange(span).length;
  return Submit(span, DrawPayload(cluster_.GetSimulation().GetRandom(), size), timeout, options);
}

Task<Status> RecordedClient::Discard(CellSpan span, Duration timeout) {
  return Submit(span, {}, timeout);
}

Task<Status> RecordedClient::Retry(RequestId id, Duration timeout) {
  co_return RecordOutcome(id, co_await handle_->Retry(id, timeout));
}

Task<Status> RecordedClient::ResolveWrites(Duration timeout, std::set<uint64_t> excluded_chunks) {
  const auto is_included = [&](const auto& entry) {
    return std::ranges::none_of(volume_.layout.SplitByChunk(entry.second.span), [&](CellSpan part) {
      return excluded_chunks.contains(volume_.layout.GetChunkIndex(part.begin));
    });
  };
  while (true) {
    const auto write = std::ranges::find_if(unresolved_writes_, is_included);
    if (write == unresolved_writes_.end()) break;
    const RequestId id = write->first;
    const Status status = co_await Retry(id, timeout);
    if (unresolved_writes_.contains(id)) co_return status.WithContext(fmt::format("write {}", id));
  }
  co_return Status();
}

Task<Status> RecordedClient::Read(CellSpan span, Duration timeout) {
  co_return (co_await ReadAndCheck(span, timeout)).status();
}

Task<Result<std::vector<std::string>>> RecordedClient::ReadAll(Duration timeout,
                                                               std::set<uint64_t> excluded_chunks) {
  const auto is_excluded = [&](size_t cell) {
    return excluded_chunks.contains(volume_.layout.GetChunkIndex(cell));
  };
  std::vector<std::string> contents;
  for (const CellSpan region : volume_.layout.GetRegions()) {
    std::string& bytes = contents.emplace_back();
    for (CellSpan span = {region.begin, region.begin}; span.end < region.end;) {
      span = {span.end, span.end + 1};
      if (is_excluded(span.begin)) continue;
      while (span.end < region.end && !is_excluded(span.end) &&
             volume_.layout.GetRange(span).length < kMaxReadAllBytes) {
        ++span.end;
      }
      CLEAT_CO_ASSIGN_OR_RETURN(const Buffer data, co_await ReadAndCheck(span, timeout));
      bytes += data.view();
    }
  }
  co_return contents;
}

Duration RecordedClient::GetOldestWriteAge() const {
  if (unresolved_writes_.empty()) return {};
  return cluster_.GetSimulation().GetTime() - unresolved_writes_.begin()->second.issue_time;
}

Duration RecordedClient::GetOldestWriteAge(uint64_t chunk_index) const {
  for (const auto& [id, write] : unresolved_writes_) {
    if (volume_.layout.GetChunkIndex(write.span.begin) == chunk_index &&
        volume_.layout.GetChunkIndex(write.span.end - 1) == chunk_index) {
      return cluster_.GetSimulation().GetTime() - write.issue_time;
    }
  }
  return {};
}

bool RecordedClient::HasWrittenSince(uint64_t chunk_index, Duration time) const {
  const auto entry = last_write_times_.find(chunk_index);
  return entry != last_write_times_.end() && entry->second > time;
}

Task<Status> RecordedClient::Submit(CellSpan span, Buffer data, Duration timeout,
                                    WriteOptions options) {
  const RequestId id = handle_->GetNextRequestId();
  const ByteRange range = volume_.layout.GetRange(span);
  spdlog::debug("{} {}:{} to chunk index {}, range {}+{}", data.empty() ? "discard" : "write",
                handle_->GetWriterEpoch(), id, range.offset / kChunkBytes,
                range.offset % kChunkBytes, range.length);
  volume_.history.RecordWriteIssued({handle_->GetWriterEpoch(), id}, span, data);
  if (range.end() > volume_.acknowledged_size_bytes) writes_beyond_end_.insert(id);
  unresolved_writes_[id] = {span, cluster_.GetSimulation().GetTime()};
  cancellations_->RecordIssued(id, span, data.empty(), unresolved_writes_[id].issue_time);
  const Task<Status> request = data.empty() ? handle_->Discard(range, timeout)
                                            : handle_->Write(range.offset, data, timeout, options);
  co_return RecordOutcome(id, co_await request);
}

Task<Result<Buffer>> RecordedClient::ReadAndCheck(CellSpan span, Duration timeout) {
  const HistoryChecker::Tick issue_tick = volume_.history.RecordReadIssued();
  const ByteRange range = volume_.layout.GetRange(span);
  const bool is_beyond_end = range.end() > volume_.acknowledged_size_bytes;
  Result<Buffer> data = co_await handle_->Read(range, timeout);
  if (data.ok()) {
    volume_.history.CheckRead(issue_tick, span, data->view(), name_);
  } else if (data.status().code() != StatusCode::kOutOfRange || !is_beyond_end) {
    CheckError(data.status());
  }
  co_return data;
}

Status RecordedClient::RecordOutcome(RequestId id, Status status) {
  const WriteKey key = {handle_->GetWriterEpoch(), id};
  spdlog::debug("result of {}:{}: {}", key.writer_epoch, id, status);
  if (status.ok()) {
    volume_.history.RecordWriteAcknowledged(key);
    ResolveWrite(id, status);
  } else if (status.code() == StatusCode::kUnavailable ||
             (status.code() == StatusCode::kOutOfRange && writes_beyond_end_.contains(id))) {
    volume_.history.RecordWriteRefused(key);
    ResolveWrite(id, status);
  } else if (status.code() == StatusCode::kCancelled && volume_.may_run_out_of_space) {
    ResolveWrite(id, status);  // Its outcome stays unknown.
    if (!cancellations_->IsCancellationAllowed(id)) {
      cluster_.GetVerdict().ReportViolation("write {}:{} was cancelled, and no discard waited: {}",
                                            key.writer_epoch, id, status);
    }
  } else {
    CheckError(status);
  }
  return status;
}

void RecordedClient::ResolveWrite(RequestId id, const Status& status) {
  const auto write = unresolved_writes_.extract(id);
  if (write && status.ok()) {
    for (const CellSpan part : volume_.layout.SplitByChunk(write.mapped().span)) {
      Duration& time = last_write_times_[volume_.layout.GetChunkIndex(part.begin)];
      time = std::max(time, write.mapped().issue_time);
    }
  }
  cancellations_->RecordResolved(id, status.ok(), cluster_.GetSimulation().GetTime());
}

void RecordedClient::CheckError(const Status& status) {
  const StatusCode code = status.code();
  if (code == StatusCode::kFenced && mode_ == AccessMode::kWriter &&
      (volume_.writer_count > 1 ||
       cluster_.CountForcedRecoveries(volume_.id) > forced_recovery_count_at_open_)) {
    is_fenced_ = true;
  } else if (code != StatusCode::kTimeout &&
             !(code == StatusCode::kCorruptData && volume_.may_have_bit_rot) &&
             !(code == StatusCode::kNoSpace && volume_.may_run_out_of_space)) {
    cluster_.GetVerdict().ReportViolation("{} got the unexpected error {}: {}", name_,
                                          GetStatusCodeName(code), status);
  }
}

}  // namespace cleat
