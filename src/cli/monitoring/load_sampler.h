#pragma once

#include "cli/admin_session.h"
#include "cli/monitoring/load_summary.h"
#include "rpc/admin.pb.h"

namespace cleat {

// The controller's part of a sample.
struct ClusterListing {
  proto::NodeList nodes;
  proto::VolumeList volumes;
  Result<proto::ClusterStatus> status = proto::ClusterStatus();
};

// Asks every chunkserver for its counts, all at once and over connections that stay open. For the
// main thread.
class LoadSampler {
 public:
  explicit LoadSampler(AdminSession& session) : session_(session) {}
  LoadSampler(const LoadSampler&) = delete;
  ~LoadSampler();

  // After a failure, the listing keeps its nodes and volumes, and has the error as its status.
  Status RefreshListing(Duration timeout);
  const ClusterListing& GetListing() const { return listing_; }
  // Omits the nodes that are down or do not answer within `timeout`.
  LoadSample TakeSample(Duration timeout);

 private:
  Status FetchListing(Duration timeout);
  Task<LoadSample> CallNodes(AdminSession::Context& context, Duration timeout);
  Task<> CloseChannels();

  AdminSession& session_;
  ClusterListing listing_;
  std::map<std::string, std::shared_ptr<Channel>> channels_;  // By address. I/O thread only.
};

}  // namespace cleat
