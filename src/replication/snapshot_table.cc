#include "replication/snapshot_table.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <bit>

namespace cleat {
namespace {

// The ID follows. Part of the wire format.
constexpr std::string_view kStaleSnapshotPrefix =
    "the writer must support snapshots, and use snapshot ID ";

// Precedes the encoded descriptions, if there are any.
constexpr SnapshotIdRange kDescriptionSeparator;

ByteRange ToHalfOpenRange(SnapshotIdRange ids) {
  return ids.IsEmpty() ? ByteRange() : ByteRange::FromBounds(ids.first, ids.last + 1);
}

}  // namespace

bool SnapshotTable::HasLiveSnapshot(SnapshotId first_id, SnapshotId last_id) const {
  const SnapshotIdRange ids{std::max<SnapshotId>(first_id, 1), std::min(last_id, latest_id_)};
  return ids.first <= ids.last && !deleted_ids_.Contains(ToHalfOpenRange(ids));
}

std::vector<SnapshotIdRange> SnapshotTable::ListLiveIds() const {
  std::vector<SnapshotIdRange> live_ids;
  SnapshotId first_id = 1;
  for (const ByteRange& deleted : deleted_ids_.GetRanges()) {
    if (first_id < deleted.offset) live_ids.push_back({first_id, deleted.offset - 1});
    first_id = deleted.end();
  }
  if (first_id <= latest_id_) live_ids.push_back({first_id, latest_id_});
  return live_ids;
}

void SnapshotTable::UpdateImportGuardId() {
  const auto guard = std::ranges::find_if(
      descriptions_, [](const auto& entry) { return entry.second.is_import_guard != 0; });
  import_guard_id_ = guard == descriptions_.end() ? 0 : guard->first;
}

std::vector<RecordHeader> SnapshotTable::ListMissingMarkers(ChunkId chunk,
                                                            const SnapshotTable& target) const {
  const SnapshotId id = std::max(latest_id_, target.latest_id_);
  std::vector<RecordHeader> markers;
  for (const ByteRange& deleted : target.deleted_ids_.GetRanges()) {
    if (deleted_ids_.Contains(deleted)) continue;
    markers.push_back(MakeSnapshotMarker(chunk, id, {deleted.offset, deleted.end() - 1}));
  }
  for (const auto& [described_id, description] : target.descriptions_) {
    if (descriptions_.contains(described_id) ||
        deleted_ids_.Contains(ToHalfOpenRange({described_id, described_id})))
      continue;
    markers.push_back(MakeDescriptionMarker(chunk, id, described_id, description));
  }
  if (markers.empty() && id > latest_id_) markers.push_back(MakeSnapshotMarker(chunk, id));
  return markers;
}

void SnapshotTable::Merge(const SnapshotTable& other) {
  for (const RecordHeader& marker : ListMissingMarkers({}, other)) Apply(marker);
}

void SnapshotTable::Apply(const RecordHeader& header) {
  latest_id_ = std::max(latest_id_, header.snapshot_id);
  if (!header.IsMarker()) return;
  if (const SnapshotIdRange ids = header.GetDeletedSnapshots(); !ids.IsEmpty()) {
    deleted_ids_.Insert(ToHalfOpenRange(ids));
    descriptions_.erase(descriptions_.lower_bound(ids.first), descriptions_.upper_bound(ids.last));
  }
  const SnapshotId described_id = header.completed_below;
  if (header.type == RecordType::kSnapshotDescription &&
      HasLiveSnapshot(described_id, described_id)) {
    descriptions_.emplace(described_id, std::bit_cast<SnapshotDescription>(header.request_id));
  }
  UpdateImportGuardId();
}

std::string SnapshotTable::Encode() const {
  std::string bytes(ViewBytes(latest_id_));
  for (const ByteRange& deleted : deleted_ids_.GetRanges()) {
    bytes += ViewBytes(SnapshotIdRange{deleted.offset, deleted.end() - 1});
  }
  if (!descriptions_.empty()) bytes += ViewBytes(kDescriptionSeparator);
  for (const auto& [id, description] : descriptions_) {
    bytes += ViewBytes(id);
    bytes += ViewBytes(std::bit_cast<uint64_t>(description));
  }
  return bytes;
}

std::optional<SnapshotTable> SnapshotTable::Decode(std::string_view bytes) {
  SnapshotTable table;
  table.latest_id_ = ConsumeStruct<SnapshotId>(bytes).value_or(UINT64_MAX);
  if (table.latest_id_ > kMaxSnapshotId) return std::nullopt;
  SnapshotId previous_id = 0;
  while (const auto ids = ConsumeStruct<SnapshotIdRange>(bytes)) {
    if (*ids == kDescriptionSeparator && !bytes.empty()) break;
    if (ids->first <= previous_id || ids->first > ids->last || ids->last > table.latest_id_) {
      return std::nullopt;
    }
    table.deleted_ids_.Insert(ToHalfOpenRange(*ids));
    previous_id = ids->last;
  }
  previous_id = 0;
  while (const auto id = ConsumeStruct<SnapshotId>(bytes)) {
    const auto description = ConsumeStruct<uint64_t>(bytes);
    if (!description || *id <= previous_id || !table.HasLiveSnapshot(*id, *id)) return std::nullopt;
    table.descriptions_.emplace(*id, std::bit_cast<SnapshotDescription>(*description));
    previous_id = *id;
  }
  if (!bytes.empty()) return std::nullopt;
  table.UpdateImportGuardId();
  return table;
}

Status MakeUnfinishedImportError() {
  return {StatusCode::kUnavailable, "an import into the volume has not finished"};
}

Status MakeStaleSnapshotError(SnapshotId chunk_id) {
  return {StatusCode::kUnsupportedVersion, "{}{}", kStaleSnapshotPrefix, chunk_id};
}

std::optional<SnapshotId> ParseStaleSnapshotError(const Status& status) {
  SnapshotId id = 0;
  if (status.code() != StatusCode::kUnsupportedVersion ||
      !status.message().starts_with(kStaleSnapshotPrefix) ||
      !absl::SimpleAtoi(std::string(status.message().substr(kStaleSnapshotPrefix.size())), &id)) {
    return std::nullopt;
  }
  return id;
}

}  // namespace cleat
