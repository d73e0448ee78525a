#pragma once

// The subset of etcd v3 that the controller uses, with etcd's semantics.
//
// Keys are relative to a prefix that the implementation chooses. Keys and values are arbitrary
// bytes. Every operation except ChangeStream::ReadChanges completes within a few seconds. After
// kTimeout or kUnavailable the outcome of a write is unknown: it may even take effect later.
// Operations run concurrently, in any order, and a Task may be dropped. Not thread-safe.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "base/units.h"
#include "rpc/expiration_report.h"

namespace cleat {

// Rises by at least one with each transaction that changes a key.
using Revision = int64_t;
// An etcd lease. It is called a session here, to distinguish it from a chunk's lease. Not zero.
using SessionId = int64_t;

// Stock etcd's limits. Comparisons and mutations are counted separately.
inline constexpr size_t kMaxTransactionOperations = 128;
inline constexpr size_t kMaxTransactionBytes = 1536 * kKiB;

struct KeyValue {
  std::string key;
  std::string value;
  Revision mod_revision = 0;
};

struct RangeRequest {
  std::string begin;
  std::string end;  // Exclusive, and greater than `begin`.
  size_t limit = 1;
  Revision revision = 0;  // Zero reads the latest revision, linearizably.
};

struct RangePage {
  std::vector<KeyValue> entries;  // In key order.
  bool has_more = false;
  Revision revision = 0;  // The store's latest, whichever revision was read.
};

// Holds if the key was last modified at `mod_revision`, or if that is zero and the key is absent.
struct Comparison {
  std::string key;
  Revision mod_revision = 0;
  bool allows_later = false;  // It also holds if the key was modified after `mod_revision`.
};

struct Put {
  std::string key;
  std::string value;
  SessionId session = 0;  // If not zero, the key is deleted when that session ends.
};

struct DeleteRange {
  std::string begin;
  std::string end;  // Exclusive.
};

// No key may be in two puts, or in a put and a deletion.
struct Transaction {
  std::vector<Comparison> comparisons;
  std::vector<Put> puts;
  std::vector<DeleteRange> deletions;
};

struct KeyChange {
  std::string key;
  std::optional<std::string> value;  // Absent if the key was deleted.
  Revision revision = 0;
};

// An etcd watch on every key. Destroying it cancels the watch.
class ChangeStream {
 public:
  virtual ~ChangeStream() = default;

  // Waits for at least one change, however long that takes. Changes arrive in revision order with
  // none omitted, and one revision is never split between results. Any error ends the stream:
  // kOutOfRange if the last known revision was compacted. One call at a time.
  virtual Task<Result<std::vector<KeyChange>>> ReadChanges() = 0;
};

struct MetadataSpace {
  uint64_t size_bytes = 0;
  uint64_t quota_bytes = 0;  // Zero if it is unknown, or if there is none.
  // For operators, with the remedy. Each is empty if it does not apply.
  std::string alarm;  // Why the store refuses writes.
  std::string warning;
};

class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Fails with kOutOfRange if `request.revision` was compacted.
  virtual Task<Result<RangePage>> ReadRange(RangeRequest request) = 0;
  // Applies the mutations atomically if every comparison holds, and returns the store's revision
  // after them. Fails with kConflict if a comparison does not hold, and with kNotFound if a put
  // names a session that has ended. An implementation must not repeat a transaction by itself.
  virtual Task<Result<Revision>> Commit(Transaction transaction) = 0;
  // Streams the changes with revisions above `after`. The stream must not outlive the store.
  virtual std::unique_ptr<ChangeStream> Watch(Revision after) = 0;
  // Discards the history below `revision`. Succeeds if that was already done.
  virtual Task<Status> Compact(Revision revision) = 0;

  // A session ends no earlier than `time_to_live` (whole seconds) after its last renewal.
  virtual Task<Result<SessionId>> CreateSession(Duration time_to_live) = 0;
  // Fails with kNotFound if the session has ended.
  virtual Task<Status> RenewSession(SessionId session) = 0;
  // Fails with kNotFound if the session has already ended.
  virtual Task<Status> EndSession(SessionId session) = 0;

  // For operators: one message for each server of the store that is unusable.
  virtual std::vector<std::string> ListProblems() const { return {}; }
  // The certificates of the latest connection to each server. `client_name` is the holder of this
  // process's.
  virtual CertificateList ListCertificates(const std::string& /*client_name*/) const { return {}; }
  virtual MetadataSpace GetSpace() const { return {}; }
};

}  // namespace cleat
