#pragma once

#include "client/chunk_parts.h"
#include "client/router.h"
#include "client/volume.h"
#include "client/volume_writer.h"
#include "rpc/client_messages.h"

namespace cleat {

// The Volume that Client::OpenVolume returns.
class RemoteVolume final : public Volume {
 public:
  // `writer_epoch` is zero for a reader. `use_reports` lives as long as the volume.
  RemoteVolume(ClusterConnections& cluster, const proto::VolumeRoutes& routes,
               WriterEpoch writer_epoch, Task<> use_reports)
      : executor_(cluster.GetExecutor()),
        writer_epoch_(writer_epoch),
        router_(cluster, routes, /*is_writer=*/writer_epoch != 0),
        writer_(router_, writer_epoch),
        use_reports_(std::move(use_reports)) {}

  // W7. Must succeed before the first write. See kFence for `open_token` and kAlreadyExists.
  Task<Status> FenceEarlierWriters(uint64_t open_token, Duration timeout);

  VolumeId GetId() const override { return router_.GetVolumeId(); }
  WriterEpoch GetWriterEpoch() const override { return writer_epoch_; }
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
  Task<bool> IsChunkFull(uint64_t chunk_index) override { return router_.IsChunkFull(chunk_index); }
  Task<Status> CheckNotFenced(Duration timeout) override;
  Task<Result<Buffer>> Read(ByteRange range, Duration timeout) override;
  Task<Result<LeadingRun>> FindLeadingRun(ByteRange range) override;

 private:
  Task<Status> FenceChunks(uint64_t open_token);
  Task<Result<Buffer>> SendFence(uint64_t chunk_index, uint64_t open_token,
                                 const std::shared_ptr<Channel>& channel);
  Task<Result<Buffer>> ReadParts(ByteRange range);
  Task<Result<Buffer>> ReadPart(ChunkPart part);
  template <typename Response>
  Task<Result<Buffer>> SendRead(Method<ReadRequest, Response> method, const ChunkPart& part,
                                const std::shared_ptr<Channel>& channel,
                                Packet<Response>& response);

  Executor& executor_;
  WriterEpoch writer_epoch_;
  Router router_;
  VolumeWriter writer_;
  Task<> use_reports_;
};

}  // namespace cleat
