#pragma once

#include <string_view>

#include "chunkserver/node/node_context.h"

namespace cleat {

inline constexpr std::string_view kVersionArchiveFileName = "metadata-version";

// Raises `context.known_version` to the saved one, if that is of the cluster in `context.identity`.
Task<> LoadKnownVersion(NodeContext& context);

// Saves `known_version`, so that a rollback of etcd is detected after the node's restart too.
// Not thread-safe.
class VersionArchive {
 public:
  explicit VersionArchive(NodeContext& context) : context_(context) {}

  // Saves in the background. Call after each heartbeat.
  void SaveIfChanged();

 private:
  Task<> Save();

  NodeContext& context_;
  uint64_t saved_version_ = 0;
  Task<> saver_;
};

}  // namespace cleat
