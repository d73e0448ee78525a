#include "file_service/server/path_resolver.h"

#include <unistd.h>

namespace cleat::file_service {
namespace {

constexpr int kMaxFollowedSymlinks = 40;  // As in Linux.

}  // namespace

bool UserIdentity::IsInGroup(uint32_t group_id) const {
  return gid == group_id || std::ranges::count(supplementary_gids, group_id) > 0;
}

bool UserIdentity::MayAccess(const cleatfs::Inode& inode, uint32_t access_mask) const {
  const cleatfs::Attributes& attributes = inode.attributes;
  if (uid == 0) {
    return (access_mask & X_OK) == 0 || inode.IsDirectory() || (attributes.mode & 0111) != 0;
  }
  uint32_t permissions = attributes.mode;
  if (uid == attributes.uid) {
    permissions >>= 6;
  } else if (IsInGroup(attributes.gid)) {
    permissions >>= 3;
  }
  return (permissions & access_mask) == access_mask;
}

ResolvedPath ResolvePath(const cleatfs::Metadata& metadata, const UserIdentity& user,
                         std::string path, LastSymlink last_symlink) {
  if (path.empty()) return {ENOENT};
  ResolvedPath result{.number = cleatfs::kRootInode};
  int symlink_count = 0;
  for (size_t start = path.find_first_not_of('/'); start != std::string::npos;) {
    if (result.number == 0) return {ENOENT};
    const cleatfs::Inode& directory = metadata.GetInode(result.number);
    if (!directory.IsDirectory()) return {ENOTDIR};
    if (!user.MayAccess(directory, X_OK)) return {EACCES};
    const size_t end = std::min(path.find('/', start), path.size());
    std::string name = path.substr(start, end - start);
    if (name.size() > cleatfs::kMaxNameBytes) return {ENAMETOOLONG};
    start = path.find_first_not_of('/', end);
    if (name == "." || name == "..") {
      if (name == ".." && result.number == cleatfs::kRootInode) return {EXDEV};
      result = {.number = name == "." ? result.number : directory.parent};
      continue;
    }
    const cleatfs::InodeNumber number = directory.FindEntry(name);
    const cleatfs::Inode* inode = metadata.FindInode(number);
    if (inode == nullptr || !S_ISLNK(inode->attributes.mode) ||
        (start == std::string::npos && last_symlink == LastSymlink::kKeep)) {
      result = {.entry = {result.number, std::move(name)}, .number = number};
      continue;
    }
    if (++symlink_count > kMaxFollowedSymlinks) return {ELOOP};
    if (inode->symlink_target.starts_with('/')) return {EXDEV};
    path.replace(0, end, inode->symlink_target);
    start = 0;
  }
  result.has_trailing_slash = path.ends_with('/');
  const cleatfs::Inode* inode = metadata.FindInode(result.number);
  if (result.has_trailing_slash && inode != nullptr && !inode->IsDirectory()) return {ENOTDIR};
  return result;
}

Errno CheckEntryChange(const cleatfs::Metadata& metadata, const UserIdentity& user,
                       const ResolvedPath& path) {
  if (path.error != 0) return path.error;
  if (path.entry.name.empty()) return EINVAL;
  const cleatfs::Inode& directory = metadata.GetInode(path.entry.directory);
  if (!user.MayAccess(directory, W_OK)) return EACCES;
  const bool is_restricted = (directory.attributes.mode & S_ISVTX) != 0 && path.number != 0 &&
                             !user.IsOwnerOrRoot(directory) &&
                             !user.IsOwnerOrRoot(metadata.GetInode(path.number));
  return is_restricted ? EPERM : 0;
}

}  // namespace cleat::file_service
