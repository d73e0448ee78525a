#pragma once

#include "controller/metadata/cluster_state.h"
#include "controller/metadata/metadata_cache.h"

namespace cleat {

// Validates `snapshot` and loads it into the empty `state`, a slice at a time so that the event
// loop keeps running. Returns the highest version of any record.
Task<Result<uint64_t>> LoadMetadata(Clock& clock, MetadataSnapshot snapshot, ClusterState& state);

}  // namespace cleat
