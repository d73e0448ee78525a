#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/task.h"
#include "replication/record.h"
#include "store/replica/replica_parts.h"

namespace cleat {

class OverflowFile;
class RecordLog;
class RecordSpiller;

// Adds records to a RecordLog through overflow files: those that wait for a start (R3), and those
// that a small log has no room for (C7).
class OverflowLog {
 public:
  OverflowLog(const ReplicaParts& parts, RecordLog& record_log, RecordSpiller& spiller);
  OverflowLog(const OverflowLog&) = delete;

  // As RecordLog::Append, for records that wait for a Start, and without using log space. They stay
  // staged until that Start, whatever their epoch. No payload is lost. Fails with kNoSpace if the
  // disk is full.
  Task<Status> StageOutsideLog(std::vector<Record> records);
  // Whether overflow files may extend the log, which is small, by the record after the prefix.
  bool CanAppendOutsideLog(const Record& record) const;
  // Whether that is faster for a payload than the log, which a slow disk must reclaim first.
  bool ShouldBypassLog(uint64_t payload_bytes) const;
  // As RecordLog::Append, for those of `records` that extend the gap-free prefix, and without using
  // log space. They ascend, and belong to the started epoch. The first satisfies
  // CanAppendOutsideLog.
  Task<Status> AppendOutsideLog(std::vector<Record> records);

 private:
  Task<Status> StageInOverflowFile(std::vector<Record> records);
  bool CanExtendLog() const;
  Task<Status> AppendToOverflowFile(std::vector<Record> records);
  void AddOverflowRecords(const std::shared_ptr<OverflowFile>& file);

  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  RecordLog& record_log_;
  RecordSpiller& spiller_;
};

}  // namespace cleat
