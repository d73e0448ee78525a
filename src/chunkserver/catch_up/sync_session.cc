#include "chunkserver/catch_up/sync_session.h"

#include "base/tuning.h"

namespace cleat {

bool SyncSource::IsReachable(Instant now) const {
  return !support_expiry || support_expiry->load() >= now - kUnusableServerTimeout;
}

TransferBudget& SyncSession::GetBudget() const {
  ShardContext& context = replica_.GetContext();
  return is_urgent_ ? context.urgent_transfers : context.background_transfers;
}

}  // namespace cleat
