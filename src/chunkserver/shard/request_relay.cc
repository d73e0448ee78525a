#include "chunkserver/shard/request_relay.h"

#include "base/test_hooks.h"
#include "replication/snapshot_table.h"

namespace cleat {

Status RequestRelay::TranslateError(const Status& status) {
  if (ParseStaleSnapshotError(status)) return status;  // It tells the writer the new ID (X5).
  switch (status.code()) {
    case StatusCode::kFenced:
    case StatusCode::kAlreadyExists:
    case StatusCode::kNoSpace:
    case StatusCode::kOutOfRange:
    case StatusCode::kTooLarge:
    case StatusCode::kCorruptData:
    case StatusCode::kOverloaded:
    case StatusCode::kInvalidArgument:  // As for a repetition whose payload the primary lacks.
      return status;
    default:
      return {StatusCode::kUnavailable, "the relay to the primary failed: {}", status};
  }
}

std::shared_ptr<CallMonitor> RequestRelay::GetMonitor(const Endpoint& primary, Lane lane,
                                                      bool is_read) {
  CLEAT_COVER("request_relayed");
  idle_timer_.Start(kRelayDuration, [this] { lanes_.clear(); });
  std::shared_ptr<RequestLanes>& lanes = lanes_[primary];
  if (!lanes) {
    lanes = std::make_shared<RequestLanes>(context_.runtime, context_.rpc, primary,
                                           /*allows_relay=*/false);
  }
  return {lanes, &lanes->GetMonitor(lane, is_read)};
}

}  // namespace cleat
