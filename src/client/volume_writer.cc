#include "client/volume_writer.h"

#include "base/crc32c.h"
#include "base/memory_reserve.h"
#include "base/test_hooks.h"
#include "client/chunk_parts.h"

namespace cleat {

VolumeWriter::VolumeWriter(Router& router, WriterEpoch writer_epoch)
    : router_(router), writer_epoch_(writer_epoch), failure_watcher_(FailRequestsWithVolume()) {}

Task<Status> VolumeWriter::Issue(ByteRange range, Buffer data, WriteOptions options,
                                 Duration timeout) {
  const RequestId request_id = next_request_id_++;
  if (Status status = Validate(range, data); !status.ok() || range.empty()) {
    RememberFailure(request_id, status);
    return MakeCompletedTask(std::move(status));
  }
  const Instant now = router_.GetClock().Now();
  Request& request =
      requests_.emplace(request_id, Request{range, std::move(data), options, now}).first->second;
  Task<Status> result = AddWaiter(request_id, request, now, timeout);
  if (std::ranges::all_of(SplitIntoParts(range), [&](const ChunkPart& part) {
        return !queue_.HasRequests(part.chunk_index) && HasRoom(request, part.chunk_index);
      })) {
    Admit(request_id, request);
  } else {
    queue_.PushRequest(request_id, range);
    AdmitQueued();
  }
  return result;
}

Task<Status> VolumeWriter::Retry(RequestId request_id, Duration timeout) {
  Status status = CheckWritable();
  if (!status.ok()) return MakeCompletedTask(std::move(status));
  if (const auto request = requests_.find(request_id); request != requests_.end()) {
    Task<Status> result = AddWaiter(request_id, request->second, router_.GetClock().Now(), timeout);
    request->second.waiters.back().is_retry = true;
    return result;
  }
  if (const auto failure = failures_.find(request_id); failure != failures_.end()) {
    status = failure->second;
  } else if (request_id == 0 || request_id >= next_request_id_) {
    status = {StatusCode::kInvalidArgument, "request ID {} was not issued", request_id};
  } else if (request_id < forgotten_below_) {
    status = {StatusCode::kInvalidArgument, "the result of request ID {} is no longer known",
              request_id};
  }
  return MakeCompletedTask(std::move(status));
}

uint64_t VolumeWriter::GetWriteBehindBytes(uint64_t chunk_index) const {
  const auto writer = chunk_writers_.find(chunk_index);
  return writer == chunk_writers_.end() ? 0 : writer->second.GetWriteBehindBytes();
}

std::vector<UnansweredWrite> VolumeWriter::RepeatUnansweredWrites(uint64_t chunk_index) {
  if (!router_.GetFailure().ok()) AbandonWrites();  // `failure_watcher_` may not have run yet.
  const auto writer = chunk_writers_.find(chunk_index);
  if (writer != chunk_writers_.end()) return writer->second.RepeatUnansweredWrites();
  std::vector<UnansweredWrite> writes;
  const auto abandoned = abandoned_writes_.find(chunk_index);
  if (abandoned == abandoned_writes_.end()) return writes;
  for (AbandonedWrite& write : abandoned->second) {
    if (!write.IsAcknowledged()) writes.push_back(write.RepeatWrite());
  }
  return writes;
}

bool VolumeWriter::HasUnrepeatableWrite(uint64_t chunk_index) const {
  const auto writer = chunk_writers_.find(chunk_index);
  return writer != chunk_writers_.end() ? writer->second.HasUnrepeatableWrite()
                                        : unwitnessed_chunk_indexes_.contains(chunk_index);
}

absl::btree_set<uint64_t> VolumeWriter::ListUnansweredChunks() const {
  absl::btree_set<uint64_t> indexes = unwitnessed_chunk_indexes_;
  for (const auto& [chunk_index, writes] : abandoned_writes_) indexes.insert(chunk_index);
  for (const auto& [chunk_index, writer] : chunk_writers_) {
    if (writer.HasUnansweredWrite() || writer.HasUnwitnessedWrite()) indexes.insert(chunk_index);
  }
  return indexes;
}

void VolumeWriter::HandleWriteFinished(uint64_t chunk_index, RequestId request_id,
                                       const Status& status) {
  Request& request = requests_.at(request_id);
  if (request.status.ok()) request.status = status;
  budget_.RemoveUsage(chunk_index, {.request_count = 1});
  const RequestBudget::Usage payload{.byte_count = request.data.size()};
  budget_.RemoveUsage(request.charged_chunk_index, payload);
  if (--request.incomplete_part_count == 0) {
    Finish(request_id, request.status);
  } else {
    // A request with a payload has at most two parts.
    if (chunk_index == request.charged_chunk_index) ++request.charged_chunk_index;
    budget_.AddUsage(request.charged_chunk_index, payload);
  }
  AdmitQueued();
}

void VolumeWriter::HandleNoSpace(RequestId request_id, const Status& status) {
  NotifyWaiters(requests_.at(request_id), status);
}

// Empties the chunk's queue, so that its writes get an answer, and a discard does not wait in it
// forever. So it does for a chunk that has no admitted write, which could report for itself.
void VolumeWriter::HandleFullChunk(uint64_t chunk_index, const Status& status) {
  // The caller cannot lose a write, and the reserve drains the queue.
  if (!MayCancelWrites()) return;
  const auto blocked_ids = queue_.ListRequests([&](uint64_t index) {
    const auto writer = chunk_writers_.find(index);
    return index == chunk_index || writer == chunk_writers_.end() || writer->second.IsIdle();
  });
  for (const RequestId request_id : blocked_ids) {
    if (requests_.at(request_id).data.empty()) continue;
    queue_.RemoveRequest(request_id);
    Finish(request_id, status.WithContext("the request was not sent"));
  }
  AdmitQueued();
}

Status VolumeWriter::CheckWritable() const {
  if (writer_epoch_ == 0) return {StatusCode::kReadOnly, "the volume is open as a reader"};
  return router_.GetFailure();
}

Status VolumeWriter::Validate(ByteRange range, const Buffer& data) const {
  CLEAT_RETURN_IF_ERROR(CheckWritable());
  CLEAT_RETURN_IF_ERROR(CheckPayloadSize(data.size()));
  // Writes that have timed out continue, so a caller's own limit does not bound them.
  if (requests_.size() >= kMaxRequestsWithoutReserve && !MemoryReserve::Refill().ok()) {
    return out_of_memory_;
  }
  if (range.FitsWithin(kMaxVolumeBytes)) return {};
  return MakeOutOfRangeError(range, router_.GetSizeBytes());
}

Task<Status> VolumeWriter::AddWaiter(RequestId request_id, Request& request, Instant now,
                                     Duration timeout) {
  const auto waiter =
      request.waiters.emplace(request.waiters.end(), router_.GetTimeouts(), request_id, timeout);
  if (timeout < kNoTimeout)
    waiter->timer.Start(now + timeout, [=, this] { HandleTimeout(waiter); });
  return waiter->result.GetTask();
}

void VolumeWriter::HandleTimeout(WaiterList::iterator waiter) {
  const RequestId request_id = waiter->request_id;
  if (!waiter->is_retry && requests_.at(request_id).parts.empty()) {
    queue_.RemoveRequest(request_id);
    Finish(request_id, Status(StatusCode::kUnavailable,
                              "the request was not sent: {} writes with {} bytes are incomplete",
                              budget_.GetTotal().request_count, budget_.GetTotal().byte_count));
    AdmitQueued();
    return;
  }
  CLEAT_COVER("client_write_timed_out");
  Request& request = requests_.at(request_id);
  waiter->result.Set(router_.MakeTimeoutError(request.range, waiter->timeout));
  request.waiters.erase(waiter);
  if (CLEAT_MUTATION("abandon_write_on_timeout")) {
    for (const Part& part : PartList(request.parts)) part.writer->Abandon(part.index);
  }
}

void VolumeWriter::NotifyWaiters(Request& request, const Status& status) {
  for (const Waiter& waiter : request.waiters) waiter.result.Set(status);
  request.waiters.clear();
}

bool VolumeWriter::HasRoom(const Request& request, uint64_t chunk_index) const {
  // Writes that lack space must not exclude the discards that free it.
  if (request.data.empty())
    return budget_.HasRoomForRequest(chunk_index, 2 * kMaxOutstandingRequests);
  return budget_.HasRoomForRequest(chunk_index) &&
         budget_.HasRoomForBytes(chunk_index, request.data.size());
}

void VolumeWriter::AdmitQueued() {
  const auto has_room = [this](RequestId request_id, uint64_t chunk_index) {
    return HasRoom(requests_.at(request_id), chunk_index);
  };
  while (const std::optional<RequestId> request_id = queue_.PopAdmissible(has_room)) {
    Admit(*request_id, requests_.at(*request_id));
  }
}

void VolumeWriter::Admit(RequestId request_id, Request& request) {
  ChunkWriter::Listener& listener = *this;
  const auto [data_crc, is_serial] = request.options;
  for (const ChunkPart& part : SplitIntoParts(request.range)) {
    ChunkWrite write{.request_id = request_id,
                     .range = part.range,
                     .issue_time = request.issue_time,
                     .is_serial = is_serial};
    if (!request.data.empty()) {
      write.payload = request.data.Slice(part.request_offset, part.range.length);
      const bool is_crc_known = data_crc && part.range.length == request.range.length;
      write.payload_crc = is_crc_known ? *data_crc : ComputeCrc32c(write.payload.view());
    }
    ChunkWriter& writer =
        chunk_writers_
            .try_emplace(part.chunk_index, router_, listener, part.chunk_index, writer_epoch_,
                         needs_reserve_, dependent_budget_, cancelled_budget_)
            .first->second;
    budget_.AddUsage(part.chunk_index, {.request_count = 1});
    request.parts.push_back({&writer, writer.Add(std::move(write))});
  }
  request.incomplete_part_count = request.parts.size();
  request.charged_chunk_index = request.range.offset / kChunkBytes;
  budget_.AddUsage(request.charged_chunk_index, {.byte_count = request.data.size()});
  if (request.range.FitsWithin(router_.GetSizeBytes())) {
    for (const Part& part : request.parts) part.writer->Release(part.index);
  } else {
    size_checks_.Add(ReleaseIfVolumeGrew(request.range, request.parts));
  }
}

// The parts already have their positions, so only the writes that overlap them wait.
Task<> VolumeWriter::ReleaseIfVolumeGrew(ByteRange range, PartList parts) {
  const Status status = co_await router_.RefreshSizeAndCheck(range, kNoTimeout);
  if (!router_.GetFailure().ok()) co_return;
  for (const Part& part : parts) {
    if (status.ok()) {
      part.writer->Release(part.index);
    } else {
      part.writer->Reject(part.index, status);
    }
  }
}

void VolumeWriter::Finish(RequestId request_id, const Status& status) {
  const auto request = requests_.find(request_id);
  NotifyWaiters(request->second, status);
  RememberFailure(request_id, status);
  requests_.erase(request);
}

void VolumeWriter::RememberFailure(RequestId request_id, const Status& status) {
  if (status.ok() || !CheckWritable().ok()) return;
  failures_.emplace(request_id, status);
  if (failures_.size() > kMaxRememberedFailures) {
    forgotten_below_ = std::max(forgotten_below_, failures_.begin()->first + 1);
    failures_.erase(failures_.begin());
  }
}

void VolumeWriter::AbandonWrites() {
  size_checks_.CancelAll();
  for (const auto& [chunk_index, writer] : chunk_writers_) {
    if (writer.HasUnwitnessedWrite()) unwitnessed_chunk_indexes_.insert(chunk_index);
    if (writer.HasUnansweredWrite())
      abandoned_writes_.emplace(chunk_index, writer.ListAbandonedWrites());
  }
  chunk_writers_.clear();
}

Task<> VolumeWriter::FailRequestsWithVolume() {
  co_await router_.WaitForFailure();
  AbandonWrites();
  queue_ = {};
  absl::btree_set<RequestId> request_ids;
  for (const auto& [request_id, request] : requests_) request_ids.insert(request_id);
  for (const RequestId request_id : request_ids) Finish(request_id, router_.GetFailure());
}

}  // namespace cleat
