#include "io/disk/emulated_disk.h"

#include "base/product_limits.h"
#include "base/tuning.h"
#include "io/disk/uring_disk.h"

namespace cleat {
namespace {

constexpr Duration kInjectedLatencyPerKiB = 500ns;
constexpr uint64_t kInjectedBulkWriteBytes = 512 * kKiB;
// A larger transfer is no small request, nor a group commit of them.
constexpr uint64_t kMaxForegroundBytes = kMaxSmallPayloadBytes + 64 * kKiB;
// Bounds how long a copy occupies the loop, or holds the file's lock.
constexpr uint64_t kMaxBytesPerSystemCall = 40 * kKiB;

class EmulatedFile final : public UringFile {
 public:
  EmulatedFile(EventLoop& loop, CopyThreads& copy_threads, UniqueFd fd, std::string path,
               InjectedDiskLatency latency)
      : UringFile(loop, std::move(fd), std::move(path)),
        copy_threads_(copy_threads),
        latency_(std::move(latency)),
        is_on_tmpfs_(IsOnTmpfs(GetDescriptor())) {}

  Task<Status> Sync() override {
    if (!is_on_tmpfs_) return UringFile::Sync();
    const Promise<Status> promise;  // tmpfs has nothing to write back.
    RunAfterDelay(GetLatency(0), [promise] { promise.Set(); });
    return promise.GetTask();
  }

 private:
  struct CopyJob final : CopyThread::Job {
    bool Prepare() override {
      if (transfer->IsRead() || !transfer->needs_processing) return false;
      transfer->ProcessBuffer();
      return true;
    }
    // Ends at the last system call, or at one that fails or is short.
    bool CopyPart() override {
      result = file->CopyBytes(*transfer);
      if (processes_buffer && std::cmp_equal(result, transfer->remaining.length))
        transfer->ProcessBuffer();
      if (result != kMaxBytesPerSystemCall ||
          transfer->remaining.length == kMaxBytesPerSystemCall) {
        return true;
      }
      transfer->Advance(kMaxBytesPerSystemCall);
      return false;
    }
    void Finish() override {
      if (transfer->durability == Durability::kUnsynced) --file->allocating_write_count_;
      file->HandleTransferResult(std::move(transfer), result);
    }

    std::shared_ptr<EmulatedFile> file;
    std::unique_ptr<Transfer> transfer;
    int64_t result = 0;
    bool processes_buffer = false;  // In place of the helper of a real disk.
  };

  std::shared_ptr<EmulatedFile> GetSelf() {
    return std::static_pointer_cast<EmulatedFile>(shared_from_this());
  }

  Duration GetLatency(uint64_t byte_count) const {
    if (latency_.base == 0ns) return {};
    return latency_.base + latency_.changes->disk.load() +
           kInjectedLatencyPerKiB * static_cast<int64_t>(byte_count / kKiB);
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
    if (!GetLoop().IsOverloaded() && !transfer->IsRead()) transfer->ProcessBuffer();
    Duration delay = GetLatency(transfer->remaining.length);
    if (!transfer->IsRead() && transfer->remaining.length >= kInjectedBulkWriteBytes) {
      delay += latency_.bulk_write;
    }
    const bool allocates = transfer->durability == Durability::kUnsynced;
    const bool is_locked = allocating_write_count_ > 0 || HasRingOperations();
    const bool may_block = allocates || (!transfer->IsRead() && is_locked);
    if (is_on_tmpfs_ && (may_block || GetLoop().IsSaturated())) {
      if (allocates) ++allocating_write_count_;
      auto job = std::make_unique<CopyJob>();
      job->delay = delay;
      job->processes_buffer = GetLoop().IsOverloaded();
      job->is_foreground = IsForeground(*transfer);
      job->file = GetSelf();
      job->transfer = std::move(transfer);
      return (may_block ? copy_threads_.allocations : copy_threads_.overwrites)
          .Submit(std::move(job));
    }
    RunAfterDelay(delay, [self = GetSelf(), transfer = std::move(transfer)]() mutable {
      self->UringFile::StartTransfer(std::move(transfer));
    });
  }

  static bool IsForeground(const Transfer& transfer) {
    return (transfer.IsRead() || transfer.durability == Durability::kDurable) &&
           transfer.total_bytes <= kMaxForegroundBytes;
  }

  void ContinueTransfer(std::unique_ptr<Transfer> transfer) override {
    // A worker thread of the ring may hold the file's lock for long.
    if (!is_on_tmpfs_ || (!transfer->IsRead() && HasRingOperations())) {
      return UringFile::ContinueTransfer(std::move(transfer));
    }
    const bool is_foreground = IsForeground(*transfer);
    const bool is_first_part = transfer->remaining.length == transfer->total_bytes;
    auto copy = [self = GetSelf(), transfer = std::move(transfer)]() mutable {
      const int64_t result = self->CopyBytes(*transfer);
      self->HandleTransferResult(std::move(transfer), result);
    };
    if (!is_foreground) {
      return GetLoop().GetSlices().PushBack(WorkClass::kReplication, std::move(copy));
    }
    GetLoop().Defer(is_first_part ? EventLoop::Stage::kMemoryIo : EventLoop::Stage::kNextIteration,
                    std::move(copy));
  }

  // Returns a byte count or a negated error number. Thread-safe.
  int64_t CopyBytes(Transfer& transfer) const {
    transfer.FillVectors(kMaxBytesPerSystemCall);
    const auto copy = transfer.IsRead() ? preadv : pwritev;
    const ssize_t result =
        copy(GetDescriptor(), transfer.vectors.data(), static_cast<int>(transfer.vectors.size()),
             static_cast<off_t>(transfer.remaining.offset));
    return result >= 0 ? result : -errno;
  }

  CopyThreads& copy_threads_;
  const InjectedDiskLatency latency_;
  const bool is_on_tmpfs_;
  size_t allocating_write_count_ = 0;  // Like a fallocate, they hold the file's lock for long.
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenEmulatedDisk(EventLoop& loop, CopyThreads& copy_threads,
                                               const std::filesystem::path& directory,
                                               const InjectedDiskLatency& latency,
                                               bool submits_directly) {
  return OpenUringDisk(loop, directory, submits_directly,
                       [&copy_threads, latency](EventLoop& loop, UniqueFd fd, std::string path) {
                         return std::make_shared<EmulatedFile>(loop, copy_threads, std::move(fd),
                                                               std::move(path), latency);
                       });
}

}  // namespace cleat
