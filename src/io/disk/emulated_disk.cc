#include "io/disk/emulated_disk.h"

#include "base/product_limits.h"
#include "base/tuning.h"
#include "io/disk/uring_disk.h"

namespace cleat {
namespace {

constexpr Duration kInjectedLatencyPerKiB = 500ns;
constexpr uint64_t kInjectedBulkWriteBytes = 512 * kKiB;
// A larger copy does not run on the loop's thread.
constexpr uint64_t kMaxInlineBytes = kMaxSmallPayloadBytes + 64 * kKiB;
// The same while background work waits for the loop.
constexpr uint64_t kMaxContendedInlineBytes = 8 * kKiB;
// A write holds the file's lock, for which the loop's own writes wait.
constexpr uint64_t kMaxBytesPerSystemCall = 64 * kKiB;

class EmulatedFile final : public UringFile {
 public:
  EmulatedFile(EventLoop& loop, CopyThreads& copy_threads, UniqueFd fd, std::string path,
               InjectedDiskLatency latency)
      : UringFile(loop, std::move(fd), std::move(path)),
        copy_threads_(copy_threads),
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
    // A worker thread of the ring may hold the file's lock for long.
    if (!is_on_tmpfs_ || (!transfer->IsRead() && HasRingOperations())) {
      return UringFile::ContinueTransfer(std::move(transfer));
    }
    const bool is_background = !transfer->IsRead() && transfer->durability != Durability::kDurable;
    const bool is_contended = !GetLoop().GetSlices().IsEmpty();
    if (is_background ||
        transfer->remaining.length > (is_contended ? kMaxContendedInlineBytes : kMaxInlineBytes)) {
      return CopyOnThread(is_background ? copy_threads_.background : copy_threads_.foreground,
                          std::move(transfer));
    }
    GetLoop().Defer(EventLoop::Stage::kMemoryIo,
                    [self = GetSelf(), transfer = std::move(transfer)]() mutable {
                      const int64_t result = self->CopyBytes(*transfer, kMaxInlineBytes);
                      self->HandleTransferResult(std::move(transfer), result);
                    });
  }

  void CopyOnThread(CopyThread& thread, std::unique_ptr<Transfer> transfer) {
    // Returns at the last system call, or at one that fails or is short.
    auto copy = [this, &state = *transfer] {
      for (;; state.Advance(kMaxBytesPerSystemCall)) {
        const int64_t result = CopyBytes(state, kMaxBytesPerSystemCall);
        if (result != kMaxBytesPerSystemCall || state.remaining.length == kMaxBytesPerSystemCall) {
          return result;
        }
      }
    };
    thread.Submit(copy, [self = GetSelf(), transfer = std::move(transfer)](int64_t result) mutable {
      self->HandleTransferResult(std::move(transfer), result);
    });
  }

  // Returns a byte count or a negated error number. Thread-safe.
  int64_t CopyBytes(Transfer& transfer, uint64_t max_bytes) const {
    transfer.FillVectors(max_bytes);
    const auto copy = transfer.IsRead() ? preadv : pwritev;
    const ssize_t result =
        copy(GetDescriptor(), transfer.vectors.data(), static_cast<int>(transfer.vectors.size()),
             static_cast<off_t>(transfer.remaining.offset));
    return result >= 0 ? result : -errno;
  }

  CopyThreads& copy_threads_;
  const InjectedDiskLatency latency_;
  const bool is_on_tmpfs_;
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenEmulatedDisk(EventLoop& loop, CopyThreads& copy_threads,
                                               const std::filesystem::path& directory,
                                               InjectedDiskLatency latency) {
  return OpenUringDisk(loop, directory, /*submits_directly=*/false,
                       [&copy_threads, latency](EventLoop& loop, UniqueFd fd, std::string path) {
                         return std::make_shared<EmulatedFile>(loop, copy_threads, std::move(fd),
                                                               std::move(path), latency);
                       });
}

}  // namespace cleat
