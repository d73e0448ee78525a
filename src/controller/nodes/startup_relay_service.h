#pragma once

#include "controller/leader_context.h"
#include "rpc/startup_relay.h"

namespace cleat {

// Serves the request in `message` as if its node had sent it directly, and seals the response.
void ServeSealedMessage(LeaderContext& context, const proto::SealedMessage& message,
                        const Responder& responder);
// Whether `channel` is that of such a request. It carries nothing but the response.
bool IsSealedChannel(const Channel& channel);

}  // namespace cleat
