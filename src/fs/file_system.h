#pragma once

#include "client/volume.h"
#include "fs/format.h"
#include "fs/metadata.h"
#include "fs/size_refresher.h"

namespace cleat::cleatfs {

// An errno value, or 0 for success.
using Errno = int;

struct ReadResult {
  Errno error = 0;
  Buffer data;  // Shorter than requested at the end of the file.
};

struct Usage {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t inode_count = 0;
  uint64_t free_inode_count = 0;  // An estimate: names and extents use the same space.
};

// What writers and readers have in common. Operations wait out failovers, without a timeout.
// Not thread-safe. Destroy its Tasks before it, and it before its volume.
class FileSystem {
 public:
  FileSystem(Volume& volume, Clock& clock) : volume_(volume), size_refresher_(volume, clock) {}
  FileSystem(const FileSystem&) = delete;
  virtual ~FileSystem() = default;

  // Makes GetMetadata() reflect every change that was synced before the call.
  virtual Task<Errno> Refresh() = 0;
  // As Refresh, and also confirms a writer's lease. Must precede every answer from GetMetadata().
  virtual Task<Errno> ConfirmMetadata() { return Refresh(); }
  // Asks the cluster whether this is a writer that has been fenced.
  virtual Task<Status> CheckNotFenced() = 0;
  // Inode pointers are valid until the caller suspends.
  virtual const Metadata& GetMetadata() const = 0;

  // Returns only bytes that the file has held at those offsets. Fails with ESTALE if the inode has
  // been deleted. Needs no Refresh. `range.length` is at most kMaxRequestBytes.
  Task<ReadResult> Read(InodeNumber number, ByteRange range);
  // Also detects that the volume has grown.
  Task<Usage> GetUsage();
  // As SizeRefresher::Refresh.
  Task<Status> RefreshVolumeSize() { return size_refresher_.Refresh(); }

 protected:
  Volume& GetVolume() const { return volume_; }

 private:
  virtual const Superblock& GetSuperblock() const = 0;
  virtual Task<Result<Buffer>> ReadVolume(ByteRange range) = 0;
  // Follows the start of each read of an existing inode.
  virtual void ReadAhead(InodeNumber /*number*/, ByteRange /*file_range*/) {}

  // Returns the bytes of `file_range`, of which `extents` are the mapped parts.
  Task<Result<Buffer>> ReadExtents(ByteRange file_range, const std::vector<Extent>& extents);

  Volume& volume_;
  SizeRefresher size_refresher_;
};

}  // namespace cleat::cleatfs
