#pragma once

// The descriptors of log entries (docs/internals/storage.md).

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "replication/history_fork.h"
#include "replication/log_runs.h"
#include "replication/record.h"
#include "store/image/image_summary.h"
#include "store/layers/layer_list.h"
#include "store/replica_state.h"

namespace cleat {

// Everything durable about a replica, other than its records and its blocks. Each change logs a
// whole copy, which replaces the previous one.
struct ReplicaMetadata {
  // Never reused within a store, so entries and files of a deleted replica match no later one.
  uint64_t image_id = 0;
  ChunkId chunk;
  ReplicaId replica_id;
  Epoch sealed_epoch = 0;
  Epoch started_epoch = 0;
  LogRuns started_runs;  // The log through `started_last_seq`.
  Seq started_last_seq = 0;
  HistoryForks forks;  // Those of the started log. They are encoded as the first runs.
  Checkpoint checkpoint;
  bool has_request_table_file = false;  // The checkpoint's table is then not encoded.
  Epoch stable_epoch = 0;               // See ReplicaState.
  // A checkpoint through this seq has begun. Until it ends, blocks that it rewrites may be torn.
  Seq applying_seq = 0;
  Seq image_valid_at = 0;
  bool is_updating_image = false;
  ImageSummary image;
  std::optional<Checkpoint> copy_target;
  uint64_t copy_offset = 0;
  Floor floor;  // Zero, or above the checkpoint.
  // Zero, or above the checkpoint. Records through this seq may exist only in overflow files.
  Seq overflow_seq = 0;
  RangeSet damage;  // See ReplicaState.
  ReplicaHints hints;
  UnfreedBlocks unfreed;
  LayerList layers;  // `image` and `unfreed` are those of the head.

  // The gap-free log begins after this seq.
  Seq GetBaseSeq() const { return std::max(checkpoint.seq, floor.seq); }
  // Whether the record belongs to the log of the started epoch.
  bool IsLive(Epoch epoch, Seq seq) const;
};

struct RecordDescriptor {
  uint64_t image_id = 0;
  RecordHeader header;
};

struct EncodedRecordDescriptor {
  std::array<char, sizeof(uint32_t) + sizeof(RecordDescriptor)> bytes;
  size_t size = 0;

  std::string_view view() const { return {bytes.data(), size}; }
};

struct DeletionDescriptor {
  uint64_t image_id = 0;
};

struct AssignmentDescriptor {
  uint64_t version = 0;
  // After a merge of logs, until the next version is stored: the version of each former shard, of
  // which `version` is the highest. Otherwise empty.
  std::vector<uint64_t> shard_versions;
};

// Only in a merged log, which keeps it for good. See Store::GetPositionOffsets.
struct PositionOffsetsDescriptor {
  std::vector<uint64_t> offsets;
};

using Descriptor = std::variant<RecordDescriptor, ReplicaMetadata, DeletionDescriptor,
                                AssignmentDescriptor, PositionOffsetsDescriptor>;

// What `table` takes in a metadata entry.
size_t CountEncodedBytes(const RequestTable& table);

EncodedRecordDescriptor EncodeDescriptor(const RecordDescriptor& record);
std::string EncodeDescriptor(const ReplicaMetadata& metadata);
std::string EncodeDescriptor(const DeletionDescriptor& deletion);
std::string EncodeDescriptor(const AssignmentDescriptor& assignment);
std::string EncodeDescriptor(const PositionOffsetsDescriptor& positions);
// Fails with kCorruptData if `descriptor` is malformed, or does not match `payload_bytes`.
Result<Descriptor> DecodeLogEntry(std::string_view descriptor, uint64_t payload_bytes);

}  // namespace cleat
