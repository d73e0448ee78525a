#include "io/emulated_disk.h"

#include <unistd.h>

#include "base/product_limits.h"
#include "base/tuning.h"
#include "io/uring_disk.h"

namespace cleat {
namespace {

constexpr Duration kInjectedLatencyPerKiB = 500ns;
constexpr uint64_t kInjectedBulkWriteBytes = 512 * kKiB;
// An inline copy of up to this size is one system call. A larger one runs in slices.
constexpr uint64_t kMaxUnslicedBytes = kMaxSmallPayloadBytes + 64 * kKiB;

class EmulatedFile final : public UringFile {
 public:
  EmulatedFile(EventLoop& loop, UniqueFd fd, std::string path, InjectedDiskLatency latency)
      : UringFile(loop, std::move(fd), std::move(path)),
        latency_(latency),
        is_on_tmpfs_(IsOnTmpfs(GetDescriptor())) {}

  Task<Status> Sync() override {
    if (!is_on_tmpfs_) return UringFile::Sync();
    const Promise<Status> promise;  // tmpfs has nothing to write back.
    RunAfterDelay(GetLatency(0), [promise] { promise.Set(); });
    return promise.GetTask();
  }

 private:
  std::shared_ptr<EmulatedFile> GetSelf() {
    return std::static_pointer_cast<EmulatedFile>(shared_from_this());
  }

  Duration GetLatency(uint64_t byte_count) const {
    if (latency_.base == 0ns) return {};
    return latency_.base + kInjectedLatencyPerKiB * static_cast<int64_t>(byte_count / kKiB);
  }

  // The delay precedes the operation, so a delayed write is not yet in the file.
  template <typename Function>
  void RunAfterDelay(Duration delay, Function function) {
    if (delay == 0ns) return function();
    GetLoop().Schedule(delay, std::move(function));
  }

  void StartOperation(Operation operation) override {
    RunAfterDelay(GetLatency(0), [self = GetSelf(), operation = std::move(operation)] {
      self->SubmitOperation(operation);
    });
  }

  void StartTransfer(std::unique_ptr<Transfer> transfer) override {
    Duration delay = GetLatency(transfer->remaining.length);
    if (!transfer->IsRead() && transfer->remaining.length >= kInjectedBulkWriteBytes) {
      delay += latency_.bulk_write;
    }
    RunAfterDelay(delay, [self = GetSelf(), transfer = std::move(transfer)]() mutable {
      self->ContinueTransfer(std::move(transfer));
    });
  }

  void ContinueTransfer(std::unique_ptr<Transfer> transfer) override {
    if (!is_on_tmpfs_) return UringFile::ContinueTransfer(std::move(transfer));
    const bool is_background = !transfer->IsRead() && transfer->durability != Durability::kDurable;
    const bool is_sliced = is_background || transfer->remaining.length > kMaxUnslicedBytes;
    auto copy = [self = GetSelf(), transfer = std::move(transfer), is_sliced]() mutable {
      self->CopyInline(std::move(transfer), is_sliced ? kBytesPerSlice : kMaxUnslicedBytes);
    };
    is_sliced ? GetLoop().GetSlices().PushBack(WorkClass::kCheckpoint, std::move(copy))
              : GetLoop().Defer(EventLoop::Stage::kMemoryIo, std::move(copy));
  }

  bool CanCopyInline(const Transfer& transfer) const {
    if (transfer.IsRead()) return true;
    if (HasRingOperations()) return false;  // A worker thread may hold the inode lock.
    if (transfer.durability != Durability::kUnsynced) return true;
    // A background write to a hole allocates pages, which can take hundreds of microseconds.
    const auto offset = static_cast<off_t>(transfer.remaining.offset);
    return lseek(GetDescriptor(), offset, SEEK_DATA) == offset;
  }

  void CopyInline(std::unique_ptr<Transfer> transfer, uint64_t max_bytes) {
    if (!CanCopyInline(*transfer)) return UringFile::ContinueTransfer(std::move(transfer));
    transfer->FillVectors(max_bytes);
    const auto copy = transfer->IsRead() ? preadv : pwritev;
    const ssize_t result =
        copy(GetDescriptor(), transfer->vectors.data(), static_cast<int>(transfer->vectors.size()),
             static_cast<off_t>(transfer->remaining.offset));
    HandleTransferResult(std::move(transfer), result >= 0 ? result : -errno);
  }

  const InjectedDiskLatency latency_;
  const bool is_on_tmpfs_;
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenEmulatedDisk(EventLoop& loop,
                                               const std::filesystem::path& directory,
                                               InjectedDiskLatency latency) {
  return OpenUringDisk(loop, directory, [latency](EventLoop& loop, UniqueFd fd, std::string path) {
    return std::make_shared<EmulatedFile>(loop, std::move(fd), std::move(path), latency);
  });
}

}  // namespace cleat
