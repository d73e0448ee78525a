#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/disk.h"
#include "support/file_contents.h"
#include "support/scheduler.h"
#include "support/simulated_loop.h"

namespace cleat {

// May be changed at any time. The defaults inject no error.
struct DriveOptions {
  LatencyModel latency = {.usual = {20us, 200us}};
  Duration transfer_time_per_kib = 400ns;
  // Operations take these times one after another, before the latency above, which they overlap.
  Duration service_time_per_operation{};
  Duration service_time_per_kib{};
  uint64_t capacity_bytes = 1 * kTiB;  // Beyond it, writes to holes fail with kNoSpace.
  size_t max_file_count = SIZE_MAX;    // Beyond it, creations fail with kNoSpace.
  bool fails_creations = false;        // With kIoError.
  double open_error_probability = 0;
  double read_error_probability = 0;
  double write_error_probability = 0;  // A failed write is applied in part.
  double sync_error_probability = 0;   // A failed sync tears the file's unsynced changes.
};

enum class DiskOperationType : uint8_t {
  kRead,
  kWrite,
  kSync,
  kAllocate,
  kPunchHole,
  kDirectory,
  kOpenExisting,
  kGetSize,
};

struct DiskOperation {
  DiskOperationType type = DiskOperationType::kDirectory;
  std::string file_name;  // As it was opened.
  ByteRange range;
  std::vector<Buffer> buffers;  // Set for a write.
};

// Sees each operation as it starts, and returns whether to hold it. It must not crash a process; it
// may schedule that.
using DiskFilter = Callback<bool(const DiskOperation&)>;

using DriveSnapshot = std::map<std::string, FileContents>;

// The data directory of one simulated machine. It outlives the processes that use it. Operations
// complete in random order, and a read sees any mix of the sectors that are written while it runs.
// Misaligned operations abort. Not thread-safe.
class SimulatedDrive {
 public:
  // The IDs of its files are above `base_file_id`.
  explicit SimulatedDrive(Scheduler& scheduler, uint64_t base_file_id = 1);
  SimulatedDrive(const SimulatedDrive&) = delete;
  ~SimulatedDrive();

  DriveOptions& GetOptions() { return options_; }
  uint64_t GetUsedBytes() const;
  std::vector<std::string> ListFileNames() const;
  // Returns null if there is no such file.
  FileContents* FindFile(const std::string& name);

  // Null removes the filter. Held operations stay held.
  void SetFilter(DiskFilter filter) { filter_ = std::move(filter); }
  size_t GetHeldOperationCount() const { return held_ids_.size(); }
  void ReleaseHeldOperations();

  // Inverts one bit of the byte at `offset`, durably.
  void CorruptByte(const std::string& name, uint64_t offset);
  // Reads that overlap the block at `offset` fail until it is written or its file is removed.
  void MakeBlockUnreadable(const std::string& name, uint64_t offset) {
    unreadable_blocks_[name].insert(offset / kBlockBytes);
  }
  // Durably unlinks each file whose name ends with `name_suffix`, and returns their number. Open
  // files stay usable.
  size_t DeleteFiles(std::string_view name_suffix);
  // Durably renames a new file with `contents` to `name`. Open files stay usable.
  void ReplaceFile(const std::string& name, FileContents contents);
  // All that is readable now.
  DriveSnapshot TakeSnapshot() const;
  // Only what every power loss would keep.
  DriveSnapshot TakeDurableSnapshot() const;
  // These three replace the whole directory. Use them while no process runs.
  void RestoreCopy(const DriveSnapshot& snapshot);  // With new file IDs.
  void RestoreSnapshot(const DriveSnapshot& snapshot);
  void Wipe() { RestoreSnapshot({}); }

  // For SimulatedProcess and SimulatedMachine.
  std::unique_ptr<Disk> OpenDisk(std::shared_ptr<SimulatedLoop> loop);
  // Applies the operations of stopped loops wholly, in part or not at all, and not durably.
  void AbortOperations();
  // Drops or tears all that is not durable.
  void LosePower();

 private:
  class SimulatedDisk;
  class SimulatedFile;
  using FilePointer = std::shared_ptr<FileContents>;
  using Directory = std::map<std::string, FilePointer>;

  // Links `file` as `name`, or removes `name` if `file` is null.
  struct DirectoryChange {
    std::string name;
    FilePointer file;
    std::string old_name;  // Removed in the same step.

    void ApplyTo(Directory& directory) const;
  };

  struct PendingOperation {
    std::shared_ptr<SimulatedLoop> loop;
    DiskOperation description;
    FilePointer file;
    Callback<> complete;  // Applies the operation and reports its result.
  };

  // `execute` runs when the operation completes, and returns its result.
  template <typename T, typename Function>
  Task<T> Submit(const std::shared_ptr<SimulatedLoop>& loop, FilePointer file,
                 DiskOperation description, Function execute);
  void ScheduleCompletion(uint64_t id);
  Status CheckSpace(const FileContents& file, ByteRange range) const;
  bool IsReadable(const std::string& name, ByteRange range) const;
  bool DrawError(double probability) { return scheduler_.GetRandom().DrawBool(probability); }
  void WriteInPart(FileContents& file, uint64_t offset, const std::vector<Buffer>& buffers);
  Buffer FinishRead(const FileContents& file, ByteRange range, std::vector<FileBlock> blocks);
  void ChangeDirectory(DirectoryChange change);
  void SyncDirectoryChanges(size_t change_count);

  Scheduler& scheduler_;
  DriveOptions options_;
  DiskFilter filter_;
  Directory directory_;
  Directory durable_directory_;
  uint64_t last_file_id_;
  std::map<std::string, std::set<uint64_t>> unreadable_blocks_;  // Indices, by file name.
  std::vector<DirectoryChange> directory_changes_;
  size_t synced_change_count_ = 0;
  uint64_t next_operation_id_ = 0;
  Duration service_end_time_{};  // Of the last operation.
  std::map<uint64_t, PendingOperation> operations_;
  std::vector<uint64_t> held_ids_;
  // Completion events refer to it weakly, so the drive may be destroyed before the scheduler.
  std::shared_ptr<SimulatedDrive*> self_ = std::make_shared<SimulatedDrive*>(this);
};

}  // namespace cleat
