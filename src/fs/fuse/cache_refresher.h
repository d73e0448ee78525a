#pragma once

#include <map>

#include "fs/fuse/kernel_notifier.h"
#include "io/runtime.h"

namespace cleat::cleatfs {

// Bounds the age of the sizes and pages from which the kernel answers without a request. It is idle
// unless a reader has an open file, or a writer has an open file that was mapped. Loop thread only.
// See journal/filesystem-kernel-cache.md.
class CacheRefresher {
 public:
  CacheRefresher(fuse_session* session, Runtime& runtime, FileSystem& file_system, bool is_reader);

  void RecordOpen(InodeNumber number);
  void RecordRelease(InodeNumber number);
  // Call these on the request and after the reply that fill `range` in the page cache.
  void RecordFillRequest(InodeNumber number, ByteRange range);
  void RecordFill(InodeNumber number, ByteRange range);

  // These are for a reader's open files, and follow a FileSystem::Refresh.
  // Makes the kernel's size at least the current one.
  Task<Errno> RaiseSize(InodeNumber number);
  // Call before a reply whose size the kernel will use, as for SEEK_END. The kernel discards that
  // reply if a notification has overlapped the request, so its size must be right without it.
  Task<Errno> PrepareSizeReply(InodeNumber number);

  Task<> StopNotifications() { return notifier_.StopNotifications(); }

 private:
  struct SizeVersion {
    uint64_t size_bytes = 0;
    uint64_t truncation_count = 0;

    bool operator==(const SizeVersion&) const = default;
  };

  struct OpenInode {
    size_t handle_count = 0;
    SizeVersion raised_size;
    uint64_t replied_truncation_count = 0;
    std::vector<ByteRange> filled_ranges;
  };

  // Returns nothing if the inode has been deleted.
  std::optional<SizeVersion> FindSize(InodeNumber number) const;
  bool HasFilledRanges() const;
  Task<> FollowSizes();
  Task<> ExpirePages();
  Task<Errno> DropPages(InodeNumber number);
  // Runs `update` for each open inode, concurrently.
  Task<> UpdateOpenInodes(Task<Errno> (CacheRefresher::*update)(InodeNumber));

  Clock& clock_;
  FileSystem& file_system_;
  const bool is_reader_;
  std::map<InodeNumber, OpenInode> open_inodes_;
  KernelNotifier notifier_;
  Task<> size_follower_;
  Task<> page_expirer_;
};

}  // namespace cleat::cleatfs
