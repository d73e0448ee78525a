#pragma once

// Requests from a client to the shard of a chunk's primary. Ranges are relative to the chunk.
//
// Errors: kNotPrimary (refresh the route and retry); kUnavailable or kOverloaded (retry
// after a short delay); kNoSpace (retry later); kFenced; kPermissionDenied; kTooLarge; kOutOfRange;
// kInvalidArgument; kCorruptData (a read with no good copy, or a payload that fails its checksum).
// A write, discard or fence may also fail with MakeStaleSnapshotError.
// A primary may hold a request without answering, for example while it recovers. The response
// to a read may have the trailer of disk_latency.h. A backup forwards a request that
// allows a relay to its primary.

#include "base/byte_range.h"
#include "base/ids.h"
#include "rpc/volume_limits.h"
#include "rpc/wire.h"

namespace cleat {

// The trailer is the SnapshotId if `has_snapshot_id`, and then `depends_on`: at most
// kMaxDependencies request IDs, each below `request_id`.
struct WriteRequest {
  ChunkId chunk;
  ByteRange range;  // Not empty.
  WriterEpoch writer_epoch = 0;
  RequestId request_id = 0;
  // The writer's lowest incomplete request to this chunk, so at most `request_id`.
  RequestId completed_below = 0;
  uint32_t payload_crc = 0;
  uint32_t has_snapshot_id = 0;
};

// Release 0.2.0 sends at most the first field. The payload is the uint64_t of
// Volume::GetWriteBehindBytes, if that is below kMaxWriteBehindBytes. Earlier releases ignore it.
struct WriteResponse {
  static constexpr bool kIsExtensible = true;

  Duration disk_latency{};  // See disk_latency.h.
  // See Acknowledgment.
  Epoch epoch = 0;
  Seq seq = 0;
  Seq prefix_seq = 0;
};

struct FenceRequest {
  ChunkId chunk;
  WriterEpoch writer_epoch = 0;
};

struct ReadRequest {
  ChunkId chunk;
  ByteRange range;             // Not empty.
  SnapshotId snapshot_id = 0;  // Only for kReadSnapshot.
};

struct ReadResponse {
  uint32_t payload_crc = 0;
  uint32_t reserved = 0;
  WriterEpoch writer_epoch = 0;  // The last fence's epoch. No later writer's data is returned.
};

struct LeadingRunResponse {
  uint64_t length = 0;
  uint64_t is_hole = 0;
  WriterEpoch writer_epoch = 0;  // As in ReadResponse.
};

struct ListChangesRequest {
  ChunkId chunk;
  ByteRange range;  // Whole blocks, and not empty.
  SnapshotId snapshot_id = 0;
  SnapshotId base_id = 0;  // An earlier snapshot, or zero for an empty chunk.
};

// The payload is ChangedRun values, in ascending order.
struct ListChangesResponse {
  uint64_t next_offset = 0;
  WriterEpoch writer_epoch = 0;  // As in ReadResponse.
};

struct ChangedRun {
  ByteRange range;
  uint64_t has_data = 0;
};

// If the request has a payload, a finding is the response's payload, as text, instead of an error.
struct VerifyRequest {
  ChunkId chunk;
  uint64_t offset = 0;
};

struct VerifyResponse {
  uint64_t next_offset = 0;  // kChunkBytes at the end.
};

struct ChargeRequest {
  VolumeId volume;
  LimitCost cost;
  VolumeLimits limits;  // Under which `cost` was computed.
};

struct FallbackChargeRequest {
  ChargeRequest charge;
  uint64_t chunk_index = 0;
};

struct ChargeResponse {
  VolumeLimits limits;
  Duration delay{};  // Until the buckets have tokens for the charge.
};

// The primary that the controller has stored for `epoch`. The trailer is its Endpoint::address.
struct RouteAnnouncement {
  ChunkId chunk;
  Epoch epoch = 0;
  uint64_t cluster_id = 0;
  uint32_t thread_index = 0;
  uint32_t reserved = 0;
};

// After MakeStaleSnapshotError, a bulk write may be repeated without its payload. That fails
// definitively unless the primary has kept the payload, which release 0.3.0 never does.
inline constexpr Method<WriteRequest, WriteResponse> kWrite{1, kWriters};
// Has no payload. The range then reads as zeros.
inline constexpr Method<WriteRequest, WriteResponse> kDiscard{2, kWriters};
// Succeeds once the chunk durably refuses every lower writer epoch (W7). The trailer is the open's
// token: 64 random bits, not all zero. The writer's SnapshotId may follow it. Fails with
// kAlreadyExists if the chunk already has this writer epoch, unless the primary knows that it came
// with this token.
inline constexpr Method<FenceRequest, WriteResponse> kFence{3, kWriters};
inline constexpr Method<ReadRequest, ReadResponse> kRead{4, kReaders};
// Compares the three replicas from `offset` on, for as far as one step reaches. Fails with
// kCorruptData if they differ or one is damaged, and kUnavailable if one is absent or behind.
inline constexpr Method<VerifyRequest, VerifyResponse> kVerify{5, kAdministrators};
// Charges requests that were already sent to the volume's limits. Goes to the primary of chunk 0.
// The optional trailer is the WaitTimes<ClientWait> since the handle's previous charge.
inline constexpr Method<ChargeRequest, ChargeResponse> kCharge{6, kReaders};
// As current as kRead. The range may exceed the request limit.
inline constexpr Method<ReadRequest, LeadingRunResponse> kFindLeadingRun{7, kReaders};
// As kWrite, but may use the free space that the disks keep back. Version 0.1.0 fails this method
// and the next with kInvalidArgument.
inline constexpr Method<WriteRequest, WriteResponse> kWriteFromReserve{8, kWriters};
// Fails with kNoSpace if kWrite would need the reserve.
inline constexpr Method<ChunkId, Empty> kCheckSpace{9, kWriters};
// As kCharge, to the buckets of a later chunk, while the earlier ones do not answer. An earlier
// release fails it with kInvalidArgument.
inline constexpr Method<FallbackChargeRequest, ChargeResponse> kChargeFallback{10, kReaders};
// These two fail with kOutOfRange if a snapshot is deleted.
inline constexpr Method<ReadRequest, ReadResponse> kReadSnapshot{11, kReaders};
inline constexpr Method<ListChangesRequest, ListChangesResponse> kListChanges{12, kReaders};

// These two go from a shard to a client, which does without them in release 0.2.0.
// A handover is imminent. The client answers once it has connected to the successor.
inline constexpr Method<RouteAnnouncement, Empty> kPrepareRoute{16, kChunkservers};
inline constexpr Notification<RouteAnnouncement> kChangeRoute{17, kChunkservers};

}  // namespace cleat
