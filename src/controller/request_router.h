#pragma once

#include <memory>

#include "controller/leader.h"

namespace cleat {

// Serves every controller method on `rpc`. Requests go to `leader`, or get kNotLeader while it is
// null or unconfirmed. `leader` must outlive `rpc`'s use.
void ServeControllerMethods(Clock& clock, Rpc& rpc, const std::unique_ptr<Leader>& leader);

}  // namespace cleat
