#pragma once

// Path resolution and permission checks, which the kernel does for a mount.

#include <vector>

#include "file_service/protocol.h"
#include "fs/directory_editor.h"

namespace cleat::file_service {

struct UserIdentity {
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> supplementary_gids;

  bool IsOwnerOrRoot(const cleatfs::Inode& inode) const {
    return uid == 0 || uid == inode.attributes.uid;
  }
  bool IsInGroup(uint32_t group_id) const;
  // `access_mask` is that of access(2).
  bool MayAccess(const cleatfs::Inode& inode, uint32_t access_mask) const;
};

struct ResolvedPath {
  Errno error = 0;
  cleatfs::EntryName entry;         // Has no name if the path ends in "." or "..", or is the root.
  cleatfs::InodeNumber number = 0;  // Zero if only the last component is missing.
  bool has_trailing_slash = false;

  Errno CheckExists() const { return error == 0 && number == 0 ? ENOENT : error; }
};

enum class LastSymlink : uint8_t { kFollow, kKeep };

// Fails with EXDEV where a mount would leave the volume: at an absolute link, or above the root.
ResolvedPath ResolvePath(const cleatfs::Metadata& metadata, const UserIdentity& user,
                         std::string path, LastSymlink last_symlink);

// Whether `user` may create, remove or replace the entry of `path`.
Errno CheckEntryChange(const cleatfs::Metadata& metadata, const UserIdentity& user,
                       const ResolvedPath& path);

}  // namespace cleat::file_service
