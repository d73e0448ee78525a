#pragma once

#include <functional>
#include <unordered_set>

#include "fs/hole_puncher.h"

namespace cleat::cleatfs {

struct AttributeChanges {
  std::optional<uint64_t> size_bytes;
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<int64_t> access_time_ns;
  std::optional<int64_t> modification_time_ns;
};

// The Writer's operations on file contents and attributes. Not thread-safe.
class FileEditor {
 public:
  FileEditor(FileSystem& file_system, Volume& volume, WriteQueue& queue, JournalWriter& journal,
             SpaceAllocator& allocator, InodeTable& inodes, HolePuncher& holes)
      : file_system_(file_system),
        volume_(volume),
        queue_(queue),
        journal_(journal),
        allocator_(allocator),
        inodes_(inodes),
        holes_(holes) {}

  Task<Errno> Write(InodeNumber number, uint64_t offset, Buffer data, bool is_serial);
  Task<Errno> Allocate(InodeNumber number, ByteRange range, bool keep_size);
  Task<Errno> PunchHole(InodeNumber number, ByteRange range);
  Task<Errno> ChangeAttributes(InodeNumber number, AttributeChanges changes);

 private:
  // Suspends only before it has any effect.
  using DataChange = std::function<Task<Errno>()>;

  Errno CheckFileRange(InodeNumber number, ByteRange range) const;
  // Runs `change` as soon as the journal and the queue have capacity. It may overwrite truncated
  // bytes in place, so it also waits until no crash can undo their truncation. Fails with ENOSPC
  // instead if a write of `checked_range` lacks space in the cluster.
  Task<Errno> RunDataChange(InodeNumber number, DataChange change, ByteRange checked_range = {},
                            bool is_serial = true);
  // As RunDataChange. If `change` returns ENOSPC, looks for more space and runs it again.
  // The files that are kept for readers are the last resort.
  Task<Errno> RunAllocatingChange(InodeNumber number, DataChange change, ByteRange range,
                                  bool needs_cluster_space, bool is_serial = true);
  // Whether the holes in `range` could be mapped if every other file without a name were deleted.
  bool MayFitWithoutOrphans(InodeNumber number, ByteRange range) const;
  // Whether a write of `range` would go to a chunk that is known to be full.
  Task<bool> LacksClusterSpace(InodeNumber number, ByteRange range);
  // Takes free space for a write of `range`. Returns nothing if there is too little.
  std::optional<ExtentMap> ReserveHoles(InodeNumber number, ByteRange range);
  // Returns where a write of `range` would go now, except for a unit that it relocates (F5).
  std::vector<Extent> FindWriteTargets(InodeNumber number, ByteRange range);
  Task<Errno> StartWrite(InodeNumber number, uint64_t offset, const Buffer& data, bool is_serial);
  // Writes in place, except that `relocated_unit` gets new space (F5). `data` covers its old bytes.
  Task<Errno> SendWrite(InodeNumber number, uint64_t offset, const Buffer& data, bool is_serial,
                        ByteRange relocated_unit = {});
  void CommitAttributes(Transaction& transaction, InodeNumber number, const Attributes& attributes);
  Task<Errno> StartAllocate(InodeNumber number, ByteRange range, bool keep_size);
  Task<Errno> StartAttributeChange(InodeNumber number, const AttributeChanges& changes);
  // Returns the mapped bytes from the end of the file to `end`, whose contents are arbitrary.
  std::vector<Extent> FindExtentsPastEnd(InodeNumber number, uint64_t end) const;
  // Zeroes `extents` before the next journal entry exposes them. Every file's entries would wait
  // for those discards, so it waits itself if they are many. Frees `reserved` unless it succeeds.
  Task<Errno> ZeroExtents(InodeNumber number, const std::vector<Extent>& extents,
                          const ExtentMap& reserved);

  FileSystem& file_system_;
  Volume& volume_;
  WriteQueue& queue_;
  JournalWriter& journal_;
  const Metadata& metadata_ = journal_.GetMetadata();
  SpaceAllocator& allocator_;
  InodeTable& inodes_;
  HolePuncher& holes_;
  // Each file's last truncation that left truncated bytes mapped, at least until it is durable.
  std::unordered_map<InodeNumber, ChangeNumber> partial_truncations_;
  std::unordered_set<InodeNumber> suspended_inodes_;  // Those with a suspended DataChange.
  Condition change_finished_;
};

}  // namespace cleat::cleatfs
