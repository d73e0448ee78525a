#include "store/checkpoint/cached_run.h"

#include <algorithm>

namespace cleat {

std::optional<CachedRun> CachedRun::Find(const ExtentMap& overlay, ByteRange range) {
  const Extents extents = overlay.FindAll(range);
  CachedRun run;
  run.range_ = {range.offset, 0};
  for (const Extent& extent : extents) {
    const LogEntry* entry = extent.record->entry.get();
    if (entry == nullptr || entry->IsDamaged() || entry->GetCachedPayload().empty()) {
      return std::nullopt;
    }
    run.range_.length += extent.range.length;
    run.is_aligned_ &= extent.GetPayloadRange() == WidenToBlocks(extent.GetPayloadRange());
  }
  if (run.range_ != range) return std::nullopt;
  run.parts_.reserve(extents.size());
  for (const Extent& extent : extents) {
    const LogEntry& entry = *extent.record->entry;
    const ByteRange used = extent.GetPayloadRange();
    const ByteRange blocks = WidenToBlocks(used).Intersect({0, entry.GetPayloadBytes()});
    const bool has_hashes = run.is_aligned_ && !entry.GetImageChecksums().empty();
    const BlockCrcs& checksums = has_hashes ? entry.GetImageChecksums() : entry.GetBlockCrcs();
    run.parts_.push_back({entry.GetCachedPayload().Slice(blocks.offset, blocks.length),
                          {used.offset - blocks.offset, used.length},
                          BlockCrcs(checksums.begin() + blocks.offset / kBlockBytes,
                                    checksums.begin() + WidenToBlocks(used).end() / kBlockBytes),
                          has_hashes});
    if (!has_hashes) run.unhashed_bytes_ += used.length;
  }
  return run;
}

std::optional<ChecksummedBlocks> CachedRun::AssembleBlocks() const {
  return is_aligned_ ? ReuseBlocks() : CopyBlocks();
}

ChecksummedBlocks CachedRun::ReuseBlocks() const {
  ChecksummedBlocks result;
  for (const Part& part : parts_) {
    result.buffers.push_back(part.blocks);
    for (size_t index = 0; index < part.checksums.size(); ++index) {
      const uint64_t offset = range_.offset + result.checksums.size() * kBlockBytes;
      const std::string_view block = part.blocks.view().substr(index * kBlockBytes, kBlockBytes);
      result.checksums.push_back(
          part.has_hashes ? BlockChecksum{part.checksums[index], /*has_hash=*/true}
                          : BlockChecksum::Compute(block, part.checksums[index], offset));
    }
  }
  return result;
}

std::optional<ChecksummedBlocks> CachedRun::CopyBlocks() const {
  const Buffer bytes = Buffer::AllocateAligned(range_.length);
  char* output = bytes.data();
  for (const Part& part : parts_) {
    const std::string_view blocks = part.blocks.view();
    output += blocks.copy(output, part.range.length, part.range.offset);
    for (size_t index = 0; index < part.checksums.size(); ++index) {
      if (ComputeCrc32c(blocks.substr(index * kBlockBytes, kBlockBytes)) != part.checksums[index]) {
        return std::nullopt;
      }
    }
  }
  ChecksummedBlocks result{{bytes}};
  for (uint64_t offset = 0; offset < range_.length; offset += kBlockBytes) {
    const std::string_view block = bytes.view().substr(offset, kBlockBytes);
    result.checksums.push_back(
        BlockChecksum::Compute(block, ComputeCrc32c(block), range_.offset + offset));
  }
  return result;
}

}  // namespace cleat
