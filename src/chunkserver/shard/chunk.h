#pragma once

#include <memory>
#include <optional>

#include "chunkserver/catch_up/peer_service.h"
#include "chunkserver/follower/follower.h"
#include "chunkserver/primary/primary.h"

namespace cleat {

// An assigned replica together with its role in the sealed epoch. Sealing a higher epoch destroys
// the work of lower ones at once, so no task needs to check the epoch after it has waited.
class Chunk {
 public:
  Chunk(ShardContext& context, ChunkId id, std::shared_ptr<StoredReplica> stored);
  ~Chunk() { replica_.GetRecordLog().SetDurabilityHandler(nullptr); }

  Replica& GetReplica() { return replica_; }
  VolumeClients& GetClients() const { return replica_.GetVolume().clients; }
  // Null unless this process holds a grant.
  Primary* GetPrimary() const { return primary_.get(); }
  void SetPrimary(std::unique_ptr<Primary> primary) { primary_ = std::move(primary); }

  void HandleAppend(const std::shared_ptr<Channel>& channel, Packet<AppendMessage>&& message,
                    BlockCrcs&& block_crcs);
  void HandleStart(const std::shared_ptr<Channel>& channel, const Packet<StartMessage>& message);
  void HandleProbe(const std::shared_ptr<Channel>& channel, const Packet<ProbeMessage>& message);
  void HandleConfirm(const std::shared_ptr<Channel>& channel, Packet<ConfirmMessage> message);
  void HandlePredecessorReleased(const std::shared_ptr<Channel>& channel,
                                 const Packet<ReplicaAddress>& message);

  void HandlePrepareSuccessor(const Packet<ReplicaAddress>& request, Responder responder);
  void HandleSeal(Packet<ReplicaAddress> request, Responder responder);
  void HandleFetch(Packet<ReplicaAddress> request, Responder responder);
  void HandleBeginCopy(Packet<BeginCopyRequest> request, Responder responder);
  void HandleReadImage(Packet<ReadImageRequest> request, Responder responder);
  void HandleRepair(Packet<RepairRequest> request, Responder responder);
  void HandleDigest(Packet<DigestRequest> request, Responder responder);
  void HandleListDamage(Packet<ListDamageRequest> request, Responder responder);
  void HandleMarkScrubbed(Packet<MarkScrubbedRequest> request, Responder responder);

 private:
  void StopLowerEpochs();
  // Returns the follower role for a message of `epoch`, or answers that the epoch is stale.
  Follower* FindFollower(Channel& channel, Epoch epoch);
  template <typename Request, typename Handler>
  void ServeInEpoch(Epoch epoch, Packet<Request> request, Responder responder, Handler handler);
  Response<Empty> Fetch(Packet<ReplicaAddress> request);
  Response<ImageHeader> ReadImage(Packet<ReadImageRequest> request);
  std::optional<DamageScope> FindDamageScope(Epoch epoch) const;
  // A peer could not catch up from this replica.
  void HandleDamagedSource(uint64_t offset);
  // Tells the primary of the replica's damage, whichever node that is. Never completes.
  Task<> ReportDamage();

  Replica replica_;
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<Follower> follower_;
  TaskGroup peer_requests_;
  Task<Status> implicit_seal_;
  Task<> damage_reports_;
};

}  // namespace cleat
