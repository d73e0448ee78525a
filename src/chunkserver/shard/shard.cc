// Routes the messages of one shard to its chunks, after checking what clients sent.

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "chunkserver/shard/chunk_table.h"
#include "chunkserver/shard/latency_sampler.h"
#include "chunkserver/shard/payload_verifier.h"
#include "chunkserver/shard/refused_payloads.h"
#include "chunkserver/shard/request_relay.h"

namespace cleat {
namespace {

// A request that is held or relayed keeps its trailer, but is charged only for its payload.
constexpr size_t kMaxTrailerBytes = kQueueEntryBytes;

const ReplicaAddress& GetAddress(const ReplicaAddress& address) { return address; }
template <typename Body>
const ReplicaAddress& GetAddress(const Body& body) {
  return body.address;
}

ChunkId GetRequestChunk(ChunkId request) { return request; }
ChunkId GetRequestChunk(const ChargeRequest& request) { return {request.volume, 0}; }
ChunkId GetRequestChunk(const FallbackChargeRequest& request) {
  return {request.charge.volume, request.chunk_index};
}
template <typename Request>
ChunkId GetRequestChunk(const Request& request) {
  return request.chunk;
}

Result<Submission> DecodeWrite(RecordType type, bool may_use_reserve, Packet<WriteRequest> packet) {
  const WriteRequest& request = packet.body;
  Submission submission{.record = {{.chunk = request.chunk,
                                    .range = request.range,
                                    .writer_epoch = request.writer_epoch,
                                    .request_id = request.request_id,
                                    .completed_below = request.completed_below,
                                    .payload_crc = request.payload_crc,
                                    .type = type},
                                   std::move(packet.payload)}};
  submission.record.may_use_reserve = may_use_reserve;
  submission.record.is_urgent = packet.is_urgent;
  std::string_view trailer = packet.trailer.view();
  if (request.has_snapshot_id != 0) {
    submission.record.header.snapshot_id = ConsumeStruct<SnapshotId>(trailer).value_or(UINT64_MAX);
  }
  CLEAT_RETURN_IF_ERROR(ValidateRecordFormat(submission.record));
  while (submission.depends_on.size() < kMaxDependencies) {
    const std::optional<RequestId> id = ConsumeStruct<RequestId>(trailer);
    if (!id) break;
    submission.depends_on.push_back(*id);
  }
  const auto is_earlier = [&](RequestId id) { return id < request.request_id; };
  if (request.writer_epoch == 0 || request.request_id == 0 || !trailer.empty() ||
      request.completed_below > request.request_id ||
      !std::ranges::all_of(submission.depends_on, is_earlier)) {
    return Status(StatusCode::kInvalidArgument,
                  "request {} has an invalid writer_epoch, completed_below or depends_on",
                  request.request_id);
  }
  return submission;
}

Status CheckChunkRange(ByteRange range) {
  if (!range.empty() && range.FitsWithin(kChunkBytes)) return {};
  return {StatusCode::kOutOfRange, "offset {} and length {} are not a range of a chunk",
          range.offset, range.length};
}

Status CheckReadRange(ByteRange range) {
  CLEAT_RETURN_IF_ERROR(CheckChunkRange(range));
  if (range.length <= kMaxRequestBytes) return {};
  return {StatusCode::kTooLarge, "length {} exceeds the request limit {}", range.length,
          kMaxRequestBytes};
}

Status ValidateListChanges(const ListChangesRequest& request) {
  CLEAT_RETURN_IF_ERROR(CheckChunkRange(request.range));
  if (request.range == WidenToBlocks(request.range) && request.base_id < request.snapshot_id)
    return {};
  return {StatusCode::kInvalidArgument,
          "the range must be whole blocks, and base_id {} below snapshot_id {}", request.base_id,
          request.snapshot_id};
}

class Shard final : public ShardControl {
 public:
  Shard(Runtime& runtime, Store& store, ShardOptions options, ShardEvents events)
      : context_(runtime, store, options, std::move(events)), chunks_(context_) {
    context_.rpc.SetClusterId(options.cluster_id);
    ServeClients();
    ServeSnapshotReaders();
    ServePeers();
    store.SetFailureHandler([this](const Status& status) {
      // Not inline: one of the chunks' tasks may have called the store.
      failure_timer_.Start({}, [this, status] { chunks_.HandleDiskFailure(status); });
    });
  }

  ~Shard() override {
    context_.store.SetFailureHandler([](const Status&) {});
  }

  Status ApplyAssignment(AssignmentUpdate update) override {
    latencies_.SetPeers(std::move(update.peers));
    return chunks_.ApplyAssignment(std::move(update));
  }

  void SetDiskStalled(bool is_stalled) override { context_.is_disk_stalled = is_stalled; }
  ShardReport BuildReport() override {
    ShardReport report = chunks_.BuildReport();
    report.latencies = latencies_.TakeReport();
    return report;
  }
  ShardMetrics CollectMetrics() const override { return chunks_.CollectMetrics(); }
  StableSnapshots MarkSnapshots(ChunkId id, Epoch epoch, const SnapshotTable& target) override {
    const Chunk* chunk = chunks_.FindChunk(id);
    Primary* primary = chunk != nullptr ? chunk->GetPrimary() : nullptr;
    return primary != nullptr && primary->GetEpoch() == epoch ? primary->MarkSnapshots(target)
                                                              : StableSnapshots();
  }

 private:
  void ServeClients() {
    for (const auto& [method, type] :
         {std::pair(kWrite, RecordType::kWrite), std::pair(kWriteFromReserve, RecordType::kWrite),
          std::pair(kDiscard, RecordType::kDiscard)}) {
      const bool may_use_reserve = method.id == kWriteFromReserve.id;
      ServeOrRelay(method, [this, type, may_use_reserve](Packet<WriteRequest> request,
                                                         Responder responder) {
        if (const WriteRequest& body = request.body;
            type == RecordType::kWrite && request.payload.empty() &&
            CheckVolumeAccess(responder.GetPeer(), body.chunk.volume).ok()) {
          request.payload =
              refused_payloads_.FindPayload(body.chunk, body.writer_epoch, body.request_id);
          request.checksums = {};
        }
        const Buffer payload = request.payload;
        const uint32_t crc = request.body.payload_crc;
        PayloadChecksums checksums = std::move(request.checksums);
        payloads_.Verify(
            payload, std::move(checksums), crc,
            [this, decoded = DecodeWrite(type, may_use_reserve, std::move(request)),
             responder = std::move(responder)](const Status& status, BlockCrcs block_crcs) mutable {
              if (decoded.ok() && !status.ok()) decoded = status;
              if (decoded.ok()) decoded->record.block_crcs = std::move(block_crcs);
              Submit(std::move(decoded), std::move(responder));
            });
      });
    }
    ServeOrRelay(kFence, [this](const Packet<FenceRequest>& request, Responder responder) {
      std::string_view trailer = request.trailer.view();
      const uint64_t open_token = ConsumeStruct<uint64_t>(trailer).value_or(0);
      // W7. The metadata has forgotten this open, and its client would miss a resize.
      if (open_token == 0 && std::max(request.body.writer_epoch, request.body.chunk.volume.value) <
                                 context_.restore_version) {
        return Submit(Status(StatusCode::kFenced, "the open began before a metadata restore"),
                      std::move(responder));
      }
      Record fence{{.chunk = request.body.chunk,
                    .writer_epoch = request.body.writer_epoch,
                    .type = RecordType::kFence,
                    .snapshot_id = ConsumeStruct<SnapshotId>(trailer).value_or(0)}};
      if (const Status status = ValidateRecordFormat(fence); !status.ok()) {
        return responder.SendStatus(status);
      }
      Submit(Submission{.record = std::move(fence), .open_token = open_token},
             std::move(responder));
    });
    ServeOrRelay(kRead, [this](const Packet<ReadRequest>& request, Responder responder) {
      const ByteRange range = request.body.range;
      RunOnPrimary(request.body.chunk, CheckReadRange(range), range.length,
                   {std::move(responder), context_, &context_.metrics.read_latency},
                   [range](ServingPrimary& primary, ClientReply reply) {
                     primary.Read(range, std::move(reply));
                   });
    });
    ServeOrRelay(kFindLeadingRun, [this](const Packet<ReadRequest>& request, Responder responder) {
      const ByteRange range = request.body.range;
      RunOnPrimary(request.body.chunk, CheckChunkRange(range), 0,
                   {std::move(responder), context_, nullptr},
                   [range](ServingPrimary& primary, ClientReply reply) {
                     primary.FindLeadingRun(range, std::move(reply));
                   });
    });
    context_.rpc.Serve(kVerify, [this](const Packet<VerifyRequest>& request, Responder responder) {
      const uint64_t offset = AlignDown(request.body.offset, kBlockBytes);
      RunOnPrimary(request.body.chunk, CheckChunkRange({offset, 1}), 0,
                   {std::move(responder), context_, nullptr},
                   [offset, returns_finding = !request.payload.empty()](ServingPrimary& primary,
                                                                        ClientReply reply) {
                     primary.Verify(offset, returns_finding, std::move(reply));
                   });
    });
    ServeOrRelay(kCheckSpace, [this](const Packet<ChunkId>& request, Responder responder) {
      RunOnPrimary(request.body, {}, 0, {std::move(responder), context_, nullptr},
                   [chunk = request.body](ServingPrimary& primary, ClientReply reply) {
                     reply.SendStatus(primary.CheckSpace(chunk));
                   });
    });
    ServeOrRelay(kCharge, [this](const Packet<ChargeRequest>& request, Responder responder) {
      ChargeLimits(GetRequestChunk(request.body),
                   {.body = request.body, .trailer = request.trailer}, std::move(responder));
    });
    ServeOrRelay(kChargeFallback, [this](const Packet<FallbackChargeRequest>& request,
                                         Responder responder) {
      ChargeLimits(GetRequestChunk(request.body),
                   {.body = request.body.charge, .trailer = request.trailer}, std::move(responder));
    });
  }

  void ServeSnapshotReaders() {
    ServeOrRelay(kReadSnapshot, [this](const Packet<ReadRequest>& packet, Responder responder) {
      const ReadRequest request = packet.body;
      RunOnPrimary(request.chunk, CheckReadRange(request.range), request.range.length,
                   {std::move(responder), context_, &context_.metrics.read_latency},
                   [request](ServingPrimary& primary, ClientReply reply) {
                     primary.ReadSnapshot(request, std::move(reply));
                   });
    });
    ServeOrRelay(kListChanges,
                 [this](const Packet<ListChangesRequest>& packet, Responder responder) {
                   const ListChangesRequest request = packet.body;
                   RunOnPrimary(request.chunk, ValidateListChanges(request), 0,
                                {std::move(responder), context_, nullptr},
                                [request](ServingPrimary& primary, ClientReply reply) {
                                  primary.ListChanges(request, std::move(reply));
                                });
                 });
  }

  void ChargeLimits(ChunkId chunk, const Packet<ChargeRequest>& request, Responder responder) {
    RunOnPrimary(chunk, {}, 0, {std::move(responder), context_, nullptr},
                 [chunk, request](ServingPrimary& primary, ClientReply reply) {
                   primary.Charge(chunk.index, request, std::move(reply));
                 });
  }

  // As Rpc::Serve, for a client's request that may also come through a backup.
  template <typename Request, typename Response, typename Handler>
  void ServeOrRelay(Method<Request, Response> method, const Handler& handler) {
    context_.rpc.Serve(GetRelayedMethod(method), handler);
    context_.rpc.Serve(method, [this, method, handler](Packet<Request> request,
                                                       Responder responder) {
      if (request.trailer.size() > kMaxTrailerBytes) {
        return responder.SendStatus({StatusCode::kInvalidArgument,
                                     "the request has a trailer of {} bytes",
                                     request.trailer.size()});
      }
      const ChunkId id = GetRequestChunk(request.body);
      const Endpoint* primary = responder.AllowsRelay() ? chunks_.FindPrimaryEndpoint(id) : nullptr;
      if (primary != nullptr && CheckVolumeAccess(responder.GetPeer(), id.volume).ok()) {
        relay_.ForwardRequest(*primary, method, std::move(request), std::move(responder));
      } else {
        handler(std::move(request), std::move(responder));
      }
    });
  }

  void Submit(Result<Submission>&& decoded, Responder&& responder) {
    if (!decoded.ok()) {
      responder.SendStatus(decoded.status());
      return;
    }
    const RecordHeader header = decoded->record.header;
    BucketCounts& latency = header.GetPayloadBytes() > kMaxSmallPayloadBytes
                                ? context_.metrics.bulk_write_latency
                                : context_.metrics.small_write_latency;
    ClientReply reply(std::move(responder), context_, &latency);
    Primary* primary = FindPrimary(header.chunk, {}, reply);
    if (primary == nullptr) return;
    ServingPrimary* serving = primary->AcceptRequest(header.GetPayloadBytes(), reply);
    if (serving == nullptr) return primary->HoldWrite(*std::move(decoded), std::move(reply));
    if (header.GetPayloadBytes() > kMaxSmallPayloadBytes && serving->HasStaleSnapshotId(header)) {
      CLEAT_COVER("refused_payload_kept");
      refused_payloads_.AddPayload(decoded->record);
    }
    serving->Submit(*std::move(decoded), std::move(reply));
  }

  // Returns null once it has answered `reply`.
  Primary* FindPrimary(ChunkId id, Status validity, ClientReply& reply) {
    if (validity.ok()) validity = CheckVolumeAccess(reply.GetChannel().GetPeer(), id.volume);
    if (!validity.ok()) {
      reply.SendStatus(validity);
      return nullptr;
    }
    const Chunk* chunk = chunks_.FindChunk(id);
    Primary* primary = chunk != nullptr ? chunk->GetPrimary() : nullptr;
    if (chunk != nullptr) chunk->GetClients().AddChannel(reply.ShareChannel());
    if (primary == nullptr) {
      reply.SendStatus(
          Status(chunks_.IsAboutToServe(id) ? StatusCode::kUnavailable : StatusCode::kNotPrimary));
    }
    return primary;
  }

  // Calls `handler(ServingPrimary&, ClientReply)`, now or when recovery has finished.
  template <typename Handler>
  void RunOnPrimary(ChunkId id, Status validity, uint64_t payload_bytes, ClientReply reply,
                    Handler handler) {
    Primary* primary = FindPrimary(id, std::move(validity), reply);
    if (primary == nullptr) return;
    if (ServingPrimary* serving = primary->AcceptRequest(payload_bytes, reply)) {
      handler(*serving, std::move(reply));
    } else {
      primary->HoldRequest(
          payload_bytes, [handler = std::move(handler), reply = std::move(reply)](
                             ServingPrimary& ready) mutable { handler(ready, std::move(reply)); });
    }
  }

  void ServePeers() {
    context_.rpc.Listen(kAppend, [this](const auto& channel, Packet<AppendMessage> message) {
      RouteAppend(channel, std::move(message));
    });
    context_.rpc.Serve(kBarrier, [](const Packet<Empty>&, const Responder& responder) {
      responder.SendStatus({});
    });
    context_.rpc.Serve(kCheckDisk, [this](const Packet<Empty>&, const Responder& responder) {
      responder.SendStatus(context_.is_disk_stalled ? Status(StatusCode::kIoError) : Status());
    });
    context_.rpc.Serve(kGetLeaseStatus, [this](const Packet<Empty>&, const Responder& responder) {
      responder.SendResponse(Packet<LeaseStatus>{{context_.lease_expiry.time_since_epoch() / 1ns}});
    });
    RouteToReplica(kStart, &Chunk::HandleStart);
    RouteToReplica(kProbe, &Chunk::HandleProbe);
    RouteToReplica(kConfirm, &Chunk::HandleConfirm);
    RouteToPrimary(kStatus, &Primary::HandleStatus);
    RouteToPrimary(kConfirmed, &Primary::HandleConfirmed);
    RouteToReplica(kPrepareSuccessor, &Chunk::HandlePrepareSuccessor);
    RouteToReplica(kPredecessorReleased, &Chunk::HandlePredecessorReleased);
    RouteToReplica(kSeal, &Chunk::HandleSeal);
    RouteToReplica(kFetch, &Chunk::HandleFetch);
    RouteToReplica(kBeginCopy, &Chunk::HandleBeginCopy);
    RouteToReplica(kReadImage, &Chunk::HandleReadImage);
    RouteToReplica(kRepair, &Chunk::HandleRepair);
    RouteToReplica(kDigest, &Chunk::HandleDigest);
    RouteToReplica(kListDamage, &Chunk::HandleListDamage);
    RouteToReplica(kMarkScrubbed, &Chunk::HandleMarkScrubbed);
  }

  void RouteAppend(const std::shared_ptr<Channel>& channel, Packet<AppendMessage>&& message) {
    const Buffer payload = message.payload;
    const uint32_t crc = message.body.record.payload_crc;
    PayloadChecksums checksums = std::move(message.checksums);
    payloads_.Verify(payload, std::move(checksums), crc,
                     [this, channel, message = std::move(message)](const Status& status,
                                                                   BlockCrcs block_crcs) mutable {
                       Chunk* chunk = FindReplica(message.body.address);
                       if (status.ok() && chunk != nullptr) {
                         chunk->HandleAppend(channel, std::move(message), std::move(block_crcs));
                       }
                     });
  }

  // The absence of a replica never means an empty one (M2).
  Chunk* FindReplica(const ReplicaAddress& address) const {
    Chunk* chunk = chunks_.FindChunk(address.chunk);
    return chunk != nullptr && chunk->GetReplica().GetId() == address.replica_id ? chunk : nullptr;
  }

  template <typename Body, typename Handler>
  void RouteToReplica(Notification<Body> notification, Handler handler) {
    // NOLINTBEGIN(performance-unnecessary-value-param): some handlers take the message by value.
    context_.rpc.Listen(notification, [this, handler](const std::shared_ptr<Channel>& channel,
                                                      Packet<Body> message) {
      if (Chunk* chunk = FindReplica(GetAddress(message.body))) {
        (chunk->*handler)(channel, std::move(message));
      } else if constexpr (std::is_same_v<Body, ConfirmMessage>) {
        if (CLEAT_MUTATION("deleted_replica_confirms")) {
          SendNotification(*channel, kConfirmed, std::move(message));
        }
      }
    });
    // NOLINTEND(performance-unnecessary-value-param)
  }

  template <typename Request, typename Body, typename Handler>
  void RouteToReplica(Method<Request, Body> method, Handler handler) {
    context_.rpc.Serve(method, [this, handler](Packet<Request>&& request, Responder responder) {
      const ReplicaAddress address = GetAddress(request.body);
      if (Chunk* chunk = FindReplica(address)) {
        (chunk->*handler)(std::move(request), std::move(responder));
      } else {
        responder.SendStatus(Status(StatusCode::kUnavailable, "replica {} of chunk {} is not here",
                                    address.replica_id, address.chunk));
      }
    });
  }

  template <typename Body, typename Handler>
  void RouteToPrimary(Notification<Body> notification, Handler handler) {
    context_.rpc.Listen(notification, [this, handler](const std::shared_ptr<Channel>&,
                                                      const Packet<Body>& message) {
      const Chunk* chunk = chunks_.FindChunk(message.body.address.chunk);
      Primary* primary = chunk != nullptr ? chunk->GetPrimary() : nullptr;
      if (primary != nullptr && primary->GetEpoch() == message.body.address.epoch) {
        (primary->*handler)(message);
      }
    });
  }

  ShardContext context_;
  ChunkTable chunks_;
  RefusedPayloads refused_payloads_{context_.runtime.clock};
  RequestRelay relay_{context_};
  LatencySampler latencies_{context_};
  PayloadVerifier payloads_{context_.runtime.executor};
  Timer failure_timer_{context_.runtime.clock};
};

}  // namespace

std::unique_ptr<ShardControl> ShardControl::Create(Runtime& runtime, Store& store,
                                                   ShardOptions options, ShardEvents events) {
  return std::make_unique<Shard>(runtime, store, options, std::move(events));
}

}  // namespace cleat
