#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <unordered_map>

#include "base/coalesced_call.h"
#include "fs/mount.h"
#include "fuse/kernel_notifier.h"
#include "fuse/write_drainer.h"
#include "io/io_thread.h"

namespace cleat::cleatfs {

// One that the kernel has at a promotion, without an open file. Its size there may be outdated.
struct ClosedInode {
  bool may_have_stale_access_state = false;  // Its mode, its owner or its parent.
  bool may_have_earlier_parent = false;
};
using ClosedInodes = std::map<InodeNumber, ClosedInode>;
// The users other than the present owner that a reader's kernel has had as an inode's owner.
using FormerOwners = std::map<InodeNumber, std::set<uid_t>>;

// What the kernel has at a promotion.
struct InheritedInodes {
  ClosedInodes closed_inodes;
  FormerOwners former_owners;
  std::map<InodeNumber, uint64_t> orphan_lookup_counts;  // Of the regular files without a name.
};

// Maintains the kernel's sizes of a reader's open files, which SEEK_END returns and at which some
// reads end, and its copies of what a path walk uses. A reply does not suffice, because the kernel
// discards one that another update overlaps. Loop thread only. See
// journal/filesystem-kernel-cache.md.
class SizeNotifier {
 public:
  // `directory` is the mount point.
  SizeNotifier(KernelNotifier& notifier, IoThread& thread, Mount& mount,
               std::filesystem::path directory)
      : notifier_(notifier), thread_(thread), mount_(mount), directory_(std::move(directory)) {}

  void RecordLookup(InodeNumber directory, const std::string& name, InodeNumber number,
                    pid_t thread_id);
  void RecordForget(InodeNumber number, uint64_t count);
  void RecordOpen(InodeNumber number, bool is_writable);
  void RecordRelease(InodeNumber number, bool is_writable);
  // Call with each other reply that has the current attributes.
  void RecordAttributeReply(InodeNumber number, pid_t thread_id);
  // The thread has finished its earlier requests.
  void RecordRequest(pid_t thread_id) {
    barriers_.erase(thread_id);
    directory_lookups_.erase(thread_id);
    announced_resizes_.erase(thread_id);
    reload_.has_new_request |= thread_id == reload_.process_id;
  }
  // Returns 0 unless this is the lookup of a reload, whose reply must name the returned inode.
  InodeNumber FindReloadedInode(pid_t thread_id, std::string_view name) const;

  // These follow a Mount::ConfirmMetadata, and ignore the size of an inode that is not open.
  // Makes the kernel's size at least the current one.
  Task<Errno> RaiseSize(InodeNumber number);
  // Makes the kernel's size, permissions and parent current. Call before each reply to
  // FUSE_GETATTR. If `uses_size`, the caller then reads the kernel's size, and not the reply's.
  Task<Errno> PrepareAttributeReply(InodeNumber number, pid_t thread_id, bool uses_size);
  // Call before refusing a change of a file's data or size, which makes the kernel discard replies.
  // A write does so when it ends, so it waits for a reload. The others do so until they end.
  Task<> PrepareRefusal(InodeNumber number, bool is_write);
  // Call before answering the request with which the kernel precedes each truncation. That makes
  // the kernel discard replies before the mount receives it, so it waits for a caller's reload.
  Task<> PrepareResize(InodeNumber number, pid_t thread_id);
  // The kernel repeats an empty direct read through its page cache if its size exceeds `offset`.
  // Returns whether it does not, and then keeps the size until the thread has compared it.
  bool AdmitEmptyRead(InodeNumber number, uint64_t offset, pid_t thread_id);
  // Waits while the current size would turn an empty read into one through the page cache, or
  // while a caller has yet to apply the reply that replaces a reload.
  Task<> WaitForBarriers(InodeNumber number);
  // Only a reply can lower the size, change the permissions or move a directory. If the kernel may
  // need that, has a child process look the inode up while no notification is sent.
  Task<Errno> ReloadIfStale(InodeNumber number, pid_t thread_id);
  // Waits for the reloads in progress, which need replies.
  Task<> WaitForUpdates();
  // For a promotion, while the metadata does not change. Makes the sizes of all open files exact,
  // drains the writes that may have used others, and ends all tracking. It then calls
  // `on_finished`. After that, makes the kernel drop its outdated names and permissions.
  Task<Errno> FinishUpdates(WriteDrainer& drainer, Callback<void(InheritedInodes)> on_finished);
  // For a directory that the previous writer has moved, after a reply to a lookup of its new name.
  // Has a child process repeat that, and returns whether the kernel may still have another parent.
  Task<bool> IsMoveBlocked(InodeNumber number);

 private:
  // Mode, user ID, group ID, and a directory's parent.
  using AccessState = std::array<uint64_t, 4>;

  using NameCache = std::unordered_map<InodeNumber, std::string_view>;
  using ReloadPermits = std::pair<Semaphore::Permit, Semaphore::Permit>;

  struct SizeVersion {
    uint64_t size_bytes = 0;
    uint64_t truncation_count = 0;
  };

  // A reply that its thread may not have applied yet.
  struct Reply {
    uint64_t size_bytes = 0;
    std::optional<AccessState> access_state;  // Empty if unknown.
    Instant send_time;
    bool precedes_notification = false;
  };

  // What the kernel may have of an inode, whichever replies it has discarded.
  struct KnownInode {
    uint64_t lookup_count = 0;
    uint64_t min_size_bytes = 0;
    uint64_t max_size_bytes = 0;
    // Empty if a write in progress may have read another size than this.
    std::optional<uint64_t> stable_size_bytes;
    std::optional<AccessState> access_state;                // Empty if replies have differed.
    std::map<InodeNumber, std::string> names;               // Of a directory, by parent.
    std::map<pid_t, Reply> last_replies;                    // By thread ID.
    std::set<std::pair<InodeNumber, std::string>> entries;  // Each directory and name.
    // The parents in which a hidden thread has looked the directory up, and may yet move it back.
    std::set<InodeNumber> hidden_lookup_parents;
    std::set<uid_t> owners;           // Of all replies.
    bool was_lookup_blocked = false;  // Of the last child.
    bool was_reloaded = false;
    bool was_reloaded_through_caller = false;   // Since the last refused change.
    bool has_access_state_from_caller = false;  // Likewise.
    bool has_refused_resize =
        false;                  // A refused change other than a write, since a child's reload.
    bool awaits_retry = false;  // Of a call that ReloadThroughCaller has failed.
  };

  struct Reload {
    InodeNumber number = 0;
    pid_t process_id = 0;
    size_t reply_count = 0;        // To that process, for this inode.
    bool has_new_request = false;  // Of that process.
    KnownInode result;             // Covers only the replies since its start.
  };

  // Delays the updates that could reach the kernel before a thread has used its reply.
  struct UpdateBarrier {
    InodeNumber number = 0;
    uint64_t min_size_bytes = 0;  // Of the delayed updates.
    Task<> expiry;
  };

  // Returns nothing if the inode has been deleted.
  std::optional<SizeVersion> FindSize(InodeNumber number) const;
  // Returns null unless the inode is open.
  KnownInode* FindOpenInode(InodeNumber number);
  // The lost names that the kernel may have, and a name of each inode with new permissions.
  std::vector<std::filesystem::path> ListStalePaths() const;
  // Excludes other reloads, and unless `number` is a directory also raises.
  Task<ReloadPermits> AcquireReloadPermits(InodeNumber number);
  // These require that the inode exists.
  AccessState GetAccessState(InodeNumber number) const;
  // Calls that share `names` search each directory once. The metadata must not change meanwhile.
  std::filesystem::path BuildReloadPath(InodeNumber number, NameCache* names = nullptr) const;
  Task<bool> RunReload(InodeNumber number, const std::filesystem::path& path);
  Task<Status> CheckMove(InodeNumber number);
  // Returns the exit status, which is kStaleLookupExitStatus if the child has to be killed.
  Task<std::optional<int>> WaitForChild(ChildProcess child);
  Task<> WaitForDeadlock(pid_t process_id);
  Task<> WaitForReload(InodeNumber number);
  // Needs no mount point, but that the thread is in a read of the file, and ptrace access to it.
  Task<bool> ReloadThroughDescriptor(InodeNumber number, pid_t thread_id);
  // Succeeds if the kernel will apply the next reply to this thread, or an equal one. Otherwise
  // fails with ESTALE, and prepares for a retry, which the kernel itself makes for a path.
  Task<Errno> ReloadThroughCaller(InodeNumber number, pid_t thread_id, bool uses_size);
  // These three require a known inode.
  bool CanReloadThroughCaller(InodeNumber number, pid_t thread_id, bool uses_size);
  // Whether a directory has been looked up in another parent than its present one.
  bool HasEarlierName(InodeNumber number) const;
  // Whether a truncation may have started, or may start without a further request.
  bool MayBeResized(InodeNumber number) const;
  // Whether a lookup in an earlier parent may still move the directory back.
  bool HasPendingMove(InodeNumber number);
  // Waits until no such lookup of a thread in the mount's PID namespace is in progress.
  Task<> WaitForLookups(InodeNumber number);
  // For a thread that has just got a reply, and may send no further request.
  Task<> WaitForReplyUse(pid_t thread_id);
  bool HasStaleAccessState(InodeNumber number) const;
  bool NeedsRaise(InodeNumber number);
  bool NeedsReload(InodeNumber number);
  // The files with an exact size, whose writes may have read an earlier one.
  std::set<InodeNumber> ListInodesToDrain();
  Task<> FollowSizes();

  KernelNotifier& notifier_;
  IoThread& thread_;
  Clock& clock_ = thread_.GetRuntime().clock;
  Mount& mount_;
  const std::filesystem::path directory_;
  std::unordered_map<InodeNumber, KnownInode> known_inodes_;
  std::map<InodeNumber, size_t> handle_counts_;
  std::multiset<InodeNumber> writable_inodes_;  // Of the handles that permit writes.
  std::map<pid_t, UpdateBarrier> barriers_;     // By thread ID.
  // By the ID of each thread whose last request has looked up a directory.
  std::map<pid_t, InodeNumber> directory_lookups_;
  std::map<pid_t, InodeNumber> announced_resizes_;  // Likewise, for PrepareResize.
  Semaphore reload_limit_{1};                       // Precedes the next.
  Semaphore update_limit_{1};                       // Of raises, and of reloads of files.
  Reload reload_;
  Condition reload_finished_;
  bool has_reload_failed_ = false;
  Task<> size_follower_;
  TaskGroup directory_restorers_;
  TaskGroup abandoned_children_;
  // By directory, so that concurrent callers of IsMoveBlocked share a child.
  std::map<InodeNumber, CoalescedCall> move_checks_;
};

}  // namespace cleat::cleatfs
