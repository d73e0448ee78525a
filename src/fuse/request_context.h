#pragma once

#include <fuse_lowlevel.h>

#include <unordered_map>

#include "fs/mount.h"
#include "fuse/calling_thread.h"
#include "fuse/size_notifier.h"
#include "fuse/transfer_checker.h"
#include "fuse/write_drainer.h"

namespace cleat::cleatfs {

// Identifies one open file, or one open directory.
using FileHandle = uint64_t;

// The results of a handler. This one is sent as a reply that carries no more than success.
inline constexpr Errno kReplyWithSuccess = 0;
// The handler has sent the reply. Any other result is sent as the reply.
inline constexpr Errno kReplied = -1;

// Zero if the caller is outside the PID namespace of the mount.
inline pid_t GetThreadId(fuse_req_t request) { return fuse_req_ctx(request)->pid; }

Task<> ReplyWithResult(fuse_req_t request, Task<Errno> result);

// What the handlers of one mount share. Loop thread only.
class RequestContext {
 public:
  RequestContext(fuse_session* session, IoThread& thread, const std::filesystem::path& directory,
                 Mount& mount);

  const Metadata& GetMetadata() const { return mount.GetMetadata(); }

  // Returns the result of `task`, or cancels it and returns EINTR if the caller has been killed.
  // Other signals end no wait, as on a local file system. Not for the wait after a change of a size
  // or name, which the kernel would miss after an error.
  template <typename T>
  Task<T> CancelIfKilled(fuse_req_t request, Task<T> task) {
    while (!co_await WaitWithTimeout(clock, task, kKillCheckInterval)) {
      if (fuse_req_interrupted(request) != 0 && IsThreadKilled(GetThreadId(request))) {
        co_return T{EINTR};
      }
    }
    co_return task.TakeResult();
  }

  // Must precede every answer from the metadata in memory.
  Task<Errno> Refresh(fuse_req_t request) {
    return CancelIfKilled(request, mount.ConfirmMetadata());
  }
  // As Refresh, and fails with ESTALE if the inode has been deleted, or is a directory that has
  // moved since its last effective lookup.
  Task<Errno> RefreshInode(fuse_req_t request, InodeNumber number);
  // Returns the result of `change`, once it is durable. An unmount may reach the mount only after
  // its successor has fenced it, so only writes to an open file are ever unsynced.
  Task<Errno> FinishChange(InodeNumber number, Task<Errno> change) const;
  // As Writer::Sync or Writer::SyncWithTimes. With nothing to wait for, it confirms the lease.
  Task<Errno> SyncInode(InodeNumber number, bool includes_times) const;

  // These count the kernel's references to an inode.
  void RecordLookup(const EntryName& entry, InodeNumber number, pid_t thread_id);
  void RecordForget(InodeNumber number, uint64_t count);

  // Follows Mount::Promote. The kernel appends at its own size of a file, so this sets `writer`
  // only once those of the open files are exact. It then calls `on_promoted`.
  Task<Errno> StartWriting(Callback<> on_promoted);
  // Whether a request may change the file's data or size. Ask before the handler suspends.
  bool MayChangeFile(InodeNumber number) const {
    return writer != nullptr && !write_drainer.IsDraining(number);
  }
  // The kernel's size and owner of another inode are exact once it has asked for them again.
  bool HasUnconfirmedAttributes(InodeNumber number) const {
    return unconfirmed_inodes_.contains(number);
  }
  bool MayHaveStaleOwner(InodeNumber number) const {
    return HasUnconfirmedAttributes(number) &&
           unconfirmed_inodes_.at(number).may_have_stale_access_state;
  }
  // A call that the kernel has admitted for such a user can arrive after any reply that has the
  // present owner, except that to another change of attributes, which holds the inode's lock.
  bool IsFormerOwner(InodeNumber number, uid_t uid) const {
    const auto owners = former_owners_.find(number);
    return owners != former_owners_.end() && owners->second.contains(uid);
  }
  void DropFormerOwners(InodeNumber number) { former_owners_.erase(number); }
  void RecordAttributeReply(InodeNumber number, pid_t thread_id);

  Executor& executor;
  Clock& clock;
  Mount& mount;
  Writer* writer;  // Null for a reader, until the kernel is ready for its promotion.
  KernelNotifier notifier;
  TransferChecker checker{notifier, clock};
  WriteDrainer write_drainer;
  SizeNotifier size_notifier;  // For a reader.

 private:
  // The kernel reports only the first signal of a request.
  static constexpr Duration kKillCheckInterval = 100ms;

  // A directory that a reader's kernel has looked up. After a promotion, only one that the kernel
  // may have yet to move.
  struct KnownDirectory {
    InodeNumber parent = 0;  // As of the last lookup.
    uint64_t lookup_count = 0;
  };

  std::unordered_map<InodeNumber, KnownDirectory> known_directories_;
  ClosedInodes unconfirmed_inodes_;
  FormerOwners former_owners_;
  // The lookups of inherited orphans, which are no references.
  std::map<InodeNumber, uint64_t> orphan_lookup_counts_;
};

}  // namespace cleat::cleatfs
