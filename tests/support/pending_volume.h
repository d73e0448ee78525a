#pragma once

#include <vector>

#include "client/volume.h"

namespace cleat {

// A volume of 1 GiB whose reads and writes stay incomplete until the test sets their results.
class PendingVolume final : public Volume {
 public:
  struct PendingWrite {
    WriteOptions options;
    Promise<Status> result;
  };

  VolumeId GetId() const override { return {}; }
  WriterEpoch GetWriterEpoch() const override { return 1; }
  uint64_t GetSizeBytes() const override { return kGiB; }
  Task<Status> RefreshSize(Duration) override { co_return Status(); }
  RequestId GetNextRequestId() const override { return writes.size() + 1; }
  Task<Status> Write(uint64_t, Buffer, Duration, WriteOptions options) override {
    return writes.emplace_back(options).result.GetTask();
  }
  Task<Status> Discard(ByteRange, Duration) override { co_return MakeError(); }
  Task<Status> Retry(RequestId, Duration) override { co_return MakeError(); }
  Task<bool> IsChunkFull(uint64_t) override { co_return false; }
  uint64_t GetWriteBehindBytes(uint64_t) const override { return write_behind_bytes; }
  Task<Result<Buffer>> Read(ByteRange, Duration) override { return reads.emplace_back().GetTask(); }
  Task<Result<LeadingRun>> FindLeadingRun(ByteRange) override { co_return MakeError(); }

  std::vector<PendingWrite> writes;
  std::vector<Promise<Result<Buffer>>> reads;
  uint64_t write_behind_bytes = UINT64_MAX;

 private:
  static Status MakeError() {
    return {StatusCode::kIoError, "the volume accepts only reads and writes"};
  }
};

}  // namespace cleat
