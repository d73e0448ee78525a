#include "controller/metadata/cluster_history.h"

#include <algorithm>

namespace cleat {
namespace {

// Above the IDs that a cluster counted from 1, and below those that a restore takes from the time.
constexpr uint64_t kRandomVolumeIdCount = uint64_t{1} << 48;
// A term skips less than twice this, so versions still rise far more slowly than a restore's
// restore version.
constexpr uint64_t kMinSkippedVersionCount = uint64_t{1} << 16;
constexpr int kMaxSkippedRangeCount = 64;

}  // namespace

void RandomizeVolumeIds(proto::ClusterRecord& cluster, std::mt19937_64& random) {
  if (cluster.next_volume_id() >= kMinRandomVolumeId) return;
  // The skipped IDs must not count as deleted: an empty etcd may be about to be restored.
  proto::IdRange& skipped = *cluster.add_unknown_volume_ids();
  skipped.set_begin(cluster.next_volume_id());
  skipped.set_end(kMinRandomVolumeId + random() % kRandomVolumeIdCount);
  cluster.set_next_volume_id(skipped.end());
}

bool HasNeverHadVolumes(const proto::ClusterRecord& cluster) {
  const auto& ranges = cluster.unknown_volume_ids();
  return cluster.restore_version() == 0 && ranges.size() == 1 && ranges[0].begin() == 1 &&
         ranges[0].end() == cluster.next_volume_id();
}

bool HasReplacedCluster(const proto::ClusterRecord& cluster, uint64_t cluster_id) {
  return std::ranges::count(cluster.replaced_cluster_ids(), cluster_id) > 0;
}

uint64_t SkipVersions(proto::ClusterRecord& cluster, uint64_t last_version,
                      std::mt19937_64& random) {
  auto& ranges = *cluster.mutable_skipped_versions();
  if (ranges.size() >= kMaxSkippedRangeCount) ranges.erase(ranges.begin());
  proto::IdRange& skipped = *ranges.Add();
  skipped.set_begin(last_version + 1);
  skipped.set_end(skipped.begin() + kMinSkippedVersionCount + random() % kMinSkippedVersionCount);
  return skipped.end() - 1;
}

uint64_t GetTerm(const proto::ClusterRecord& cluster, int later_term_count) {
  const int index = cluster.skipped_versions_size() - 1 - later_term_count;
  return index < 0 ? 0 : cluster.skipped_versions(index).end();
}

// Two terms that begin from the same metadata skip different numbers of the same versions.
bool HasHistoryDiverged(
    const proto::ClusterRecord& cluster,
    const google::protobuf::RepeatedPtrField<proto::IdRange>& skipped_versions) {
  return std::ranges::any_of(skipped_versions, [&](const proto::IdRange& other) {
    return std::ranges::any_of(cluster.skipped_versions(), [&](const proto::IdRange& own) {
      return own.begin() < other.end() && other.begin() < own.end() && own.end() != other.end();
    });
  });
}

bool IsVersionLost(const proto::ClusterRecord& cluster, uint64_t current_version,
                   uint64_t version) {
  if (version > current_version) return true;
  // A restore accounts for everything below its restore version.
  return version >= cluster.restore_version() &&
         std::ranges::any_of(cluster.skipped_versions(), [&](const proto::IdRange& range) {
           return range.begin() <= version && version < range.end();
         });
}

}  // namespace cleat
