#include "fuse/set_id_bits.h"

#include <linux/capability.h>

#include <climits>

namespace cleat::cleatfs {
namespace {

// False if that is unknown.
bool IsCallerInGroup(fuse_req_t request, gid_t gid) {
  if (fuse_req_ctx(request)->gid == gid) return true;
  std::vector<gid_t> groups(NGROUPS_MAX);
  groups.resize(std::max(fuse_req_getgroups(request, NGROUPS_MAX, groups.data()), 0));
  return std::ranges::find(groups, gid) != groups.end();
}

}  // namespace

// The kernel does not clear them for a write with `direct_io`, and keeps a set-group-ID bit without
// group execution even for a caller outside the group.
uint32_t FindRevokedModeBits(const Metadata& metadata, fuse_req_t request, InodeNumber number) {
  const Inode* inode = metadata.FindInode(number);
  if (inode == nullptr || !inode->IsRegularFile()) return 0;
  const uint32_t mode = inode->attributes.mode;
  if ((mode & (S_ISUID | S_ISGID)) == 0) return 0;
  if (fuse_req_ctx(request)->uid == 0 && !LacksCapability(GetThreadId(request), CAP_FSETID)) {
    return 0;
  }
  const bool keeps_group = (mode & S_IXGRP) == 0 && IsCallerInGroup(request, inode->attributes.gid);
  return mode & (keeps_group ? S_ISUID : S_ISUID | S_ISGID);
}

Task<Errno> ClearSetIdBits(RequestContext& context, fuse_req_t request, InodeNumber number) {
  const uint32_t bits = FindRevokedModeBits(context.GetMetadata(), request, number);
  if (bits == 0) co_return 0;
  const uint32_t mode = context.GetMetadata().FindInode(number)->attributes.mode;
  // An overwrite is not ordered with the journal, so this must be durable first.
  const Errno error = co_await context.FinishChange(
      number, context.writer->ChangeAttributes(number, {.permissions = mode & ~bits}));
  context.notifier.InvalidateAttributes(number);
  co_return error;
}

}  // namespace cleat::cleatfs
