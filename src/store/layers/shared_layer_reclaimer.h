#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "store/replica/local_replica.h"

namespace cleat {

// Y8. Punches out the blocks of shared layers that are hidden in every replica that has the file,
// since such layers are not merged. Not thread-safe.
class SharedLayerReclaimer {
 public:
  using Replicas = absl::btree_map<ChunkId, std::shared_ptr<LocalReplica>>;

  SharedLayerReclaimer(ReplicaContext& context, const Replicas& replicas)
      : context_(context), replicas_(replicas) {}

  // Call periodically. Starts a pass if ReplicaContext::has_layer_changes is set.
  void ScheduleFreeing();

 private:
  struct SharedFile {
    std::vector<std::shared_ptr<LocalReplica>> sharers;
    size_t expected_sharer_count = 0;
    std::set<std::string> viewer_names;  // See HiddenLayer.
  };

  Task<> FreeAllFiles();
  // Fails if it should be repeated.
  Task<Status> FreeFile(const std::string& name, const SharedFile& file);

  ReplicaContext& context_;
  const Replicas& replicas_;
  // The `viewer_names` with which each file was last freed. Further viewers hide no more.
  absl::btree_map<std::string, std::set<std::string>> freed_files_;
  bool is_freeing_ = false;
};

}  // namespace cleat
