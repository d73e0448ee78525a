#include "controller/revocation_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/metadata/cluster_history.h"
#include "rpc/node_name.h"
#include "rpc/revocation_exchange.h"

namespace cleat {
namespace {

constexpr Duration kListFetchTimeout = 2s;

bool IsFull(const proto::RevocationRecord& record) {
  return std::cmp_greater_equal(record.credential_ids_size(), RevocationList::kMaxRevocationCount);
}

}  // namespace

RevocationService::RevocationService(LeaderContext& context) : context_(context) {
  const proto::RevocationRecord& record = context.state.revocations.record;
  if (record.collected_restore_version() != context.state.cluster.record.restore_version()) return;
  collected_names_.insert(record.collected_names().begin(), record.collected_names().end());
}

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

void RevocationService::CollectList(const std::shared_ptr<Channel>& channel, uint64_t cluster_id,
                                    uint64_t digest) {
  const proto::ClusterRecord& cluster = context_.state.cluster.record;
  const bool is_member = cluster_id == cluster.cluster_id();
  if (!is_member && (cluster_id == 0 || !HasNeverHadVolumes(cluster))) return;
  const std::string& name = channel->GetPeer().name;
  if (digest == context_.rpc.GetRevocations().GetDigest() || known_digests_.contains(digest)) {
    if (is_member) RecordCollection(name);
    return;
  }
  Reporter& reporter = reporters_[name];
  if (reporter.fetch.IsRunning() || reporter.fetched_digests.contains(digest)) return;
  reporter.fetch = FetchList(reporter, channel, is_member, digest);
}

Task<> RevocationService::FetchList(Reporter& reporter, std::shared_ptr<Channel> channel,
                                    bool is_member, uint64_t digest) {
  const PeerIdentity peer = channel->GetPeer();
  const auto list =
      co_await context_.rpc.Call(std::move(channel), kGetNodeRevocations, {}, kListFetchTimeout);
  if (!list.ok()) co_return;
  if (reporter.fetched_digests.size() >= kMaxDiskCount) reporter.fetched_digests.clear();
  reporter.fetched_digests.insert(digest);
  if (!is_member || IsListAwaited(peer.name) || peer.role == Role::kUnrestricted) {
    context_.rpc.AddRevocations(list->body.credential_ids());
  }
  if (is_member) RecordCollection(peer.name);
  StoreCollectedIds();
}

bool RevocationService::IsListAwaited(const std::string& name) const {
  return context_.state.cluster.record.restore_version() != 0 && !collected_names_.contains(name);
}

void RevocationService::RecordCollection(const std::string& name) {
  if (!IsListAwaited(name)) return;
  collected_names_.insert(name);
  has_unstored_names_ = true;
}

void RevocationService::StoreCollectedIds() {
  const bool has_changed =
      stored_digest_ != context_.rpc.GetRevocations().GetDigest() || has_unstored_names_;
  if (has_changed && !writer_.IsRunning()) writer_ = StoreList();
}

Task<> RevocationService::StoreList() {
  const Semaphore::Permit lock = co_await context_.state.revocations.write_lock.Acquire();
  if (!context_.CanChangeMetadata()) co_return;
  const RevocationList& list = context_.rpc.GetRevocations();
  stored_digest_ = list.GetDigest();
  proto::RevocationRecord record = context_.state.revocations.record;
  if (MergeRevocations(list, record)) {
    spdlog::warn(
        "storing {} revocations that the metadata lacks",
        record.credential_ids_size() - context_.state.revocations.record.credential_ids_size());
  } else if (!has_unstored_names_) {
    co_return;
  }
  has_unstored_names_ = false;
  record.set_collected_restore_version(context_.state.cluster.record.restore_version());
  record.mutable_collected_names()->Assign(collected_names_.begin(), collected_names_.end());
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
