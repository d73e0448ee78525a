#pragma once

#include "chunkserver/node/node_context.h"

namespace cleat {

// The controller's last proto::ClusterSummary, from which it corrects restored metadata. It is kept
// in two files that are overwritten in turn, so that a crash leaves one intact. Not thread-safe.
class SummaryArchive {
 public:
  // `on_saved` runs whenever the files have a new summary.
  SummaryArchive(NodeContext& context, Callback<> on_saved)
      : context_(context), on_saved_(std::move(on_saved)) {}

  Task<> Load();
  const std::string& GetSummary() const { return summary_; }
  // Saves again if a file is damaged.
  Task<> Scrub();
  // Saves the response's summary, if it has one. A failed save is repeated.
  void Apply(const proto::HeartbeatResponse& response);
  // Adds the digests, and to a complete report the summary.
  void AddToRequest(proto::HeartbeatRequest& request) const;

 private:
  Task<> SaveUntilCurrent();
  Task<Status> Save(std::string summary);

  NodeContext& context_;
  Callback<> on_saved_;
  std::string summary_;
  uint64_t digest_ = 0;
  uint64_t saved_digest_ = 0;
  size_t next_file_index_ = 0;  // The other file is intact, if either is.
  Task<> saver_;
};

}  // namespace cleat
