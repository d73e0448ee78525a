#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/synchronization.h"
#include "chunkserver/node/node_context.h"

namespace cleat {

// The start of the names of the archive's two files.
inline constexpr std::string_view kRecordArchiveFileName = "chunk-records";

// The last record that assigned each replica on this disk, from which the controller corrects
// restored metadata. It is kept in two files that are overwritten in turn, so that a crash leaves
// one intact and a full disk can still save a change. Not thread-safe.
class RecordArchive {
 public:
  // `on_saved` runs whenever GetSavedVersion() has risen.
  RecordArchive(NodeContext& context, Callback<> on_saved)
      : context_(context), on_saved_(std::move(on_saved)) {}

  Task<> Load();
  // Saves again if a file is damaged.
  Task<> Scrub();
  // `records` are the changes in assignment `version`. A new chunk, a change of its members,
  // learner or initial writer epoch, a restore and the end of a forced recovery are saved at once.
  // A failed save is repeated.
  void Update(uint64_t version, const std::vector<ChunkRecord>& records);
  // Returns the concatenation of all records.
  std::string Encode() const;
  // Returns null if there is none.
  const ChunkRecord* Find(ChunkId chunk) const;
  // `predicate` has the signature bool(ChunkId).
  template <typename Predicate>
  void RemoveIf(Predicate predicate) {
    const size_t old_count = records_.size();
    absl::erase_if(records_, [&](const auto& entry) { return predicate(entry.first); });
    if (records_.size() != old_count) ScheduleSave();
  }

  // The files have every change of members or learners through this assignment version.
  uint64_t GetSavedVersion() const { return saved_version_; }
  // Whether the files have no record of an assigned chunk yet.
  bool IsUnsaved(ChunkId chunk) const { return unsaved_chunks_.contains(chunk); }
  // Whether the files name `replica` as a learner.
  bool IsSavedAsLearner(ReplicaId replica) const { return saved_learners_.contains(replica); }

 private:
  void ScheduleSave();
  Task<> SaveUntilCurrent();
  Task<Status> Save();

  NodeContext& context_;
  Callback<> on_saved_;
  absl::btree_map<ChunkId, ChunkRecord> records_;
  absl::btree_set<ReplicaId> saved_learners_;
  absl::btree_map<ChunkId, uint64_t> unsaved_chunks_;  // With the version that assigned each.
  uint64_t urgent_version_ = 0;  // The last assignment version that must be saved at once.
  uint64_t saved_version_ = 0;
  bool has_unsaved_changes_ = false;
  size_t next_file_index_ = 0;  // The other file is intact, if either is.
  Condition urgent_change_;
  Task<> saver_;
};

}  // namespace cleat
