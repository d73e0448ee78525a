#include "cli/bench/volume_model.h"

#include <algorithm>
#include <vector>

#include "base/product_limits.h"
#include "cli/bench/data_pattern.h"

namespace cleat::bench {

uint64_t VolumeModel::GetKey(Version version) const {
  return version == 0 ? kZeroKey : DeriveKey(seed_, version);
}

VolumeModel::Extents VolumeModel::GetIssuedExtents(ByteRange range) const {
  Extents extents;
  auto entry = std::prev(version_by_offset_.upper_bound(range.offset));
  while (entry != version_by_offset_.end() && entry->first < range.end()) {
    const auto [begin, version] = *entry++;
    const uint64_t end = entry == version_by_offset_.end() ? range.end() : entry->first;
    extents.push_back({ByteRange::FromBounds(begin, end).Intersect(range), version});
  }
  return extents;
}

VolumeModel::Version VolumeModel::BeginWrite(ByteRange range) {
  CLEAT_CHECK(!range.empty());
  const Version version = ++last_version_;
  RecentWrite& write = recent_writes_[version];
  write.replaced = GetIssuedExtents(range);

  version_by_offset_.emplace(range.end(), write.replaced.back().version);
  for (const Extent& extent : std::span(write.replaced).subspan(1)) {
    version_by_offset_.erase(extent.range.offset);
  }
  version_by_offset_[range.offset] = version;
  return version;
}

void VolumeModel::AcknowledgeWrite(Version version) {
  recent_writes_.at(version).visible_from = ++acknowledgment_count_;
  acknowledged_writes_.push_back(version);
  RetireWrites();
}

void VolumeModel::RetireWrites() {
  const ReadToken oldest =
      outstanding_reads_.empty() ? acknowledgment_count_ : *outstanding_reads_.begin();
  while (acknowledged_writes_.size() > acknowledgment_count_ - oldest) {
    recent_writes_.erase(acknowledged_writes_.front());
    acknowledged_writes_.pop_front();
  }
}

VolumeModel::ReadToken VolumeModel::BeginRead() {
  outstanding_reads_.insert(acknowledgment_count_);
  return acknowledgment_count_;
}

VolumeModel::Extents VolumeModel::GetCandidates(ReadToken token, ByteRange range) const {
  Extents candidates = GetIssuedExtents(range);
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Extent candidate = candidates[index];
    const auto write = recent_writes_.find(candidate.version);
    if (write == recent_writes_.end() || write->second.visible_from <= token) continue;
    // The write is concurrent with the read, so the data that it replaces is allowed too.
    for (const Extent& older : write->second.replaced) {
      const ByteRange overlap = older.range.Intersect(candidate.range);
      if (!overlap.empty()) candidates.push_back({overlap, older.version});
    }
  }
  return candidates;
}

Result<VolumeModel::Match> VolumeModel::MatchSegment(const Extents& candidates, uint64_t offset,
                                                     std::string_view data) const {
  Match match{.range = {offset, data.size()}};
  size_t longest_prefix = 0;
  Version oldest = UINT64_MAX;
  Version newest = 0;
  for (const Extent& candidate : candidates) {
    if (!candidate.range.Overlaps(match.range)) continue;
    oldest = std::min(oldest, candidate.version);
    newest = std::max(newest, candidate.version);
    const size_t prefix = FindPatternMismatch(GetKey(candidate.version), offset, data);
    longest_prefix = std::max(longest_prefix, prefix);
    if (prefix < data.size()) continue;
    match.lowest = std::min(match.lowest, candidate.version);
    match.highest = std::max(match.highest, candidate.version);
  }
  if (longest_prefix == data.size()) return match;
  return Status(StatusCode::kCorruptData,
                "the data at offset {} matches no allowed write (latest acknowledged: write {}, "
                "latest issued: write {})",
                offset + longest_prefix, oldest, newest);
}

Status VolumeModel::CheckAtomicity(const Extents& candidates, std::span<const Match> matches) {
  // A segment of a few bytes can equal several versions by chance, and then proves nothing.
  absl::flat_hash_map<std::pair<Version, uint64_t>, uint64_t> visible_offset_by_write_and_chunk;
  for (const Match& match : matches) {
    if (match.lowest != match.highest) continue;
    visible_offset_by_write_and_chunk[{match.lowest, match.range.offset / kChunkBytes}] =
        match.range.offset;
  }
  for (const Match& match : matches) {
    for (const Extent& candidate : candidates) {
      if (candidate.version <= match.highest || !candidate.range.Overlaps(match.range)) continue;
      const auto visible = visible_offset_by_write_and_chunk.find(
          {candidate.version, match.range.offset / kChunkBytes});
      if (visible == visible_offset_by_write_and_chunk.end()) continue;
      return Status(StatusCode::kCorruptData,
                    "write {} is torn: it is visible at offset {} but not at offset {}",
                    candidate.version, visible->second, match.range.offset);
    }
  }
  return {};
}

Status VolumeModel::FinishRead(ReadToken token, uint64_t offset, std::string_view data) {
  const ByteRange range{offset, data.size()};
  const Extents candidates = GetCandidates(token, range);
  outstanding_reads_.erase(outstanding_reads_.find(token));
  RetireWrites();

  // Between two adjacent boundaries, the data must come from a single write.
  absl::btree_set<uint64_t> boundaries{std::min(AlignUp(offset, kChunkBytes), range.end())};
  for (const Extent& candidate : candidates) boundaries.insert(candidate.range.end());
  boundaries.erase(offset);
  std::vector<Match> matches;
  uint64_t begin = offset;
  for (const uint64_t end : boundaries) {
    CLEAT_ASSIGN_OR_RETURN(
        const Match match,
        MatchSegment(candidates, begin, data.substr(begin - offset, end - begin)));
    matches.push_back(match);
    begin = end;
  }
  if (candidates.size() == 1) return {};
  return CheckAtomicity(candidates, matches);
}

}  // namespace cleat::bench
