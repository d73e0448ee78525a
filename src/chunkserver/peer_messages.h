#pragma once

// Messages between the shards that hold the replicas of a chunk. The primary opens every
// connection. A follower (a backup or a learner) sends its own requests back over the connection on
// which it received kStart or kProbe, so it needs no list of members.

#include <algorithm>

#include "base/byte_range.h"
#include "replication/floor.h"
#include "replication/log_trust.h"
#include "replication/record.h"
#include "rpc/wire.h"

namespace cleat {

// The recipient of a message, and the sender's epoch.
struct ReplicaAddress {
  ChunkId chunk;
  ReplicaId replica_id;
  Epoch epoch = 0;
};

// See Checkpointer::SetStableSeq and SetRetainedSeq.
struct CheckpointLimits {
  Seq stable_seq = 0;
  Seq retained_seq = 0;
};

struct AppendMessage {
  ReplicaAddress address;
  CheckpointLimits limits;
  RecordHeader record;
  // P1, as of this epoch. Zero for a follower that knows no floors. It is sent shifted left by one
  // reserved bit.
  Seq complete_seq = 0;

  size_t GetEncodedBytes() const {
    return sizeof(*this) - sizeof(record) + record.GetEncodedBytes();
  }
  void Encode(char* output) const {
    output = std::ranges::copy(ViewBytes(address), output).out;
    output = std::ranges::copy(ViewBytes(limits), output).out;
    std::ranges::copy(ViewBytes(complete_seq << 1), EncodeRecordHeader(record, output));
  }
  static std::optional<AppendMessage> Decode(std::string_view bytes) {
    const auto address = ConsumeStruct<ReplicaAddress>(bytes);
    const auto limits = ConsumeStruct<CheckpointLimits>(bytes);
    const auto record = ConsumeRecordHeader(bytes);
    const auto shifted_seq = ConsumeStruct<Seq>(bytes);
    if (!address || !limits || !record || !shifted_seq) return std::nullopt;
    return AppendMessage{*address, *limits, *record, *shifted_seq >> 1};
  }
};

// The payload of kStart and kProbe. Earlier releases send a prefix of it, or nothing.
struct FloorTerms {
  union {
    Seq complete_seq = 0;  // In kProbe. As in AppendMessage.
    Epoch complete_epoch;  // In kStart. That of the primary's complete prefix, or zero (P1).
  };
  Floor offer;                // The write quorum waits for the recipient: it may take this floor.
  uint64_t allows_floor = 0;  // The recipient may start the epoch with a floor.
  // As `offer`, unless a record of the recipient overlaps the primary's damage. Those ranges
  // follow. In kStart, EncodeForkRanges precedes them.
  Floor offer_beside_damage;
};

inline FloorTerms DecodeFloorTerms(const Buffer& payload) {
  FloorTerms terms;
  payload.view().copy(reinterpret_cast<char*>(&terms), sizeof(terms));
  return terms;
}

// R3. The trailer is MergedLog::records.
struct StartMessage {
  ReplicaAddress address;
  ReplicaId primary_id;
  Epoch merged_epoch = 0;
  Seq checkpoint_seq = 0;
  Seq last_seq = 0;
  uint64_t is_urgent : 1 = 0;  // The chunk has no write quorum without the recipient (C5).
  // M5. The recipient starts only with this many records after `last_seq`. Release 0.3.0 takes it
  // for a part of `is_urgent`, and fetches them after its start.
  uint64_t repeated_write_count : 63 = 0;
  Epoch stable_epoch = 0;
};

// M5. The trailer of kProbe. No earlier process of the follower's node has acknowledged a record
// above `last_seq` in this epoch.
struct RejoinTarget {
  uint64_t boot_count = 0;
  Seq last_seq = 0;
};

struct ProbeMessage {
  ReplicaAddress address;
  ReplicaId primary_id;
  CheckpointLimits limits;
  Seq expected_seq =
      0;  // Records through this one were sent a while ago: fetch any that is absent.
  uint64_t is_urgent = 0;
};

// The answer to kAppend, kStart and kProbe. `address` is that of the message it answers. It may
// have the trailer of rpc/disk_latency.h.
struct StatusMessage {
  bool HasDamagedBlocks() const { return has_damaged_blocks != 0; }
  bool IsBlockedByDamage() const { return is_blocked_by_damage != 0; }

  ReplicaAddress address;
  Epoch sealed_epoch = 0;
  Epoch started_epoch = 0;
  Seq durable_seq = 0;     // The record that is acknowledged, or zero.
  Seq contiguous_seq = 0;  // Counted from the floor, if there is one.
  Seq stable_seq = 0;
  uint64_t boot_count = 0;
  uint64_t max_payload_bytes = 0;  // The limit for a record in the follower's log.
  uint32_t sync_step_count = 0;    // Changes while catch-up makes progress.
  uint8_t is_copying : 1 = 0;
  uint8_t is_partial : 7 = 0;
  uint8_t is_unconfirmed : 1 = 0;      // See LogTrust. Zero in release 0.3.0.
  uint8_t can_vote : 7 = 0;            // See ChunkAssignment::can_vote.
  uint8_t is_low_on_space = 0;         // A SpaceShortage. Release 0.3.0 sends at most kLowOnSpace.
  uint8_t has_damaged_blocks : 1 = 0;  // kListDamage would return some.
  uint8_t is_blocked_by_damage : 7 = 0;  // See ImageCopier::IsBlockedByDamage.
};

// The trailer of a status, unless its later fields have their default values. Earlier releases read
// only the first.
struct StatusTrailer {
  Duration disk_latency{};
  uint64_t has_queued_record = 0;                      // For its disk. See kQueuedRecordDelay.
  uint64_t write_behind_bytes = kMaxWriteBehindBytes;  // See WriteResponse.
};

// D2. It is returned unchanged if the recipient has sealed exactly `address.epoch`.
struct ConfirmMessage {
  ReplicaAddress address;
  uint64_t round = 0;
};

// The trailer is the replica's records, as LogRun values. A floor is reported as the checkpoint
// (P4). The payload, which earlier releases omit, is its LogTrust, SealFlags, EncodeForkRuns, an
// empty run with Replica::GetImagePrefix unless its log includes that, and
// Replica::ListDispensableRecords.
struct SealResponse {
  Epoch started_epoch = 0;
  Seq checkpoint_seq = 0;
  uint32_t has_damaged_image = 0;  // See Replica::HasDamagedImage.
  // See Replica::CountUnservedEpochs. To release 0.3.0, it is the upper half of the former.
  uint32_t unserved_epoch_count = 0;
  Epoch stable_epoch = 0;
};

struct SealFlags {
  uint8_t is_partial = 0;
  uint8_t has_stalled_as_primary = 0;  // See Replica.
};

struct BeginCopyRequest {
  ReplicaAddress address;
  ReplicaId requester_id;
};

// The payload is the encoded request table. The trailer may be Replica::GetSourceEpoch.
struct BeginCopyResponse {
  Seq checkpoint_seq = 0;
};

// A payload that is not empty asks for the holes alone, after a checkpoint of the stable discards.
// The trailer may be a CopyReceiverState, the receiver's `frozen_id` (Y3), and an epoch in which
// `min_checkpoint_seq` was stable. Earlier releases ignore them.
struct ReadImageRequest {
  ReplicaAddress address;
  ByteRange range;
  Seq min_checkpoint_seq = 0;  // Stable.
  Seq changed_after = 0;
  uint16_t includes_unchanged = 0;
  uint16_t includes_damage = 0;  // Only with the above. Earlier releases fail at damage regardless.
  uint32_t max_read_bytes = 0;
};

struct CopyReceiverState {
  Seq image_valid_at = 0;
  uint64_t is_blocked_by_damage = 0;  // See ImageCopier::IsBlockedByDamage.
};

// The payload is ImageBlocks::encoded. If it has damaged blocks, the trailer is their DamageScope.
struct ImageHeader {
  ByteRange range;
  Seq checkpoint_seq = 0;
  Seq valid_at = 0;
  uint64_t payload_crc = 0;
};

// The trailer is the ID of the snapshot to repair or zero, and then that of kReadImage's response.
struct RepairRequest {
  ReplicaAddress address;
  ImageHeader image;
};

struct ListDamageRequest {
  ReplicaAddress address;
};

// See SnapshotReader::ComputeDigest. An `id` of zero selects the present contents.
struct SnapshotSelector {
  SnapshotId id = 0;
  SnapshotId base_id = 0;
};

// The trailer may be a SnapshotSelector. `seq` is stable if that selects a snapshot.
struct DigestRequest {
  ReplicaAddress address;
  ByteRange range;
  Seq seq = 0;
  uint64_t max_read_bytes = 0;
};

// The trailer is the corrupt ranges, as ByteRange values. See RangeDigest.
struct DigestResponse {
  ByteRange range;
  uint64_t reserved = 0;
};

// The payload of a DigestResponse. The replica's `frozen_id` and ImageOrigins may follow.
struct DigestDetails {
  uint64_t digest = 0;
  uint32_t has_read_error = 0;
  uint32_t has_recent_read_error = 0;
};

struct MarkScrubbedRequest {
  ReplicaAddress address;
  ByteRange range;
  uint64_t is_equal = 0;  // V6. No intact block of any member differs, in any snapshot.
};

struct LeaseStatus {
  int64_t expiry_ns = 0;  // On the sender's clock, so only a rise has a meaning.
};

inline constexpr Notification<AppendMessage> kAppend{20, kChunkservers};
inline constexpr Notification<StartMessage> kStart{21, kChunkservers};
inline constexpr Notification<ProbeMessage> kProbe{22, kChunkservers};
inline constexpr Notification<StatusMessage> kStatus{23, kChunkservers};
inline constexpr Notification<ConfirmMessage> kConfirm{24, kChunkservers};
inline constexpr Notification<ConfirmMessage> kConfirmed{25, kChunkservers};
// L7. The sender has released the epoch before that of the address.
inline constexpr Notification<ReplicaAddress> kPredecessorReleased{28, kChunkservers};
// L7. Succeeds once the recipient holds the grant, and has connected to its followers.
inline constexpr Method<ReplicaAddress, Empty> kPrepareSuccessor{29, kChunkservers};
// Answered at once. See LaneMonitor.
inline constexpr Method<Empty, Empty> kBarrier{26, kChunkservers};

// Each fails with kUnavailable if the recipient does not have that replica, and with kStaleEpoch
// if the replica has sealed another epoch (for kSeal, a higher one).
inline constexpr Method<ReplicaAddress, SealResponse> kSeal{30, kChunkservers};
// The request's trailer lists identities, as LogRun values. The response holds the first few: their
// headers in the trailer, and their payloads in the payload. kNotFound if the first is not logged.
// A response with one write's header and no payload means that the payload is lost (V3).
// The request's payload is as in rpc/disk_latency.h: a slower disk gets more records at once.
inline constexpr Method<ReplicaAddress, Empty> kFetch{31, kChunkservers};
inline constexpr Method<BeginCopyRequest, BeginCopyResponse> kBeginCopy{32, kChunkservers};
// The response's trailer may have a DamageScope, the source's `allocated_bytes`,
// and the `cut`, `origins` and `stable_epoch` of the ImageBlocks.
inline constexpr Method<ReadImageRequest, ImageHeader> kReadImage{33, kChunkservers};
inline constexpr Method<RepairRequest, Empty> kRepair{34, kChunkservers};
inline constexpr Method<DigestRequest, DigestResponse> kDigest{35, kChunkservers};
// The response's trailer is ReplicaState::damage, as ByteRange values.
inline constexpr Method<ListDamageRequest, Empty> kListDamage{36, kChunkservers};
// A step of a scrub has ended. Release 0.3.0 lacks this method, and takes each digest for that.
inline constexpr Method<MarkScrubbedRequest, Empty> kMarkScrubbed{39, kChunkservers};
// Answered at once: with kIoError while the recipient's disk has stalled.
inline constexpr Method<Empty, Empty> kCheckDisk{37, kChunkservers};
// Answered at once. The sender would give way to the recipient (P5).
inline constexpr Method<Empty, LeaseStatus> kGetLeaseStatus{38, kChunkservers};

}  // namespace cleat
