#include "controller/nodes/startup_relay_service.h"

#include "rpc/heartbeat_methods.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

Envelope GetEnvelope(const Buffer& header) {
  std::string_view bytes = header.view();
  return *ConsumeStruct<Envelope>(bytes);
}

class SealedChannel final : public Channel {
 public:
  SealedChannel(Runtime& runtime, std::string key, PeerIdentity node, Responder responder)
      : runtime_(runtime),
        key_(std::move(key)),
        node_(std::move(node)),
        responder_(std::move(responder)) {}

  bool Send(Message message) override {
    if (GetEnvelope(message.header).kind != MessageKind::kResponse) return false;
    Packet<proto::SealedMessage> response;
    response.body.set_sealed_header(SealHeader(key_, message.header.view(), runtime_.random));
    responder_.SendResponse(std::move(response));
    return true;
  }
  uint64_t GetQueuedBytes() const override { return 0; }
  TransferCounters SampleTransfer() override { return {}; }
  const PeerIdentity& GetPeer() const override { return node_; }
  void Disconnect() override {}

 private:
  Runtime& runtime_;
  std::string key_;
  PeerIdentity node_;
  Responder responder_;
};

}  // namespace

void ServeSealedMessage(LeaderContext& context, const proto::SealedMessage& message,
                        const Responder& responder) {
  const NodeState* node = context.state.FindNode({message.node_id()});
  std::optional<Buffer> header;
  if (node != nullptr)
    header = UnsealHeader(node->record.relay_key(), message.sealed_header(), MessageKind::kRequest);
  if (!header || (GetEnvelope(*header).method_id != kRegister.id &&
                  GetEnvelope(*header).method_id != kCheckNodeIsNotRunning.id &&
                  GetEnvelope(*header).method_id != kHeartbeat.id)) {
    return responder.SendStatus(
        {StatusCode::kInvalidArgument,
         "expected a registration or heartbeat under the node's relay key"});
  }
  PeerIdentity sender{.role = responder.GetPeer().role,
                      .name = std::string(GetChunkserverName(node->record.name())),
                      .credential_id = message.credential_id()};
  context.rpc.HandleMessage(
      std::make_shared<SealedChannel>(context.runtime, node->record.relay_key(), std::move(sender),
                                      responder),
      {.header = *std::move(header)});
}

bool IsSealedChannel(const Channel& channel) {
  return dynamic_cast<const SealedChannel*>(&channel) != nullptr;
}

}  // namespace cleat
