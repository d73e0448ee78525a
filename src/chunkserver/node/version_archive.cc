#include "chunkserver/node/version_archive.h"

#include <spdlog/spdlog.h>

#include "chunkserver/node/checked_file.h"

namespace cleat {
namespace {

constexpr Duration kVersionSaveRetryDelay = 10s;
constexpr size_t kMaxVersionGapCount = 8;  // The file must fit in one sector.

// Followed by each VersionGap.
struct SavedVersion {
  uint64_t cluster_id = 0;
  uint64_t version = 0;
};

}  // namespace

Task<> LoadKnownVersion(NodeContext& context) {
  const Result<std::string> contents =
      co_await ReadCheckedFile(context.disk, std::string(kVersionArchiveFileName));
  if (!contents.ok() && contents.status().code() != StatusCode::kNotFound) {
    spdlog::warn("the saved metadata version will be replaced: {}", contents.status());
  }
  std::string_view bytes = contents.ok() ? *contents : std::string_view();
  const std::optional<SavedVersion> saved = ConsumeStruct<SavedVersion>(bytes);
  if (!saved || saved->cluster_id != context.identity.cluster_id()) co_return;
  context.known_version = std::max(context.known_version, saved->version);
  context.version_gaps.clear();
  while (const auto gap = ConsumeStruct<VersionGap>(bytes)) context.version_gaps.push_back(*gap);
}

void VersionArchive::ApplyResponse(const proto::HeartbeatResponse& response) {
  context_.known_version = std::max(context_.known_version, response.metadata_version());
  RecordGap(response.restore_version());
  if (!saver_.IsRunning() && saved_version_ < context_.known_version) saver_ = Save();
}

Task<> VersionArchive::Scrub() {
  if (co_await IsCheckedFileLost(context_.disk, std::string(kVersionArchiveFileName))) {
    saved_version_ = 0;
  }
}

void VersionArchive::AddStats(proto::NodeStats& stats) const {
  stats.set_is_saving_version_gap(is_saving_gap_);
  for (const VersionGap& gap : context_.version_gaps) {
    proto::IdRange& range = *stats.add_version_gaps();
    range.set_begin(gap.begin);
    range.set_end(gap.end);
  }
}

void VersionArchive::RecordGap(uint64_t restore_version) {
  const VersionGap gap = {context_.shard.GetStoredVersion() + 1, restore_version};
  std::vector<VersionGap>& gaps = context_.version_gaps;
  if (gap.begin >= gap.end || (!gaps.empty() && gaps.back() == gap)) return;
  std::erase_if(gaps, [&](const VersionGap& earlier) { return earlier.end > gap.begin; });
  if (gaps.size() >= kMaxVersionGapCount) gaps.erase(gaps.begin());
  gaps.push_back(gap);
  is_saving_gap_ = true;
  saved_version_ = 0;
}

Task<> VersionArchive::Save() {
  while (saved_version_ < context_.known_version && !context_.is_stopping_shards) {
    const SavedVersion saved = {context_.identity.cluster_id(), context_.known_version};
    const std::vector<VersionGap> gaps = context_.version_gaps;
    std::string contents(ViewBytes(saved));
    for (const VersionGap& gap : gaps) contents += ViewBytes(gap);
    const Status status = co_await OverwriteCheckedFile(
        context_.disk, std::string(kVersionArchiveFileName), std::move(contents));
    if (gaps != context_.version_gaps) continue;
    // Also after a failure, since a full disk needs the deletions that wait for this.
    if (std::exchange(is_saving_gap_, false)) on_gap_saved_();
    if (!status.ok()) {
      spdlog::warn("saving the metadata version: {}", status);
      co_return co_await Sleep(context_.runtime.clock, kVersionSaveRetryDelay);
    }
    saved_version_ = saved.version;
  }
}

}  // namespace cleat
