#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <span>
#include <string_view>

#include "base/byte_range.h"
#include "base/status.h"

namespace cleat::bench {

// Decides whether a read of an initially zero volume returned data that the guarantees allow:
//  - each byte is from the latest write acknowledged before the read began, or from a later write;
//  - if any byte of a write is visible, none of its other bytes in that chunk is older.
// Writes are ordered by their BeginWrite calls. Memory is proportional to the number of distinct
// extents and outstanding requests. Not thread-safe.
class VolumeModel {
 public:
  // Numbers the writes from 1. Version 0 is the initial zeros.
  using Version = uint64_t;
  // The number of acknowledgments that preceded a read.
  using ReadToken = uint64_t;

  explicit VolumeModel(uint64_t seed) : seed_(seed) {}

  Version BeginWrite(ByteRange range);
  // Returns the key of a write's data pattern.
  uint64_t GetKey(Version version) const;
  // A write that is never acknowledged may be either visible or absent.
  void AcknowledgeWrite(Version version);

  // Call before the read is submitted.
  ReadToken BeginRead();
  // Fails with kCorruptData if `data` is not an allowed result.
  Status FinishRead(ReadToken token, uint64_t offset, std::string_view data);

 private:
  struct Extent {
    ByteRange range;
    Version version = 0;
  };
  using Extents = absl::InlinedVector<Extent, 2>;

  // Retained until the write is acknowledged and every read that began before that has finished.
  struct RecentWrite {
    Extents replaced;
    ReadToken visible_from = UINT64_MAX;
  };

  // The lowest and highest candidate versions that equal the data in `range`.
  struct Match {
    ByteRange range;
    Version lowest = UINT64_MAX;
    Version highest = 0;
  };

  Extents GetIssuedExtents(ByteRange range) const;
  // Returns every version that a read may return, with the bytes for which it may.
  Extents GetCandidates(ReadToken token, ByteRange range) const;
  Result<Match> MatchSegment(const Extents& candidates, uint64_t offset,
                             std::string_view data) const;
  static Status CheckAtomicity(const Extents& candidates, std::span<const Match> matches);
  void RetireWrites();

  uint64_t seed_;
  Version last_version_ = 0;
  uint64_t acknowledgment_count_ = 0;
  // The latest issued version of each byte. An extent ends where the next one begins.
  absl::btree_map<uint64_t, Version> version_by_offset_{{0, 0}};
  absl::flat_hash_map<Version, RecentWrite> recent_writes_;
  std::deque<Version> acknowledged_writes_;  // Those in recent_writes_, by visible_from.
  absl::btree_multiset<ReadToken> outstanding_reads_;
};

}  // namespace cleat::bench
