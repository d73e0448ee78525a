#pragma once

#include <vector>

#include "store/chunk_reader.h"

namespace cleat {

struct ChangeFilter;
class Checkpointer;
struct Layer;

struct SnapshotChanges {
  struct Run {
    ByteRange range;
    bool has_data = false;  // Otherwise it is a hole.
  };

  ByteRange range;        // The start of the requested range that was examined.
  std::vector<Run> runs;  // Ascending. They may include blocks that have not changed.
};

// Reads the snapshots of one replica. Each operation first waits for the checkpoint through the
// snapshot's cut. It fails with kUnavailable if that cut is not stable or cannot be checkpointed
// now, and with kNotFound if the snapshot is deleted.
class SnapshotReader {
 public:
  SnapshotReader(const ReplicaParts& parts, Checkpointer& checkpointer);
  SnapshotReader(const SnapshotReader&) = delete;

  // Returns the oldest snapshot in each layer, in order. The others have the same contents.
  std::vector<SnapshotId> ListSnapshots() const;
  // ListSnapshots omits the snapshots above this ID.
  SnapshotId GetLastListedId() const;
  // Fails with kCorruptData rather than return a byte that fails its checksum.
  Task<Result<Buffer>> Read(SnapshotId id, ByteRange range, WorkClass work_class);
  // Y7. Lists the blocks of snapshot `id` that changed since the earlier snapshot `base_id`, or all
  // its data if that is zero. `range` is not empty, and is widened to whole blocks.
  Task<Result<SnapshotChanges>> ListChanges(SnapshotId id, SnapshotId base_id, ByteRange range);
  // As ChunkReader::ComputeDigest, for the digest of snapshot `id` less that of `base_id`. It reads
  // only the changed blocks, and does not depend on which unchanged ones ListChanges includes.
  Task<Result<RangeDigest>> ComputeDigest(SnapshotId id, SnapshotId base_id, ByteRange range,
                                          uint64_t max_read_bytes);
  // Returns the start of `range` in which no snapshot has more than about `max_data_bytes`.
  ByteRange ClipToDataBytes(ByteRange range, uint64_t max_data_bytes) const;

  // ---- Only for the store

  Task<Status> WaitForCut(SnapshotId id);

 private:
  // Returns the seq of the first record after snapshot `id`, if that record is final.
  std::optional<Seq> FindFinalCut(SnapshotId id) const;
  // The same, if the head and the records before the cut form the snapshot.
  std::optional<Seq> FindCutAboveHead(SnapshotId id) const;
  // These two overlay those records on the head, for a checkpoint that is late or lacks space. They
  // return nothing if the snapshot is frozen, or if the head cannot provide it.
  Task<std::optional<SnapshotChanges>> ScanBeforeCut(SnapshotId id, SnapshotId base_id,
                                                     ByteRange range);
  Task<std::optional<Buffer>> ReadBeforeCut(SnapshotId id, ByteRange range, WorkClass work_class);
  Result<Layer> FindLayer(SnapshotId id) const;
  Task<Result<Buffer>> ReadLayer(SnapshotId id, ByteRange range, WorkClass work_class);
  Result<ChangeFilter> MakeChangeFilter(SnapshotId base_id) const;
  Task<Result<SnapshotChanges>> ScanChanges(SnapshotId id, SnapshotId base_id, ByteRange range);
  Task<Result<SnapshotChanges>> ScanLayers(SnapshotId id, SnapshotId base_id, ByteRange range,
                                           uint64_t max_data_bytes);
  Task<Result<RangeDigest>> DigestChanges(SnapshotId id, SnapshotId base_id, ByteRange range,
                                          uint64_t max_read_bytes);

  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageTracker& damage_;
  ReplicaImage& image_;
  Checkpointer& checkpointer_;
};

}  // namespace cleat
