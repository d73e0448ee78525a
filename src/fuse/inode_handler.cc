#include "fuse/inode_handler.h"

#include <linux/capability.h>
#include <linux/xattr.h>

#include <cstdio>

#include "fs/stat.h"
#include "fuse/attribute_reload.h"
#include "fuse/set_id_bits.h"

namespace cleat::cleatfs {
namespace {

// Attributes have no timeout: the kernel starts one only when it applies the reply, so a pause of
// the mount or the caller would extend it beyond the lease (K725). A writer's names may have one,
// because each use of a name first asks for its directory's attributes.
constexpr Duration kWriterEntryTimeout = 1s;
constexpr Duration kReloadDirectoryTimeout = 24h;

double ConvertToFuseTimeout(Duration timeout) {
  return std::chrono::duration<double>(timeout).count();
}

// Other users cannot enter it, and so cannot lock it.
struct stat MakeReloadDirectoryStat() {
  return {
      .st_ino = kReloadDirectory, .st_nlink = 2, .st_mode = S_IFDIR | S_IXUSR, .st_uid = geteuid()};
}

Errno ReplyWithReloadDirectory(fuse_req_t request) {
  const double timeout = ConvertToFuseTimeout(kReloadDirectoryTimeout);
  const fuse_entry_param reply{.ino = kReloadDirectory,
                               .attr = MakeReloadDirectoryStat(),
                               .attr_timeout = timeout,
                               .entry_timeout = timeout};
  fuse_reply_entry(request, &reply);
  return kReplied;
}

// Write access suffices to truncate, to set the times to the present, and for the change with which
// the kernel clears a file's set-ID bits.
bool RequiresOwnership(const Inode& inode, const AttributeChanges& changes) {
  const uint32_t mode = inode.attributes.mode;
  if (changes.uid || changes.gid) return true;
  if (changes.permissions) {
    const uint32_t revocable_bits = mode & (S_ISUID | S_ISGID);
    return !inode.IsRegularFile() || (*changes.permissions | revocable_bits) != mode;
  }
  return !changes.size_bytes && (changes.access_time_ns || changes.modification_time_ns) &&
         (mode & (S_IWGRP | S_IWOTH)) == 0;
}

}  // namespace

InodeNumber InodeHandler::FindEntry(fuse_req_t request, const EntryName& entry) const {
  if (const InodeNumber number =
          context_.write_drainer.ResolveName(GetThreadId(request), entry.name)) {
    return number;
  }
  const InodeNumber reloaded =
      context_.size_notifier.FindReloadedInode(GetThreadId(request), entry.name);
  const Inode* directory = context_.GetMetadata().FindInode(entry.directory);
  return reloaded != 0 || directory == nullptr ? reloaded : directory->FindEntry(entry.name);
}

Errno InodeHandler::ReplyWithEntry(fuse_req_t request, const EntryName& entry,
                                   std::optional<fuse_file_info> file) {
  if (context_.GetMetadata().FindInode(entry.directory) == nullptr) return ESTALE;
  const InodeNumber number = FindEntry(request, entry);
  if (context_.GetMetadata().FindInode(number) == nullptr) return ENOENT;
  const Duration timeout = context_.writer != nullptr ? kWriterEntryTimeout : Duration();
  const fuse_entry_param reply{.ino = number,
                               .attr = MakeStat(context_.GetMetadata(), number),
                               .entry_timeout = ConvertToFuseTimeout(timeout)};
  const pid_t thread_id = GetThreadId(request);
  context_.checker.RecordLookup(thread_id, number, entry.name);
  const int result =
      file ? files_.ReplyToCreate(request, reply, *file) : fuse_reply_entry(request, &reply);
  if (result == 0) context_.RecordLookup(entry, number, thread_id);
  return kReplied;
}

Task<Errno> InodeHandler::LookUp(fuse_req_t request, EntryName entry) {
  if (context_.writer == nullptr && entry.directory == kRootInode &&
      entry.name.size() == kReloadDirectoryNameBytes &&
      entry.name.find_first_not_of('_') == std::string::npos) {
    co_return ReplyWithReloadDirectory(request);
  }
  if (entry.directory == kReloadDirectory) {
    if (FindEntry(request, entry) == 0) co_return ENOENT;
    entry.directory = kRootInode;
  }
  if (entry.name.size() > kMaxNameBytes && FindEntry(request, entry) == 0) co_return ENAMETOOLONG;
  if (const Errno error = co_await context_.Refresh(request)) co_return error;
  // The caller may hold a lock of the directory that a reload needs, so this must not wait for one.
  // The kernel asks for the attributes again before it uses them.
  co_await context_.size_notifier.WaitForBarriers(FindEntry(request, entry));
  co_return ReplyWithEntry(request, entry);
}

// The request has a handle for SEEK_END and for a read, but not for fstat(2).
Task<Errno> InodeHandler::GetAttributes(fuse_req_t request, InodeNumber number, bool has_handle) {
  if (number == kReloadDirectory) {
    const struct stat attributes = MakeReloadDirectoryStat();
    fuse_reply_attr(request, &attributes, ConvertToFuseTimeout(kReloadDirectoryTimeout));
    co_return kReplied;
  }
  if (const Errno error = co_await context_.RefreshInode(request, number)) co_return error;
  if (const Errno error = co_await context_.size_notifier.PrepareAttributeReply(
          number, GetThreadId(request), has_handle)) {
    co_return error;
  }
  co_return ReplyWithAttributes(request, number);
}

Errno InodeHandler::ReplyWithAttributes(fuse_req_t request, InodeNumber number) {
  if (context_.GetMetadata().FindInode(number) == nullptr) return ESTALE;
  const struct stat attributes = MakeStat(context_.GetMetadata(), number);
  context_.RecordAttributeReply(number, GetThreadId(request));
  fuse_reply_attr(request, &attributes, /*attr_timeout=*/0);
  return kReplied;
}

// After ENOSYS, the kernel gives EOPNOTSUPP without a request.
Task<Errno> InodeHandler::GetExtendedAttribute(fuse_req_t request, InodeNumber number,
                                               std::string name, size_t buffer_bytes) {
  if (context_.writer != nullptr) co_return ENOSYS;
  if (name != XATTR_NAME_CAPS) co_return EOPNOTSUPP;
  // getxattr(2) asks for this attribute's size and then for its value, and returns this error.
  if (buffer_bytes != 0) co_return ENODATA;
  co_await context_.size_notifier.PrepareResize(number, GetThreadId(request));
  if (!files_.MayWriteThroughPageCache(number) ||
      context_.write_drainer.IsChild(GetThreadId(request))) {
    co_return ENODATA;
  }
  // A write then fails at the attribute's removal, before it fills pages that others could read.
  fuse_reply_xattr(request, XATTR_CAPS_SZ_2);
  co_return kReplied;
}

Task<Errno> InodeHandler::RemoveExtendedAttribute(fuse_req_t /*request*/, InodeNumber number,
                                                  std::string name) {
  co_return name == XATTR_NAME_CAPS && !context_.MayChangeFile(number) ? EROFS : EOPNOTSUPP;
}

Task<Errno> InodeHandler::ReadLink(fuse_req_t request, InodeNumber number) {
  if (const Errno error = co_await context_.RefreshInode(request, number)) co_return error;
  fuse_reply_readlink(request, context_.GetMetadata().FindInode(number)->symlink_target.c_str());
  co_return kReplied;
}

Task<Errno> InodeHandler::GetUsage(fuse_req_t request) {
  if (const Errno error = co_await context_.Refresh(request)) co_return error;
  const struct statvfs reply = MakeStatvfs(co_await context_.mount.GetUsage());
  fuse_reply_statfs(request, &reply);
  co_return kReplied;
}

Task<Errno> InodeHandler::Create(fuse_req_t request, EntryName entry, uint32_t mode,
                                 std::string target, std::optional<fuse_file_info> file) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  const NewInode inode{mode, caller.uid, caller.gid, std::move(target)};
  if (const Errno error =
          co_await context_.FinishChange(entry.directory, context_.writer->Create(entry, inode))) {
    co_return error;
  }
  co_return ReplyWithEntry(request, entry, file);
}

Task<Errno> InodeHandler::Link(fuse_req_t request, EntryName entry, InodeNumber number) {
  if (const Errno error =
          co_await context_.FinishChange(entry.directory, context_.writer->Link(entry, number))) {
    co_return error;
  }
  co_return ReplyWithEntry(request, entry);
}

Task<Errno> InodeHandler::Remove(fuse_req_t /*request*/, const EntryName& entry,
                                 bool is_directory) {
  return context_.FinishChange(entry.directory, context_.writer->Remove(entry, is_directory));
}

Task<Errno> InodeHandler::Rename(fuse_req_t /*request*/, const EntryName& source,
                                 const EntryName& target, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE) return MakeCompletedTask(EINVAL);
  return context_.FinishChange(source.directory,
                               context_.writer->Rename(source, target, /*may_replace=*/flags == 0));
}

Task<Errno> InodeHandler::ChangeAttributes(fuse_req_t request, InodeNumber number,
                                           AttributeChanges changes, bool has_explicit_time) {
  // The kernel may have checked the call against an owner from before the promotion (K1070, K1343).
  const Inode* inode = context_.GetMetadata().FindInode(number);
  const uid_t uid = fuse_req_ctx(request)->uid;
  if (inode != nullptr && uid != 0 && uid != inode->attributes.uid &&
      (context_.MayHaveStaleOwner(number) ||
       (context_.IsFormerOwner(number, uid) &&
        (has_explicit_time || RequiresOwnership(*inode, changes))))) {
    co_return EPERM;
  }
  if (changes.size_bytes || changes.uid || changes.gid) {
    if (const uint32_t bits = FindRevokedModeBits(context_.GetMetadata(), request, number)) {
      const uint32_t mode = context_.GetMetadata().FindInode(number)->attributes.mode;
      changes.permissions = changes.permissions.value_or(mode) & ~bits;
    }
  }
  if (const Errno error = co_await context_.FinishChange(
          number,
          context_.CancelIfKilled(request, context_.writer->ChangeAttributes(number, changes)))) {
    co_return error;
  }
  if (const Errno error = co_await context_.Refresh(request); error != 0 && error != EINTR)
    co_return error;
  context_.DropFormerOwners(number);
  co_return ReplyWithAttributes(request, number);
}

}  // namespace cleat::cleatfs
