#pragma once

// A chunk's metadata. The same bytes are its value in etcd and its entry in an assignment.

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/product_limits.h"
#include "base/status.h"

namespace cleat {

// The members come first in ChunkRecord::replicas, then the learner.
inline constexpr uint8_t kLearnerIndex = kReplicaCount;
inline constexpr uint8_t kReplicaSlotCount = kReplicaCount + 1;
inline constexpr uint8_t kNoIndex = UINT8_MAX;

struct ReplicaRecord {
  // The `added_version` of a forced recovery's source. Its shard has stored a version at least this
  // high, so it never creates the replica again (M2).
  static constexpr uint64_t kRecoverySourceVersion = 1;
  // That of a clone's members that exist before their record, and so are never created empty
  // (X13). It is below the version of any chunk's first record.
  static constexpr uint64_t kClonedVersion = 2;

  bool IsCloned() const { return added_version == kClonedVersion; }

  ReplicaId id;  // Zero in an unused slot.
  NodeId node;
  DiskId disk;  // The replica counts only while this is the node's disk.
  uint64_t added_version = 0;

  bool operator==(const ReplicaRecord&) const = default;
};

// The steps of a membership change (M1).
enum class LearnerPhase : uint8_t {
  kNone,
  kCopying,
  kReady,      // The next epoch changes the membership.
  kPromoting,  // This epoch changes the membership.
};

struct ChunkRecord {
  static constexpr uint8_t kFormatVersion = 1;
  // In `required_member_mask`: only the member at GetSurvivorIndex() is known to have data.
  static constexpr uint8_t kForcedRecoveryBit = 0x80;

  uint8_t format_version = kFormatVersion;
  uint8_t primary_index = kNoIndex;
  uint8_t successor_index = kNoIndex;  // If set, the primary is asked to release its grant.
  uint8_t replaced_index = kNoIndex;   // The member whose slot the learner takes.
  LearnerPhase learner_phase = LearnerPhase::kNone;
  uint8_t is_balancing : 1 = 0;  // The learner replaces a member that has no fault.
  // L7. Bit i is set while member i may still serve the previous epoch. Release 0.2.0 takes these
  // bits for `is_balancing`.
  uint8_t predecessor_mask : 7 = 0;
  uint8_t is_unverified = 0;  // Restored from a backup, and not yet compared with the replicas.
  // Bit i is set if recovery must merge the log of member i, because a restore has discarded the
  // boot counts and log positions that would show a rolled-back member.
  uint8_t required_member_mask = 0;
  ChunkId chunk;
  uint64_t version = 0;  // Identifies the transaction that wrote the record.
  Epoch epoch = 0;
  uint64_t primary_boot_count = 0;  // Identifies the process that holds the grant.
  // Lower writer epochs are fenced. Set by creation, forced recovery and a restore.
  WriterEpoch initial_writer_epoch = 0;
  std::array<ReplicaRecord, kReplicaSlotCount> replicas;

  bool HasLearner() const { return learner_phase != LearnerPhase::kNone; }
  // Returns the member whose release the primary waits for, or kNoIndex.
  uint8_t GetPredecessorIndex() const;
  bool HasPredecessor() const { return GetPredecessorIndex() != kNoIndex; }
  bool IsRequiredMember(size_t index) const { return (required_member_mask >> index & 1) != 0; }
  bool IsForcedRecovery() const { return (required_member_mask & kForcedRecoveryBit) != 0; }
  // These two describe a forced recovery, whose survivor is older than the other members.
  uint8_t GetSurvivorIndex() const;
  uint64_t GetForcedVersion() const;
  bool HasSameMembers(const ChunkRecord& other) const;
  void RemoveLearner();
  // Returns the index of the replica that is assigned to `disk` of `node`.
  std::optional<uint8_t> FindAssignedIndex(NodeId node, DiskId disk) const;
};

// Decodes and validates a concatenation of records.
Result<std::vector<ChunkRecord>> DecodeChunkRecords(std::string_view bytes);

// A node's ID is a hash of its name, so it is the same in a backup and in a credential.
NodeId ComputeNodeId(std::string_view name);

// Checks the name of a volume, node or rack. `kind` is used in the error message.
Status ValidateName(std::string_view kind, std::string_view name);

}  // namespace cleat
