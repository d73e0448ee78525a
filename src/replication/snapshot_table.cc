#include "replication/snapshot_table.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace cleat {
namespace {

// The ID follows. Part of the wire format.
constexpr std::string_view kStaleSnapshotPrefix =
    "the writer must support snapshots, and use snapshot ID ";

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

std::vector<RecordHeader> SnapshotTable::ListMissingMarkers(ChunkId chunk,
                                                            const SnapshotTable& target) const {
  const SnapshotId id = std::max(latest_id_, target.latest_id_);
  std::vector<RecordHeader> markers;
  for (const ByteRange& deleted : target.deleted_ids_.GetRanges()) {
    if (deleted_ids_.Contains(deleted)) continue;
    markers.push_back(MakeSnapshotMarker(chunk, id, {deleted.offset, deleted.end() - 1}));
  }
  if (markers.empty() && id > latest_id_) markers.push_back(MakeSnapshotMarker(chunk, id));
  return markers;
}

void SnapshotTable::Merge(const SnapshotTable& other) {
  for (const RecordHeader& marker : ListMissingMarkers({}, other)) Apply(marker);
}

void SnapshotTable::Apply(const RecordHeader& header) {
  latest_id_ = std::max(latest_id_, header.snapshot_id);
  deleted_ids_.Insert(ToHalfOpenRange(header.GetDeletedSnapshots()));
}

std::string SnapshotTable::Encode() const {
  std::string bytes(ViewBytes(latest_id_));
  for (const ByteRange& deleted : deleted_ids_.GetRanges()) {
    bytes += ViewBytes(SnapshotIdRange{deleted.offset, deleted.end() - 1});
  }
  return bytes;
}

std::optional<SnapshotTable> SnapshotTable::Decode(std::string_view bytes) {
  SnapshotTable table;
  table.latest_id_ = ConsumeStruct<SnapshotId>(bytes).value_or(UINT64_MAX);
  if (table.latest_id_ > kMaxSnapshotId) return std::nullopt;
  SnapshotId previous_id = 0;
  while (const auto ids = ConsumeStruct<SnapshotIdRange>(bytes)) {
    if (ids->first <= previous_id || ids->first > ids->last || ids->last > table.latest_id_) {
      return std::nullopt;
    }
    table.deleted_ids_.Insert(ToHalfOpenRange(*ids));
    previous_id = ids->last;
  }
  if (!bytes.empty()) return std::nullopt;
  return table;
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
