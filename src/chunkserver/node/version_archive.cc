#include "chunkserver/node/version_archive.h"

#include <spdlog/spdlog.h>

#include "chunkserver/node/checked_file.h"

namespace cleat {
namespace {

constexpr Duration kVersionSaveRetryDelay = 10s;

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
  if (saved && saved->cluster_id == context.identity.cluster_id()) {
    context.known_version = std::max(context.known_version, saved->version);
  }
}

void VersionArchive::SaveIfChanged() {
  if (!saver_.IsRunning() && saved_version_ < context_.known_version) saver_ = Save();
}

Task<> VersionArchive::Save() {
  while (saved_version_ < context_.known_version && !context_.is_stopping_shards) {
    const SavedVersion saved = {context_.identity.cluster_id(), context_.known_version};
    const Status status = co_await OverwriteCheckedFile(
        context_.disk, std::string(kVersionArchiveFileName), std::string(ViewBytes(saved)));
    if (!status.ok()) {
      spdlog::warn("saving the metadata version: {}", status);
      co_return co_await Sleep(context_.runtime.clock, kVersionSaveRetryDelay);
    }
    saved_version_ = saved.version;
  }
}

}  // namespace cleat
