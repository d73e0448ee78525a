#include "cli/daemon/directory_location.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

namespace cleat {
namespace {

Result<struct statx> GetFileStatus(const std::filesystem::path& path) {
  struct statx file = {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &file) == 0) return file;
  return Status::FromErrno(errno, "stat " + path.string());
}

}  // namespace

Result<proto::DirectoryLocation> LocateDirectory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  struct statvfs file_system = {};
  if (error || statvfs(path.c_str(), &file_system) != 0) {
    return Status::FromErrno(error ? error.value() : errno, "data directory " + directory.string());
  }
  CLEAT_ASSIGN_OR_RETURN(auto file, GetFileStatus(path));
  proto::DirectoryLocation location;
  location.set_path(path);
  location.set_file_system_id(file_system.f_fsid);
  location.set_inode(file.stx_ino);
  for (; path.has_relative_path() && location.device_root().empty(); path = path.parent_path()) {
    if (location.mount_point().empty() && (file.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
      location.set_mount_point(path);
    }
    CLEAT_ASSIGN_OR_RETURN(const auto parent, GetFileStatus(path.parent_path()));
    if (parent.stx_dev_major != file.stx_dev_major || parent.stx_dev_minor != file.stx_dev_minor) {
      location.set_device_root(path);
    }
    file = parent;
  }
  return location;
}

}  // namespace cleat
