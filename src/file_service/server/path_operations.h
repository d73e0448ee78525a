#pragma once

#include <fcntl.h>

#include "file_service/server/content_operations.h"
#include "file_service/server/path_resolver.h"

namespace cleat::file_service {

// Owns one successful Mount::OpenFile.
struct OpenedFile {
  OpenedFile(cleatfs::Mount& mount, cleatfs::InodeNumber number, int flags)
      : mount(mount), number(number), flags(flags) {}
  OpenedFile(const OpenedFile&) = delete;
  ~OpenedFile();

  cleatfs::Mount& mount;
  const cleatfs::InodeNumber number;
  const int flags;
};

struct OpenResult {
  Errno error = 0;
  std::shared_ptr<OpenedFile> file;
};

// Checks no permission.
Task<OpenResult> OpenInode(cleatfs::Mount& mount, cleatfs::InodeNumber number, int flags);

// One request's operation on paths, with the permissions of its user. The caller has confirmed the
// metadata. Changes complete when they are durable. Not thread-safe.
class PathOperations {
 public:
  // `writer` is that of `mount`, or null if the request may change nothing.
  PathOperations(cleatfs::Mount& mount, cleatfs::Writer* writer, ContentOperations& contents,
                 const UserIdentity& user)
      : mount_(mount), writer_(writer), contents_(contents), user_(user) {}

  Errno StatPath(const std::string& path, struct stat& attributes) const;
  Errno CheckAccess(const std::string& path, uint32_t access_mask) const;
  Task<Errno> ChangeMode(std::string path, uint32_t mode) const;
  Task<Errno> Rename(std::string source_path, std::string target_path) const;
  Task<Errno> Remove(std::string path, bool is_directory) const;
  Task<Errno> CreateDirectory(std::string path, uint32_t mode) const;
  Task<OpenResult> Open(std::string path, int flags, uint32_t mode) const;

 private:
  ResolvedPath Resolve(const std::string& path, LastSymlink last_symlink) const {
    return ResolvePath(mount_.GetMetadata(), user_, path, last_symlink);
  }
  const cleatfs::Inode& GetInode(const ResolvedPath& path) const {
    return mount_.GetMetadata().GetInode(path.number);
  }
  Errno CheckChange(const ResolvedPath& path) const;
  Errno CheckOpen(const cleatfs::Inode& inode, int flags, bool is_new) const;
  Task<Errno> CreateInode(const ResolvedPath& path, uint32_t mode) const;
  Task<Errno> FinishChange(cleatfs::InodeNumber number, Task<Errno> change) const;

  cleatfs::Mount& mount_;
  cleatfs::Writer* const writer_;
  ContentOperations& contents_;
  const UserIdentity& user_;
};

}  // namespace cleat::file_service
