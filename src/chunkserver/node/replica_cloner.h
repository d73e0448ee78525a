#pragma once

#include "rpc/snapshot.pb.h"
#include "store/store.h"

namespace cleat {

// Serves kCloneReplicas on the thread of `store`.
Task<proto::CloneReplicasResponse> CloneReplicas(Runtime& runtime, Store& store,
                                                 proto::CloneReplicasRequest request);

}  // namespace cleat
