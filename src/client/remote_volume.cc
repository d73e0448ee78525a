#include "client/remote_volume.h"

#include <algorithm>
#include <vector>

#include "base/allocation_failure.h"
#include "base/crc32c.h"
#include "base/tuning.h"
#include "client/awaited_call.h"

namespace cleat {

Task<Status> RemoteVolume::FenceEarlierWriters(uint64_t open_token, Duration timeout) {
  const Task<Status> fences = FenceChunks(open_token);
  if (co_await WaitWithTimeout(router_.GetClock(), fences, timeout)) co_return co_await fences;
  co_return router_.MakeTimeoutError({0, GetSizeBytes()}, timeout)
      .WithContext("cannot fence earlier writers");
}

Task<Status> RemoteVolume::FenceChunks(uint64_t open_token) {
  std::vector<Task<Status>> fences;
  for (uint64_t index = 0; index * kChunkBytes < GetSizeBytes(); ++index) {
    fences.push_back(FenceChunk(index, open_token));
  }
  for (const Task<Status>& fence : fences) CLEAT_CO_RETURN_IF_ERROR(co_await fence);
  co_return Status();
}

Task<Status> RemoteVolume::FenceChunk(uint64_t chunk_index, uint64_t open_token) {
  for (;;) {
    const std::array trailer{open_token, router_.GetSnapshotId()};
    AwaitedPrimaryCall call(router_, chunk_index, kFence,
                            {.body = {{GetId(), chunk_index}, writer_epoch_},
                             .trailer = Buffer::CopyFrom(ViewBytes(trailer))});
    const Status status = co_await call.CallPrimaryUnthrottled();
    if (!router_.AdoptSnapshotId(status)) co_return status;
  }
}

Status RemoteVolume::TranslateReadStatus(Status status) const {
  if (router_.GetReadSnapshotId() == 0 || status.code() != StatusCode::kOutOfRange) return status;
  return {StatusCode::kNotFound, "{}", status.message()};
}

// An open that has returned has fenced every chunk, so one suffices.
Task<Status> RemoteVolume::CheckNotFenced(Duration timeout) {
  if (writer_epoch_ == 0) co_return Status();
  const Task<> call = router_.DetectFence(0);
  co_await WaitWithTimeout(router_.GetClock(), call, timeout);
  co_return router_.GetFailure();
}

Task<Result<Buffer>> RemoteVolume::Read(ByteRange range, Duration timeout) {
  const bool is_one_part = !range.empty() && range.length <= kMaxRequestBytes &&
                           range.FitsWithin(GetSizeBytes()) &&
                           range.offset % kChunkBytes + range.length <= kChunkBytes;
  return is_one_part ? ReadPart(range, timeout) : ReadAnyRange(range, timeout);
}

Task<Result<Buffer>> RemoteVolume::ReadAnyRange(ByteRange range, Duration timeout) {
  CLEAT_CO_RETURN_IF_ERROR(router_.GetFailure());
  CLEAT_CO_RETURN_IF_ERROR(CheckPayloadSize(range.length));
  if (!range.FitsWithin(kMaxVolumeBytes)) co_return MakeOutOfRangeError(range, GetSizeBytes());
  if (range.empty()) co_return Buffer();
  const Task<Result<Buffer>> read = ReadParts(range);
  if (timeout < kNoTimeout && !co_await WaitWithTimeout(router_.GetClock(), read, timeout)) {
    co_return router_.MakeTimeoutError(range, timeout);
  }
  co_return co_await read;
}

Task<Result<Buffer>> RemoteVolume::ReadParts(ByteRange range) {
  if (!range.FitsWithin(GetSizeBytes())) {
    if (router_.GetReadSnapshotId() != 0) co_return MakeOutOfRangeError(range, GetSizeBytes());
    CLEAT_CO_RETURN_IF_ERROR(co_await router_.RefreshSizeAndCheck(range, kNoTimeout));
  }
  absl::InlinedVector<Task<Result<Buffer>>, 2> reads;
  for (const ChunkPart& part : SplitIntoParts(range)) {
    reads.push_back(ReadPart({range.offset + part.request_offset, part.range.length}, kNoTimeout));
  }
  if (reads.size() == 1) co_return co_await reads.front();

  const auto allocate = [&]() -> Result<Buffer> { return Buffer::Allocate(range.length); };
  CLEAT_CO_ASSIGN_OR_RETURN(Buffer data, CatchAllocationFailure(allocate));
  char* output = data.data();
  for (const Task<Result<Buffer>>& read : reads) {
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer part_data, co_await read);
    output = std::ranges::copy(part_data.view(), output).out;
  }
  co_return data;
}

Task<Result<Buffer>> RemoteVolume::ReadPart(ByteRange range, Duration timeout) {
  const ChunkPart part{range.offset / kChunkBytes, {range.offset % kChunkBytes, range.length}};
  const ReadRequest request{{GetId(), part.chunk_index}, part.range, router_.GetReadSnapshotId()};
  const Instant deadline = timeout < kNoTimeout ? router_.GetClock().Now() + timeout : Instant();
  // A response that fails its checksum may have been damaged after the primary verified it.
  for (int attempt = 0; attempt < kMaxFailedAttempts; ++attempt) {
    AwaitedPrimaryCall call(router_, part.chunk_index,
                            request.snapshot_id == 0 ? kRead : kReadSnapshot, {request});
    const auto abort_call = [&] { call.AbortCall(router_.MakeTimeoutError(range, timeout)); };
    TimeoutQueue::Timeout timer(router_.GetTimeouts());
    if (timeout < kNoTimeout) timer.Start(deadline, [&abort_call] { abort_call(); });
    CLEAT_CO_RETURN_IF_ERROR(
        TranslateReadStatus(co_await call.CallPrimary({range.length, /*is_read=*/true})));
    Buffer payload = call.TakePayload();
    const std::string_view data = payload.view();
    uint32_t crc = 0;
    for (size_t offset = 0; offset < data.size(); offset += kBytesPerSlice) {
      if (offset > 0) co_await executor_.WaitForSlice(WorkClass::kBacklog);
      crc = ComputeCrc32c(data.substr(offset, kBytesPerSlice), crc);
    }
    if (data.size() == range.length && crc == call.GetResponse().payload_crc) {
      use_.MarkReadSucceeded();
      co_return payload;
    }
  }
  co_return Status(StatusCode::kCorruptData,
                   "{} responses for offset {} with length {} of chunk {} failed their checksum",
                   kMaxFailedAttempts, part.range.offset, part.range.length, part.chunk_index);
}

Task<Result<LeadingRun>> RemoteVolume::FindLeadingRun(ByteRange range) {
  if (range.empty() || !range.FitsWithin(GetSizeBytes())) {
    co_return MakeOutOfRangeError(range, GetSizeBytes());
  }
  CLEAT_CO_RETURN_IF_ERROR(router_.GetFailure());
  const ChunkPart part = SplitIntoParts(range).front();
  const ReadRequest request{{GetId(), part.chunk_index}, part.range};
  AwaitedPrimaryCall call(router_, part.chunk_index, kFindLeadingRun, {request});
  CLEAT_CO_RETURN_IF_ERROR(co_await call.CallPrimary({0, /*is_read=*/true}));
  co_return LeadingRun{call.GetResponse().length, call.GetResponse().is_hole != 0};
}

}  // namespace cleat
