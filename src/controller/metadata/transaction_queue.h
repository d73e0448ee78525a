#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/callback.h"
#include "controller/election/leadership.h"

namespace cleat {

struct KeyWrite {
  std::string key;
  Revision expected_revision = 0;
  size_t max_value_bytes = 0;
  Callback<std::string(uint64_t version)> encode;
};

// Applied atomically. It has at least one write.
struct MetadataChange {
  std::vector<KeyWrite> writes;
  std::vector<DeleteRange> deletions;
  Callback<void(uint64_t version, Revision revision)> on_committed;
  bool is_barrier = false;  // No change that is submitted later commits without this one.
};

// Batches the leader's changes into transactions, several of which run at a time.
//
// Each transaction has the next metadata version, and `on_committed` runs in version order. A
// change either commits or the leadership ends: unknown outcomes are resolved here. Pending changes
// must have disjoint keys, which also bounds the queue, and must not depend on each other, except
// on a barrier, because a crash may leave any subset of them committed. Not thread-safe.
class TransactionQueue {
 public:
  TransactionQueue(Runtime& runtime, MetadataStore& store, Leadership& leadership,
                   uint64_t last_version);

  // The next transaction has the version after this one. Call before the first Submit.
  void SkipToVersion(uint64_t version) { started_version_ = version; }
  void Submit(MetadataChange change);
  size_t GetWaitingCount() const { return waiting_.size(); }
  bool IsIdle() const { return waiting_.empty() && in_flight_.empty(); }
  // Completes after the next transaction has been applied.
  Task<> WaitForCommit() { return committed_.Wait(); }

  // Returns the version of the last transaction that was applied.
  uint64_t GetVersion() const { return applied_version_; }
  Revision GetRevision() const { return applied_revision_; }
  uint64_t GetTransactionCount() const { return transaction_count_; }

 private:
  struct Batch {
    uint64_t version = 0;
    std::vector<MetadataChange> changes;
    std::string first_key;
    bool blocks_later_batches = false;
    Task<Result<Revision>> result;
  };

  Task<> StartBatches();
  Task<> ApplyBatches();
  bool CanStartBatch() const;
  Batch StartBatch();
  Task<Result<Revision>> CommitWithRetry(Transaction transaction);
  Task<Result<Revision>> FindEarlierCommit(const Put& put);

  Runtime& runtime_;
  MetadataStore& store_;
  Leadership& leadership_;
  uint64_t started_version_;
  uint64_t applied_version_;
  Revision applied_revision_ = 0;
  uint64_t transaction_count_ = 0;
  // Holds in any store that has the latest applied transaction, and so not in an earlier snapshot.
  std::optional<Comparison> history_check_;
  std::deque<MetadataChange> waiting_;
  std::deque<Batch> in_flight_;
  Condition committed_;
  Task<> starter_;
  Task<> applier_;
};

}  // namespace cleat
