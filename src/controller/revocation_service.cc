#include "controller/revocation_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/revocation_exchange.h"

namespace cleat {
namespace {

constexpr Duration kListFetchTimeout = 2s;

bool IsFull(const proto::RevocationRecord& record) {
  return std::cmp_greater_equal(record.credential_ids_size(), RevocationList::kMaxRevocationCount);
}

}  // namespace

Task<Result<Empty>> RevocationService::RevokeCredential(uint64_t credential_id, PeerIdentity peer) {
  if (credential_id == 0 || credential_id == peer.credential_id) {
    co_return Status(StatusCode::kInvalidArgument,
                     "credential {:016x} is zero or is the caller's own; use another administrator "
                     "credential to revoke that one",
                     credential_id);
  }
  const Semaphore::Permit lock = co_await context_.state.revocations.write_lock.Acquire();
  CLEAT_CO_RETURN_IF_ERROR(context_.CheckCanChangeMetadata());
  proto::RevocationRecord record = context_.state.revocations.record;
  const auto& ids = record.credential_ids();
  if (std::ranges::find(ids, credential_id) != ids.end()) co_return Empty{};
  if (IsFull(record)) {
    co_return Status(StatusCode::kTooLarge,
                     "{} credentials are revoked, which is the limit; replace the authority",
                     ids.size());
  }
  record.add_credential_ids(credential_id);
  co_await context_.writer.WriteRevocations(std::move(record));
  spdlog::info("revoked credential {:016x}", credential_id);
  known_digests_.insert(context_.rpc.GetRevocations().GetDigest());
  context_.rpc.AddRevocations(context_.state.revocations.record.credential_ids());
  co_return Empty{};
}

void RevocationService::CollectList(const std::shared_ptr<Channel>& channel, uint64_t digest) {
  if (digest == context_.rpc.GetRevocations().GetDigest()) return;
  if (known_digests_.insert(digest).second) fetches_.Add(FetchList(channel, digest));
}

Task<> RevocationService::FetchList(std::shared_ptr<Channel> channel, uint64_t digest) {
  const auto list =
      co_await context_.rpc.Call(std::move(channel), kGetNodeRevocations, {}, kListFetchTimeout);
  if (list.ok()) {
    context_.rpc.AddRevocations(list->body.credential_ids());
    StoreCollectedIds();
  } else {
    known_digests_.erase(digest);
  }
}

void RevocationService::StoreCollectedIds() {
  if (stored_digest_ != context_.rpc.GetRevocations().GetDigest() && !writer_.IsRunning()) {
    writer_ = StoreList();
  }
}

Task<> RevocationService::StoreList() {
  const Semaphore::Permit lock = co_await context_.state.revocations.write_lock.Acquire();
  if (!context_.CanChangeMetadata()) co_return;
  const RevocationList& list = context_.rpc.GetRevocations();
  stored_digest_ = list.GetDigest();
  proto::RevocationRecord record = context_.state.revocations.record;
  if (!MergeRevocations(list, record)) co_return;
  spdlog::warn(
      "storing {} revocations that the metadata lacks",
      record.credential_ids_size() - context_.state.revocations.record.credential_ids_size());
  co_await context_.writer.WriteRevocations(std::move(record));
}

bool MergeRevocations(const RevocationList& list, proto::RevocationRecord& record) {
  const absl::flat_hash_set<uint64_t> stored(record.credential_ids().begin(),
                                             record.credential_ids().end());
  const int old_count = record.credential_ids_size();
  for (const uint64_t id : list.GetIds()) {
    if (!stored.contains(id) && !IsFull(record)) record.add_credential_ids(id);
  }
  return record.credential_ids_size() > old_count;
}

}  // namespace cleat
