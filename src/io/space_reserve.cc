#include "io/space_reserve.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "base/tuning.h"

namespace cleat {
namespace {

constexpr off_t kPartCount = 16;
constexpr off_t kPartBytes = kMiB;
// A hole follows each part, because btrfs frees only whole extents.
constexpr off_t kPartStride = 2 * kPartBytes;

}  // namespace

SpaceReserve::SpaceReserve(const std::filesystem::path& directory) {
  struct statfs file_system = {};
  if (statfs(directory.c_str(), &file_system) == 0 &&
      (file_system.f_type == BTRFS_SUPER_MAGIC || file_system.f_type == XFS_SUPER_MAGIC)) {
    fd_ = UniqueFd(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  }
}

void SpaceReserve::Refill(Instant now) {
  if (!fd_ || part_count_ == kPartCount || now < next_refill_time_) return;
  next_refill_time_ = now + kStateRefreshInterval;
  struct statfs file_system = {};
  while (part_count_ < kPartCount && fstatfs(fd_.get(), &file_system) == 0 &&
         file_system.f_bavail * file_system.f_frsize > kPartCount * kPartBytes &&
         fallocate(fd_.get(), 0, part_count_ * kPartStride, kPartBytes) == 0) {
    ++part_count_;
  }
}

bool SpaceReserve::ReleasePart() {
  if (part_count_ == 0) return false;
  return ftruncate(fd_.get(), --part_count_ * kPartStride) == 0;
}

}  // namespace cleat
