#pragma once

// What tells one cluster, and one history of its metadata, from another.

#include <cstdint>
#include <random>

#include "rpc/metadata.pb.h"

namespace cleat {

inline constexpr uint64_t kMinRandomVolumeId = uint64_t{1} << 32;

// Moves `next_volume_id` to a random value, once, so that a handle or a credential of another
// cluster or of an earlier installation names no volume of this one.
void RandomizeVolumeIds(proto::ClusterRecord& cluster, std::mt19937_64& random);
// True for a cluster that a controller created on an empty etcd, until its first volume.
bool HasNeverHadVolumes(const proto::ClusterRecord& cluster);
// Whether a restore has replaced the cluster `cluster_id`, which never had a volume, by this one.
bool HasReplacedCluster(const proto::ClusterRecord& cluster, uint64_t cluster_id);

// Records that a new term skips a random number of the versions above `last_version`, and returns
// the last of them. After a rollback of etcd, the lost versions are thus not used again.
uint64_t SkipVersions(proto::ClusterRecord& cluster, uint64_t last_version,
                      std::mt19937_64& random);
// Whether the metadata with `skipped_versions` is neither an earlier nor a later state of
// `cluster`.
bool HasHistoryDiverged(const proto::ClusterRecord& cluster,
                        const google::protobuf::RepeatedPtrField<proto::IdRange>& skipped_versions);

// Whether `version`, which a node has seen, shows that the metadata has lost changes.
bool IsVersionLost(const proto::ClusterRecord& cluster, uint64_t current_version, uint64_t version);

// Returns the first version of the term that `later_term_count` others have followed, or zero.
uint64_t GetTerm(const proto::ClusterRecord& cluster, int later_term_count);

}  // namespace cleat
