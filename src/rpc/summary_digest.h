#pragma once

#include <cstdint>
#include <string_view>

#include "base/crc32c.h"

namespace cleat {

// Identifies an encoded proto::ClusterSummary.
inline uint64_t ComputeSummaryDigest(std::string_view summary) {
  return uint64_t{summary.size()} << 32 | ComputeCrc32c(summary);
}

}  // namespace cleat
