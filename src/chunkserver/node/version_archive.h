#pragma once

#include <string_view>

#include "chunkserver/node/node_context.h"

namespace cleat {

inline constexpr std::string_view kVersionArchiveFileName = "metadata-version";

// Raises `context.known_version` to the saved one and sets `context.version_gaps`, if the file is
// of the cluster in `context.identity`.
Task<> LoadKnownVersion(NodeContext& context);

// Saves `known_version`, so that a rollback of etcd is detected after the node's restart too, and
// `version_gaps`. Not thread-safe.
class VersionArchive {
 public:
  VersionArchive(NodeContext& context, Callback<> on_gap_saved)
      : context_(context), on_gap_saved_(std::move(on_gap_saved)) {}

  // Saves in the background. Call before the response's assignment is applied.
  void ApplyResponse(const proto::HeartbeatResponse& response);
  // Makes the next ApplyResponse save again if the file is damaged.
  Task<> Scrub();
  void AddStats(proto::NodeStats& stats) const;

 private:
  void RecordGap(uint64_t restore_version);
  Task<> Save();

  NodeContext& context_;
  Callback<> on_gap_saved_;
  uint64_t saved_version_ = 0;
  bool is_saving_gap_ = false;
  Task<> saver_;
};

}  // namespace cleat
