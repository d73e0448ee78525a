#pragma once

#include <algorithm>
#include <string>

#include "base/coalesced_call.h"
#include "base/synchronization.h"
#include "controller/metadata/metadata_store.h"
#include "io/runtime.h"

namespace cleat {

// One tenure of the leader key.
//
// The key's etcd session only detects a dead leader. Safety does not depend on it: every
// transaction compares the key's revision, and the leader answers only within kConfirmationWindow
// of a linearizable read that showed its key. Not thread-safe.
class Leadership {
 public:
  // A deposed leader may renew leases for this long after its successor's election.
  static constexpr Duration kConfirmationWindow = 2s;

  // Writes the leader key, if its revision is `expected_revision`.
  static Task<Result<std::unique_ptr<Leadership>>> Acquire(Runtime& runtime, MetadataStore& store,
                                                           std::string value,
                                                           Revision expected_revision);
  Leadership(Runtime& runtime, MetadataStore& store, SessionId session, Revision revision,
             Instant requested_at);

  Revision GetRevision() const { return revision_; }
  SessionId GetSession() const { return session_; }
  bool IsConfirmed() const;
  // Succeeds if no other controller has led before this call. Concurrent calls share a read, so
  // that clients cannot overload etcd.
  Task<Status> CheckIsLatest() { return key_check_.Call(); }
  // The leadership ends if the store is later found behind `revision`.
  void RecordCommit(Revision revision) { known_revision_ = std::max(known_revision_, revision); }
  bool HasEnded() const { return ended_.IsSet(); }
  // Call once.
  Task<> WaitUntilEnded() const { return ended_.GetTask(); }
  void End(const Status& reason);

 private:
  Task<> RenewSession();
  Task<> ConfirmKey();
  Task<Status> CheckKey();

  Runtime& runtime_;
  MetadataStore& store_;
  SessionId session_;
  Revision revision_;
  Revision known_revision_;
  Instant confirmed_at_;
  Promise<> ended_;
  Task<> renewer_;
  Task<> confirmer_;
  CoalescedCall key_check_{[this] { return CheckKey(); }};
};

}  // namespace cleat
