#include "fs/maintenance.h"

#include "fs/free_space.h"
#include "fs/journal_reader.h"

namespace cleat::cleatfs {

Task<Status> FormatVolume(Volume& volume, FormatOptions options) {
  const Superblock superblock{.file_system_id = options.file_system_id,
                              .region_bytes = options.region_bytes};
  // The metadata goes first, so that no mount reads an old file whose data is gone.
  const uint64_t data_offset = superblock.GetDataOffset();
  CLEAT_CO_RETURN_IF_ERROR(co_await volume.Discard({0, data_offset}));
  // Each chunk counts against the volume's IOPS limit, so no timeout suits every volume.
  CLEAT_CO_RETURN_IF_ERROR(co_await volume.Discard(
      ByteRange::FromBounds(data_offset, volume.GetSizeBytes()), kNoTimeout));

  const int64_t now_ns = GetWallTimeNs();
  Transaction dump;
  dump.PutInode(kRootInode, {.access_time_ns = now_ns,
                             .modification_time_ns = now_ns,
                             .change_time_ns = now_ns,
                             .mode = S_IFDIR | 0755,
                             .uid = options.root_uid,
                             .gid = options.root_gid});
  JournalPosition position{.superblock = superblock};
  CLEAT_CO_RETURN_IF_ERROR(
      co_await volume.Write(superblock.GetRegionOffset(), EncodeAppend(position, dump.GetBytes())));
  co_return co_await volume.Write(kSuperblockRange.offset, EncodeSuperblock(superblock));
}

Task<Result<CheckReport>> CheckVolume(Volume& volume) {
  JournalReader journal(volume);
  CLEAT_CO_RETURN_IF_ERROR(co_await journal.Refresh(kDefaultRequestTimeout));
  CLEAT_CO_RETURN_IF_ERROR(co_await volume.RefreshSize());
  const Metadata& metadata = journal.GetState().metadata;
  const Superblock& superblock = journal.GetState().position.superblock;
  CLEAT_CO_ASSIGN_OR_RETURN(
      const FreeSpace free_space,
      FreeSpace::Compute(metadata, superblock.GetDataOffset(), volume.GetSizeBytes()));
  CheckReport report{.allocated_bytes = metadata.GetAllocatedBytes(),
                     .free_bytes = free_space.GetFreeBytes(),
                     .metadata_bytes = metadata.GetDumpBytes(),
                     .max_metadata_bytes = superblock.GetMaxDumpBytes()};
  for (const auto& [number, inode] : metadata.GetInodes()) {
    ++(inode.IsDirectory() ? report.directory_count : report.file_count);
    if (metadata.IsOrphan(number)) ++report.orphan_count;
    report.extent_count += inode.extents.GetExtentCount();
  }
  co_return report;
}

}  // namespace cleat::cleatfs
