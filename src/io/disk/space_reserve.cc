#include "io/disk/space_reserve.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "base/tuning.h"
#include "io/disk/uring_disk.h"

namespace cleat {
namespace {

constexpr size_t kPartCount = 16;
constexpr uint64_t kPartBytes = kMiB;
// A refill leaves this much for the overwrites.
constexpr uint64_t kMinAvailableBytes = 4 * kPartBytes;

// Returns null on failure.
Task<std::shared_ptr<File>> CreateUnnamedFile(EventLoop& loop,
                                              const std::shared_ptr<UniqueFd>& directory) {
  const Promise<std::shared_ptr<File>> promise;
  loop.SubmitToWorker(
      [&](io_uring_sqe* entry) {
        io_uring_prep_openat(entry, directory->get(), ".", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
      },
      [promise, &loop, directory](int32_t fd, uint32_t) {
        promise.Set(fd < 0 ? nullptr : MakeUringFile(loop, UniqueFd(fd), "the space reserve"));
      });
  return promise.GetTask();
}

}  // namespace

SpaceReserve::SpaceReserve(EventLoop& loop, std::shared_ptr<UniqueFd> directory)
    : loop_(loop), directory_(std::move(directory)) {
  struct statfs file_system = {};
  if (fstatfs(directory_->get(), &file_system) != 0) return;
  is_btrfs_ = file_system.f_type == BTRFS_SUPER_MAGIC;
  if (is_btrfs_ || file_system.f_type == XFS_SUPER_MAGIC) next_refill_time_ = Instant::min();
}

void SpaceReserve::Refill() {
  if (parts_.size() == kPartCount || refill_.IsRunning() || loop_.Now() < next_refill_time_) return;
  next_refill_time_ = loop_.Now() + kStateRefreshInterval;
  refill_ = AddParts();
}

Task<> SpaceReserve::AddParts() {
  struct statfs file_system = {};
  while (parts_.size() < kPartCount && fstatfs(directory_->get(), &file_system) == 0 &&
         file_system.f_bavail * file_system.f_frsize > kMinAvailableBytes) {
    std::shared_ptr<File> part = co_await CreateUnnamedFile(loop_, directory_);
    if (!part || !(co_await part->Allocate({0, kPartBytes})).ok()) break;
    parts_.push_back(std::move(part));
  }
  is_in_use_ = parts_.size() < kPartCount && (is_in_use_ || is_btrfs_) &&
               file_system.f_bavail * file_system.f_frsize <= kPartCount * kPartBytes;
}

bool SpaceReserve::ReleasePart(Durability durability) {
  const bool is_allowed = IsDurable(durability) || (durability == Durability::kUnsyncedMetadata &&
                                                    is_btrfs_ && parts_.size() > kPartCount / 2);
  if (!is_allowed || parts_.empty()) return false;
  parts_.pop_back();
  is_in_use_ = true;
  next_refill_time_ = loop_.Now() + kStateRefreshInterval;
  return true;
}

bool SpaceReserve::RefusesWrite(Durability durability) const {
  return is_in_use_ && !IsDurable(durability) && durability != Durability::kUnsyncedMetadata;
}

}  // namespace cleat
