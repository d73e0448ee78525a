#pragma once

#include "fuse/file_handler.h"

namespace cleat::cleatfs {

// Answers the requests that change or sync the contents of a file, and decides which of them wait
// until they are durable. Loop thread only.
class WriteHandler {
 public:
  WriteHandler(RequestContext& context, FileHandler& files) : context_(context), files_(files) {}

  // Lets a write without O_DSYNC or O_DIRECT return before it is durable. Unless the kernel passes
  // syncfs(2) on, that call then succeeds without effect. The first such request proves that it
  // does.
  void EnableWriteBehind() { is_write_behind_ = true; }
  bool IsWriteBehind() const { return is_write_behind_; }
  // Follows EnableWriteBehind, which takes effect only while no reader objects.
  Task<> RequestWriteBehind();

  // The answer to a change of a file's data or size, unless RequestContext::MayChangeFile.
  Task<Errno> RefuseChange(fuse_req_t request, InodeNumber number, bool is_write);
  // Also for a write that must be refused.
  Task<Errno> Write(fuse_req_t request, InodeNumber number, uint64_t offset, Buffer data,
                    fuse_file_info file);
  // May copy only a prefix of `range`.
  Task<Errno> CopyRange(fuse_req_t request, InodeNumber source, ByteRange range, InodeNumber target,
                        uint64_t target_offset, FileHandle target_handle);
  Task<Errno> Allocate(fuse_req_t request, InodeNumber number, int mode, ByteRange range);
  // `handle` is 0 for a directory.
  Task<Errno> Sync(fuse_req_t request, InodeNumber number, FileHandle handle, bool includes_times);
  // Each close(2) sends this, which releases the process's fcntl(2) locks and syncs its writes.
  Task<Errno> Flush(fuse_req_t request, InodeNumber number, FileHandle handle, uint64_t lock_owner);

 private:
  bool IsBeyondEnd(InodeNumber number, uint64_t offset) const;
  bool IsDurableOnReturn(int flags) const;
  // Writes, and syncs as the flags of `file` require.
  Task<Errno> WriteData(fuse_req_t request, InodeNumber number, uint64_t offset, Buffer data,
                        fuse_file_info file);
  Task<Errno> SyncInode(InodeNumber number, bool includes_times);

  RequestContext& context_;
  FileHandler& files_;
  bool is_write_behind_ = false;
  InodeNumber synced_inode_ = 0;  // The last that was synced, until its next write.
  uint64_t write_count_ = 0;
};

}  // namespace cleat::cleatfs
