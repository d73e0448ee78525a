#pragma once

#include "rpc/load.pb.h"
#include "rpc/wire.h"

namespace cleat {

// Served by a chunkserver's control thread.
inline constexpr Method<Empty, proto::NodeLoad> kGetNodeLoad{120, kAdministrators};

}  // namespace cleat
