#pragma once

#include "store/block_transfer.h"
#include "store/checkpointer.h"
#include "store/chunk_reader.h"
#include "store/damage_tracker.h"
#include "store/overflow_log.h"
#include "store/record_log.h"
#include "store/replica_state.h"
#include "store/snapshot_reader.h"

namespace cleat {

// The durable state of one replica: an image at a checkpoint, and a log above it that may have
// gaps. Each kind of caller has its own component, which lives as long as the replica.
//
// The store checks no protocol rule, other than by CLEAT_CHECK. Operations continue when their Task
// is dropped. After the replica is deleted they fail with kNotFound, and after a disk failure with
// kIoError. It may outlive its store, but then only GetState may be called. Not thread-safe.
class StoredReplica {
 public:
  virtual ~StoredReplica() = default;

  virtual const ReplicaState& GetState() const = 0;
  virtual const ReplicaHints& GetHints() const = 0;
  // They are durable once a later Start is, and otherwise in the background: after a change of
  // `scrub_time`, the first `complete_prefix` of an epoch, or some megabytes of records.
  virtual void SetHints(const ReplicaHints& hints) = 0;

  virtual RecordLog& GetRecordLog() = 0;
  virtual OverflowLog& GetOverflowLog() = 0;
  virtual ChunkReader& GetReader() = 0;
  virtual SnapshotReader& GetSnapshotReader() = 0;
  virtual Checkpointer& GetCheckpointer() = 0;
  virtual BlockTransfer& GetBlockTransfer() = 0;
  virtual DamageTracker& GetDamageTracker() = 0;
};

}  // namespace cleat
