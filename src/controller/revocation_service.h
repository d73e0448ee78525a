#pragma once

#include <absl/container/flat_hash_set.h>

#include "controller/leader_context.h"

namespace cleat {

// Stores revocations. The stored list may be from a backup, so it also gets every ID that this
// process or a chunkserver knows of. Not thread-safe.
class RevocationService {
 public:
  explicit RevocationService(LeaderContext& context) : context_(context) {}

  Task<Result<Empty>> RevokeCredential(uint64_t credential_id, PeerIdentity peer);
  // Fetches the list of the chunkserver at `channel`, unless `digest` is that of a known list. This
  // does not need metadata, so the list takes effect while an empty etcd awaits its restore.
  void CollectList(const std::shared_ptr<Channel>& channel, uint64_t digest);
  // Stores the IDs that only the process's list has. Call periodically.
  void StoreCollectedIds();

 private:
  Task<> FetchList(std::shared_ptr<Channel> channel, uint64_t digest);
  Task<> StoreList();

  LeaderContext& context_;
  // The digests of lists that are merged, or being fetched.
  absl::flat_hash_set<uint64_t> known_digests_ = {0};
  // The list's digest at its last comparison with the stored one.
  uint64_t stored_digest_ = 0;
  TaskGroup fetches_;
  Task<> writer_;
};

// Appends to `record` the IDs of `list` that it lacks, up to the limit. Returns whether there were
// any.
bool MergeRevocations(const RevocationList& list, proto::RevocationRecord& record);

}  // namespace cleat
