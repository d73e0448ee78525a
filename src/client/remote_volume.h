#pragma once

#include "client/chunk_parts.h"
#include "client/reader_state_client.h"
#include "client/router.h"
#include "client/volume.h"
#include "client/volume_use.h"
#include "client/volume_writer.h"
#include "rpc/client_messages.h"

namespace cleat {

// The Volume that Client::OpenVolume returns.
class RemoteVolume : public Volume {
 public:
  // `identity` is as for VolumeUse. Its writer epoch is zero for a reader.
  RemoteVolume(ClusterConnections& cluster, const proto::VolumeRoutes& routes,
               proto::ReportUseRequest identity)
      : executor_(cluster.GetExecutor()),
        writer_epoch_(identity.writer_epoch()),
        router_(cluster, routes, writer_epoch_),
        writer_(router_, writer_epoch_),
        use_(router_, writer_, std::move(identity)),
        reader_states_(cluster, routes),
        use_reports_(cluster.GetUseReporter().ReportUntilClosed(use_)) {}

  // W7. Must succeed before the first write. See kFence for `open_token` and kAlreadyExists.
  Task<Status> FenceEarlierWriters(uint64_t open_token, Duration timeout);
  void MarkOpenSucceeded() { use_.MarkOpenSucceeded(); }

  VolumeId GetId() const override { return router_.GetVolumeId(); }
  WriterEpoch GetWriterEpoch() const override { return writer_epoch_; }
  WriterEpoch GetObservedWriterEpoch() const override { return router_.GetObservedWriterEpoch(); }
  uint64_t GetSizeBytes() const override { return router_.GetSizeBytes(); }
  Task<Status> RefreshSize(Duration timeout) override { return router_.RefreshSize(timeout); }
  uint64_t GetMaxWriteBytes() const override { return router_.GetMaxWriteBytes(); }
  RequestId GetNextRequestId() const override { return writer_.GetNextRequestId(); }

  Task<Status> Write(uint64_t offset, Buffer data, Duration timeout,
                     WriteOptions options) override {
    const ByteRange range{offset, data.size()};
    return writer_.Issue(range, std::move(data), options, timeout);
  }
  Task<Status> Discard(ByteRange range, Duration timeout) override {
    return writer_.Issue(range, {}, {}, timeout);
  }
  Task<Status> Retry(RequestId request_id, Duration timeout) override {
    return writer_.Retry(request_id, timeout);
  }
  void DisableWriteCancellation() override { writer_.DisableWriteCancellation(); }
  uint64_t GetWriteBehindBytes(uint64_t chunk_index) const override {
    return writer_.GetWriteBehindBytes(chunk_index);
  }
  Task<bool> IsChunkFull(uint64_t chunk_index) override { return router_.IsChunkFull(chunk_index); }
  Task<Status> CheckNotFenced(Duration timeout) override;
  Task<Status> CheckNoForcedRecovery(Duration timeout) override {
    return router_.CheckNoForcedRecovery(timeout);
  }
  Task<Result<Buffer>> Read(ByteRange range, Duration timeout) override;
  Task<Result<LeadingRun>> FindLeadingRun(ByteRange range) override;
  Task<Status> PublishReaderState(std::string state) override {
    return reader_states_.PublishState(std::move(state));
  }
  Task<Result<ReaderStateList>> ListReaderStates() override { return reader_states_.ListStates(); }

 protected:
  Router& GetRouter() { return router_; }
  // Returns the caller's status for that of a chunk's answer to a read.
  Status TranslateReadStatus(Status status) const;

 private:
  Task<Status> FenceChunks(uint64_t open_token);
  Task<Status> FenceChunk(uint64_t chunk_index, uint64_t open_token);
  Task<Result<Buffer>> ReadAnyRange(ByteRange range, Duration timeout);
  Task<Result<Buffer>> ReadParts(ByteRange range);
  // `range` is not empty, and lies within one known chunk.
  Task<Result<Buffer>> ReadPart(ByteRange range, Duration timeout);

  Executor& executor_;
  WriterEpoch writer_epoch_;
  Router router_;
  VolumeWriter writer_;
  VolumeUse use_;
  ReaderStateClient reader_states_;
  Task<> use_reports_;
};

}  // namespace cleat
