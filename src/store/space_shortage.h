#pragma once

#include <cstdint>

#include "replication/record.h"

namespace cleat {

// While checkpoints lack disk space, no record leaves the log. Its last part is therefore kept for
// the records that are most likely to free space. Each value includes the earlier ones.
enum class SpaceShortage : uint8_t {
  kNone,
  kLowOnSpace,
  kRefusesSmallDiscards,
  kRefusesDiscards,
  kRefusesFences,
};

// Whether a primary may admit `header` for a member with `shortage`.
inline bool AdmitsRecord(SpaceShortage shortage, const RecordHeader& header) {
  if (header.type == RecordType::kFence) return shortage < SpaceShortage::kRefusesFences;
  if (header.type != RecordType::kDiscard) return true;
  return shortage < (header.range.length < kMiB ? SpaceShortage::kRefusesSmallDiscards
                                                : SpaceShortage::kRefusesDiscards);
}

}  // namespace cleat
