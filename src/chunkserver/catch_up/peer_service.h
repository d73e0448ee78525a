#pragma once

// What a replica does for the other replicas of its chunk: the server side of the methods in
// peer_messages.h. The caller has checked the address, and cancels these when the epoch changes.

#include "chunkserver/shard/replica.h"

namespace cleat {

template <typename Body>
using Response = Task<Result<Packet<Body>>>;

Response<SealResponse> ServeSeal(Replica& replica, Packet<ReplicaAddress> request);
Response<Empty> ServeFetch(Replica& replica, Packet<ReplicaAddress> request);
// First checkpoints as far as it may, through `target_seq`.
Response<BeginCopyResponse> ServeBeginCopy(Replica& replica, Seq target_seq);
// Answers a kFetch whose first record is damaged, with that record's header alone.
Result<Packet<Empty>> EncodeLostRecord(const Replica& replica,
                                       const Packet<ReplicaAddress>& request);
Response<ImageHeader> ServeReadImage(Replica& replica, Packet<ReadImageRequest> request);
Response<ImageHeader> ServeReadImageWithPolicy(Replica& replica, ReadImageRequest request,
                                               DamagePolicy policy, SnapshotId frozen_id,
                                               Epoch stable_epoch);
Response<Empty> ServeRepair(Replica& replica, Packet<RepairRequest> request);
Response<DigestResponse> ServeDigest(Replica& replica, Packet<DigestRequest> request);
Response<Empty> ServeMarkScrubbed(Replica& replica, Packet<MarkScrubbedRequest> request);
Response<Empty> ServeListDamage(Replica& replica, Packet<ListDamageRequest> request);

// The client side of kFetch and kReadImage: validates what the source sent.
Result<std::vector<Record>> DecodeRecords(const Packet<Empty>& response);
Result<ImageBlocks> DecodeImage(const ImageHeader& header, Buffer payload,
                                std::string_view trailer);
// Returns the `trailer` of a kReadImage response without its ImageOrigins and what follows.
std::string_view RemoveOrigins(std::string_view trailer);
// For the response to a request for holes. A source of release 0.3.0 sends none.
std::optional<SnapshotTable> DecodeSourceSnapshots(const Packet<ImageHeader>& response);
// The trailer of a ReadImageRequest.
Buffer EncodeReceiverState(const CopyReceiverState& state, SnapshotId frozen_id,
                           Epoch stable_epoch = kUnknownEpoch);
SnapshotId DecodeFrozenId(const Packet<ReadImageRequest>& request);
Epoch DecodeStableEpoch(const Packet<ReadImageRequest>& request);

}  // namespace cleat
