#include "controller/metadata/transaction_queue.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "controller/metadata/metadata_keys.h"

namespace cleat {
namespace {

constexpr size_t kMaxBatchesInFlight = 8;
// The leader key and the history check each take a comparison.
constexpr size_t kMaxBatchOperations = kMaxTransactionOperations - 2;
constexpr size_t kMaxBatchBytes = kMaxTransactionBytes / 2;
constexpr Duration kCommitRetryDelay = 100ms;

}  // namespace

TransactionQueue::TransactionQueue(Runtime& runtime, MetadataStore& store, Leadership& leadership,
                                   uint64_t last_version)
    : runtime_(runtime),
      store_(store),
      leadership_(leadership),
      started_version_(last_version),
      applied_version_(last_version) {}

void TransactionQueue::Submit(MetadataChange change) {
  CLEAT_CHECK(!change.writes.empty());
  waiting_.push_back(std::move(change));
  if (!starter_.IsRunning()) starter_ = StartBatches();
}

Task<> TransactionQueue::StartBatches() {
  while (!waiting_.empty()) {
    co_await runtime_.executor.Yield();
    while (CanStartBatch()) in_flight_.push_back(StartBatch());
    if (!applier_.IsRunning()) applier_ = ApplyBatches();
    if (!waiting_.empty() && !CanStartBatch()) co_await committed_.Wait();
  }
}

// A deletion runs alone, because it may remove the key of another transaction's history check.
bool TransactionQueue::CanStartBatch() const {
  if (waiting_.empty() || in_flight_.size() == kMaxBatchesInFlight) return false;
  return in_flight_.empty() ||
         (waiting_.front().deletions.empty() && !in_flight_.back().blocks_later_batches);
}

TransactionQueue::Batch TransactionQueue::StartBatch() {
  Batch batch{.version = ++started_version_};
  Transaction transaction;
  transaction.comparisons.push_back({std::string(kLeaderKey), leadership_.GetRevision()});
  size_t operation_count = 0;
  size_t byte_count = 0;
  for (; !waiting_.empty(); waiting_.pop_front()) {
    MetadataChange& change = waiting_.front();
    operation_count += change.writes.size() + change.deletions.size();
    for (const KeyWrite& write : change.writes) byte_count += write.max_value_bytes;
    if (!batch.changes.empty() &&
        (operation_count > kMaxBatchOperations || byte_count > kMaxBatchBytes ||
         (!change.deletions.empty() && !in_flight_.empty()))) {
      break;
    }
    for (KeyWrite& write : change.writes) {
      transaction.comparisons.push_back({write.key, write.expected_revision});
      transaction.puts.push_back({std::move(write.key), write.encode(batch.version)});
    }
    batch.blocks_later_batches |= change.is_barrier || !change.deletions.empty();
    std::ranges::move(change.deletions, std::back_inserter(transaction.deletions));
    batch.changes.push_back(std::move(change));
  }
  batch.first_key = transaction.puts.front().key;
  batch.result = CommitWithRetry(std::move(transaction));
  return batch;
}

Task<> TransactionQueue::ApplyBatches() {
  while (!in_flight_.empty()) {
    const Result<Revision> revision = co_await in_flight_.front().result;
    if (!revision.ok()) {
      leadership_.End(revision.status().WithContext("metadata transaction"));
      // Later batches must never be applied. The owner destroys the queue.
      co_await Promise<>().GetTask();
    }
    Batch batch = std::move(in_flight_.front());
    in_flight_.pop_front();
    applied_version_ = batch.version;
    if (*revision > applied_revision_) {
      applied_revision_ = *revision;
      history_check_ = {std::move(batch.first_key), *revision, /*allows_later=*/true};
    }
    ++transaction_count_;
    for (MetadataChange& change : batch.changes) change.on_committed(batch.version, *revision);
    committed_.NotifyAll();
  }
}

// The comparisons make a transaction idempotent, so it is repeated until the outcome is definite.
Task<Result<Revision>> TransactionQueue::CommitWithRetry(Transaction transaction) {
  for (bool is_retry = false;; is_retry = true) {
    while (!leadership_.IsConfirmed()) co_await Sleep(runtime_.clock, kCommitRetryDelay);
    Transaction attempt = transaction;
    // The store may be a restored snapshot by now, in which the other comparisons still hold.
    if (history_check_) attempt.comparisons.push_back(*history_check_);
    if (CLEAT_MUTATION("unguarded_transaction")) attempt.comparisons.clear();
    Result<Revision> revision = co_await store_.Commit(std::move(attempt));
    if (is_retry && revision.status().code() == StatusCode::kConflict) {
      revision = co_await FindEarlierCommit(transaction.puts.front());
    }
    if (revision.ok()) leadership_.RecordCommit(*revision);
    if (revision.ok() || revision.status().code() == StatusCode::kConflict) co_return revision;
    if (!is_retry) spdlog::warn("retrying a metadata transaction: {}", revision.status());
    co_await Sleep(runtime_.clock, kCommitRetryDelay);
  }
}

Task<Result<Revision>> TransactionQueue::FindEarlierCommit(const Put& put) {
  CLEAT_CO_ASSIGN_OR_RETURN(const KeyValue stored, co_await ReadKey(store_, put.key));
  CLEAT_CO_ASSIGN_OR_RETURN(const KeyValue leader,
                            co_await ReadKey(store_, std::string(kLeaderKey)));
  if (leader.mod_revision != leadership_.GetRevision() || stored.value != put.value) {
    co_return Status(StatusCode::kConflict, "another process has changed the metadata");
  }
  CLEAT_COVER("unknown_transaction_had_committed");
  co_return stored.mod_revision;
}

}  // namespace cleat
