#pragma once

// The format of ImageBlocks::encoded: from a view at the source, and into an image at the receiver.

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "store/image/image_update.h"
#include "store/image_blocks.h"
#include "store/replica/chunk_view.h"

namespace cleat {

struct ExportedBlocks {
  ImageBlocks blocks;
  RangeSet damage;                            // If there is any, `blocks` is valid only with kMark.
  bool has_read_error = false;                // As in VerifiedBytes.
  std::set<uint64_t> partly_damaged_offsets;  // Of the blocks of `damage` that have intact bytes.
  RangeSet holes;  // That the scan has listed as data. See Image::IsHole.
};

// See BlockTransfer::ReadImage. `blocks` has the block-aligned range and the seq values.
// `overlay` is that of `view`.
Task<Result<ExportedBlocks>> ExportBlocks(const ChunkView& view, const CheckpointOverlay& overlay,
                                          ImageBlocks blocks, std::optional<Seq> changed_after,
                                          uint64_t max_read_bytes, DamagePolicy policy);

struct ImportedRun : BlockRun {
  Buffer data;
  bool is_damaged = false;  // If so, `has_data` is set and `data` has no blocks.
  // Set only for a single damaged block. A local copy that matches it is good.
  std::optional<ExpectedChecksum> expected_checksum;
  // The intact bytes of a single damaged block, if any. `expected_checksum` is that of their base.
  std::shared_ptr<const BlockFragments> fragments;
  Seq merged_seq = 0;  // If `data` is merged from them: the source's checkpoint.
};

// Validates what ExportBlocks returned on another machine.
Task<Result<std::vector<ImportedRun>>> DecodeBlocks(DiskScheduler& scheduler,
                                                    const ImageBlocks& blocks);
// Returns the ranges that `encoded`, from ExportBlocks, holds. Does not validate it.
std::vector<ByteRange> ListExportedRanges(std::string_view encoded);
// Returns what `blocks` holds of the block-aligned `ranges`, without wholly damaged blocks.
Result<ImageBlocks> SelectBlocks(ImageBlocks blocks, const RangeSet& ranges);
Task<Status> ImportBlocks(const std::vector<ImportedRun>& runs, ImageUpdate& update,
                          UpdateMode mode);

}  // namespace cleat
