#include "store/transfer/damaged_run_restorer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/record_index.h"
#include "store/replica/replica_image.h"

namespace cleat {
namespace {

void RestoreRun(ImportedRun& run, Buffer block) {
  run.data = run.fragments ? run.fragments->MergeWith(block.view()) : std::move(block);
  run.is_damaged = false;
  // The checksum of zeros is also that of a hole whose table entry is damaged.
  if (!run.fragments && IsAllZeros(run.data.view())) run = {{run.range, run.seq}};
}

// `base` is what the source had before its fragments were damaged. The run stays damaged.
void RestoreFragments(ImportedRun& run, const BlockFragments& base) {
  auto merged = std::make_shared<BlockFragments>(base);
  merged->base = {};
  if (run.fragments) {
    merged->base = run.fragments->base;
    for (const ByteRange range : run.fragments->ListIntactRanges()) {
      merged->SetBytes(range.offset,
                       run.fragments->ViewBlock().substr(range.offset - base.offset, range.length));
    }
  }
  run.fragments = std::move(merged);
}

}  // namespace

DamagedRunRestorer::DamagedRunRestorer(const ReplicaParts& parts, const ReplicaState& state)
    : metadata_(parts.metadata),
      records_(parts.records),
      damage_(parts.damage),
      image_(parts.image),
      state_(state) {}

Task<> DamagedRunRestorer::RestoreLoggedBlocks(std::vector<ImportedRun>& runs, Seq valid_at) {
  // Before the start of the source's epoch, the records may be void.
  if (!state_.IsPartial() || state_.started_epoch != metadata_.GetNext().sealed_epoch ||
      state_.contiguous_seq < valid_at || std::ranges::none_of(runs, &ImportedRun::is_damaged)) {
    co_return;
  }
  const OperationBarrier::Token token = image_.BeginRead();
  ExtentMap records;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    const Seq seq = record->header.seq;
    if (seq > state_.floor.seq && seq <= valid_at) records.Insert({record->header.range, record});
  });
  const ChunkView view = image_.MakeView(records, {WorkClass::kRepair});
  for (const ImportedRun& run : std::exchange(runs, {})) {
    if (!run.is_damaged || records.FindAll(run.range).empty()) {
      runs.push_back(run);
      continue;
    }
    for (uint64_t offset = run.range.offset; offset < run.range.end(); offset += kBlockBytes) {
      ImportedRun& block = runs.emplace_back(run);
      block.range = {offset, kBlockBytes};
      RangeSet logged;
      for (const Extent& extent : records.FindAll(block.range)) logged.Insert(extent.range);
      if (!logged.Contains(block.range)) continue;
      const Result<VerifiedBytes> read = co_await view.Read(block.range);
      if (!read.ok() || !read->corrupt_ranges.empty()) continue;
      block = {{block.range, run.seq, /*has_data=*/true}, read->bytes};
    }
  }
}

Task<Status> DamagedRunRestorer::RestoreDamagedRuns(std::vector<ImportedRun>& runs,
                                                    std::optional<DamageScope> scope) {
  if (std::ranges::none_of(runs, &ImportedRun::is_damaged)) co_return Status();
  const OperationBarrier::Token token = image_.BeginRead();
  ExtentMap records;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    if (record->is_durable) records.Insert({record->header.range, record});
  });
  TaskWindow reads;
  for (ImportedRun& run : runs) {
    if (!run.expected_checksum && !run.fragments) continue;
    reads.Add(run.fragments ? CompleteFragments(run) : RestoreDamagedRun(run, records));
    co_await reads.WaitUntilBelow(kItemsPerSlice);
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await reads.Drain());
  if (!scope) {
    const std::vector<ImportedRun> candidates = std::exchange(runs, {});
    for (const ImportedRun& run : candidates) {
      bool is_useful = !run.is_damaged;
      if (run.is_damaged && run.fragments) is_useful = co_await ExtendsFragments(run, records);
      if (is_useful) runs.push_back(run);
    }
    co_return Status();
  }
  for (const ImportedRun& run : runs) {
    const bool is_outdated = run.expected_checksum && run.expected_checksum->is_verified != 0;
    if (!run.is_damaged || (is_outdated && scope != DamageScope::kNone)) continue;
    reads.Add(CheckHasNoIntactData(run, records, *scope));
    co_await reads.WaitUntilBelow(kItemsPerSlice);
  }
  co_return co_await reads.Drain();
}

Task<std::vector<ImportedRun>> DamagedRunRestorer::SelectMatchingBlocks(
    const std::vector<ImportedRun>& candidates) {
  const OperationBarrier::Token token = image_.BeginRead();
  std::shared_ptr<const CheckpointOverlay> overlay = image_.GetApplying();
  if (!overlay) overlay = std::make_shared<CheckpointOverlay>();
  const ChunkView view = image_.MakeView(overlay->extents, {WorkClass::kRepair});
  co_return co_await SelectMatchingBlocks(view, candidates);
}

Task<std::vector<ImportedRun>> DamagedRunRestorer::SelectMatchingBlocks(
    const ChunkView& view, const std::vector<ImportedRun>& candidates) {
  std::vector<ImportedRun> matches;
  for (const ImportedRun& run : candidates) {
    if (!run.has_data || run.is_damaged) continue;
    for (uint64_t offset = run.range.offset; offset < run.range.end(); offset += kBlockBytes) {
      const ByteRange block{offset, kBlockBytes};
      if (!damage_.GetRanges().Contains(block)) continue;
      const Result<VerifiedBytes> local = co_await view.Read(block);
      if (!local.ok() || local->corrupt_ranges.empty()) continue;
      const std::optional<ExpectedChecksum> expected = co_await view.FindExpectedChecksum(offset);
      const Buffer data = run.data.Slice(offset - run.range.offset, kBlockBytes);
      if (!expected || expected->is_verified == 0) continue;
      // With seq zero, the block keeps its own.
      if (expected->GetChecksum().Matches(data.view(), offset))
        matches.push_back({{block, /*seq=*/0, /*has_data=*/true}, data});
    }
  }
  co_return matches;
}

Task<Status> DamagedRunRestorer::CheckHasNoIntactData(const ImportedRun& imported,
                                                      const ExtentMap& records, DamageScope scope) {
  const ByteRange range = imported.range;
  const ChunkView view = image_.MakeView(records, {WorkClass::kRepair});
  CLEAT_CO_ASSIGN_OR_RETURN(const ChunkView::Scan scan,
                            co_await view.ScanRuns(range, std::nullopt, kMaxRequestBytes));
  for (const BlockRun& run : scan.runs) {
    if (!run.has_data && scope == DamageScope::kOutdatedOrHole) continue;
    const Result<VerifiedBytes> blocks = co_await view.Read(run.range);
    RangeSet damage;
    if (blocks.ok() && !blocks->has_read_error) {
      for (const ByteRange corrupt : blocks->corrupt_ranges) damage.Insert(corrupt);
    }
    if (imported.fragments && !damage.IsEmpty()) {
      for (const ByteRange intact : imported.fragments->ListIntactRanges()) damage.Insert(intact);
    }
    if (damage.Contains(run.range)) continue;
    CLEAT_COVER("store_refused_damage_over_data");
    const Status refusal(StatusCode::kAlreadyExists,
                         "the source of chunk {} has {} damaged bytes at offset {}, where this "
                         "replica or a missing one may have the last good copy",
                         metadata_.GetChunk(), range.length, range.offset);
    if (!std::exchange(has_refused_damage_, true)) spdlog::error("{}", refusal);
    co_return refusal;
  }
  co_return Status();
}

Task<bool> DamagedRunRestorer::ExtendsFragments(const ImportedRun& run, const ExtentMap& records) {
  const ChunkView view = image_.MakeView(records, {WorkClass::kRepair});
  const Result<BlockFragments> local = co_await view.ReadFragments(run.range.offset);
  const auto is_in_fragments = [&run](ByteRange range) { return run.fragments->Contains(range); };
  co_return local.ok() && local->intact_bits != run.fragments->intact_bits&& std::ranges::all_of(
                                                    local->ListIntactRanges(), is_in_fragments);
}

Task<Status> DamagedRunRestorer::CompleteFragments(ImportedRun& run) {
  const Seq base_seq = run.fragments->base.seq;
  const MergedSeqs seqs = co_await image_.GetBlocks().FindMergedSeqs(run.range.offset);
  const Seq merged_seq = seqs.block_seq;
  const Seq sector_seq = seqs.sector_seq;
  const Seq final_seq = std::max(image_.GetSeq(), std::min(records_.GetFinalSeq(), run.merged_seq));
  const bool has_base = base_seq <= std::max(final_seq, merged_seq);
  const Seq last_seq = has_base ? final_seq : base_seq;
  // A table sector has one merged seq, so a new one would void the proof of its other blocks.
  if (sector_seq > image_.GetSeq() && sector_seq >= base_seq) {
    run.merged_seq = std::min(run.merged_seq, sector_seq);
  }
  ExtentMap records;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    const RecordHeader& header = record->header;
    if (record->is_durable && header.seq > merged_seq && header.seq <= last_seq &&
        header.range.Overlaps(run.range)) {
      records.Insert({header.range, record});
    }
  });
  if (has_base) {
    const ChunkView view = image_.MakeView(records, {WorkClass::kRepair});
    const Result<VerifiedBytes> block = co_await view.Read(run.range);
    const auto is_in_fragments = [&run](ByteRange range) { return run.fragments->Contains(range); };
    if (block.ok() && std::ranges::all_of(block->corrupt_ranges, is_in_fragments)) {
      RestoreRun(run, block->bytes);
      co_return Status();
    }
  }
  if (!run.expected_checksum) co_return Status();
  co_return co_await RestoreDamagedRun(run, records);
}

// The checksum alone decides, so a record may be used even if a later epoch has voided it.
Task<Status> DamagedRunRestorer::RestoreDamagedRun(ImportedRun& run, const ExtentMap& records) {
  const BlockChecksum checksum = run.expected_checksum->GetChecksum();
  const bool is_verified = run.expected_checksum->is_verified != 0;
  if (Buffer zeros = AllocateZeros(kBlockBytes);
      is_verified && checksum.Matches(zeros.view(), run.range.offset)) {
    RestoreRun(run, std::move(zeros));
    co_return Status();
  }
  const ExtentMap no_records;
  Status failure;
  for (const ExtentMap* overlay : {&no_records, &records}) {
    const ChunkView view = image_.MakeView(*overlay, {WorkClass::kRepair});
    const Result<VerifiedBytes> block = co_await view.Read(run.range);
    if (!block.ok() || block->has_read_error) {
      failure = {StatusCode::kUnavailable, "the block at offset {} is unreadable",
                 run.range.offset};
    } else if (block->corrupt_ranges.empty() &&
               checksum.Matches(block->bytes.view(), run.range.offset)) {
      CLEAT_COVER("store_kept_good_copy_of_damaged_block");
      RestoreRun(run, block->bytes);
      co_return Status();
    }
  }
  if (!is_verified) {
    const Result<BlockFragments> local =
        co_await image_.GetBlocks().ReadFragments(run.range.offset);
    if (local.ok() && local->ComputeChecksum().value == checksum.value)
      RestoreFragments(run, *local);
    co_return Status();
  }
  co_return failure.ok() || damage_.AddScanError() ? Status() : failure;
}

}  // namespace cleat
