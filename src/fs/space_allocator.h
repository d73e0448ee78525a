#pragma once

#include <optional>

#include "fs/free_space.h"
#include "fs/journal_writer.h"

namespace cleat::cleatfs {

// A writer's free space. Gives it to files, takes it back from them, and returns what it stores to
// the cluster. Not thread-safe.
class SpaceAllocator {
 public:
  SpaceAllocator(Volume& volume, Clock& clock, WriteQueue& queue, JournalWriter& journal,
                 FreeSpace free_space)
      : volume_(volume),
        clock_(clock),
        queue_(queue),
        journal_(journal),
        free_space_(std::move(free_space)) {}

  // Takes free space for the file's holes in `range`. Returns nothing if there is too little.
  std::optional<ExtentMap> ReserveExtents(InodeNumber number, ByteRange range);
  // As ReserveExtents, for `ranges` of the file, mapped or not.
  std::optional<ExtentMap> ReserveRanges(InodeNumber number, const std::vector<ByteRange>& ranges);
  void CancelReservation(const ExtentMap& extents);
  // Frees `extents` once the last change, which unmapped them, is durable.
  void StartReclamation(std::vector<Extent> extents) {
    reclamations_.Add(ReclaimExtents(std::move(extents)));
  }
  uint64_t GetFreeBytes() const { return free_space_.GetFreeBytes(); }
  bool IsReclaiming() const { return reclamation_count_ > 0; }
  Task<> WaitForAnyReclamation() { return reclaimed_.Wait(); }

  // As the Writer's.
  Task<> TrimFreeSpace();
  void StopTrimPacing();

 private:
  uint64_t ChoosePreferredOffset(InodeNumber number, uint64_t file_offset) const;
  Task<> ReclaimExtents(std::vector<Extent> extents);

  Volume& volume_;
  Clock& clock_;
  WriteQueue& queue_;
  JournalWriter& journal_;
  FreeSpace free_space_;
  uint64_t reclamation_count_ = 0;
  Condition reclaimed_;
  bool is_trim_paced_ = true;
  Condition trim_unpaced_;
  TaskGroup reclamations_;
};

}  // namespace cleat::cleatfs
