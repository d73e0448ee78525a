#pragma once

#include <atomic>
#include <optional>

#include "base/task_group.h"
#include "client/volume.h"
#include "io/io_thread.h"

namespace cleat::nbd {

// Lets the thread of `caller` use a volume that belongs to `owner`. Requests reach the volume in
// the order of the calls. Destroying a Task does not cancel its request. Create and destroy it
// outside both threads.
class ForwardingVolume final : public Volume {
 public:
  ForwardingVolume(IoThread& caller, IoThread& owner, Volume& volume)
      : caller_(caller), owner_(owner), volume_(volume) {
    owner_.RunAndWait([this] {
      id_ = volume_.GetId();
      writer_epoch_ = volume_.GetWriterEpoch();
      size_bytes_ = volume_.GetSizeBytes();
      next_request_id_ = volume_.GetNextRequestId();
    });
  }
  ~ForwardingVolume() override {
    owner_.RunAndWait([this] { requests_.CancelAll(); });
    caller_.RunAndWait([] {});
  }

  VolumeId GetId() const override { return id_; }
  WriterEpoch GetWriterEpoch() const override { return writer_epoch_; }
  uint64_t GetSizeBytes() const override { return size_bytes_; }
  RequestId GetNextRequestId() const override { return next_request_id_; }

  Task<Status> RefreshSize(Duration timeout) override {
    return Forward<Status>([=, this] { return volume_.RefreshSize(timeout); });
  }
  Task<Status> Write(uint64_t offset, Buffer data, Duration timeout,
                     WriteOptions options) override {
    ++next_request_id_;
    return Forward<Status>([=, this, data = std::move(data)]() mutable {
      return volume_.Write(offset, std::move(data), timeout, options);
    });
  }
  Task<Status> Discard(ByteRange range, Duration timeout) override {
    ++next_request_id_;
    return Forward<Status>([=, this] { return volume_.Discard(range, timeout); });
  }
  Task<Status> Retry(RequestId request_id, Duration timeout) override {
    return Forward<Status>([=, this] { return volume_.Retry(request_id, timeout); });
  }
  Task<bool> IsChunkFull(uint64_t chunk_index) override {
    return Forward<bool>([=, this] { return volume_.IsChunkFull(chunk_index); });
  }
  Task<Result<Buffer>> Read(ByteRange range, Duration timeout) override {
    return Forward<Result<Buffer>>([=, this] { return volume_.Read(range, timeout); });
  }
  Task<Result<LeadingRun>> FindLeadingRun(ByteRange range) override {
    return Forward<Result<LeadingRun>>([=, this] { return volume_.FindLeadingRun(range); });
  }

 private:
  // The owner's thread only moves the Promise, whose reference count is not atomic.
  template <typename T, typename Start>
  Task<T> Forward(Start start) {
    Promise<T> promise;
    Task<T> task = promise.GetTask();
    owner_.GetRuntime().executor.Post(
        [this, start = std::move(start), promise = std::move(promise)]() mutable {
          requests_.Add(ReturnResult(start(), std::move(promise)));
        });
    return task;
  }

  template <typename T>
  Task<> ReturnResult(Task<T> request, Promise<T> promise) {
    T result = co_await std::move(request);
    size_bytes_ = volume_.GetSizeBytes();
    caller_.GetRuntime().executor.Post(
        [promise = std::move(promise), result = std::move(result)]() mutable {
          promise.Set(std::move(result));
        });
  }

  IoThread& caller_;
  IoThread& owner_;
  Volume& volume_;
  VolumeId id_;
  WriterEpoch writer_epoch_ = 0;
  std::atomic<uint64_t> size_bytes_ = 0;
  RequestId next_request_id_ = 0;
  TaskGroup requests_;  // On the owner's thread.
};

}  // namespace cleat::nbd
