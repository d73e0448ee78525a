#include "store/overflow_log.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/record_log.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/overflow_creation.h"
#include "store/replica/record_index.h"
#include "store/replica/record_spiller.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_owner.h"

namespace cleat {
namespace {

// Bounds the overflow files that extend a log which is too small for the largest request.
constexpr uint64_t kMaxExtensionCharge = 8 * kMaxRequestBytes;

}  // namespace

OverflowLog::OverflowLog(const ReplicaParts& parts, RecordLog& record_log, RecordSpiller& spiller)
    : context_(parts.context),
      owner_(parts.owner),
      metadata_(parts.metadata),
      records_(parts.records),
      record_log_(record_log),
      spiller_(spiller) {}

Task<Status> OverflowLog::StageOutsideLog(std::vector<Record> records) {
  return owner_.Detach(StageInOverflowFile(std::move(records)));
}

Task<Status> OverflowLog::StageInOverflowFile(std::vector<Record> records) {
  const OperationBarrier::Token token = metadata_.BeginLogWrite();
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await CreateOverflowFile(context_, metadata_, std::move(records)));
  AddOverflowRecords(file);
  co_return metadata_.CheckUsable();
}

void OverflowLog::AddOverflowRecords(const std::shared_ptr<OverflowFile>& file) {
  for (LoggedRecord& record : ListOverflowRecords(file)) {
    const RecordHeader& header = record.header;
    if (metadata_.IsDeleted() || header.seq <= metadata_.GetDurable().GetBaseSeq() ||
        records_.Find(header.epoch, header.seq)) {
      record.Release(context_.log);
    } else {
      records_.Add(std::make_shared<LoggedRecord>(std::move(record)));
    }
  }
}

bool OverflowLog::CanAppendOutsideLog(const Record& record) const {
  return record.header.seq == records_.GetContiguousSeq() + 1 && !record.is_payload_lost &&
         CanExtendLog();
}

bool OverflowLog::ShouldBypassLog(uint64_t payload_bytes) const {
  const Log& log = context_.log;
  return (payload_bytes > log.GetLimits().max_payload_bytes / 2 ||
          log.NeedsReclaimFor(payload_bytes)) &&
         log.GetWriteLatency() >= kPromptReplyTime && CanExtendLog();
}

bool OverflowLog::CanExtendLog() const {
  if (context_.log.GetLimits().max_payload_bytes == kMaxRequestBytes ||
      context_.totals.overflow_charge >= kMaxExtensionCharge || context_.scheduler.IsStalled()) {
    return false;
  }
  const Result<DiskSpace> space = context_.images.disk.GetSpace();
  return space.ok() && space->available_bytes >= 2 * kMaxExtensionCharge;
}

Task<Status> OverflowLog::AppendOutsideLog(std::vector<Record> records) {
  return owner_.Detach(AppendToOverflowFile(std::move(records)));
}

Task<Status> OverflowLog::AppendToOverflowFile(std::vector<Record> records) {
  ReplicaMetadata& next = metadata_.GetNext();
  // A seal, and so any start, waits for it.
  const OperationBarrier::Token token = metadata_.BeginLogWrite();
  const Epoch epoch = metadata_.GetDurable().started_epoch;
  Seq last_seq = records_.GetContiguousSeq();
  uint64_t file_bytes = 0;
  std::vector<Record> selected;
  for (Record& record : records) {
    CLEAT_CHECK(record.header.epoch == epoch && epoch == next.sealed_epoch);
    while (record_log_.FindRecord(epoch, last_seq + 1) == RecordPresence::kDurable) ++last_seq;
    if (record.header.seq != last_seq + 1 || record.is_payload_lost) continue;
    ++last_seq;
    file_bytes += record.header.GetEncodedBytes() + record.payload.size();
    selected.push_back(std::move(record));
    if (file_bytes >= kMaxRequestBytes / 2) break;
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await CreateOverflowFile(context_, metadata_, std::move(selected)));
  // Recovery takes the records for live, and notices their loss, only once a metadata entry covers
  // them.
  if (last_seq > next.checkpoint.seq) next.overflow_seq = std::max(next.overflow_seq, last_seq);
  spiller_.RecordLogExtension();
  std::ignore = co_await metadata_.SaveNext(/*is_requested=*/true);
  // A record that has reached the log meanwhile needs its copy in the file until it is durable.
  const auto is_pending = [&](const OverflowFile::Entry& entry) {
    return record_log_.FindRecord(epoch, entry.header.seq) == RecordPresence::kPending;
  };
  while (metadata_.CheckUsable().ok() && std::ranges::any_of(file->GetEntries(), is_pending)) {
    co_await Sleep(context_.images.clock, kRequestTickInterval);
  }
  CLEAT_CO_RETURN_IF_ERROR(context_.log.GetFailure());
  CLEAT_COVER("store_appended_outside_log");
  AddOverflowRecords(file);
  records_.AdvancePrefix();
  owner_.RefreshState();
  co_return metadata_.CheckUsable();
}

}  // namespace cleat
