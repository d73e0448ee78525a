#pragma once

#include <memory>

#include "base/concurrency.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_owner.h"

namespace cleat {

// Keeps the ReplicaMetadata of one replica in the log, from its creation to its deletion.
class ReplicaMetadataWriter {
 public:
  // `entry` is null for a new replica.
  ReplicaMetadataWriter(ReplicaContext& context, ReplicaOwner& owner, ReplicaMetadata metadata,
                        std::shared_ptr<LogEntry> entry);
  ReplicaMetadataWriter(const ReplicaMetadataWriter&) = delete;

  ChunkId GetChunk() const { return durable_.chunk; }
  uint64_t GetImageId() const { return durable_.image_id; }
  // Whether its creation is durable.
  bool IsCreated() const { return is_created_; }
  bool IsDeleted() const { return is_deleted_; }
  // Fails once the replica is deleted or the log has failed.
  Status CheckUsable() const;

  const ReplicaMetadata& GetDurable() const { return durable_; }
  // With the changes that are not durable yet.
  const ReplicaMetadata& GetNext() const { return next_; }
  ReplicaMetadata& GetNext() { return next_; }
  // Logs the present value of GetNext, which GetDurable returns on completion. See LogAppend.
  Task<Status> SaveNext(bool is_requested);
  // During recovery, for a table that is stored in a file.
  void SetRecoveredRequestTable(const RequestTable& table);
  // See StoredReplica::SetHints.
  void SetHints(const ReplicaHints& hints);
  void CountAppendedBytes(uint64_t payload_bytes) { bytes_since_save_ += payload_bytes; }

  // A seal waits for the writes of records and metadata that hold a token.
  OperationBarrier::Token BeginLogWrite() { return log_writes_.BeginOperation(); }
  Task<> WaitForEarlierLogWrites() { return log_writes_.WaitForEarlierOperations(); }

  void MarkDeleted() { is_deleted_ = true; }
  // After MarkDeleted: logs `deletion` in place of the metadata. The caller releases it.
  Task<Status> AppendDeletion(std::shared_ptr<LogEntry> deletion);
  // Updates its part of ReplicaContext::metadata_charge.
  void UpdateCharge();

 private:
  void InstallMetadata(ReplicaMetadata metadata);

  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadata durable_;
  ReplicaMetadata next_;
  std::shared_ptr<LogEntry> entry_;  // The last one appended.
  uint64_t charge_ = 0;
  uint64_t bytes_since_save_ = 0;  // Of appended payloads.
  bool is_created_;
  bool is_deleted_ = false;
  OperationBarrier log_writes_;
};

}  // namespace cleat
