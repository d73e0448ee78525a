#pragma once

#include <absl/container/btree_map.h>

#include "base/synchronization.h"
#include "chunkserver/node/node_context.h"

namespace cleat {

inline constexpr std::string_view kRecordArchiveFileName = "chunk-records";

// The last record that assigned each replica on this disk, kept in a file. The controller needs
// them only to correct restored metadata, so a failure to save is not fatal. Not thread-safe.
class RecordArchive {
 public:
  explicit RecordArchive(NodeContext& context) : context_(context) {}

  Task<> Load();
  // A change of the members or of the learner is saved at once.
  // Returns whether the record changes the members of a chunk that the archive already has.
  bool Update(const ChunkRecord& record);
  // Returns null if there is none.
  const ChunkRecord* Find(ChunkId chunk) const;
  // `predicate` has the signature bool(ChunkId).
  template <typename Predicate>
  void RemoveIf(Predicate predicate) {
    const size_t old_count = records_.size();
    absl::erase_if(records_, [&](const auto& entry) { return predicate(entry.first); });
    if (records_.size() != old_count) ScheduleSave();
  }
  // Completes once every update so far has been saved, or has failed to be.
  Task<> Flush();

 private:
  void ScheduleSave();
  void SkipSaveDelay();
  Task<> Save();

  NodeContext& context_;
  absl::btree_map<ChunkId, ChunkRecord> records_;
  uint64_t changed_generation_ = 0;
  uint64_t saved_generation_ = 0;
  uint64_t urgent_generation_ = 0;
  Condition flush_requested_;
  Condition saved_;
  Task<> saver_;
};

}  // namespace cleat
