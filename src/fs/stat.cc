#include "fs/stat.h"

namespace cleat::cleatfs {
namespace {

timespec ConvertToTimespec(int64_t time_ns) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time_ns));
  return {seconds.count(), (Duration(time_ns) - seconds).count()};
}

}  // namespace

struct stat MakeStat(const Metadata& metadata, InodeNumber number) {
  const Inode& inode = *metadata.FindInode(number);
  const bool is_linked_directory = inode.IsDirectory() && !metadata.IsOrphan(number);
  struct stat result = {};
  result.st_ino = number;
  result.st_nlink =
      is_linked_directory ? 2 + inode.subdirectory_count : inode.entry_reference_count;
  result.st_mode = inode.attributes.mode;
  result.st_uid = inode.attributes.uid;
  result.st_gid = inode.attributes.gid;
  result.st_size = static_cast<off_t>(inode.attributes.size_bytes);
  result.st_blksize = kExtentAlignmentBytes;  // Libraries size their buffers by it.
  result.st_blocks = static_cast<blkcnt_t>(inode.extents.GetMappedBytes() / S_BLKSIZE);
  result.st_atim = ConvertToTimespec(inode.attributes.access_time_ns);
  result.st_mtim = ConvertToTimespec(inode.attributes.modification_time_ns);
  result.st_ctim = ConvertToTimespec(inode.attributes.change_time_ns);
  return result;
}

struct statvfs MakeStatvfs(const Usage& usage) {
  return {.f_bsize = kBlockBytes,
          .f_frsize = kBlockBytes,
          .f_blocks = usage.total_bytes / kBlockBytes,
          .f_bfree = usage.free_bytes / kBlockBytes,
          .f_bavail = usage.free_bytes / kBlockBytes,
          .f_files = usage.inode_count + usage.free_inode_count,
          .f_ffree = usage.free_inode_count,
          .f_namemax = kMaxNameBytes};
}

}  // namespace cleat::cleatfs
