#include "chunkserver/node/summary_archive.h"

#include <spdlog/spdlog.h>

#include "base/tuning.h"
#include "chunkserver/node/checked_file.h"
#include "chunkserver/node/record_archive.h"
#include "rpc/summary_digest.h"

namespace cleat {
namespace {

constexpr size_t kSummaryFileCount = 2;

// With this prefix, every release accepts the files in a directory that is otherwise empty.
std::string GetSummaryFileName(size_t index) {
  return fmt::format("{}.summary{}", kRecordArchiveFileName, index == 0 ? "" : ".copy");
}

}  // namespace

// A summary counts as saved once both files have it, so either one will do.
Task<> SummaryArchive::Load() {
  size_t matching_count = 0;
  for (size_t index = 0; index < kSummaryFileCount; ++index) {
    Result<std::string> contents =
        co_await ReadCheckedFile(context_.disk, GetSummaryFileName(index));
    if (contents.ok()) {
      if (summary_.empty()) summary_ = *contents;
      matching_count += summary_ == *contents ? 1 : 0;
      continue;
    }
    next_file_index_ = index;
    if (contents.status().code() == StatusCode::kNotFound) continue;
    spdlog::warn("a copy of the cluster summary will be replaced: {}", contents.status());
  }
  digest_ = ComputeSummaryDigest(summary_);
  if (matching_count == kSummaryFileCount) saved_digest_ = digest_;
}

Task<> SummaryArchive::Scrub() {
  for (size_t index = 0; index < kSummaryFileCount && !summary_.empty(); ++index) {
    if (!co_await IsCheckedFileLost(context_.disk, GetSummaryFileName(index)) || saver_.IsRunning())
      continue;
    next_file_index_ = index;
    saved_digest_ = 0;
    saver_ = SaveUntilCurrent();
  }
}

void SummaryArchive::Apply(const proto::HeartbeatResponse& response) {
  if (!response.cluster_summary().empty()) {
    summary_ = response.cluster_summary();
    digest_ = ComputeSummaryDigest(summary_);
  }
  if (digest_ != saved_digest_ && !saver_.IsRunning()) saver_ = SaveUntilCurrent();
}

void SummaryArchive::AddToRequest(proto::HeartbeatRequest& request) const {
  request.mutable_stats()->set_summary_digest(digest_);
  request.mutable_stats()->set_saved_summary_digest(saved_digest_);
  if (request.report_kind() == proto::HeartbeatRequest::COMPLETE) {
    request.set_cluster_summary(summary_);
  }
}

Task<> SummaryArchive::SaveUntilCurrent() {
  while (digest_ != saved_digest_) {
    const uint64_t digest = digest_;
    saved_digest_ = 0;
    if (const Status status = co_await Save(summary_); status.ok()) {
      saved_digest_ = digest;
      on_saved_();
    } else {
      spdlog::warn("saving the cluster summary: {}", status);
      co_await Sleep(context_.runtime.clock, kMaxRetryDelay);
    }
  }
}

Task<Status> SummaryArchive::Save(std::string summary) {
  for (size_t count = 0; count < kSummaryFileCount; ++count) {
    CLEAT_CO_RETURN_IF_ERROR(co_await OverwriteCheckedFile(
        context_.disk, GetSummaryFileName(next_file_index_), summary));
    next_file_index_ = (next_file_index_ + 1) % kSummaryFileCount;
  }
  co_return Status();
}

}  // namespace cleat
