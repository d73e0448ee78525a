#include "store/transfer/block_encoding.h"

#include <algorithm>
#include <map>

#include "base/blocks.h"
#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

constexpr uint32_t kTransferFormatVersion = 1;
// Only for a transfer that has a damaged run, so that earlier releases accept all others.
constexpr uint32_t kDamageTransferVersion = 2;

// Checkpoints wait for an export, so it starts no further read after this long.
constexpr Duration kMaxCopyStepDuration = kTransferTimeout / 4;

enum class RunType : uint32_t {
  kHole = 0,
  kData = 1,
  kDamaged = 2,
  kDamagedWithChecksum = 3,  // One block. Its data is an ExpectedChecksum.
  kFragments = 4,            // One damaged block. Its data is a BlockFragments.
};

// ImageBlocks::encoded is this, a TransferRun for each run, and then the runs' data.
struct TransferHeader {
  uint32_t version = kTransferFormatVersion;
  uint32_t crc = 0;  // Covers ImageBlocks::range and the TransferRun array.
  uint64_t run_count = 0;
};

struct TransferRun {
  uint64_t GetDataBytes() const {
    if (type == RunType::kDamagedWithChecksum) return sizeof(ExpectedChecksum);
    if (type == RunType::kFragments) return sizeof(BlockFragments);
    return type == RunType::kData ? range.length : 0;
  }

  ByteRange range;
  Seq seq = 0;
  RunType type = RunType::kHole;
  uint32_t data_crc = 0;
};

uint32_t ComputeTransferCrc(const ImageBlocks& blocks, std::string_view run_bytes) {
  return ComputeCrc32c(run_bytes, ComputeCrc32c(ViewBytes(blocks.range)));
}

Task<Status> ExportRun(const ChunkView& view, TransferRun& run, char* output,
                       ExportedBlocks& exported) {
  CLEAT_CO_ASSIGN_OR_RETURN(const VerifiedBytes blocks, co_await view.Read(run.range));
  for (const ByteRange corrupt : blocks.corrupt_ranges) {
    exported.damage.Insert(WidenToBlocks(corrupt));
  }
  exported.partly_damaged_offsets.merge(ListPartlyDamagedBlocks(blocks));
  exported.has_read_error |= blocks.has_read_error;
  for (uint64_t offset = 0; offset < run.range.length; offset += kBlockBytes) {
    const ByteRange block{run.range.offset + offset, kBlockBytes};
    if (!IsAllZeros(blocks.bytes.view().substr(offset, kBlockBytes)) ||
        exported.damage.Contains(block)) {
      continue;
    }
    if (co_await view.IsHole(block.offset)) exported.holes.Insert(block);
  }
  run.data_crc = ComputeCrc32c(blocks.bytes.view());
  std::ranges::copy(blocks.bytes.view(), output);
  co_return Status();
}

// The scan lists all blocks of an unreadable table page as changed data. If the page was readable
// for their reads, the receiver would store its holes and its unchanged blocks too.
Status CheckUnscannedRuns(const std::vector<BlockRun>& runs, const ExportedBlocks& exported) {
  for (const BlockRun& run : runs) {
    if (run.has_unreadable_page && run.range.Overlaps(exported.blocks.range) &&
        !exported.damage.Contains(run.range)) {
      CLEAT_COVER("store_export_met_brief_table_error");
      return {StatusCode::kUnavailable, "the block table at offset {} was briefly unreadable",
              run.range.offset};
    }
  }
  return {};
}

// Allocates `blocks.encoded`, and returns the part of it that takes the data of `runs`.
Buffer AllocateTransfer(ImageBlocks& blocks, const std::vector<TransferRun>& runs) {
  const uint64_t data_offset = sizeof(TransferHeader) + runs.size() * sizeof(TransferRun);
  uint64_t data_bytes = 0;
  for (const TransferRun& run : runs) data_bytes += run.GetDataBytes();
  blocks.encoded = Buffer::Allocate(data_offset + data_bytes);
  return blocks.encoded.Slice(data_offset, data_bytes);
}

void EncodeRuns(ImageBlocks& blocks, const std::vector<TransferRun>& runs, uint32_t version) {
  const std::string_view run_bytes = ViewArrayBytes<TransferRun>(runs);
  const TransferHeader header{version, ComputeTransferCrc(blocks, run_bytes), runs.size()};
  std::ranges::copy(run_bytes, std::ranges::copy(ViewBytes(header), blocks.encoded.data()).out);
}

// Encodes `runs`, whose bytes are `data`, with the blocks of `exported.damage` and `exported.holes`
// as runs of their own.
Task<Status> SplitAndEncodeRuns(const ChunkView& view, ExportedBlocks& exported,
                                const std::vector<TransferRun>& runs, std::string_view data) {
  std::map<uint64_t, Task<std::optional<ExpectedChecksum>>> checksums;  // By offset.
  for (const ByteRange range : exported.damage.GetRanges()) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kBlockBytes) {
      checksums.emplace(offset, view.FindExpectedChecksum(offset));
    }
  }
  for (const auto& [offset, checksum] : checksums) co_await checksum.WaitUntilDone();
  std::vector<TransferRun> parts;
  std::string intact_data;
  for (const TransferRun& run : runs) {
    if (run.type == RunType::kHole) parts.push_back(run);
    for (uint64_t offset = 0; offset < run.GetDataBytes(); offset += kBlockBytes) {
      const ByteRange block{run.range.offset + offset, kBlockBytes};
      const auto damaged = checksums.find(block.offset);
      const RunType intact_type = exported.holes.Contains(block) ? RunType::kHole : RunType::kData;
      const RunType type = damaged == checksums.end() ? intact_type : RunType::kDamaged;
      if (exported.partly_damaged_offsets.contains(block.offset)) {
        const auto fragments = co_await view.ReadFragments(block.offset);
        if (fragments.ok()) {
          const std::string_view bytes = ViewBytes(*fragments);
          parts.push_back({block, run.seq, RunType::kFragments, ComputeCrc32c(bytes)});
          intact_data += bytes;
          continue;
        }
        if (fragments.status().code() != StatusCode::kIoError) co_return fragments.status();
        exported.has_read_error = true;
      }
      if (const auto checksum =
              type == RunType::kDamaged ? damaged->second.TakeResult() : std::nullopt) {
        parts.push_back(
            {block, run.seq, RunType::kDamagedWithChecksum, ComputeCrc32c(ViewBytes(*checksum))});
        intact_data += ViewBytes(*checksum);
        continue;
      }
      if (offset == 0 || parts.back().type != type)
        parts.push_back({{block.offset}, run.seq, type});
      parts.back().range.length += kBlockBytes;
      if (type != RunType::kData) continue;
      const std::string_view bytes = data.substr(offset, kBlockBytes);
      parts.back().data_crc = ComputeCrc32c(bytes, parts.back().data_crc);
      intact_data += bytes;
    }
    data.remove_prefix(run.GetDataBytes());
  }
  std::ranges::copy(intact_data, AllocateTransfer(exported.blocks, parts).data());
  EncodeRuns(exported.blocks, parts,
             exported.damage.IsEmpty() ? kTransferFormatVersion : kDamageTransferVersion);
  co_return Status();
}

bool IsValidRun(const TransferRun& run, uint64_t min_offset, const ImageBlocks& blocks) {
  return run.range.FitsWithin(kChunkBytes) && WidenToBlocks(run.range) == run.range &&
         !run.range.empty() && run.range.offset >= min_offset &&
         run.range.end() <= blocks.range.end() && run.type <= RunType::kFragments &&
         (run.type < RunType::kDamagedWithChecksum || run.range.length == kBlockBytes) &&
         (run.type == RunType::kHole || run.range.length <= kMaxRunBytes);
}

Status MakeMalformedError(const ImageBlocks& blocks) {
  return {StatusCode::kCorruptData, "the image blocks at offset {} are malformed",
          blocks.range.offset};
}

struct EncodedRun {
  TransferRun run;
  Buffer data;
};

// Validates everything but the checksums of the runs' data.
Result<std::vector<EncodedRun>> SplitRuns(const ImageBlocks& blocks) {
  std::string_view bytes = blocks.encoded.view();
  const auto header = ConsumeStruct<TransferHeader>(bytes);
  if (header && header->version != kTransferFormatVersion &&
      header->version != kDamageTransferVersion) {
    return Status(StatusCode::kUnsupportedVersion, "image block format {} is not supported",
                  header->version);
  }
  if (!header || header->run_count > bytes.size() / sizeof(TransferRun))
    return MakeMalformedError(blocks);
  std::string_view run_bytes = bytes.substr(0, header->run_count * sizeof(TransferRun));
  if (header->crc != ComputeTransferCrc(blocks, run_bytes) ||
      !blocks.range.FitsWithin(kChunkBytes)) {
    return MakeMalformedError(blocks);
  }
  std::vector<EncodedRun> runs;
  uint64_t data_offset = sizeof(TransferHeader) + run_bytes.size();
  while (const auto run = ConsumeStruct<TransferRun>(run_bytes)) {
    const uint64_t min_offset = runs.empty() ? blocks.range.offset : runs.back().run.range.end();
    const ByteRange data{data_offset, run->GetDataBytes()};
    if (!IsValidRun(*run, min_offset, blocks) || !data.FitsWithin(blocks.encoded.size())) {
      return MakeMalformedError(blocks);
    }
    runs.push_back({*run, blocks.encoded.Slice(data.offset, data.length)});
    data_offset = data.end();
  }
  if (data_offset != blocks.encoded.size()) return MakeMalformedError(blocks);
  return runs;
}

}  // namespace

Task<Result<ExportedBlocks>> ExportBlocks(const ChunkView& view, const CheckpointOverlay& overlay,
                                          ImageBlocks blocks, std::optional<Seq> changed_after,
                                          uint64_t max_read_bytes, DamagePolicy policy) {
  CLEAT_CO_ASSIGN_OR_RETURN(
      const ChunkView::Scan scan,
      co_await view.ScanRuns(blocks.range, changed_after, max_read_bytes, &overlay.written_spans));
  std::vector<TransferRun> runs;
  runs.reserve(scan.runs.size());
  for (const BlockRun& run : scan.runs) {
    if (run.has_data && policy == DamagePolicy::kOmitData) continue;
    runs.push_back({run.range, std::min(run.seq, blocks.valid_at),
                    run.has_data ? RunType::kData : RunType::kHole});
  }
  blocks.range = scan.range;
  ExportedBlocks exported{std::move(blocks)};
  const Buffer data = AllocateTransfer(exported.blocks, runs);
  char* output = data.data();
  TaskWindow reads;
  const Instant deadline = view.GetClock().Now() + kMaxCopyStepDuration;
  auto run = runs.begin();
  for (; run != runs.end(); ++run) {
    if (run->type == RunType::kHole || reads.HasFailed()) continue;
    // The repair of an unreadable table page needs its whole span.
    if (output != data.data() && scan.range.length > GetTableSpan(scan.range.offset).length &&
        view.GetClock().Now() > deadline)
      break;
    co_await view.AddRead(reads, run->range.length, ExportRun(view, *run, output, exported));
    output += run->range.length;
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await reads.Drain());
  if (run != runs.end()) {
    CLEAT_COVER("store_ended_slow_export");
    exported.blocks.range = ByteRange::FromBounds(scan.range.offset, run->range.offset);
    runs.erase(run, runs.end());
    std::copy(data.data(), output, AllocateTransfer(exported.blocks, runs).data());
  }
  if (policy != DamagePolicy::kOmitData)
    CLEAT_CO_RETURN_IF_ERROR(CheckUnscannedRuns(scan.runs, exported));
  if (exported.damage.IsEmpty() && exported.holes.IsEmpty()) {
    EncodeRuns(exported.blocks, runs, kTransferFormatVersion);
  } else if (exported.damage.IsEmpty() || policy == DamagePolicy::kMark) {
    CLEAT_CO_RETURN_IF_ERROR(co_await SplitAndEncodeRuns(view, exported, runs, data.view()));
  }
  co_return exported;
}

Task<Result<std::vector<ImportedRun>>> DecodeBlocks(DiskScheduler& scheduler,
                                                    const ImageBlocks& blocks) {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<EncodedRun> encoded_runs, SplitRuns(blocks));
  std::vector<ImportedRun> runs;
  uint64_t slice_bytes = 0;
  for (const auto& [run, data] : encoded_runs) {
    runs.push_back(
        {{run.range, run.seq, run.type != RunType::kHole}, data, run.type >= RunType::kDamaged});
    std::string_view run_data = data.view();
    if (ComputeCrc32c(run_data) != run.data_crc) co_return MakeMalformedError(blocks);
    if (run.type == RunType::kDamagedWithChecksum) {
      runs.back().expected_checksum = ConsumeStruct<ExpectedChecksum>(run_data);
    } else if (run.type == RunType::kFragments) {
      const auto fragments =
          std::make_shared<BlockFragments>(*ConsumeStruct<BlockFragments>(run_data));
      if (fragments->offset != run.range.offset) co_return MakeMalformedError(blocks);
      runs.back().expected_checksum = fragments->base.FindChecksum();
      runs.back().fragments = fragments;
      runs.back().merged_seq = blocks.checkpoint_seq;
    }
    slice_bytes += data.size();
    if (slice_bytes < kMaxRunBytes) continue;
    slice_bytes = 0;
    co_await scheduler.WaitForSlice(WorkClass::kRepair);
  }
  co_return runs;
}

Result<ImageBlocks> SelectBlocks(ImageBlocks blocks, const RangeSet& ranges) {
  CLEAT_ASSIGN_OR_RETURN(const std::vector<EncodedRun> runs, SplitRuns(blocks));
  std::vector<TransferRun> parts;
  std::string selected_data;
  uint32_t version = kTransferFormatVersion;
  for (const auto& [run, data] : runs) {
    if (ComputeCrc32c(data.view()) != run.data_crc) return MakeMalformedError(blocks);
    if (run.type == RunType::kFragments && ranges.Contains(run.range)) {
      version = kDamageTransferVersion;
      parts.push_back(run);
      selected_data += data.view();
    }
    if (run.type >= RunType::kDamaged) continue;
    for (const ByteRange range : ranges.GetRanges()) {
      if (!range.Overlaps(run.range)) continue;
      TransferRun& part = parts.emplace_back(range.Intersect(run.range), run.seq, run.type);
      if (run.type == RunType::kHole) continue;
      const auto bytes =
          data.view().substr(part.range.offset - run.range.offset, part.range.length);
      part.data_crc = ComputeCrc32c(bytes);
      selected_data += bytes;
    }
  }
  std::ranges::copy(selected_data, AllocateTransfer(blocks, parts).data());
  EncodeRuns(blocks, parts, version);
  return blocks;
}

std::vector<ByteRange> ListExportedRanges(std::string_view encoded) {
  const uint64_t run_count =
      ConsumeStruct<TransferHeader>(encoded).value_or(TransferHeader()).run_count;
  std::vector<ByteRange> ranges;
  while (ranges.size() < run_count) {
    const auto run = ConsumeStruct<TransferRun>(encoded);
    if (!run) break;
    ranges.push_back(run->range);
  }
  return ranges;
}

Task<Status> ImportBlocks(const std::vector<ImportedRun>& runs, ImageUpdate& update,
                          UpdateMode mode) {
  TaskWindow writes;
  for (const ImportedRun& run : runs) {
    if (writes.HasFailed()) break;
    co_await update.Schedule(writes, run.data.size(), [&] {
      if (!run.has_data) return update.DiscardBlocks(run.range, run.seq);
      if (run.fragments) {
        if (run.is_damaged) return update.WriteFragments(*run.fragments, run.seq);
        return update.WriteMergedBlock(run.range.offset, run.data, run.seq, run.merged_seq);
      }
      if (run.is_damaged) {
        BlockChecksum checksum;
        if (run.expected_checksum && run.expected_checksum->is_verified != 0) {
          checksum = run.expected_checksum->GetChecksum();
        }
        return update.MarkDamaged(run.range, checksum, run.seq);
      }
      return update.WriteBlocks(run.range.offset, {run.data}, run.seq, mode);
    });
  }
  co_return co_await writes.Drain();
}

}  // namespace cleat
