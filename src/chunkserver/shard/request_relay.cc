#include "chunkserver/shard/request_relay.h"

#include "base/test_hooks.h"

namespace cleat {

Status RequestRelay::TranslateError(const Status& status) {
  switch (status.code()) {
    case StatusCode::kFenced:
    case StatusCode::kAlreadyExists:
    case StatusCode::kNoSpace:
    case StatusCode::kOutOfRange:
    case StatusCode::kTooLarge:
    case StatusCode::kCorruptData:
      return status;
    default:
      // A primary of an earlier release answers kInvalidArgument to the relayed methods.
      return {StatusCode::kUnavailable, "the relay to the primary failed: {}", status};
  }
}

std::shared_ptr<Channel> RequestRelay::GetChannel(const Endpoint& primary, Lane lane) {
  CLEAT_COVER("request_relayed");
  idle_timer_.Start(kRelayDuration, [this] { lanes_.clear(); });
  return lanes_.try_emplace(primary, context_.runtime.network, primary, WorkClass::kBacklog)
      .first->second.GetChannel(lane);
}

}  // namespace cleat
