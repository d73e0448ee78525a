#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "chunkserver/shard/chunk.h"

namespace cleat {

// The chunks of one shard. It follows the controller's assignment, which alone creates and deletes
// replicas and makes a replica primary.
class ChunkTable {
 public:
  explicit ChunkTable(ShardContext& context)
      : context_(context),
        applied_version_(context.store.GetAssignmentVersion()),
        file_checks_(RunFileChecks()) {}

  // See ShardControl.
  Status ApplyAssignment(AssignmentUpdate update);
  ShardReport BuildReport();
  ShardMetrics CollectMetrics() const;
  // Reports the failure, and answers nothing more.
  void HandleDiskFailure(const Status& status);

  // Returns null unless the chunk has an assigned, usable replica here.
  Chunk* FindChunk(ChunkId id) const;
  // Whether this process holds a grant for the chunk, and is still creating its replica.
  bool IsAboutToServe(ChunkId id) const;
  // Returns null unless the chunk is assigned here, and another node is its primary.
  const Endpoint* FindPrimaryEndpoint(ChunkId id) const;

 private:
  struct Entry {
    ChunkAssignment assignment;
    // Null while the replica is being created, and if it is lost.
    std::unique_ptr<Chunk> chunk;
    Task<> creation;
  };

  Task<> RunFileChecks();
  Task<> RunDiskScrubs();
  // Returns whether it began to create a replica.
  bool Assign(ChunkAssignment assignment);
  void Unassign(ChunkId id);
  bool IsDeletable(const ReplicaDeletion& deletion) const;
  Task<> CreateReplica(Entry& entry);
  Task<> StoreVersion(uint64_t version);
  void Activate(Entry& entry);
  bool HasUnconfirmedReplicas() const;
  void Deactivate(Entry& entry);
  void ApplyGrant(Entry& entry);

  ShardContext& context_;
  std::optional<uint64_t> first_version_;  // Of the first complete assignment.
  uint64_t applied_version_;
  Condition version_became_durable_;
  bool is_stopped_ = false;
  // An epoch has one merge, even if its chunk is unassigned and assigned again.
  absl::flat_hash_map<ChunkId, Epoch> last_granted_epochs_;
  absl::flat_hash_map<ChunkId, Chunk*> active_chunks_;
  std::map<ChunkId, Entry> entries_;
  TaskGroup version_writes_;
  Task<> file_checks_;
  Task<> disk_scrubs_ = RunDiskScrubs();
};

}  // namespace cleat
