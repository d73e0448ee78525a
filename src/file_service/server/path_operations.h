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
  std::list<std::string> listing_pages;  // Of a directory: the rest of its listing in progress.
};

struct OpenResult {
  Errno error = 0;
  std::shared_ptr<OpenedFile> file;
};

// Checks no permission.
Task<OpenResult> OpenInode(cleatfs::Mount& mount, cleatfs::InodeNumber number, int flags);

// One request's operation on paths, with the permissions of its user. Changes complete when they
// are durable. Not thread-safe.
class PathOperations {
 public:
  // `writer` is that of `mount`, or null if the request may change nothing.
  // `pending_change` is the request's position in the order, or null on a reader.
  PathOperations(cleatfs::Mount& mount, cleatfs::Writer* writer, ContentOperations& contents,
                 const UserIdentity& user, ContentOperations::PendingChange pending_change)
      : mount_(mount),
        writer_(writer),
        contents_(contents),
        user_(user),
        pending_change_(std::move(pending_change)) {}

  Task<Errno> StatPath(std::string path, struct stat& attributes);
  Errno CheckAccess(const std::string& path, uint32_t access_mask) const;
  Task<Errno> ChangeMode(std::string path, uint32_t mode);
  Task<Errno> Rename(std::string source_path, std::string target_path);
  Task<Errno> Remove(std::string path, bool is_directory);
  Task<Errno> CreateDirectory(std::string path, uint32_t mode);
  Task<OpenResult> Open(std::string path, int flags, uint32_t mode);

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
  // Syncs the inode `number` after `change`, and the earlier changes of `file` unless that is 0
  // (L3).
  Task<Errno> FinishChange(cleatfs::InodeNumber number, Task<Errno> change,
                           cleatfs::InodeNumber file = 0);

  cleatfs::Mount& mount_;
  cleatfs::Writer* const writer_;
  ContentOperations& contents_;
  const UserIdentity& user_;
  ContentOperations::PendingChange pending_change_;
};

}  // namespace cleat::file_service
