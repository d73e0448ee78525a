#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/ids.h"
#include "replication/floor.h"
#include "store/image_origins.h"
#include "store/snapshot_cut.h"

namespace cleat {

// Which of the receiver's blocks a damaged block of the source may replace, beside damaged ones
// (V3).
enum class DamageScope : uint8_t {
  kOutdatedOrHole,
  kOutdated,  // Those that differ from a verified checksum.
  kNone,
};

// Image blocks, with their checksums and last-modified seq values.
struct ImageBlocks {
  ByteRange range;         // The part of the chunk that was examined.
  Seq checkpoint_seq = 0;  // The blocks reflect every record through this seq,
  Seq valid_at = 0;        // and none after this one.
  Buffer encoded;          // Opaque outside the store. Validated when it is written.
  DamageScope damage_scope = DamageScope::kOutdatedOrHole;
  SnapshotCut cut;                     // Y3. Empty unless they are the blocks of a frozen layer.
  ImageOrigins origins;                // V6. The receiver adds them to its own.
  Epoch stable_epoch = kUnknownEpoch;  // `valid_at` and `cut` were stable in it.
};

// What a copy does at a damaged block.
enum class DamagePolicy : uint8_t {
  kFail,
  kMark,      // The block becomes damaged at the receiver too.
  kOmitData,  // It reads no block, damaged or not. The result is only for WriteHoles.
};

}  // namespace cleat
