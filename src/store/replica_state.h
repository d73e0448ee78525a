#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/range_set.h"
#include "replication/floor.h"
#include "replication/request_table.h"
#include "store/image_origins.h"

namespace cleat {

// A block copy in progress (C3).
struct CopyProgress {
  Seq target_seq = 0;        // The source's checkpoint when the copy began.
  uint64_t next_offset = 0;  // After a crash it may be lower than before.
  Seq last_seq = 0;          // The target, or the record that cuts the current pass, if later.
};

// What a DamageTracker has found.
struct DamageState {
  bool is_damaged = false;  // Beyond what WriteImage can repair. Not durable.
  // Covers the blocks that were found damaged or unreadable, in the image or in a record, and have
  // not been overwritten or digested intact since. It becomes durable in the background.
  RangeSet damage;
  uint64_t damage_discovery_count = 0;  // Rises whenever `damage` gains a block.
};

// Its own fields report durable state only.
struct ReplicaState : DamageState {
  ReplicaId replica_id;
  Epoch sealed_epoch = 0;
  Epoch started_epoch = 0;
  Seq checkpoint_seq = 0;  // The image and its request table cover all records through this seq.
  // `checkpoint_seq`, `last_image_seq` and the `last_seq` of `copy` became stable in this epoch or
  // an earlier one. It has served, unless it replaces a kUnknownEpoch.
  Epoch stable_epoch = 0;
  Seq image_valid_at = 0;  // The image may hold bytes of records through this seq (C4).
  Floor floor;             // Zero, or above `checkpoint_seq`.
  // Every seq through this one is checkpointed, at or below the floor, or live and durable.
  Seq contiguous_seq = 0;
  std::optional<CopyProgress> copy;
  uint64_t allocated_bytes = 0;    // Of all layers.
  uint64_t layer_table_bytes = 0;  // The table pages of the frozen ones, which that omits.
  SnapshotId frozen_id = 0;        // Each snapshot through this ID is in a layer, or deleted.
  Seq last_cut_seq =
      0;               // The last record in any layer's snapshots. A copy may put it above the log.
  Seq copied_seq = 0;  // A copy needs only the blocks that changed after this seq.
  // The last record that a block or the cut of a live snapshot reflects. No start can void it.
  Seq last_image_seq = 0;

  bool IsPartial() const { return floor.seq != 0; }
};

struct Checkpoint {
  Seq seq = 0;
  RequestTable request_table;
};

// The ReplicaHints::scrub_time of an image that an earlier release has left unverified (V6).
inline constexpr int64_t kOverdueScrubTime = 1;

// What the store keeps for a replica's roles. A restart may return an earlier value.
struct ReplicaHints {
  // V6. Whether the blocks from `scrub_offset` on have ImageOrigins.
  bool IsUnverified() const { return scrub_time < 0; }
  ImageOrigins GetOrigins(ByteRange range) const {
    return ImageOrigins::FromBits(IsUnverified() && range.end() > scrub_offset ? ~scrub_time : 0);
  }
  // For the blocks from `offset` on.
  void AddOrigins(ImageOrigins origins, uint64_t offset) {
    if (origins.IsEmpty()) return;
    scrub_offset = IsUnverified() ? std::min(scrub_offset, offset) : offset;
    origins.Add(GetOrigins({scrub_offset, 1}));
    scrub_time = ~static_cast<int64_t>(origins.GetBits());
  }

  Floor complete_prefix;  // P1
  // When the last scrub ended, or else when the replica was first used, in Unix nanoseconds. A
  // negative value is the complement of the ImageOrigins, and makes the scrub due.
  int64_t scrub_time = 0;
  uint64_t scrub_offset = 0;  // Everything below it has been scrubbed since then.
};

}  // namespace cleat
