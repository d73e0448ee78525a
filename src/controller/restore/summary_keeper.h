#pragma once

#include <deque>
#include <string>

#include "controller/controller_options.h"
#include "controller/metadata/cluster_state.h"
#include "controller/metadata/metadata_cache.h"
#include "rpc/cluster_summary.pb.h"

namespace cleat {

// The summaries of metadata that a controller has had. If etcd is lost, this controller may be the
// only one that knows of the last changes. Not thread-safe.
class SummaryKeeper {
 public:
  explicit SummaryKeeper(SummaryStorage storage);

  // Of metadata that was discarded, by this process or at the end of an earlier one.
  const std::deque<std::string>& GetEarlierSummaries() const { return earlier_; }
  // Those and the current one, with only the nodes, the deletions and the forced recoveries.
  proto::SummaryList ListReducedSummaries() const;
  // These ignore metadata without nodes.
  void AddEarlierSummary(ClusterState& state);
  void SetCurrentSummary(ClusterState& state) { SetCurrentSummary(state, {}); }
  Task<> SetCurrentSummary(Clock& clock, const MetadataCache& cache);

 private:
  // `extension` is a proto::ClusterSummary that is merged into that of `state`.
  void SetCurrentSummary(ClusterState& state, const std::string& extension);
  void AddEarlierSummary(std::string summary);
  void SaveSummaries() const;

  SummaryStorage storage_;
  std::deque<std::string> earlier_;
  std::string current_;
};

}  // namespace cleat
