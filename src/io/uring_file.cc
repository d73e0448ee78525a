#include "io/uring_file.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/product_limits.h"

namespace cleat {
namespace {

constexpr Duration kInjectedLatencyPerKiB = 500ns;
constexpr uint64_t kInjectedBulkWriteBytes = 512 * kKiB;
// A memory-backed transfer of up to this size is one system call. A larger one uses bulk slices.
constexpr uint64_t kMaxUnslicedBytes = kMaxSmallPayloadBytes + 64 * kKiB;
constexpr uint64_t kMemorySliceBytes = 128 * kKiB;

enum class TransferKind : uint8_t { kRead, kUnsyncedWrite, kUnsyncedOverwrite, kDurableWrite };

TransferKind GetWriteKind(Durability durability) {
  if (durability == Durability::kDurable) return TransferKind::kDurableWrite;
  return durability == Durability::kUnsynced ? TransferKind::kUnsyncedWrite
                                             : TransferKind::kUnsyncedOverwrite;
}

// The state of one read or write, which may take several system calls.
struct Transfer {
  TransferKind kind;
  ByteRange remaining;
  std::vector<Buffer> buffers;
  Callback<void(Status)> finish;
  size_t buffer_index = 0;
  size_t buffer_offset = 0;
  absl::InlinedVector<iovec, 4> vectors;

  // Points `vectors` at up to `max_bytes` of the remaining range.
  void FillVectors(uint64_t max_bytes) {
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

  void Advance(uint64_t byte_count) {
    remaining = ByteRange::FromBounds(remaining.offset + byte_count, remaining.end());
    buffer_offset += byte_count;
    while (buffer_index < buffers.size() && buffer_offset >= buffers[buffer_index].size()) {
      buffer_offset -= buffers[buffer_index++].size();
    }
  }
};

void CheckAligned(ByteRange range) {
  CLEAT_CHECK(range.offset % kBlockBytes == 0 && range.length % kBlockBytes == 0);
}

// Each operation holds a reference, so the descriptor stays open until the last one completes.
class UringFile final : public File, public std::enable_shared_from_this<UringFile> {
 public:
  UringFile(EventLoop& loop, const DiskSettings& settings, UniqueFd fd, std::string path)
      : loop_(loop), settings_(settings), fd_(std::move(fd)), path_(std::move(path)) {}

  // The last close of a removed file frees its blocks, so it runs on a worker thread.
  ~UringFile() override {
    loop_.Submit(
        [this](io_uring_sqe* entry) {
          io_uring_prep_close(entry, fd_.Release());
          entry->flags |= IOSQE_ASYNC;
        },
        nullptr);
  }

  Task<Result<Buffer>> Read(ByteRange range) override {
    const Promise<Result<Buffer>> promise;
    const Buffer buffer = Buffer::AllocateAligned(range.length);
    StartTransfer(TransferKind::kRead, range.offset, {buffer}, [promise, buffer](Status status) {
      status.ok() ? promise.Set(buffer) : promise.Set(std::move(status));
    });
    return promise.GetTask();
  }

  Task<Status> Write(uint64_t offset, std::vector<Buffer> buffers, Durability durability) override {
    const Promise<Status> promise;
    StartTransfer(GetWriteKind(durability), offset, std::move(buffers),
                  [promise](Status status) { promise.Set(std::move(status)); });
    return promise.GetTask();
  }

  Task<Status> Sync() override {
    // tmpfs has nothing to write back, and the ring would wake a worker thread for it.
    if (settings_.memory_backed) {
      const Promise<Status> promise;
      RunAfterDelay(GetInjectedLatency(0), [promise] { promise.Set(); });
      return promise.GetTask();
    }
    return StartOperation("sync", [fd = fd_.get()](io_uring_sqe* entry) {
      io_uring_prep_fsync(entry, fd, IORING_FSYNC_DATASYNC);
    });
  }

  Task<Status> Allocate(ByteRange range) override {
    return StartFallocate("allocate space in", 0, range);
  }

  Task<Status> PunchHole(ByteRange range) override {
    return StartFallocate("punch a hole in", FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range);
  }

  Task<Result<uint64_t>> GetSize() override {
    struct stat attributes = {};
    if (fstat(fd_.get(), &attributes) != 0) {
      return MakeCompletedTask<Result<uint64_t>>(Status::FromErrno(errno, "stat " + path_));
    }
    return MakeCompletedTask<Result<uint64_t>>(static_cast<uint64_t>(attributes.st_size));
  }

 private:
  Duration GetInjectedLatency(uint64_t byte_count) const {
    if (settings_.latency == 0ns) return {};
    return settings_.latency + kInjectedLatencyPerKiB * static_cast<int64_t>(byte_count / kKiB);
  }

  // The delay precedes the operation, so a delayed write is not yet in the file.
  template <typename Function>
  void RunAfterDelay(Duration delay, Function function) {
    if (delay == 0ns) return function();
    loop_.Schedule(delay, std::move(function));
  }

  Task<Status> StartFallocate(const char* verb, int mode, ByteRange range) {
    CheckAligned(range);
    if (range.empty()) return MakeCompletedTask(Status());
    return StartOperation(verb, [fd = fd_.get(), mode, range](io_uring_sqe* entry) {
      io_uring_prep_fallocate(entry, fd, mode, static_cast<off_t>(range.offset),
                              static_cast<off_t>(range.length));
    });
  }

  template <typename Prepare>
  Task<Status> StartOperation(const char* verb, Prepare prepare) {
    const Promise<Status> promise;
    RunAfterDelay(GetInjectedLatency(0), [self = shared_from_this(), verb, prepare, promise] {
      self->SubmitOperation(verb, prepare, promise);
    });
    return promise.GetTask();
  }

  template <typename Prepare>
  void SubmitOperation(const char* verb, Prepare prepare, const Promise<Status>& promise) {
    ++ring_operation_count_;
    loop_.Submit(
        prepare, [self = shared_from_this(), verb, prepare, promise](int32_t result, uint32_t) {
          --self->ring_operation_count_;
          if (result == -EINTR) return self->SubmitOperation(verb, prepare, promise);
          promise.Set(result >= 0
                          ? Status()
                          : Status::FromErrno(-result, fmt::format("{} {}", verb, self->path_)));
        });
  }

  void StartTransfer(TransferKind kind, uint64_t offset, std::vector<Buffer> buffers,
                     Callback<void(Status)> finish) {
    ByteRange range = {.offset = offset};
    for (const Buffer& buffer : buffers) {
      if (!buffer.empty())
        CheckAligned({reinterpret_cast<uintptr_t>(buffer.data()), buffer.size()});
      range.length += buffer.size();
    }
    CheckAligned(range);
    if (range.empty()) return finish({});
    Duration delay = GetInjectedLatency(range.length);
    if (kind != TransferKind::kRead && range.length >= kInjectedBulkWriteBytes) {
      delay += settings_.bulk_write_latency;
    }
    auto transfer = std::make_unique<Transfer>(kind, range, std::move(buffers), std::move(finish));
    RunAfterDelay(delay, [self = shared_from_this(), transfer = std::move(transfer)]() mutable {
      self->ContinueTransfer(std::move(transfer));
    });
  }

  void ContinueTransfer(std::unique_ptr<Transfer> transfer) {
    if (!settings_.memory_backed) return SubmitTransfer(std::move(transfer));
    // An unsynced write is background work.
    const bool is_bulk = transfer->kind == TransferKind::kUnsyncedWrite ||
                         transfer->kind == TransferKind::kUnsyncedOverwrite ||
                         transfer->remaining.length > kMaxUnslicedBytes;
    auto copy = [self = shared_from_this(), transfer = std::move(transfer), is_bulk]() mutable {
      self->CopyInline(std::move(transfer), is_bulk ? kMemorySliceBytes : kMaxUnslicedBytes);
    };
    is_bulk ? loop_.GetSlices().PushBack(WorkClass::kCheckpoint, std::move(copy))
            : loop_.Defer(EventLoop::Stage::kMemoryIo, std::move(copy));
  }

  bool CanCopyInline(const Transfer& transfer) const {
    if (transfer.kind == TransferKind::kRead) return true;
    if (ring_operation_count_ > 0) return false;  // A worker thread may hold the inode lock.
    if (transfer.kind != TransferKind::kUnsyncedWrite) return true;
    // A background write to a hole allocates pages, which can take hundreds of microseconds.
    const auto offset = static_cast<off_t>(transfer.remaining.offset);
    return lseek(fd_.get(), offset, SEEK_DATA) == offset;
  }

  void CopyInline(std::unique_ptr<Transfer> transfer, uint64_t max_bytes) {
    if (!CanCopyInline(*transfer)) return SubmitTransfer(std::move(transfer));
    transfer->FillVectors(max_bytes);
    const auto copy = transfer->kind == TransferKind::kRead ? preadv : pwritev;
    const ssize_t result =
        copy(fd_.get(), transfer->vectors.data(), static_cast<int>(transfer->vectors.size()),
             static_cast<off_t>(transfer->remaining.offset));
    HandleTransferResult(std::move(transfer), result >= 0 ? result : -errno);
  }

  void SubmitTransfer(std::unique_ptr<Transfer> transfer) {
    Transfer& state = *transfer;
    state.FillVectors(state.remaining.length);
    ++ring_operation_count_;
    loop_.Submit(
        [&](io_uring_sqe* entry) {
          const auto prepare =
              state.kind == TransferKind::kRead ? io_uring_prep_readv2 : io_uring_prep_writev2;
          prepare(entry, fd_.get(), state.vectors.data(), state.vectors.size(),
                  state.remaining.offset,
                  state.kind == TransferKind::kDurableWrite ? RWF_DSYNC : 0);
        },
        [self = shared_from_this(), transfer = std::move(transfer)](int32_t result,
                                                                    uint32_t) mutable {
          --self->ring_operation_count_;
          self->HandleTransferResult(std::move(transfer), result);
        });
  }

  // `result` is a byte count or a negated error number.
  void HandleTransferResult(std::unique_ptr<Transfer> transfer, int64_t result) {
    const bool is_read = transfer->kind == TransferKind::kRead;
    if (result == -EINTR || result == -EAGAIN) return ContinueTransfer(std::move(transfer));
    if (result < 0 || (result == 0 && !is_read)) {
      return transfer->finish(Status::FromErrno(
          result < 0 ? static_cast<int>(-result) : EIO,
          fmt::format("{} {} bytes at offset {} of {}", is_read ? "read" : "write",
                      transfer->remaining.length, transfer->remaining.offset, path_)));
    }
    transfer->Advance(result);
    if (transfer->remaining.empty()) return transfer->finish({});
    const bool at_end_of_file = is_read && (result == 0 || result % kBlockBytes != 0);
    if (!at_end_of_file) return ContinueTransfer(std::move(transfer));
    std::memset(transfer->buffers[0].data() + transfer->buffer_offset, 0,
                transfer->remaining.length);
    transfer->finish({});
  }

  EventLoop& loop_;
  const DiskSettings settings_;
  UniqueFd fd_;
  const std::string path_;
  size_t ring_operation_count_ = 0;
};

}  // namespace

std::shared_ptr<File> MakeUringFile(EventLoop& loop, const DiskSettings& settings, UniqueFd fd,
                                    std::string path) {
  return std::make_shared<UringFile>(loop, settings, std::move(fd), std::move(path));
}

}  // namespace cleat
