#pragma once

#include <absl/container/btree_map.h>

#include <ranges>
#include <string>

#include "base/callback.h"
#include "base/synchronization.h"
#include "controller/metadata/metadata_store.h"
#include "io/runtime.h"

namespace cleat {

struct StoredValue {
  std::string value;
  Revision mod_revision = 0;
};

using MetadataSnapshot = absl::btree_map<std::string, StoredValue>;

// A standby's copy of the metadata store, kept current by a watch (L3). Not thread-safe.
class MetadataCache {
 public:
  // `on_discarded` receives a complete copy that is about to be loaded again.
  MetadataCache(Runtime& runtime, MetadataStore& store,
                Callback<void(MetadataSnapshot)> on_discarded);

  bool IsLoaded() const { return revision_ != 0; }
  Revision GetRevision() const { return revision_; }
  // Returns null if the copy lacks `key`.
  const StoredValue* FindValue(std::string_view key) const;
  std::ranges::subrange<MetadataSnapshot::const_iterator> ListValues(std::string_view prefix) const;
  // Discards the copy. A watch on a store that went back in time reports nothing.
  void Reload();
  // Completes when the leader key next changes.
  Task<> WaitForLeaderChange();
  // Waits until the copy includes `revision`, and then stops following and hands the copy over.
  // A copy from before a restore, a rollback or a replacement of the store is loaded again first.
  Task<MetadataSnapshot> TakeSnapshot(Revision revision);

 private:
  // Whether the store still has the latest change in the copy, besides those of the leader key.
  Task<Result<bool>> IsLatestChangeStored();
  Task<> WaitForRevision(Revision revision);
  Task<> FollowChanges();
  Task<Status> Load();
  // Returns the revision that was read, which is the latest if `revision` is zero.
  Task<Result<Revision>> LoadRange(std::string begin, std::string end, Revision revision);
  Task<Status> ApplyChanges();

  Runtime& runtime_;
  MetadataStore& store_;
  Callback<void(MetadataSnapshot)> on_discarded_;
  MetadataSnapshot entries_;
  bool is_complete_ = false;  // `entries_` has every key of some revision.
  Revision revision_ = 0;
  Condition advanced_;
  Promise<> leader_changed_;
  Task<> follower_;
};

}  // namespace cleat
