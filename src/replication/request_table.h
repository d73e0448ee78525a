#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/pooled_containers.h"
#include "replication/record.h"
#include "replication/snapshot_table.h"

namespace cleat {

// A chunk's writer epoch, which requests of that writer it has applied (W5), and its snapshots.
// The result of applying a set of records does not depend on their order.
class RequestTable {
 public:
  explicit RequestTable(WriterEpoch writer_epoch = 0) : writer_epoch_(writer_epoch) {}

  WriterEpoch GetWriterEpoch() const { return writer_epoch_; }
  // Whether this request of the current writer was applied or is complete.
  bool Contains(RequestId request_id) const;
  // The number of IDs held individually. A conforming client keeps it within kMaxRequestSpan.
  size_t GetEntryCount() const { return applied_.size(); }
  // The number of those IDs that are at or above `first_id`.
  size_t CountEntriesFrom(RequestId first_id) const {
    return static_cast<size_t>(std::distance(applied_.lower_bound(first_id), applied_.end()));
  }

  const SnapshotTable& GetSnapshots() const { return snapshots_; }
  SnapshotId GetSnapshotId() const { return snapshots_.GetLatestId(); }
  bool HasLiveSnapshot(SnapshotId first_id, SnapshotId last_id) const {
    return snapshots_.HasLiveSnapshot(first_id, last_id);
  }

  void Apply(const RecordHeader& header);

  std::string Encode() const;
  static std::optional<RequestTable> Decode(std::string_view bytes);

  bool operator==(const RequestTable&) const = default;

 private:
  WriterEpoch writer_epoch_;
  RequestId completed_below_ = 0;
  PooledSet<RequestId> applied_;  // Only IDs at or above `completed_below_`.
  SnapshotTable snapshots_;
};

}  // namespace cleat
