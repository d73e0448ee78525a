#include "file_service/server/path_operations.h"

#include <unistd.h>

#include "fs/stat.h"

namespace cleat::file_service {
namespace {

constexpr int kSupportedOpenFlags = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_APPEND |
                                    O_DIRECTORY | O_NOFOLLOW | O_SYNC | O_DIRECT | O_CLOEXEC |
                                    O_NONBLOCK | O_NOATIME | O_NOCTTY;

bool IsReadWrite(int flags) { return (flags & O_ACCMODE) == O_RDWR; }
bool HasFlags(int flags, int expected_flags) { return (flags & expected_flags) == expected_flags; }

}  // namespace

OpenedFile::~OpenedFile() {
  if (cleatfs::Writer* writer = mount.GetWriter(); writer && (flags & O_ACCMODE) != O_RDONLY) {
    writer->SaveTimes(number);
  }
  mount.CloseFile(number, IsReadWrite(flags));
}

Task<OpenResult> OpenInode(cleatfs::Mount& mount, cleatfs::InodeNumber number, int flags) {
  if (const Errno error = co_await mount.OpenFile(number, IsReadWrite(flags))) co_return {error};
  co_return {.file = std::make_shared<OpenedFile>(mount, number, flags)};
}

Task<Errno> PathOperations::StatPath(std::string path, struct stat& attributes) {
  pending_change_.reset();
  co_await contents_.WaitForChanges(Resolve(path, LastSymlink::kFollow).number);
  const ResolvedPath resolved = Resolve(path, LastSymlink::kFollow);
  if (const Errno error = resolved.CheckExists()) co_return error;
  attributes = MakeStat(mount_.GetMetadata(), resolved.number);
  co_return 0;
}

Errno PathOperations::CheckAccess(const std::string& path, uint32_t access_mask) const {
  if (access_mask > (R_OK | W_OK | X_OK)) return EINVAL;
  const ResolvedPath resolved = Resolve(path, LastSymlink::kFollow);
  if (const Errno error = resolved.CheckExists()) return error;
  return user_.MayAccess(GetInode(resolved), access_mask) ? 0 : EACCES;
}

Errno PathOperations::CheckChange(const ResolvedPath& path) const {
  return writer_ == nullptr ? EROFS : CheckEntryChange(mount_.GetMetadata(), user_, path);
}

// Waiting for the file's earlier writes before the change would delay the requests of all files.
Task<Errno> PathOperations::FinishChange(cleatfs::InodeNumber number, Task<Errno> change,
                                         cleatfs::InodeNumber file) {
  if (const Errno error = co_await change) co_return error;
  if (file == 0) {
    pending_change_.reset();
  } else {
    // A later change of the file may be waiting for this request.
    pending_change_->RestrictToInode(file);
    const Task<> earlier_changes = pending_change_->WaitForEarlierChanges();
    pending_change_.reset();
    co_await earlier_changes;
    if (const Errno error = co_await writer_->SyncWithTimes(file)) co_return error;
  }
  co_return co_await writer_->SyncWithTimes(number);
}

Task<Errno> PathOperations::ChangeMode(std::string path, uint32_t mode) {
  const ResolvedPath resolved = Resolve(path, LastSymlink::kFollow);
  if (const Errno error = resolved.CheckExists()) co_return error;
  if (writer_ == nullptr) co_return EROFS;
  if (!user_.IsOwnerOrRoot(GetInode(resolved))) co_return EPERM;
  if (user_.uid != 0 && !user_.IsInGroup(GetInode(resolved).attributes.gid)) mode &= ~S_ISGID;
  co_return co_await FinishChange(resolved.number,
                                  writer_->ChangeAttributes(resolved.number, {.permissions = mode}),
                                  resolved.number);
}

Task<Errno> PathOperations::Rename(std::string source_path, std::string target_path) {
  const ResolvedPath source = Resolve(source_path, LastSymlink::kKeep);
  const ResolvedPath target = Resolve(target_path, LastSymlink::kKeep);
  for (const Errno error : {source.CheckExists(), CheckChange(source), CheckChange(target)}) {
    if (error != 0) co_return error;
  }
  if (target.has_trailing_slash && !GetInode(source).IsDirectory()) co_return ENOTDIR;
  if (GetInode(source).IsDirectory() && source.entry.directory != target.entry.directory &&
      !user_.MayAccess(GetInode(source), W_OK)) {
    co_return EACCES;
  }
  co_return co_await FinishChange(source.entry.directory,
                                  writer_->Rename(source.entry, target.entry, /*may_replace=*/true),
                                  source.number);
}

Task<Errno> PathOperations::Remove(std::string path, bool is_directory) {
  const ResolvedPath resolved = Resolve(path, LastSymlink::kKeep);
  if (const Errno error = resolved.CheckExists()) co_return error;
  if (const Errno error = CheckChange(resolved)) co_return error;
  co_return co_await FinishChange(resolved.entry.directory,
                                  writer_->Remove(resolved.entry, is_directory));
}

Task<Errno> PathOperations::CreateInode(const ResolvedPath& path, uint32_t mode) const {
  if (const Errno error = CheckChange(path)) return MakeCompletedTask(error);
  const cleatfs::Attributes& parent =
      mount_.GetMetadata().GetInode(path.entry.directory).attributes;
  // Such a directory imposes its group.
  if (user_.uid != 0 && (parent.mode & S_ISGID) != 0 && !user_.IsInGroup(parent.gid)) {
    mode &= ~S_ISGID;
  }
  return writer_->Create(path.entry, {mode, user_.uid, user_.gid});
}

Task<Errno> PathOperations::CreateDirectory(std::string path, uint32_t mode) {
  const ResolvedPath resolved = Resolve(path, LastSymlink::kKeep);
  if (resolved.number != 0) co_return EEXIST;
  co_return co_await FinishChange(
      resolved.entry.directory, CreateInode(resolved, S_IFDIR | (mode & (ACCESSPERMS | S_ISVTX))));
}

Errno PathOperations::CheckOpen(const cleatfs::Inode& inode, int flags, bool is_new) const {
  const bool reads = (flags & O_ACCMODE) != O_WRONLY;
  const bool writes = (flags & O_ACCMODE) != O_RDONLY || HasFlags(flags, O_TRUNC);
  if (S_ISLNK(inode.attributes.mode)) return ELOOP;
  if (inode.IsDirectory()) {
    if (writes || HasFlags(flags, O_CREAT)) return EISDIR;
  } else if (HasFlags(flags, O_DIRECTORY)) {
    return ENOTDIR;
  } else if (!inode.IsRegularFile()) {
    return ENXIO;
  }
  if (is_new && user_.IsOwnerOrRoot(inode)) return 0;
  if (!user_.MayAccess(inode, (reads ? R_OK : 0) | (writes ? W_OK : 0))) return EACCES;
  // A write through the library keeps these bits.
  if (writes && (inode.attributes.mode & (S_ISUID | S_ISGID)) != 0 && !user_.IsOwnerOrRoot(inode)) {
    return EPERM;
  }
  return HasFlags(flags, O_TRUNC) && writer_ == nullptr ? EROFS : 0;
}

Task<OpenResult> PathOperations::Open(std::string path, int flags, uint32_t mode) {
  if ((flags & ~kSupportedOpenFlags) != 0 || HasFlags(flags, O_ACCMODE) ||
      HasFlags(flags, O_CREAT | O_DIRECTORY)) {
    co_return {EINVAL};
  }
  const bool is_exclusive = HasFlags(flags, O_CREAT | O_EXCL);
  const LastSymlink last_symlink =
      is_exclusive || HasFlags(flags, O_NOFOLLOW) ? LastSymlink::kKeep : LastSymlink::kFollow;
  // Other requests may change the entry at each suspension.
  bool is_new = false;
  OpenResult result{ESTALE};
  while (result.error == ESTALE) {
    const ResolvedPath resolved = Resolve(path, last_symlink);
    if (resolved.error != 0) co_return {resolved.error};
    if (resolved.number == 0) {
      if (!HasFlags(flags, O_CREAT)) co_return {ENOENT};
      if (resolved.has_trailing_slash) co_return {EISDIR};
      const Errno error = co_await CreateInode(resolved, S_IFREG | (mode & ALLPERMS));
      if (error != 0 && error != EEXIST) co_return {error};
      is_new = error == 0;
      continue;
    }
    if (is_exclusive && !is_new) co_return {EEXIST};
    if (const Errno error = CheckOpen(GetInode(resolved), flags, is_new)) co_return {error};
    result = co_await OpenInode(mount_, resolved.number, flags);
  }
  if (result.error != 0 || writer_ == nullptr) co_return result;
  if (HasFlags(flags, O_TRUNC) && !is_new) {
    result.error = co_await contents_.Truncate(result.file->number, 0, std::move(pending_change_));
  } else if (HasFlags(flags, O_CREAT)) {
    pending_change_.reset();
    result.error = co_await writer_->Sync(result.file->number);
  }
  co_return result;
}

}  // namespace cleat::file_service
