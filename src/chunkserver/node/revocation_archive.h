#pragma once

#include "chunkserver/node/node_context.h"
#include "rpc/revocation_exchange.h"

namespace cleat {

// The start of the names of the archive's two files.
inline constexpr std::string_view kRevocationArchiveFileName = "revoked-credentials";

// Keeps the control thread's revocation list current and on the disk, and serves it to the
// controller, whose own may be from a backup. The two files are overwritten in turn, so that a
// crash leaves one intact. Not thread-safe.
class RevocationArchive {
 public:
  explicit RevocationArchive(NodeContext& context);

  // Call once, before the node contacts a controller.
  Task<> Load();
  // Makes the next SaveIfChanged save again if a file is damaged.
  Task<> Scrub();
  // Saves the list if the files lack a part of it. Call periodically, once the node has registered.
  void SaveIfChanged();

 private:
  // For a directory without a cluster ID.
  Task<Status> CheckController(size_t index, Duration timeout);
  Task<> Save();

  NodeContext& context_;
  size_t saved_count_ = 0;      // Both files have this many IDs.
  size_t next_file_index_ = 0;  // The other file is intact, if either is.
  std::optional<RevocationPoller> poller_;
  Instant first_polls_end_time_;
  Task<> saver_;
};

}  // namespace cleat
