#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "controller/metadata/chunk_state.h"

namespace cleat {

// Logs the cause of new epochs, at most once a second for each former primary and cause.
class EpochLog {
 public:
  // Call before `next_record`, which has the new epoch, is applied to `chunk`.
  void LogEpoch(const ChunkState& chunk, const ChunkRecord& next_record, Instant now);

 private:
  absl::flat_hash_map<std::pair<NodeId, std::string_view>, Instant> next_log_times_;
};

}  // namespace cleat
