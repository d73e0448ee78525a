#include "store/migration/log_migration.h"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <span>

#include "base/parse.h"
#include "base/test_hooks.h"
#include "store/image/image_id.h"
#include "store/log/log_limits.h"
#include "store/log/log_recovery.h"
#include "store/replica/descriptors.h"

namespace cleat {
namespace {

constexpr std::string_view kUncommittedLogName = "shard-0.log.new";

// An entry of the merged log, and the location of its payload in an old one.
struct MergedEntry {
  uint64_t GetEncodedBytes() const {
    return sizeof(EntryHeader) + descriptor.size() + payload_range.length;
  }

  std::string descriptor;
  LogFile* source = nullptr;
  uint64_t batch_position = 0;
  uint32_t batch_generation = 0;
  ByteRange payload_range;  // In the batch's data.
  bool is_payload_lost = false;
};

Task<Status> RemoveIfPresent(Disk& disk, std::string name) {
  const Status status = co_await disk.Remove(std::move(name));
  co_return status.code() == StatusCode::kNotFound ? Status() : status;
}

Task<Result<Buffer>> ReadOldPayload(const MergedEntry& entry) {
  const Buffer payload = AllocateZeros(entry.payload_range.length);
  if (payload.empty() || entry.is_payload_lost) co_return payload;
  const Status status = co_await entry.source->ReadBatchData(
      entry.batch_position, entry.batch_generation, entry.payload_range, payload.data());
  // Not kCorruptData: the next attempt's scan finds the damage, and confines it to one replica.
  if (!status.ok()) co_return Status(StatusCode::kIoError, "{}", status);
  co_return payload;
}

class LogMerger {
 public:
  explicit LogMerger(Disk& disk) : disk_(disk) {}

  // Call for each shard, in order.
  Task<Status> ReadShardLog(uint32_t shard_index) {
    CLEAT_CO_ASSIGN_OR_RETURN(LogFile opened, co_await LogFile::Open(disk_, shard_index));
    LogFile& file = old_logs_.emplace_back(std::move(opened));
    CLEAT_CO_ASSIGN_OR_RETURN(const auto batches,
                              co_await RecoverLog(file, /*keeps_version=*/true));
    if (file.GetSuperblock().generation >= kMaxMergeableGeneration) {
      co_return Status(StatusCode::kOutOfRange, "generation {} is above the limit of {}",
                       file.GetSuperblock().generation, kMaxMergeableGeneration);
    }
    co_return SelectEntries(file, batches);
  }

  // Even if none of the records can be checkpointed yet, the log admits them all.
  uint64_t ChooseLogBytes(uint64_t log_bytes) const {
    for (const LogFile& file : old_logs_) {
      log_bytes = std::max(log_bytes, file.GetSuperblock().log_bytes);
    }
    for (;; log_bytes += log_bytes / 8) {
      log_bytes = AlignDown(log_bytes, kBlockBytes);
      const LogLimits limits(log_bytes - kSuperblockBytes);
      uint64_t charge = 0;
      for (const MergedEntry& entry : entries_) charge += limits.GetCharge(entry.GetEncodedBytes());
      if (charge <= limits.gap_admission_limit_bytes) return log_bytes;
    }
  }

  // The file is durable on success.
  Task<Status> WriteMergedLog(uint64_t log_bytes) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        LogFile file,
        co_await LogFile::Create(disk_, std::string(kUncommittedLogName), 0, log_bytes));
    superblock_ = file.GetSuperblock();
    superblock_.merged_log_count = old_logs_.size();
    superblock_.allows_floors = 1;
    // Image IDs and the names of overflow files derive from it, and so stay unique.
    for (const LogFile& old_log : old_logs_) {
      superblock_.generation = std::max(superblock_.generation, old_log.GetSuperblock().generation);
    }
    // With the lowest version alone, a replica that a shard has lost would be created again (M2).
    // With the highest, one that a slower shard has not created yet would count as lost.
    entries_.push_back({EncodeDescriptor(
        AssignmentDescriptor{std::ranges::max(assignment_versions_), assignment_versions_})});
    const uint64_t max_entry_bytes = LogLimits(file.GetCapacity()).group_commit_bytes;
    for (std::span<const MergedEntry> rest = entries_; !rest.empty();) {
      size_t count = 1;
      for (uint64_t bytes = rest.front().GetEncodedBytes(); count < rest.size(); ++count) {
        bytes += rest[count].GetEncodedBytes();
        if (bytes > max_entry_bytes) break;
      }
      CLEAT_CO_RETURN_IF_ERROR(co_await WriteBatch(file, rest.first(count)));
      rest = rest.subspan(count);
    }
    const MergedEntry offsets = MakePositionOffsetsEntry();
    CLEAT_CO_RETURN_IF_ERROR(co_await WriteBatch(file, {&offsets, 1}));
    co_return co_await file.WriteSuperblock(superblock_);
  }

 private:
  // Keeps the last metadata entry of each replica, and its records above the checkpoint.
  Status SelectEntries(LogFile& file, const std::vector<RecoveredBatch>& batches) {
    absl::btree_map<uint64_t, ReplicaMetadata> replicas;  // By image ID.
    std::vector<std::pair<RecordDescriptor, MergedEntry>> records;
    uint64_t& assignment_version = assignment_versions_.emplace_back(0);
    for (const RecoveredBatch& batch : batches) {
      for (const RecoveredEntry& entry : batch.entries) {
        CLEAT_ASSIGN_OR_RETURN(Descriptor descriptor,
                               DecodeLogEntry(entry.descriptor, entry.payload_bytes));
        if (const auto* record = std::get_if<RecordDescriptor>(&descriptor)) {
          records.emplace_back(
              *record, MergedEntry{.source = &file,
                                   .batch_position = batch.position,
                                   .batch_generation = batch.generation,
                                   .payload_range = {entry.payload_offset, entry.payload_bytes},
                                   .is_payload_lost = entry.is_payload_damaged});
        } else if (auto* metadata = std::get_if<ReplicaMetadata>(&descriptor)) {
          ReplicaMetadata& latest = replicas[metadata->image_id];
          latest = std::move(*metadata);
        } else if (const auto* deletion = std::get_if<DeletionDescriptor>(&descriptor)) {
          replicas.erase(deletion->image_id);
        } else if (const auto* assignment = std::get_if<AssignmentDescriptor>(&descriptor)) {
          assignment_version = std::max(assignment_version, assignment->version);
        } else {
          return {StatusCode::kCorruptData, "the log is the result of another merge"};
        }
      }
    }
    for (auto& [image_id, metadata] : replicas) {
      metadata.image_id = MakeMergedImageId(file.GetSuperblock().shard_index, image_id);
      entries_.push_back({EncodeDescriptor(metadata)});
    }
    for (auto& [record, entry] : records) {
      const auto owner = replicas.find(record.image_id);
      if (owner == replicas.end() || record.header.seq <= owner->second.checkpoint.seq) continue;
      entry.descriptor =
          EncodeDescriptor(RecordDescriptor{owner->second.image_id, record.header}).view();
      entries_.push_back(std::move(entry));
    }
    return {};
  }

  // For the last batch. Each shard's position continues from exactly where its log ended, so the
  // merge cannot hide a rollback (M3).
  MergedEntry MakePositionOffsetsEntry() const {
    PositionOffsetsDescriptor descriptor{std::vector<uint64_t>(old_logs_.size())};
    const uint64_t end_position =
        superblock_.durable_position +
        GetBatchBytes(MergedEntry{EncodeDescriptor(descriptor)}.GetEncodedBytes());
    for (size_t index = 0; index < old_logs_.size(); ++index) {
      descriptor.offsets[index] = old_logs_[index].GetSuperblock().durable_position - end_position;
    }
    return {EncodeDescriptor(descriptor)};
  }

  Task<Status> WriteBatch(LogFile& file, std::span<const MergedEntry> entries) {
    std::vector<Task<Result<Buffer>>> reads;
    std::string directory;
    for (const MergedEntry& entry : entries) {
      reads.push_back(ReadOldPayload(entry));
      directory += ViewBytes(EntryHeader{static_cast<uint32_t>(entry.descriptor.size()),
                                         static_cast<uint32_t>(entry.payload_range.length),
                                         entry.is_payload_lost});
      directory += entry.descriptor;
    }
    for (const Task<Result<Buffer>>& read : reads) co_await read.WaitUntilDone();
    const BatchHeader header{superblock_.durable_position, static_cast<uint32_t>(directory.size()),
                             ComputeCrc32c(directory)};
    BatchEncoder::Parts parts = {Buffer::CopyFrom(ViewBytes(header)), Buffer::CopyFrom(directory)};
    for (Task<Result<Buffer>>& read : reads) {
      CLEAT_CO_ASSIGN_OR_RETURN(parts.emplace_back(), read.TakeResult());
    }
    BatchEncoder encoder(superblock_.generation, header.durable_position, std::move(parts));
    const Buffer blocks = encoder.EncodeBlocks(UINT64_MAX);
    superblock_.durable_position += blocks.size();
    CLEAT_CHECK(superblock_.durable_position <= file.GetCapacity());
    co_return co_await file.Write(header.durable_position, blocks);
  }

  Disk& disk_;
  std::deque<LogFile> old_logs_;
  std::vector<MergedEntry> entries_;
  std::vector<uint64_t> assignment_versions_;  // By shard index.
  Superblock superblock_;                      // Of the merged log. `durable_position` is its head.
};

Task<Status> ReplaceFirstLog(Disk& disk, uint32_t shard_count, uint64_t log_bytes) {
  spdlog::info("merging the logs of {} shards into one", shard_count);
  LogMerger merger(disk);
  for (uint32_t index = 0; index < shard_count; ++index) {
    const Status status = co_await merger.ReadShardLog(index);
    CLEAT_CO_RETURN_IF_ERROR(status.WithContext(GetLogFileName(index)));
  }
  const uint64_t merged_bytes = merger.ChooseLogBytes(log_bytes);
  const Status status = co_await merger.WriteMergedLog(merged_bytes);
  if (!status.ok()) std::ignore = co_await disk.Remove(std::string(kUncommittedLogName));
  if (status.code() == StatusCode::kNoSpace) {
    co_return Status(
        StatusCode::kNoSpace,
        "merging the logs of {} shards needs a new file of {}, or {} with the lowest "
        "log_size ({}); the directory is intact, and the earlier release can run on it",
        shard_count, FormatApproximateSize(merged_bytes),
        FormatApproximateSize(merger.ChooseLogBytes(0)), status);
  }
  CLEAT_CO_RETURN_IF_ERROR(status.WithContext(kUncommittedLogName));
  CLEAT_CO_RETURN_IF_ERROR(
      co_await disk.Rename(std::string(kUncommittedLogName), GetLogFileName(0)));
  CLEAT_COVER("store_merged_logs");
  spdlog::info("the merged log has {}", FormatApproximateSize(merged_bytes));
  co_return Status();
}

}  // namespace

Task<Status> MergeShardLogs(Disk& disk, uint32_t shard_count, uint64_t log_bytes) {
  if (shard_count == 1) co_return Status();
  const Result<LogFile> first_log = co_await LogFile::Open(disk, 0);
  CLEAT_CO_RETURN_IF_ERROR(first_log.status().WithContext(GetLogFileName(0)));
  if (first_log->GetSuperblock().merged_log_count == 0) {
    CLEAT_CO_RETURN_IF_ERROR(co_await ReplaceFirstLog(disk, shard_count, log_bytes));
  }
  // The rename, of this process or an earlier one, is durable before any removal.
  CLEAT_CO_RETURN_IF_ERROR(co_await disk.SyncDirectory());
  for (uint32_t index = 1; index < shard_count; ++index) {
    CLEAT_CO_RETURN_IF_ERROR(co_await RemoveIfPresent(disk, GetLogFileName(index)));
  }
  co_return Status();
}

Task<Status> RemoveShardFiles(Disk& disk) {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, co_await disk.ListFiles());
  for (const std::string& name : names) {
    if (!name.starts_with(kStoreFilePrefix)) continue;
    CLEAT_CO_RETURN_IF_ERROR(co_await RemoveIfPresent(disk, name));
  }
  co_return Status();
}

}  // namespace cleat
