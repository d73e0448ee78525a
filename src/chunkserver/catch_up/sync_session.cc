#include "chunkserver/catch_up/sync_session.h"

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

bool SyncSource::IsReachable(Instant now) const {
  return !support_expiry || support_expiry->load() >= now - kUnusableServerTimeout;
}

Status SyncSession::CheckSource(const SyncSource& source,
                                std::optional<Task<Result<Packet<Empty>>>>& disk_check) const {
  ShardContext& context = replica_.GetContext();
  if (!source.IsReachable(context.Now())) {
    return {StatusCode::kUnavailable, "the source's machine does not answer pings"};
  }
  if (disk_check && !disk_check->IsDone()) return {};
  if (disk_check && disk_check->TakeResult().status().code() == StatusCode::kIoError) {
    CLEAT_COVER("recovery_source_stalled");
    return {StatusCode::kIoError, "the source's disk has stalled"};
  }
  disk_check = context.rpc.Call(source.channel, kCheckDisk, {}, kQueuedCallTimeout);
  return {};
}

TransferBudget& SyncSession::GetBudget() const {
  ShardContext& context = replica_.GetContext();
  return is_urgent_ ? context.urgent_transfers : context.background_transfers;
}

}  // namespace cleat
