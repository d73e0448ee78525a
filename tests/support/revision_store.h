#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/metadata/metadata_store.h"

namespace cleat {

// etcd's multi-version key space, without time or failures. Aborts on a transaction that etcd would
// refuse as invalid. Not thread-safe.
class RevisionStore {
 public:
  Revision GetRevision() const { return revision_; }
  Result<RangePage> ReadRange(const RangeRequest& request) const;
  bool MatchesComparisons(const Transaction& transaction) const;
  // Applies the mutations, whatever the comparisons.
  void Apply(const Transaction& transaction);
  void DeleteSessionKeys(SessionId session);
  // Fails with kOutOfRange if `after` was compacted.
  Result<std::vector<KeyChange>> ListChanges(Revision after) const;
  void Compact(Revision revision);

 private:
  struct Version {
    Revision revision = 0;
    std::optional<std::string> value;
    SessionId session = 0;
  };

  // Adds to the next revision.
  void AddVersion(const std::string& key, std::optional<std::string> value, SessionId session);
  void FinishRevision();

  Revision revision_ = 1;
  Revision compacted_revision_ = 0;
  std::map<std::string, std::vector<Version>> versions_;
  std::vector<KeyChange> changes_;
};

}  // namespace cleat
