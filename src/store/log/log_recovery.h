#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "store/log/log_file.h"

namespace cleat {

struct RecoveredEntry {
  std::string descriptor;
  uint32_t payload_offset = 0;  // In the batch's data.
  uint32_t payload_bytes = 0;
  bool is_payload_damaged = false;
};

struct RecoveredBatch {
  uint64_t position = 0;
  uint64_t end_position = 0;
  uint32_t generation = 0;
  std::vector<RecoveredEntry> entries;
};

// Returns the log's batches in order (M4). Fills the holes that a crash left between them, and
// durably starts a new generation after the last one.
//
// A torn batch at or above every declared durable position was never acknowledged, and is dropped.
// Any other incomplete batch is damage: its entries are marked if only payloads are affected, and
// otherwise recovery fails with kCorruptData and changes nothing. A block that is unreadable, or
// that no torn write explains, is damage wherever an acknowledged batch may be.
//
// The log then has kLogVersion, unless `keeps_version`, which allows no appends.
Task<Result<std::vector<RecoveredBatch>>> RecoverLog(LogFile& file, bool keeps_version = false);

}  // namespace cleat
