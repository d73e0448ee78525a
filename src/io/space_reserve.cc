#include "io/space_reserve.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "base/tuning.h"
#include "io/uring_disk.h"

namespace cleat {
namespace {

constexpr size_t kPartCount = 16;
constexpr uint64_t kPartBytes = kMiB;

// Returns null on failure.
Task<std::shared_ptr<File>> CreateUnnamedFile(EventLoop& loop, const std::string& directory) {
  const auto path = std::make_shared<const std::string>(directory);
  const Promise<std::shared_ptr<File>> promise;
  loop.SubmitToWorker(
      [&](io_uring_sqe* entry) {
        io_uring_prep_openat(entry, AT_FDCWD, path->c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
      },
      [promise, &loop, path](int32_t fd, uint32_t) {
        promise.Set(fd < 0 ? nullptr : MakeUringFile(loop, UniqueFd(fd), *path));
      });
  return promise.GetTask();
}

}  // namespace

SpaceReserve::SpaceReserve(EventLoop& loop, int log_fd, std::filesystem::path directory)
    : loop_(loop), log_fd_(log_fd), directory_(std::move(directory)) {
  struct statfs file_system = {};
  if (fstatfs(log_fd_, &file_system) == 0 &&
      (file_system.f_type == BTRFS_SUPER_MAGIC || file_system.f_type == XFS_SUPER_MAGIC)) {
    next_refill_time_ = Instant::min();
  }
}

void SpaceReserve::Refill() {
  if (parts_.size() == kPartCount || refill_.IsRunning() || loop_.Now() < next_refill_time_) return;
  next_refill_time_ = loop_.Now() + kStateRefreshInterval;
  refill_ = AddParts();
}

Task<> SpaceReserve::AddParts() {
  struct statfs file_system = {};
  while (parts_.size() < kPartCount && fstatfs(log_fd_, &file_system) == 0 &&
         file_system.f_bavail * file_system.f_frsize > kPartCount * kPartBytes) {
    std::shared_ptr<File> part = co_await CreateUnnamedFile(loop_, directory_);
    if (!part || !(co_await part->Allocate({0, kPartBytes})).ok()) break;
    parts_.push_back(std::move(part));
  }
}

bool SpaceReserve::ReleasePart() {
  if (parts_.empty()) return false;
  parts_.pop_back();
  return true;
}

}  // namespace cleat
