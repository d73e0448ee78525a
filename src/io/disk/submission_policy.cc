#include "io/disk/submission_policy.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>
#include <string>

namespace cleat {
namespace {

// `device_number` is MAJOR:MINOR. Returns true if the files cannot be read.
bool HasExt4Journal(const std::string& device_number, const std::filesystem::path& root) {
  std::error_code error;
  const std::filesystem::path device =
      std::filesystem::read_symlink(root / "sys/dev/block" / device_number, error);
  std::string task;
  std::ifstream(root / "sys/fs/ext4" / device.filename() / "journal_task") >> task;
  return task != "<none>";
}

bool IsMountedWithLazytime(const std::string& device_number, const std::filesystem::path& root) {
  std::ifstream mounts(root / "proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string third_field;
    std::istringstream(line) >> third_field >> third_field >> third_field;
    if (third_field != device_number) continue;
    const std::string superblock_options = line.substr(line.rfind(' ') + 1) + ",";
    return superblock_options.find(",lazytime,") != std::string::npos;
  }
  return false;
}

}  // namespace

NonBlockingTransfers DetectNonBlockingTransfers(int64_t type, dev_t device,
                                                const std::filesystem::path& root) {
  if (type == XFS_SUPER_MAGIC) return NonBlockingTransfers::kAll;
  if (type != EXT4_SUPER_MAGIC) return NonBlockingTransfers::kNone;
  // ext4 waits to read an extent block, and to journal a modification time.
  const std::string device_number = fmt::format("{}:{}", major(device), minor(device));
  return HasExt4Journal(device_number, root) && !IsMountedWithLazytime(device_number, root)
             ? NonBlockingTransfers::kNone
             : NonBlockingTransfers::kDurableWrites;
}

}  // namespace cleat
