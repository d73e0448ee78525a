#pragma once

// The arithmetic of `cleat top`: rates and percentiles between two samples of the chunkservers.

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/wait_times.h"
#include "metrics/bucket_counts.h"
#include "rpc/load.pb.h"

namespace cleat {

using LoadSample = std::map<std::string, proto::NodeLoad>;  // By node name.

struct OperationLoad {
  double per_second = 0;
  BucketCounts latency;  // Covers the interval.

  OperationLoad& operator+=(const OperationLoad& other);
};

// The load of one chunkserver, or of all.
struct ServerLoad {
  OperationLoad small_writes;
  OperationLoad bulk_writes;
  OperationLoad reads;
  OperationLoad log_writes;
  double written_bytes_per_second = 0;
  double read_bytes_per_second = 0;
  double copied_bytes_per_second = 0;

  double GetRequestsPerSecond() const {
    return small_writes.per_second + bulk_writes.per_second + reads.per_second;
  }
};

struct VolumeLoad {
  double requests_per_second = 0;
  double bytes_per_second = 0;
  VolumeWaits waits;  // Covers the interval.
};

struct LoadSummary {
  ServerLoad total;
  std::map<std::string, ServerLoad> nodes;  // Those whose process is in both samples.
  std::map<VolumeId, VolumeLoad> volumes;   // Those that have had requests.
};

LoadSummary SummarizeLoad(const LoadSample& earlier, const LoadSample& later);

}  // namespace cleat
