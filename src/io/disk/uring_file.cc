#include "io/disk/uring_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#if __has_feature(thread_sanitizer)
#include <sanitizer/linux_syscall_hooks.h>
#endif

#include <climits>
#include <cstring>

#include "base/product_limits.h"
#include "base/tuning.h"

namespace cleat {
namespace {

void CheckAligned(ByteRange range) {
  CLEAT_CHECK(range.offset % kBlockBytes == 0 && range.length % kBlockBytes == 0);
}

}  // namespace

void UringFile::Transfer::FillVectors(uint64_t max_bytes) {
  vectors.clear();
  size_t offset = buffer_offset;
  for (size_t index = buffer_index;
       index < buffers.size() && max_bytes > 0 && vectors.size() < IOV_MAX; ++index) {
    const size_t size = std::min(buffers[index].size() - offset, max_bytes);
    if (size > 0) vectors.push_back({buffers[index].data() + offset, size});
    max_bytes -= size;
    offset = 0;
  }
}

void UringFile::Transfer::Advance(uint64_t byte_count) {
  remaining = ByteRange::FromBounds(remaining.offset + byte_count, remaining.end());
  buffer_offset += byte_count;
  while (buffer_index < buffers.size() && buffer_offset >= buffers[buffer_index].size()) {
    buffer_offset -= buffers[buffer_index++].size();
  }
}

// The last close of a removed file frees its blocks, so it runs on a worker thread.
UringFile::~UringFile() {
#if __has_feature(thread_sanitizer)
  // The sanitizer cannot see io_uring close a descriptor, and would take the next file with this
  // number for the same one. It still reports an access that races with this close.
  __sanitizer_syscall_pre_close(fd_.get());
#endif
  loop_.SubmitToWorker([this](io_uring_sqe* entry) { io_uring_prep_close(entry, fd_.Release()); },
                       nullptr);
}

Task<Result<Buffer>> UringFile::Read(ByteRange range) { return ReadAndInspect(range, nullptr); }

Task<Result<Buffer>> UringFile::ReadAndInspect(ByteRange range, BufferProcessor inspect) {
  const Promise<Result<Buffer>> promise;
  Buffers buffers;
  buffers.push_back(Buffer::AllocateAligned(range.length));
  RunTransfer(std::nullopt, range.offset, std::move(buffers), std::move(inspect),
              [promise](Status status, Transfer& transfer) {
                if (!status.ok()) return promise.Set(std::move(status));
                promise.Set(std::move(transfer.buffers[0]));
              });
  return promise.GetTask();
}

Task<Status> UringFile::Write(uint64_t offset, std::vector<Buffer> buffers, Durability durability) {
  return RunWrite(offset,
                  Buffers(std::move_iterator(buffers.begin()), std::move_iterator(buffers.end())),
                  durability, nullptr);
}

Task<Status> UringFile::FillAndWrite(uint64_t offset, Buffer buffer, Durability durability,
                                     BufferProcessor fill) {
  Buffers buffers;
  buffers.push_back(std::move(buffer));
  return RunWrite(offset, std::move(buffers), durability, std::move(fill));
}

Task<Status> UringFile::RunWrite(uint64_t offset, Buffers buffers, Durability durability,
                                 BufferProcessor fill) {
  if (reserve_ && IsDurable(durability)) reserve_->Refill();
  if (reserve_ && reserve_->RefusesWrite(durability)) {
    reserve_->Refill();
    if (fill) fill(buffers.front());
    return MakeCompletedTask(Status::FromErrno(ENOSPC, "write " + path_));
  }
  const Promise<Status> promise;
  RunTransfer(durability, offset, std::move(buffers), std::move(fill),
              [promise](Status status, Transfer&) { promise.Set(std::move(status)); });
  return promise.GetTask();
}

Task<Status> UringFile::Sync() {
  return RunOperation("sync", [fd = fd_.get()](io_uring_sqe* entry) {
    io_uring_prep_fsync(entry, fd, IORING_FSYNC_DATASYNC);
  });
}

Task<Status> UringFile::Allocate(ByteRange range) {
  return RunFallocate("allocate space in", 0, range);
}

Task<Status> UringFile::PunchHole(ByteRange range) {
  return RunFallocate("punch a hole in", FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range);
}

Task<Result<uint64_t>> UringFile::GetSize() {
  struct stat attributes = {};
  if (fstat(fd_.get(), &attributes) != 0) {
    return MakeCompletedTask<Result<uint64_t>>(Status::FromErrno(errno, "stat " + path_));
  }
  return MakeCompletedTask<Result<uint64_t>>(static_cast<uint64_t>(attributes.st_size));
}

Task<Status> UringFile::RunFallocate(const char* verb, int mode, ByteRange range) {
  CheckAligned(range);
  if (range.empty()) return MakeCompletedTask(Status());
  return RunOperation(verb, [fd = fd_.get(), mode, range](io_uring_sqe* entry) {
    io_uring_prep_fallocate(entry, fd, mode, static_cast<off_t>(range.offset),
                            static_cast<off_t>(range.length));
  });
}

Task<Status> UringFile::RunOperation(const char* verb, std::function<void(io_uring_sqe*)> prepare) {
  const Promise<Status> promise;
  StartOperation({verb, std::move(prepare), promise});
  return promise.GetTask();
}

void UringFile::SubmitOperation(Operation operation) {
  ++ring_operation_count_;
  const auto prepare = operation.prepare;
  loop_.SubmitToWorker(
      std::cref(prepare),
      [self = shared_from_this(), operation = std::move(operation)](int32_t result, uint32_t) {
        --self->ring_operation_count_;
        if (result == -EINTR) return self->SubmitOperation(operation);
        if (result == -ECANCELED) {  // io_uring could not start a worker thread.
          self->loop_.Schedule(kSharedRetryDelay,
                               [self, operation] { self->SubmitOperation(operation); });
          return;
        }
        if (result >= 0) return operation.promise.Set();
        operation.promise.Set(
            Status::FromErrno(-result, fmt::format("{} {}", operation.verb, self->path_)));
      });
}

void UringFile::RunTransfer(std::optional<Durability> durability, uint64_t offset, Buffers buffers,
                            BufferProcessor processor, Callback<void(Status, Transfer&)> finish) {
  ByteRange range = {.offset = offset};
  for (const Buffer& buffer : buffers) {
    if (!buffer.empty()) CheckAligned({reinterpret_cast<uintptr_t>(buffer.data()), buffer.size()});
    range.length += buffer.size();
  }
  CheckAligned(range);
  auto transfer =
      std::make_unique<Transfer>(FreeListAllocated(), durability, range.length, range,
                                 std::move(buffers), std::move(finish), std::move(processor));
  transfer->needs_processing = transfer->processor != nullptr;
  if (!range.empty()) return StartTransfer(std::move(transfer));
  transfer->ProcessBuffer();
  transfer->Finish({});
}

void UringFile::StartTransfer(std::unique_ptr<Transfer> transfer) {
  transfer->IsRead() ? ContinueTransfer(std::move(transfer))
                     : ProcessAndResume(std::move(transfer));
}

void UringFile::ProcessAndResume(std::unique_ptr<Transfer> transfer) {
  if (transfer->needs_processing && loop_.IsOverloaded()) {
    return loop_.SelectHelper().Post(
        [self = shared_from_this(), transfer = std::move(transfer)]() mutable {
          transfer->ProcessBuffer();
          EventLoop& home = self->loop_;
          home.Post([self = std::move(self), transfer = std::move(transfer)]() mutable {
            self->ProcessAndResume(std::move(transfer));
          });
        });
  }
  transfer->ProcessBuffer();
  transfer->IsRead() ? transfer->Finish({}) : ContinueTransfer(std::move(transfer));
}

void UringFile::ContinueTransfer(std::unique_ptr<Transfer> transfer) {
  Transfer& state = *transfer;
  state.FillVectors(state.remaining.length);
  const bool is_durable = state.durability && IsDurable(*state.durability);
  const bool is_direct =
      policy_ && policy_->StartTransfer(loop_.Now(), is_durable, completion_time_);
  loop_.Submit(
      [&](io_uring_sqe* entry) {
        const auto prepare = state.IsRead() ? io_uring_prep_readv2 : io_uring_prep_writev2;
        prepare(entry, fd_.get(), state.vectors.data(), state.vectors.size(),
                state.remaining.offset, is_durable ? RWF_DSYNC : 0);
        if (!is_direct) entry->flags |= IOSQE_ASYNC;
      },
      [self = shared_from_this(), transfer = std::move(transfer)](int32_t result,
                                                                  uint32_t) mutable {
        self->completion_time_ = self->loop_.Now();
        if (self->policy_) self->policy_->FinishTransfer(self->completion_time_);
        self->HandleTransferResult(std::move(transfer), result);
      });
}

void UringFile::HandleTransferResult(std::unique_ptr<Transfer> transfer, int64_t result) {
  const bool is_read = transfer->IsRead();
  if (result == -EINTR || result == -EAGAIN) return ContinueTransfer(std::move(transfer));
  if (result == -ECANCELED ||
      (result == -ENOSPC && reserve_ && !is_read && reserve_->ReleasePart(*transfer->durability))) {
    loop_.Schedule(kSharedRetryDelay,
                   [self = shared_from_this(), transfer = std::move(transfer)]() mutable {
                     self->ContinueTransfer(std::move(transfer));
                   });
    return;
  }
  if (result < 0 || (result == 0 && !is_read)) {
    return transfer->Finish(Status::FromErrno(
        result < 0 ? static_cast<int>(-result) : EIO,
        fmt::format("{} {} bytes at offset {} of {}", is_read ? "read" : "write",
                    transfer->remaining.length, transfer->remaining.offset, path_)));
  }
  transfer->Advance(result);
  if (transfer->remaining.empty()) {
    return is_read ? ProcessAndResume(std::move(transfer)) : transfer->Finish({});
  }
  const bool at_end_of_file = is_read && (result == 0 || result % kBlockBytes != 0);
  if (!at_end_of_file) return ContinueTransfer(std::move(transfer));
  std::memset(transfer->buffers[0].data() + transfer->buffer_offset, 0, transfer->remaining.length);
  ProcessAndResume(std::move(transfer));
}

}  // namespace cleat
