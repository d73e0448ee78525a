#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "controller/leader_context.h"

namespace cleat {

// Stores revocations. The stored list may be from a backup, so it also gets every ID that this
// process knows of, and after the loss of the metadata those in each chunkserver's first report.
// Not thread-safe.
class RevocationService {
 public:
  static constexpr uint64_t kUnknownDigest = UINT64_MAX;

  explicit RevocationService(LeaderContext& context);

  Task<Result<Empty>> RevokeCredential(uint64_t credential_id, PeerIdentity peer);
  // Fetches the list of the chunkserver at `channel`, unless `digest` is that of a known list.
  // That of another cluster's node takes effect only while an empty etcd awaits its restore.
  void CollectList(const std::shared_ptr<Channel>& channel, uint64_t cluster_id, uint64_t digest);
  // Stores the IDs that only the process's list has. Call periodically.
  void StoreCollectedIds();

 private:
  // What the holder of one chunkserver credential has reported.
  struct Reporter {
    absl::flat_hash_set<uint64_t> fetched_digests;  // Each of its disks has a list.
    Task<> fetch;
  };

  Task<> FetchList(Reporter& reporter, std::shared_ptr<Channel> channel, bool is_member,
                   uint64_t digest);
  // Whether the stored list is from a backup, and this chunkserver has yet to add to it.
  bool IsListAwaited(const std::string& name) const;
  void RecordCollection(const std::string& name);
  Task<> StoreList();

  LeaderContext& context_;
  // Digests that the process's list has had.
  absl::flat_hash_set<uint64_t> known_digests_ = {0};
  // The list's digest at its last comparison with the stored one.
  uint64_t stored_digest_ = 0;
  absl::btree_set<std::string> collected_names_;  // As in RevocationRecord.
  bool has_unstored_names_ = false;
  std::map<std::string, Reporter> reporters_;  // By the credential's name.
  Task<> writer_;
};

// Appends to `record` the IDs of `list` that it lacks, up to the limit. Returns whether there were
// any.
bool MergeRevocations(const RevocationList& list, proto::RevocationRecord& record);

}  // namespace cleat
