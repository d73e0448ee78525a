#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "io/disk.h"
#include "store/log/log_format.h"
#include "store/store_files.h"

namespace cleat {

inline constexpr uint64_t kMinLogBytes = 1 * kMiB;

// The log's file: a superblock, and a ring that is addressed by ever-rising positions. It has one
// owner and is not thread-safe.
class LogFile {
 public:
  // Replaces any file of `name`. Writes it whole, so that appends change no file system metadata.
  static Task<Result<LogFile>> Create(Disk& disk, std::string name, uint32_t shard_index,
                                      uint64_t log_bytes);
  // Makes the file's contents durable, and validates its superblock.
  static Task<Result<LogFile>> Open(Disk& disk, uint32_t shard_index);

  const Superblock& GetSuperblock() const { return superblock_; }
  uint64_t GetCapacity() const { return superblock_.log_bytes - kSuperblockBytes; }
  // RecoverLog fills it, and each BatchEncoder keeps it current.
  const std::shared_ptr<SectorCrcTable>& GetSectorCrcs() const { return sector_crcs_; }

  // Fails with kCorruptData if another process has resized the file.
  Task<Status> CheckSize();
  // Whether both copies are readable and current. A concurrent write may make the result false.
  Task<bool> IsSuperblockIntact();
  // One at a time. GetSuperblock changes once the write is durable.
  Task<Status> WriteSuperblock(Superblock superblock);
  // Requires IsDurable(durability). `fill` may be null; see File::FillAndWrite.
  Task<Status> Write(uint64_t position, Buffer blocks, Durability durability = Durability::kDurable,
                     BufferProcessor fill = nullptr);
  // Durably overwrites the block for `position`, which no batch has, as one of the previous lap.
  Task<Status> ClearBlock(uint64_t position);
  Task<Result<Buffer>> Read(uint64_t position, uint64_t length);
  // Verifies and copies `data_range` of a batch's data. Fails with kCorruptData. Positions repeat
  // after recovery has dropped a batch, so only `generation` tells that batch's blocks apart.
  Task<Status> ReadBatchData(uint64_t batch_position, uint64_t generation, ByteRange data_range,
                             char* output);

 private:
  LogFile(std::shared_ptr<File> file, Superblock superblock)
      : file_(std::move(file)), superblock_(superblock) {}

  // The file range of the bytes from `position` that come before the ring wraps.
  ByteRange MapUntilWrap(uint64_t position, uint64_t length) const;

  std::shared_ptr<File> file_;
  Superblock superblock_;
  std::shared_ptr<SectorCrcTable> sector_crcs_ = std::make_shared<SectorCrcTable>(GetCapacity());
};

}  // namespace cleat
