#include "store/transfer/block_digest.h"

#include "base/blocks.h"

namespace cleat {
namespace {

Task<Status> DigestRun(const ChunkView& view, ByteRange range, RangeDigest& digest,
                       RangeSet& damage) {
  CLEAT_CO_ASSIGN_OR_RETURN(const VerifiedBytes blocks, co_await view.Read(range));
  for (const ByteRange corrupt : blocks.corrupt_ranges) damage.Insert(WidenToBlocks(corrupt));
  digest.has_read_error |= blocks.has_read_error;
  for (size_t offset = 0; offset < range.length; offset += kBlockBytes) {
    const std::string_view block = blocks.bytes.view().substr(offset, kBlockBytes);
    if (IsAllZeros(block)) continue;
    digest.digest += HashBlock(block, range.offset + offset);
  }
  co_return Status();
}

}  // namespace

Task<Result<RangeDigest>> DigestBlocks(const ChunkView& view, ByteRange range,
                                       uint64_t max_read_bytes) {
  CLEAT_CO_ASSIGN_OR_RETURN(const ChunkView::Scan scan,
                            co_await view.ScanRuns(range, std::nullopt, max_read_bytes));
  RangeDigest digest{.range = scan.range};
  std::vector<ByteRange> ranges;
  for (const BlockRun& run : scan.runs) {
    if (run.has_data) ranges.push_back(run.range);
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await AddToDigest(view, ranges, digest));
  co_return digest;
}

Task<Status> AddToDigest(const ChunkView& view, const std::vector<ByteRange>& ranges,
                         RangeDigest& digest) {
  RangeSet damage;
  for (const ByteRange range : digest.corrupt_ranges) damage.Insert(range);
  TaskWindow reads;
  for (ByteRange rest : ranges) {
    while (!rest.empty()) {
      const ByteRange part = rest.Intersect({rest.offset, kMaxRunBytes});
      co_await view.AddRead(reads, part.length, DigestRun(view, part, digest, damage));
      rest = ByteRange::FromBounds(part.end(), rest.end());
    }
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await reads.Drain());
  digest.corrupt_ranges = damage.GetRanges();
  co_return Status();
}

}  // namespace cleat
