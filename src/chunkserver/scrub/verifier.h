#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "chunkserver/scrub/block_repairer.h"

namespace cleat {

using Digests = std::array<RangeDigest, kReplicaCount>;  // By the index of MemberAccess.

// `range` has at least two blocks.
std::array<ByteRange, 2> BisectBlocks(ByteRange range);
// A damaged digest equals none.
bool AreEqual(const RangeDigest& first, const RangeDigest& second);
// V6. Whether the two are equal, and cannot both stem from one outdated image.
bool ConfirmEachOther(const RangeDigest& first, const RangeDigest& second);
// Returns the replica that differs from the other two, if those confirm each other.
std::optional<size_t> FindOutlier(const Digests& digests);

// Compares a serving primary's three replicas, and repairs one from another. To compare them while
// writes continue, each digests its contents as of one seq, and checkpoints wait at that seq.
class Verifier {
 public:
  struct Step {
    uint64_t next_offset = 0;
    // For an operator: each range in which the replicas were not identical, at its offset in the
    // volume, and the result of its repair.
    std::vector<std::string> findings;
    uint64_t read_bytes = 0;           // An estimate, for each replica.
    bool may_have_difference = false;  // Between intact blocks, after all repairs.
  };

  Verifier(Replica& replica, MemberAccess& members, BlockRepairer& blocks)
      : replica_(replica), members_(members), blocks_(blocks) {}

  bool HasUnrepairedDifference() const { return difference_offset_.has_value(); }
  // Compares about `max_read_bytes` of data from the block-aligned `offset` on, in the present
  // contents and in each snapshot.
  Task<Result<Step>> VerifyStep(uint64_t offset, uint64_t max_read_bytes);
  // Verifies the whole chunk about once in each scrub interval. Never completes.
  Task<> RunScrubs();
  // V6. Whether the local blocks have origins, and all members are in sync.
  bool CanVerifyImage() const;
  // V6. Whether all members are in sync, but one may have copied unverified blocks from another.
  // The two could then not prove a block without the third.
  bool HasUncomparedCopy() const;
  // Ends that state, and verifies the image for a learner, at the rate of a copy.
  Task<> RunCopyComparisons();

 private:
  enum class Difference : uint8_t { kNone, kRepaired, kUnrepaired };

  Task<Result<Step>> CompareLayers(std::vector<SnapshotSelector> snapshots, ByteRange range,
                                   uint64_t max_read_bytes);
  // Compares the start of `range`.
  Task<Result<Step>> CompareRange(SnapshotSelector snapshot, ByteRange range,
                                  uint64_t max_read_bytes);
  // Repairs each part of `range` that has an outlier. Returns the worst outcome of any block.
  Task<Result<Difference>> RepairDifferences(SnapshotId snapshot_id, ByteRange range);
  // Repairs the corrupt ranges of `digests`, and returns the findings.
  Task<std::vector<std::string>> RepairDamage(const Digests& digests);
  Task<Result<Digests>> ComputeDigests(ByteRange range, uint64_t max_read_bytes);
  // Scrubs the rest of the chunk if any two members have a common origin, or a learner exists.
  Task<Status> CompareCopies();
  // Advances `offset` to the end of the chunk, or to the step that fails.
  Task<Status> ScrubOnce(uint64_t& offset);
  void RecordDifference(SnapshotId snapshot_id, ByteRange range, bool is_unrepaired);

  Replica& replica_;
  MemberAccess& members_;
  BlockRepairer& blocks_;
  std::optional<uint64_t> difference_offset_;  // No two replicas agree in the step from here.
  SnapshotId difference_snapshot_id_ = 0;
  std::optional<uint64_t> compared_export_count_;  // See BlockTransfer::CountUnverifiedExports.
};

}  // namespace cleat
