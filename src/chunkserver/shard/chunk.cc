#include "chunkserver/shard/chunk.h"

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

Chunk::Chunk(ShardContext& context, ChunkId id, std::shared_ptr<StoredReplica> stored)
    : replica_(context, id, std::move(stored), [this] { StopLowerEpochs(); }),
      damage_reports_(ReportDamage()) {
  replica_.GetRecordLog().SetDurabilityHandler([this](const RecordHeader& header, WorkClass) {
    if (follower_) follower_->HandleDurableRecord(header);
    if (primary_) primary_->HandleDurableRecord(header);
  });
}

void Chunk::HandleAppend(const std::shared_ptr<Channel>& channel, Packet<AppendMessage>&& message,
                         BlockCrcs&& block_crcs) {
  if (CLEAT_MUTATION("append_without_seal_check") &&
      message.body.address.epoch < replica_.GetSealedEpoch()) {
    const Epoch epoch = message.body.address.epoch;
    SendNotification(*channel, kStatus,
                     {{message.body.address, epoch, epoch, message.body.record.seq}});
  } else if (Follower* follower = FindFollower(*channel, message.body.address.epoch)) {
    follower->HandleAppend(channel, std::move(message), std::move(block_crcs));
  }
}

void Chunk::HandleStart(const std::shared_ptr<Channel>& channel,
                        const Packet<StartMessage>& message) {
  const Epoch epoch = message.body.address.epoch;
  // The merge did not wait for this replica's seal.
  if (epoch > replica_.GetSealedEpoch()) implicit_seal_ = replica_.Seal(epoch);
  if (Follower* follower = FindFollower(*channel, epoch)) follower->HandleStart(channel, message);
}

void Chunk::HandleProbe(const std::shared_ptr<Channel>& channel,
                        const Packet<ProbeMessage>& message) {
  if (Follower* follower = FindFollower(*channel, message.body.address.epoch)) {
    follower->HandleProbe(channel, message);
  }
}

void Chunk::HandleConfirm(const std::shared_ptr<Channel>& channel, Packet<ConfirmMessage> message) {
  if (FindFollower(*channel, message.body.address.epoch) != nullptr) {
    SendNotification(*channel, kConfirmed, std::move(message));
  }
}

void Chunk::HandlePredecessorReleased(const std::shared_ptr<Channel>& /*channel*/,
                                      const Packet<ReplicaAddress>& message) {
  if (primary_ && primary_->GetEpoch() == message.body.epoch) primary_->BeginRecovery();
}

void Chunk::HandlePrepareSuccessor(const Packet<ReplicaAddress>& request, Responder responder) {
  if (!primary_ || primary_->GetEpoch() != request.body.epoch) {
    return responder.SendStatus(Status(StatusCode::kNotPrimary));
  }
  peer_requests_.Add(RespondWhenDone(std::move(responder), primary_->ConnectToFollowers()));
}

void Chunk::HandleSeal(Packet<ReplicaAddress> request, Responder responder) {
  // Evaluated first: it may cancel the tasks of `peer_requests_`.
  Response<SealResponse> response = ServeSeal(replica_, std::move(request));
  peer_requests_.Add(RespondWhenDone(std::move(responder), std::move(response)));
}

void Chunk::HandleFetch(Packet<ReplicaAddress> request, Responder responder) {
  const Epoch epoch = request.body.epoch;
  ServeInEpoch(
      epoch, std::move(request), std::move(responder),
      [this](Replica&, Packet<ReplicaAddress> packet) { return Fetch(std::move(packet)); });
}

void Chunk::HandleBeginCopy(Packet<BeginCopyRequest> request, Responder responder) {
  const Epoch epoch = request.body.address.epoch;
  const Seq target_seq = primary_ && primary_->GetEpoch() == epoch
                             ? primary_->PrepareCopy(request.body.requester_id)
                             : UINT64_MAX;
  ServeInEpoch(epoch, std::move(request), std::move(responder),
               [target_seq](Replica& replica, Packet<BeginCopyRequest>&& /*request*/) {
                 return ServeBeginCopy(replica, target_seq);
               });
}

void Chunk::HandleReadImage(Packet<ReadImageRequest> request, Responder responder) {
  const Epoch epoch = request.body.address.epoch;
  ServeInEpoch(
      epoch, std::move(request), std::move(responder),
      [this](Replica&, Packet<ReadImageRequest> packet) { return ReadImage(std::move(packet)); });
}

void Chunk::HandleRepair(Packet<RepairRequest> request, Responder responder) {
  const Epoch epoch = request.body.address.epoch;
  ServeInEpoch(epoch, std::move(request), std::move(responder), ServeRepair);
}

void Chunk::HandleDigest(Packet<DigestRequest> request, Responder responder) {
  const Epoch epoch = request.body.address.epoch;
  ServeInEpoch(epoch, std::move(request), std::move(responder), ServeDigest);
}

void Chunk::HandleListDamage(Packet<ListDamageRequest> request, Responder responder) {
  const Epoch epoch = request.body.address.epoch;
  ServeInEpoch(epoch, std::move(request), std::move(responder), ServeListDamage);
}

void Chunk::HandleMarkScrubbed(Packet<MarkScrubbedRequest> request, Responder responder) {
  const Epoch epoch = request.body.address.epoch;
  ServeInEpoch(epoch, std::move(request), std::move(responder), ServeMarkScrubbed);
}

void Chunk::StopLowerEpochs() {
  follower_.reset();
  peer_requests_.CancelAll();
  if (primary_ && primary_->GetEpoch() < replica_.GetSealedEpoch()) {
    CLEAT_COVER("primary_deposed_by_seal");
    primary_->Release(replica_.CheckEpoch(primary_->GetEpoch()));
  }
}

Follower* Chunk::FindFollower(Channel& channel, Epoch epoch) {
  if (epoch != replica_.GetSealedEpoch() || (primary_ && primary_->GetEpoch() == epoch)) {
    CLEAT_COVER("stale_epoch_rejected");
    SendNotification(channel, kStatus, {BuildStatus(replica_, epoch)});
    return nullptr;
  }
  if (!follower_) follower_ = std::make_unique<Follower>(replica_, epoch);
  return follower_.get();
}

// A source that has sealed a later epoch may hold that epoch's blocks, which the requester's older
// log would then be replayed over.
template <typename Request, typename Handler>
void Chunk::ServeInEpoch(Epoch epoch, Packet<Request> request, Responder responder,
                         Handler handler) {
  if (const Status status = replica_.CheckEpoch(epoch); !status.ok()) {
    responder.SendStatus(status);
    return;
  }
  peer_requests_.Add(RespondWhenDone(std::move(responder), handler(replica_, std::move(request))));
}

Response<Empty> Chunk::Fetch(Packet<ReplicaAddress> request) {
  Result<Packet<Empty>> response = co_await ServeFetch(replica_, request);
  if (response.status().code() != StatusCode::kCorruptData) co_return response;
  // Otherwise a member may return with the payload, or the writer resend it and get a success.
  if (FindDamageScope(request.body.epoch) && primary_->IsForcedRecovery()) {
    co_return EncodeLostRecord(replica_, request);
  }
  const std::vector<ByteRange>& damage = replica_.GetState().damage.GetRanges();
  HandleDamagedSource(damage.empty() ? 0 : damage.front().offset);
  co_return response;
}

Response<ImageHeader> Chunk::ReadImage(Packet<ReadImageRequest> packet) {
  ReadImageRequest request = packet.body;
  std::string_view trailer = packet.trailer.view();
  const auto receiver = ConsumeStruct<CopyReceiverState>(trailer).value_or(CopyReceiverState());
  const SnapshotId frozen_id = DecodeFrozenId(packet);
  const Epoch stable_epoch = DecodeStableEpoch(packet);
  Result<Packet<ImageHeader>> response = co_await ServeReadImage(replica_, std::move(packet));
  if (response.status().code() != StatusCode::kCorruptData) co_return response;
  if (const auto initial_scope = FindDamageScope(request.address.epoch)) {
    // Not before a refusal: a checkpoint can drop a checksum that the receiver's block matches.
    if (initial_scope != DamageScope::kNone && receiver.is_blocked_by_damage != 0 &&
        receiver.image_valid_at <= replica_.GetState().contiguous_seq) {
      request.min_checkpoint_seq = std::max(request.min_checkpoint_seq, receiver.image_valid_at);
    }
    auto marked = co_await ServeReadImageWithPolicy(replica_, request, DamagePolicy::kMark,
                                                    frozen_id, stable_epoch);
    // It may have found more damage, which no repair has tried yet.
    if (auto scope = FindDamageScope(request.address.epoch); marked.ok() && scope) {
      // A block that differs from the expected checksum may be newer, and the last good copy.
      if (marked->body.valid_at < receiver.image_valid_at) scope = DamageScope::kNone;
      std::ranges::copy(ViewBytes(*scope), marked->trailer.data());
      // A refused block may have been overwritten by a record that is retained.
      if (primary_->HasBlockedFollower()) primary_->CheckpointDamage();
      co_return marked;
    }
  }
  HandleDamagedSource(request.range.offset);
  co_return response;
}

std::optional<DamageScope> Chunk::FindDamageScope(Epoch epoch) const {
  return primary_ && primary_->GetEpoch() == epoch ? primary_->FindDamageScope() : std::nullopt;
}

void Chunk::HandleDamagedSource(uint64_t offset) {
  if (!primary_) return;
  primary_->HandleDamagedImage(offset);
  // A repair cannot replace a record that no voter still has, and does not see a damaged
  // block that a retained record replaces.
  primary_->CheckpointDamage();
}

Task<> Chunk::ReportDamage() {
  Clock& clock = replica_.GetContext().runtime.clock;
  for (Task<> change;;) {
    if (!change.IsRunning()) change = replica_.GetStored().GetDamageTracker().WaitForDamageChange();
    if (replica_.HasDamagedImage()) {
      co_await WaitWithTimeout(clock, change, kStateRefreshInterval);  // A status may be lost.
    } else {
      co_await change;
    }
    if (primary_) primary_->ScheduleRepairs();
    if (follower_) follower_->ReportStatus();
    if (change.IsDone()) replica_.GetContext().events.on_report_changed();
  }
}

}  // namespace cleat
