#include "chunkserver/catch_up/sync_session.h"

namespace cleat {

bool SyncSource::IsReachable(Instant now) const {
  return !support_expiry || support_expiry->load() >= now - kSourceSilenceTimeout;
}

Task<Semaphore::Permit> SyncSession::AcquireTransfer(uint64_t urgent_units) {
  ShardContext& context = replica_.GetContext();
  return is_urgent_ ? context.urgent_transfers.Acquire(urgent_units)
                    : context.background_transfers.Acquire();
}

}  // namespace cleat
