#include "controller/restore/summary_keeper.h"

#include <spdlog/spdlog.h>

#include "base/crc32c.h"
#include "controller/metadata/metadata_keys.h"
#include "controller/metadata/metadata_loader.h"
#include "controller/restore/summary_publisher.h"

namespace cleat {
namespace {

constexpr size_t kMaxEarlierSummaries = 8;
constexpr uint32_t kSummaryListFormatVersion = 1;

}  // namespace

SummaryKeeper::SummaryKeeper(SummaryStorage storage) : storage_(std::move(storage)) {
  std::string_view bytes = storage_.initial_contents;
  if (bytes.empty()) return;
  const std::optional<uint32_t> crc = ConsumeStruct<uint32_t>(bytes);
  proto::SummaryList list;
  if (crc != ComputeCrc32c(bytes) || !list.ParseFromString(std::string(bytes)) ||
      list.format_version() != kSummaryListFormatVersion ||
      list.store_name() != storage_.store_name) {
    spdlog::warn(
        "replacing the saved cluster summaries, which are damaged, or of another format version or "
        "other etcd settings");
    return;
  }
  proto::ClusterSummary marker;
  marker.set_is_from_earlier_process(true);
  for (const std::string& summary : list.summaries())
    earlier_.push_back(summary + marker.SerializeAsString());
  while (earlier_.size() > kMaxEarlierSummaries) earlier_.pop_front();
}

proto::SummaryList SummaryKeeper::ListReducedSummaries() const {
  proto::SummaryList list;
  const auto add_summary = [&](const std::string& bytes) {
    proto::ClusterSummary summary;
    if (bytes.empty() || !summary.ParseFromString(bytes)) return;
    proto::ClusterSummary reduced = ExtractDeletions(summary);
    *reduced.mutable_node_names() = summary.node_names();
    reduced.set_forced_recovery_version(summary.forced_recovery_version());
    *reduced.mutable_ended_announcement_ids() = summary.ended_announcement_ids();
    for (const proto::VolumeSize& volume : summary.volumes()) {
      if (ShowsForcedRecovery(volume)) *reduced.add_volumes() = volume;
    }
    list.add_summaries(reduced.SerializeAsString());
  };
  std::ranges::for_each(earlier_, add_summary);
  add_summary(current_);
  return list;
}

void SummaryKeeper::AddEarlierSummary(ClusterState& state) {
  if (!state.GetNodes().empty()) AddEarlierSummary(EncodeSummary(state));
}

void SummaryKeeper::AddEarlierSummary(std::string summary) {
  std::erase(earlier_, summary);
  earlier_.push_back(std::move(summary));
  if (earlier_.size() > kMaxEarlierSummaries) earlier_.pop_front();
  SaveSummaries();
}

Task<> SummaryKeeper::SetCurrentSummary(Clock& clock, const MetadataCache& cache) {
  // A ClusterState would allocate every chunk of these volumes.
  proto::ClusterSummary volumes;
  const auto values = cache.ListValues(kVolumeKeyPrefix);
  const auto volume_count = static_cast<size_t>(std::ranges::distance(values));
  for (const auto& [key, stored] : values) {
    proto::VolumeRecord record;
    if (!record.ParseFromString(stored.value)) co_return;
    proto::VolumeSize& volume = *volumes.add_volumes();
    volume.set_volume_id(record.volume_id());
    volume.set_size_bytes(record.size_bytes());
    *volume.mutable_lost_snapshot_ids() = record.lost_snapshot_ids();
    volume.set_recovery_writer_epoch(record.reported_recovery_writer_epoch());
    *volume.mutable_recovered_chunks() = record.recovered_chunks();
    AddLatestSnapshots(record, volume_count, volume);
    volumes.set_version(std::max(volumes.version(), record.version()));
  }
  MetadataSnapshot snapshot;
  for (const std::string_view prefix : {kClusterKey, kNodeKeyPrefix}) {
    for (const auto& entry : cache.ListValues(prefix)) snapshot.insert(entry);
  }
  ClusterState state;
  const Result<uint64_t> version = co_await LoadMetadata(clock, std::move(snapshot), state);
  if (!version.ok()) co_return;
  volumes.set_version(std::max(volumes.version(), *version));
  SetCurrentSummary(state, volumes.SerializeAsString());
}

void SummaryKeeper::SetCurrentSummary(ClusterState& state, const std::string& extension) {
  if (state.GetNodes().empty()) return;
  std::string summary = EncodeSummary(state) + extension;
  if (summary == current_) return;
  const proto::ClusterRecord& cluster = state.cluster.record;
  // A standby discards no complete copy during a restore over the live metadata.
  if (proto::ClusterSummary last; last.ParseFromString(current_) &&
                                  last.cluster_id() == cluster.cluster_id() &&
                                  last.own_restore_version() < cluster.restore_version()) {
    AddEarlierSummary(current_);
  }
  current_ = std::move(summary);
  // No restore has followed such a summary, so the metadata has continued or abandoned its history.
  std::erase_if(earlier_, [&](const std::string& bytes) {
    proto::ClusterSummary earlier;
    return earlier.ParseFromString(bytes) && earlier.is_from_earlier_process() &&
           earlier.cluster_id() == cluster.cluster_id() && !cluster.needs_restore() &&
           earlier.own_restore_version() >= cluster.restore_version();
  });
  SaveSummaries();
}

void SummaryKeeper::SaveSummaries() const {
  if (!storage_.save_contents) return;
  proto::SummaryList list;
  list.set_format_version(kSummaryListFormatVersion);
  list.set_store_name(storage_.store_name);
  list.mutable_summaries()->Add(earlier_.begin(), earlier_.end());
  if (!current_.empty() && std::ranges::count(earlier_, current_) == 0)
    list.add_summaries(current_);
  const std::string bytes = list.SerializeAsString();
  const uint32_t crc = ComputeCrc32c(bytes);
  storage_.save_contents(std::string(ViewBytes(crc)) + bytes);
}

}  // namespace cleat
