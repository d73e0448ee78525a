#include "cli/inspect/salvage.h"

#include <fcntl.h>
#include <unistd.h>

#include <functional>

#include "io/unique_fd.h"
#include "store/image/image_salvage.h"
#include "store/store.h"
#include "store/transfer/block_encoding.h"

namespace cleat {
namespace {

constexpr uint64_t kSalvageStepBytes = 8 * kMiB;

class SalvageFile final : public SalvageOutput {
 public:
  SalvageFile(std::filesystem::path path, std::vector<ByteRange> ranges, RangeSet& damage)
      : path_(std::move(path)), ranges_(std::move(ranges)), damage_(damage) {}

  Status CreateFile() {
    descriptor_ = UniqueFd(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    return CheckResult(descriptor_.get() >= 0 && ftruncate(descriptor_.get(), kChunkBytes) == 0);
  }

  Status WriteRange(ByteRange range, std::string_view data) const override {
    for (const ByteRange selected : ranges_) {
      if (!selected.Overlaps(range)) continue;
      const ByteRange part = selected.Intersect(range);
      const auto offset = static_cast<off_t>(part.offset);
      const auto length = static_cast<off_t>(part.length);
      constexpr int kPunchHole = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
      CLEAT_RETURN_IF_ERROR(
          CheckResult(data.empty() ? fallocate(descriptor_.get(), kPunchHole, offset, length) == 0
                                   : pwrite(descriptor_.get(), &data[part.offset - range.offset],
                                            part.length, offset) == length));
    }
    return {};
  }

  Status WriteDamage(ByteRange range) const override {
    for (const ByteRange selected : ranges_) {
      if (selected.Overlaps(range)) damage_.Insert(selected.Intersect(range));
    }
    return WriteRange(range, {});
  }

  Status ResetRange(ByteRange range) const override {
    damage_.Erase(range);
    return WriteRange(range, {});
  }

  Status WriteFragments(const BlockFragments& fragments) const override {
    CLEAT_RETURN_IF_ERROR(WriteRange({fragments.offset, kBlockBytes}, fragments.ViewBlock()));
    for (const ByteRange range : fragments.ListMissingRanges()) {
      CLEAT_RETURN_IF_ERROR(WriteDamage(range));
    }
    return {};
  }

 private:
  Status CheckResult(bool has_succeeded) const {
    if (has_succeeded) return {};
    return Status::FromErrno(errno, fmt::format("cannot write {}", path_.string()));
  }

  std::filesystem::path path_;
  std::vector<ByteRange> ranges_;
  RangeSet& damage_;
  UniqueFd descriptor_;
};

bool ReadImageBlock(const UniqueFd& image, uint64_t offset, std::string& block) {
  block.resize(kBlockBytes);
  return std::cmp_equal(pread(image.get(), block.data(), kBlockBytes, static_cast<off_t>(offset)),
                        kBlockBytes);
}

Result<SalvagedLayer> CopyLayer(const ImageFiles& images, uint64_t layer_number,
                                const RangeSet& lower_spans, const SalvageFile& file) {
  const std::filesystem::path& path = images.paths.at(layer_number);
  // If the file does not open, every page is damaged, and later layers are still exported.
  const UniqueFd image(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return SalvageImageBlocks(std::bind_front(ReadImageBlock, std::cref(image)), images.image_id,
                            lower_spans, file);
}

// Y8. Only the lost log names the files of a clone's lower layers.
bool MayBeClone(const ImageFiles& images, Seq highest_seq) {
  return images.paths.begin()->first != 0 &&
         (highest_seq >= kCloneSeqAlignment || highest_seq == 0);
}

bool OverlapsAny(ByteRange range, const RangeSet& set) {
  const auto next = std::ranges::upper_bound(set.GetRanges(), range.offset, {}, &ByteRange::end);
  return next != set.GetRanges().end() && next->Overlaps(range);
}

Status WriteDamageOutside(const RangeSet& spans, const SalvageFile& file) {
  RangeSet unknown;
  unknown.Insert({0, kChunkBytes});
  for (const ByteRange span : spans.GetRanges()) unknown.Erase(span);
  for (const ByteRange range : unknown.GetRanges()) CLEAT_RETURN_IF_ERROR(file.WriteDamage(range));
  return {};
}

}  // namespace

Result<std::vector<uint64_t>> SalvageImage(const ImageFiles& images,
                                           const std::vector<ByteRange>& ranges,
                                           const std::filesystem::path& path, RangeSet& damage) {
  SalvageFile file(path, ranges, damage);
  CLEAT_RETURN_IF_ERROR(file.CreateFile());
  RangeSet spans;
  Seq highest_seq = 0;
  std::map<uint64_t, RangeSet> visible_blocks;  // Of the layers that nothing hides so far.
  std::vector<uint64_t> hidden_numbers;
  for (const auto& [number, image_path] : images.paths) {
    CLEAT_ASSIGN_OR_RETURN(SalvagedLayer layer, CopyLayer(images, number, spans, file));
    for (const ByteRange span : layer.spans.GetRanges()) spans.Insert(span);
    highest_seq = std::max(highest_seq, layer.highest_seq);
    std::erase_if(visible_blocks, [&](const auto& lower) {
      const bool is_hidden = std::ranges::any_of(lower.second.GetRanges(), [&](ByteRange range) {
        return OverlapsAny(range, layer.replaced);
      });
      if (is_hidden) hidden_numbers.push_back(lower.first);
      return is_hidden;
    });
    visible_blocks[number] = std::move(layer.allocated);
  }
  if (MayBeClone(images, highest_seq)) CLEAT_RETURN_IF_ERROR(WriteDamageOutside(spans, file));
  return hidden_numbers;
}

Status SalvageLayer(const ImageFiles& images, uint64_t layer_number,
                    const std::vector<ByteRange>& ranges, const std::filesystem::path& path,
                    RangeSet& damage) {
  SalvageFile file(path, ranges, damage);
  CLEAT_RETURN_IF_ERROR(file.CreateFile());
  CLEAT_ASSIGN_OR_RETURN(const SalvagedLayer layer, CopyLayer(images, layer_number, {}, file));
  if (layer_number == images.paths.begin()->first && !MayBeClone(images, layer.highest_seq))
    return {};
  return WriteDamageOutside(layer.spans, file);
}

Task<BlockFragments> SalvageFragments(Runtime& runtime, StoredReplica& replica, uint64_t offset) {
  const Result<ImageBlocks> blocks = co_await replica.GetBlockTransfer().ReadImage(
      {offset, kBlockBytes}, std::nullopt, kSalvageStepBytes, DamagePolicy::kMark);
  if (!blocks.ok()) co_return BlockFragments{offset};
  DiskScheduler scheduler(runtime);
  const auto runs = co_await DecodeBlocks(scheduler, *blocks);
  if (!runs.ok() || runs->empty() || !runs->front().fragments) co_return BlockFragments{offset};
  co_return *runs->front().fragments;
}

Task<Status> SalvageReplica(Runtime& runtime, StoredReplica& replica, std::vector<ByteRange> ranges,
                            std::filesystem::path path, RangeSet& damage) {
  SalvageFile file(std::move(path), std::move(ranges), damage);
  CLEAT_CO_RETURN_IF_ERROR(file.CreateFile());
  DiskScheduler scheduler(runtime);
  // After a failed step, it reads single blocks until it has passed the damaged one.
  for (uint64_t offset = 0, max_length = kChunkBytes; offset < kChunkBytes;) {
    const ByteRange range{offset, std::min(max_length, kChunkBytes - offset)};
    const Result<ImageBlocks> blocks =
        co_await replica.GetBlockTransfer().ReadImage(range, std::nullopt, kSalvageStepBytes);
    if (blocks.status().code() == StatusCode::kCorruptData) {
      max_length = range.length > kBlockBytes ? kBlockBytes : kChunkBytes;
      if (range.length > kBlockBytes) continue;
      const BlockFragments fragments = co_await SalvageFragments(runtime, replica, offset);
      CLEAT_CO_RETURN_IF_ERROR(file.WriteFragments(fragments));
      offset = range.end();
      continue;
    }
    CLEAT_CO_RETURN_IF_ERROR(blocks);
    CLEAT_CO_ASSIGN_OR_RETURN(const auto runs, co_await DecodeBlocks(scheduler, *blocks));
    for (const ImportedRun& run : runs)
      CLEAT_CO_RETURN_IF_ERROR(file.WriteRange(run.range, run.data.view()));
    offset = blocks->range.end();
  }
  for (const LogRun& run : replica.GetRecordLog().ListRecords()) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      const ByteRange range =
          replica.GetRecordLog().FindHeader(run.epoch, seq).value_or(RecordHeader()).range;
      if (range.empty()) continue;
      const Result<Record> record = co_await replica.GetRecordLog().ReadRecord(run.epoch, seq);
      CLEAT_CO_RETURN_IF_ERROR(record.ok() ? file.WriteRange(range, record->payload.view())
                                           : file.WriteDamage(range));
    }
  }
  co_return Status();
}

}  // namespace cleat
