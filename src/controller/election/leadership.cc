#include "controller/election/leadership.h"

#include <spdlog/spdlog.h>

#include "controller/metadata/metadata_keys.h"
#include "replication/lease.h"

namespace cleat {
namespace {

constexpr Duration kSessionTimeToLive = 3s;
constexpr Duration kRefreshInterval = 400ms;
// A request to a paused etcd member must not use up the session's whole time to live.
constexpr Duration kRefreshTimeout = 1500ms;

}  // namespace

Task<Result<std::unique_ptr<Leadership>>> Leadership::Acquire(Runtime& runtime,
                                                              MetadataStore& store,
                                                              std::string value,
                                                              Revision expected_revision) {
  CLEAT_CO_ASSIGN_OR_RETURN(const SessionId session,
                            co_await store.CreateSession(kSessionTimeToLive));
  const Instant requested_at = runtime.clock.Now();
  Transaction transaction;
  transaction.comparisons.push_back({std::string(kLeaderKey), expected_revision});
  transaction.puts.push_back({std::string(kLeaderKey), std::move(value), session});
  CLEAT_CO_ASSIGN_OR_RETURN(const Revision revision, co_await store.Commit(std::move(transaction)));
  co_return std::make_unique<Leadership>(runtime, store, session, revision, requested_at);
}

Leadership::Leadership(Runtime& runtime, MetadataStore& store, SessionId session, Revision revision,
                       Instant requested_at)
    : runtime_(runtime),
      store_(store),
      session_(session),
      revision_(revision),
      known_revision_(revision),
      confirmed_at_(requested_at),
      renewer_(RenewSession()),
      confirmer_(ConfirmKey()) {}

bool Leadership::IsConfirmed() const {
  return !HasEnded() &&
         runtime_.clock.Now() < ComputeHolderExpiry(confirmed_at_, kConfirmationWindow);
}

void Leadership::End(const Status& reason) {
  if (HasEnded()) return;
  spdlog::warn("leadership ended: {}", reason);
  ended_.Set();
}

Task<> Leadership::RenewSession() {
  while (!HasEnded()) {
    co_await Sleep(runtime_.clock, kRefreshInterval);
    Task<Status> renewal = store_.RenewSession(session_);
    if (co_await WaitWithTimeout(runtime_.clock, renewal, kRefreshTimeout) &&
        renewal.TakeResult().code() == StatusCode::kNotFound) {
      End({StatusCode::kNotLeader, "the etcd session expired"});
    }
  }
}

Task<> Leadership::ConfirmKey() {
  while (!HasEnded()) {
    co_await Sleep(runtime_.clock, IsConfirmed() ? kRefreshInterval : kRefreshInterval / 4);
    const Instant requested_at = runtime_.clock.Now();
    const Result<KeyValue> key = co_await ReadKey(store_, std::string(kLeaderKey), known_revision_);
    if (key.status().code() == StatusCode::kOutOfRange) End(key.status());
    if (!key.ok()) continue;
    if (key->mod_revision == revision_) {
      confirmed_at_ = requested_at;
    } else {
      End({StatusCode::kNotLeader, "the leader key has changed"});
    }
  }
}

Task<Status> Leadership::CheckKey() {
  const Result<KeyValue> key = co_await ReadKey(store_, std::string(kLeaderKey));
  if (key.ok() && key->mod_revision == revision_) co_return Status();
  co_return Status(StatusCode::kNotLeader, "not the leader, or etcd is unreachable");
}

}  // namespace cleat
