#pragma once

#include <functional>
#include <memory>

#include "controller/leader.h"

namespace cleat {

using HeartbeatObserver = std::function<void(const proto::HeartbeatRequest&)>;

// Serves every controller method on `rpc`. Requests go to `leader`, or get kNotLeader while it is
// null or unconfirmed. `leader` must outlive `rpc`'s use. `on_heartbeat` sees each heartbeat that
// is sent under its own node's credential.
void ServeControllerMethods(Clock& clock, Rpc& rpc, const std::unique_ptr<Leader>& leader,
                            const HeartbeatObserver& on_heartbeat);

}  // namespace cleat
