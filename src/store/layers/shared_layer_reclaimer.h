#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "store/layers/hidden_blocks.h"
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

  struct FreedFile {
    std::set<std::string> viewer_names;  // Further viewers hide no more.
    FreeingProgress progress;
    bool is_finished = false;
  };

  using LayersByViewer = std::map<std::string, HiddenLayer>;

  Task<> FreeAllFiles();
  // Fails if it should be continued.
  Task<Status> FreeFile(const std::string& name, const SharedFile& file, FreeingProgress& progress);
  // Replaces `locks` and `layers`. Fails if the sharers have changed.
  Task<Status> LockSharers(const std::string& name, const SharedFile& file,
                           std::vector<Semaphore::Permit>& locks, LayersByViewer& layers);

  ReplicaContext& context_;
  const Replicas& replicas_;
  absl::btree_map<std::string, FreedFile> freed_files_;
  bool is_freeing_ = false;
};

}  // namespace cleat
