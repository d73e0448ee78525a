#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/tuning.h"
#include "replication/record.h"
#include "store/log/log.h"
#include "store/log/overflow_file.h"
#include "store/replica/descriptors.h"

namespace cleat {

struct PendingAppend;

// A record that is stored either in the log, as `entry`, or in `overflow_file`.
struct LoggedRecord {
  // A record in an overflow file is live only once a metadata entry covers it, so that recovery
  // notices if the file of a live record is lost.
  bool IsLive(const ReplicaMetadata& metadata) const {
    return (entry || header.seq <= std::max(metadata.started_last_seq, metadata.overflow_seq)) &&
           metadata.IsLive(header.epoch, header.seq);
  }
  bool IsDamaged() const { return entry && entry->IsDamaged(); }
  uint64_t GetCharge(const Log& log) const { return entry ? log.GetCharge(*entry) : 0; }
  uint64_t GetOverflowCharge() const {
    return entry ? 0 : std::max(header.GetPayloadBytes(), kMinOverflowRecordCharge);
  }
  // As Log::ReadPayload. The caller keeps the record alive.
  Task<Result<Buffer>> ReadPayload(Log& log, ByteRange range) const {
    if (entry) return log.ReadPayload(*entry, range);
    return overflow_file->Read({overflow_offset + range.offset, range.length});
  }
  void Release(Log& log) const { entry ? log.Release(*entry) : overflow_file->Release(); }

  RecordHeader header;
  std::shared_ptr<LogEntry> entry;
  bool is_durable = false;
  bool is_unstable = false;          // Counted in RecordIndex's `unstable_bytes`.
  bool has_failed_read = false;      // In the last ReadRecord.
  PendingAppend* pending = nullptr;  // Until its append completes.
  std::shared_ptr<OverflowFile> overflow_file;
  uint64_t overflow_offset = 0;  // The file offset of the payload.
};

// Takes the payload and the checksums out of `record`.
std::shared_ptr<LogEntry> MakeRecordEntry(uint64_t image_id, Record& record);

inline std::vector<LoggedRecord> ListOverflowRecords(const std::shared_ptr<OverflowFile>& file) {
  std::vector<LoggedRecord> records;
  for (const OverflowFile::Entry& entry : file->GetEntries()) {
    records.push_back({.header = entry.header,
                       .is_durable = true,
                       .overflow_file = file,
                       .overflow_offset = entry.payload_offset});
  }
  return records;
}

}  // namespace cleat
