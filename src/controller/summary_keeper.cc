#include "controller/summary_keeper.h"

#include <spdlog/spdlog.h>

#include "chunkserver/node/checked_file.h"
#include "controller/metadata_keys.h"
#include "controller/metadata_loader.h"
#include "controller/summary_publisher.h"

namespace cleat {
namespace {

constexpr size_t kMaxEarlierSummaries = 8;
constexpr Duration kSummarySaveRetryDelay = 1s;

// Two files are overwritten in turn, so that a crash leaves one intact.
std::string GetSummaryFileName(uint64_t sequence) {
  return sequence % 2 == 0 ? "cluster-summaries.copy" : "cluster-summaries";
}

}  // namespace

Task<std::string> SummarizeCache(Clock& clock, const MetadataCache& cache) {
  // A ClusterState would allocate every chunk of these volumes.
  proto::ClusterSummary volumes;
  for (const auto& [key, stored] : cache.ListValues(kVolumeKeyPrefix)) {
    proto::VolumeRecord record;
    if (!record.ParseFromString(stored.value)) co_return std::string();
    proto::VolumeSize& volume = *volumes.add_volumes();
    volume.set_volume_id(record.volume_id());
    volume.set_size_bytes(record.size_bytes());
  }
  MetadataSnapshot snapshot;
  for (const std::string_view prefix : {kClusterKey, kNodeKeyPrefix}) {
    for (const auto& entry : cache.ListValues(prefix)) snapshot.insert(entry);
  }
  ClusterState state;
  const Result<uint64_t> version = co_await LoadMetadata(clock, std::move(snapshot), state);
  if (!version.ok() || state.GetNodes().empty()) co_return std::string();
  co_return EncodeSummary(state) + volumes.SerializeAsString();  // Parsing merges the two.
}

Task<> SummaryKeeper::LoadSummaries() {
  if (disk_ == nullptr) co_return;
  proto::SummaryList latest;
  for (const uint64_t sequence : {0, 1}) {
    const Result<std::string> contents =
        co_await ReadCheckedFile(*disk_, GetSummaryFileName(sequence));
    if (proto::SummaryList list; contents.ok() && list.ParseFromString(*contents)) {
      if (list.sequence() > latest.sequence()) latest = std::move(list);
    } else if (contents.status().code() != StatusCode::kNotFound) {
      spdlog::warn("a copy of the cluster summaries will be replaced: {}", contents.status());
    }
  }
  earlier_.insert(earlier_.begin(), latest.summaries().begin(), latest.summaries().end());
  while (earlier_.size() > kMaxEarlierSummaries) earlier_.pop_front();
  sequence_ = latest.sequence();
  is_loaded_ = true;
  if (has_unsaved_changes_) ScheduleSave();
}

void SummaryKeeper::AddEarlierSummary(std::string summary) {
  std::erase(earlier_, summary);
  earlier_.push_back(std::move(summary));
  if (earlier_.size() > kMaxEarlierSummaries) earlier_.pop_front();
  ScheduleSave();
}

void SummaryKeeper::SetCurrentSummary(std::string summary) {
  if (summary.empty() || summary == current_) return;
  current_ = std::move(summary);
  ScheduleSave();
}

void SummaryKeeper::ScheduleSave() {
  has_unsaved_changes_ = true;
  if (is_loaded_ && !saver_.IsRunning()) saver_ = SaveUntilCurrent();
}

Task<> SummaryKeeper::SaveUntilCurrent() {
  for (bool has_warned = false; std::exchange(has_unsaved_changes_, false);) {
    proto::SummaryList list;
    list.set_sequence(sequence_ + 1);
    list.mutable_summaries()->Add(earlier_.begin(), earlier_.end());
    if (!current_.empty() && std::ranges::count(earlier_, current_) == 0)
      list.add_summaries(current_);
    const Status status = co_await OverwriteCheckedFile(*disk_, GetSummaryFileName(list.sequence()),
                                                        list.SerializeAsString());
    if (status.ok()) {
      sequence_ = list.sequence();
      continue;
    }
    if (!std::exchange(has_warned, true)) spdlog::warn("saving the cluster summaries: {}", status);
    has_unsaved_changes_ = true;
    co_await Sleep(clock_, kSummarySaveRetryDelay);
  }
}

}  // namespace cleat
