#include "replication/request_table.h"

#include "base/test_hooks.h"

namespace cleat {
namespace {

// Precedes the encoded SnapshotTable, if there is one. No request has this ID.
constexpr RequestId kSnapshotSeparator = 0;

}  // namespace

bool RequestTable::Contains(RequestId request_id) const {
  const bool complete = request_id < completed_below_ && !CLEAT_MUTATION("no_completed_below");
  return complete || applied_.contains(request_id);
}

void RequestTable::Apply(const RecordHeader& header) {
  if (header.snapshot_id != 0) snapshots_.Apply(header);
  if (header.type == RecordType::kNoop || header.IsMarker() ||
      header.writer_epoch < writer_epoch_) {
    return;
  }
  if (header.writer_epoch > writer_epoch_) {
    writer_epoch_ = header.writer_epoch;
    completed_below_ = 0;
    applied_.clear();
  }
  if (header.type == RecordType::kFence) return;
  if (header.completed_below > completed_below_) {
    completed_below_ = header.completed_below;
    applied_.erase(applied_.begin(), applied_.lower_bound(completed_below_));
  }
  if (header.request_id >= completed_below_ && header.request_id != kSnapshotSeparator) {
    applied_.insert(header.request_id);
  }
}

std::string RequestTable::Encode() const {
  std::string bytes;
  bytes += ViewBytes(writer_epoch_);
  bytes += ViewBytes(completed_below_);
  for (const RequestId id : applied_) bytes += ViewBytes(id);
  if (GetSnapshotId() != 0) {
    bytes += ViewBytes(kSnapshotSeparator);
    bytes += snapshots_.Encode();
  }
  return bytes;
}

std::optional<RequestTable> RequestTable::Decode(std::string_view bytes) {
  const auto writer_epoch = ConsumeStruct<WriterEpoch>(bytes);
  const auto completed_below = ConsumeStruct<RequestId>(bytes);
  if (!writer_epoch || !completed_below) return std::nullopt;
  RequestTable table(*writer_epoch);
  table.completed_below_ = *completed_below;
  while (const auto id = ConsumeStruct<RequestId>(bytes)) {
    if (*id == kSnapshotSeparator) {
      std::optional<SnapshotTable> snapshots = SnapshotTable::Decode(bytes);
      if (!snapshots || snapshots->GetLatestId() == 0) return std::nullopt;
      table.snapshots_ = *std::move(snapshots);
      return table;
    }
    table.applied_.insert(*id);
  }
  if (!bytes.empty()) return std::nullopt;
  return table;
}

}  // namespace cleat
