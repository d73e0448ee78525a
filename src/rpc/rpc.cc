#include "rpc/rpc.h"

#include <algorithm>
#include <limits>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "io/tls/identity_uri.h"

namespace cleat {
namespace {

constexpr Duration kRevokedDisconnectDelay = 500ms;

struct ListOpenCallsRequest {
  uint64_t min_call_id = 0;  // The caller has abandoned the calls below it.
};

// The trailer of the response is the IDs, in ascending order.
constexpr Method<ListOpenCallsRequest, Empty> kListOpenCalls{
    19, {Role::kAdministrator, Role::kWriter, Role::kReader, Role::kChunkserver}};

// The sender works, but does not read the connection.
constexpr Notification<Empty> kReceiveDelayed{18, kChunkservers};

void ListOpenCalls(const Packet<ListOpenCallsRequest>& request, const Responder& responder) {
  auto& calls = responder.GetChannel()->GetOpenCalls();
  calls.erase(calls.begin(), calls.lower_bound(request.body.min_call_id));
  std::vector<uint64_t> ids;
  for (const auto& [id, responder_count] : calls) ids.push_back(id);
  responder.SendResponse(Packet<Empty>{.trailer = Buffer::CopyFrom(ViewArrayBytes<uint64_t>(ids))});
}

// A channel never returns to the foreground, and a client cannot choose a class of higher weight.
void AdoptWorkClass(Channel& channel, WorkClass requested) {
  if (requested == WorkClass::kForeground) return;
  const Role role = channel.GetPeer().role;
  const bool is_trusted = role == Role::kChunkserver || role == Role::kUnrestricted;
  channel.SetWorkClass(is_trusted && requested <= WorkClass::kRepair ? requested
                                                                     : WorkClass::kBacklog);
}

}  // namespace

Responder::Responder(std::shared_ptr<Channel> channel, const Envelope& request)
    : channel_(std::move(channel)),
      envelope_{.method_id = request.method_id,
                .kind = MessageKind::kResponse,
                .call_id = request.call_id},
      allows_relay_(request.allows_relay != 0) {
  ++channel_->GetOpenCalls()[envelope_.call_id];
}

Responder::Responder(const Responder& other)
    : channel_(other.channel_), envelope_(other.envelope_), allows_relay_(other.allows_relay_) {
  if (channel_ && !IsAbandoned()) ++channel_->GetOpenCalls()[envelope_.call_id];
}

Responder& Responder::operator=(Responder other) noexcept {
  std::swap(channel_, other.channel_);
  std::swap(envelope_, other.envelope_);
  allows_relay_ = other.allows_relay_;
  return *this;
}

Responder::~Responder() {
  if (!channel_) return;
  auto& calls = channel_->GetOpenCalls();
  const auto call = calls.find(envelope_.call_id);
  if (call != calls.end() && --call->second == 0) calls.erase(call);
}

void Responder::SendMessage(Message message) const {
  channel_->GetOpenCalls().erase(envelope_.call_id);
  channel_->Send(std::move(message));
}

void Responder::SendStatus(const Status& status) const {
  Envelope envelope = envelope_;
  envelope.status_code = static_cast<uint16_t>(status.code());
  SendMessage({.header = EncodeHeader(envelope, status.ok() ? "" : status.message(), {})});
}

Envelope Rpc::PendingCall::Register(Rpc& rpc, std::shared_ptr<Channel> channel, uint8_t method_id) {
  Cancel();
  rpc_ = &rpc;
  id_ = rpc.next_call_id_++;
  channel_ = std::move(channel);
  rpc.calls_.emplace_hint(rpc.calls_.end(), id_, this);
  return {.method_id = method_id,
          .kind = MessageKind::kRequest,
          .work_class = channel_->GetWorkClass(),
          .allows_relay = channel_->AllowsRelay(),
          .call_id = id_};
}

Status Rpc::PendingCall::SendRequest(Message request) {
  if (channel_->Send(std::move(request))) return {};
  Cancel();
  return {StatusCode::kUnavailable, "the connection is closed or its send queue is full"};
}

void Rpc::PendingCall::Cancel() {
  if (rpc_ != nullptr) std::exchange(rpc_, nullptr)->calls_.erase(id_);
}

void Rpc::PendingCall::Finish(Result<Message> result) {
  Cancel();
  HandleResult(std::move(result));
}

Task<Result<Message>> Rpc::AwaitedCall::WaitForResult(Duration timeout) {
  if (timeout < kNoTimeout) {
    timer_.Start(timeout, [this, timeout] {
      HandleResult(Status(StatusCode::kTimeout, "no response within {} ms", timeout / 1ms));
    });
  }
  return result_.GetTask();
}

void Rpc::AwaitedCall::HandleResult(Result<Message> result) {
  if (!result_.IsSet()) result_.Set(std::move(result));
}

// A random first call ID keeps a response to an earlier process from matching a new call.
Rpc::Rpc(Runtime& runtime)
    : runtime_(runtime),
      routes_(std::numeric_limits<uint8_t>::max() + 1),
      next_call_id_(runtime.random() >> 1),
      disconnect_timer_(runtime.clock) {
  runtime_.network.SetReceiver(this);
  Serve(kListOpenCalls, &ListOpenCalls);
  Listen(kReceiveDelayed, [this](const std::shared_ptr<Channel>& channel, const Packet<Empty>&) {
    channel->SetPeerDelayTime(runtime_.clock.Now());
  });
}

Rpc::~Rpc() {
  CLEAT_CHECK(calls_.empty());
  runtime_.network.SetReceiver(nullptr);
}

Task<Status> Rpc::FailLostCalls(std::shared_ptr<Channel> channel, Duration timeout) {
  const auto first = std::ranges::find_if(
      calls_, [&](const auto& entry) { return entry.second->UsesChannel(*channel); });
  const uint64_t end_id = next_call_id_;
  const uint64_t min_id = first == calls_.end() ? end_id : first->first;
  const Packet<ListOpenCallsRequest> request{{min_id}};
  const Result<Packet<Empty>> response = co_await Call(channel, kListOpenCalls, request, timeout);
  std::vector<uint64_t> open_ids;
  if (response.ok()) {
    std::string_view trailer = response->trailer.view();
    while (const auto id = ConsumeStruct<uint64_t>(trailer)) open_ids.push_back(*id);
  } else if (response.status().code() != StatusCode::kPermissionDenied) {
    co_return response.status();
  }
  const Status failure(StatusCode::kUnavailable, "the request or its response was lost");
  if (FailCalls(*channel, failure, end_id, open_ids) > 0) CLEAT_COVER("call_found_lost");
  co_return response.status();
}

size_t Rpc::FailCalls(const Channel& channel, const Status& failure, uint64_t end_id,
                      std::span<const uint64_t> excluded_ids) {
  std::vector<uint64_t> ids;
  for (auto call = calls_.begin(); call != calls_.end() && call->first < end_id; ++call) {
    if (call->second->UsesChannel(channel) &&
        !std::ranges::binary_search(excluded_ids, call->first)) {
      ids.push_back(call->first);
    }
  }
  for (const uint64_t id : ids) {  // Each handler may change `calls_`.
    if (const auto call = calls_.find(id); call != calls_.end()) call->second->Finish(failure);
  }
  return ids.size();
}

void Rpc::SetDisconnectHandler(Callback<void(Channel&)> handler) {
  disconnect_handler_ = std::move(handler);
}

void Rpc::HandleMessage(const std::shared_ptr<Channel>& channel, Message message) {
  std::string_view bytes = message.header.view();
  const std::optional<Envelope> envelope = ConsumeStruct<Envelope>(bytes);
  if (!envelope) {
    channel->Disconnect();
  } else if (envelope->kind == MessageKind::kResponse) {
    HandleResponse(*channel, *envelope, std::move(message));
  } else if (const Status status = Dispatch(channel, *envelope, std::move(message)); !status.ok()) {
    if (envelope->kind == MessageKind::kRequest) Responder(channel, *envelope).SendStatus(status);
  }
}

bool Rpc::IsUrgent(const Message& message) const {
  std::string_view bytes = message.header.view();
  return ConsumeStruct<Envelope>(bytes).value_or(Envelope()).IsUrgent();
}

void Rpc::HandleReceiveDelay(Channel& channel) { SendNotification(channel, kReceiveDelayed, {}); }

void Rpc::HandleDisconnect(Channel& channel, const Status& reason) {
  Status failure = reason.code() == StatusCode::kPermissionDenied
                       ? Status(StatusCode::kPeerRejected, "{}", reason)
                       : reason;
  // TCP ends a connection whose window stays closed.
  if (channel.GetPeerDelayTime() > runtime_.clock.Now() - 3 * kReceiveProgressInterval) {
    failure = {StatusCode::kOverloaded, "the server's receive memory is full"};
  }
  FailCalls(channel, failure, next_call_id_);
  channel.GetOpenCalls().clear();
  if (disconnect_handler_) disconnect_handler_(channel);
}

Status Rpc::MakeMalformedError(uint16_t method_id) {
  return {StatusCode::kInvalidArgument, "malformed message for method {}", method_id};
}

void Rpc::Register(uint8_t method_id, MessageKind kind, RoleSet senders, Dispatcher dispatch) {
  CLEAT_CHECK(!routes_[method_id].dispatch);
  routes_[method_id] = {kind, senders, std::move(dispatch)};
}

Status Rpc::CheckNotRevoked(const PeerIdentity& peer) const {
  if (!revocations_.Contains(peer.credential_id)) return {};
  return {StatusCode::kPermissionDenied, "credential {:016x} is revoked", peer.credential_id};
}

void Rpc::DisconnectLater(const std::shared_ptr<Channel>& channel) {
  revoked_channels_.insert(channel);
  if (disconnect_timer_.IsPending()) return;
  disconnect_timer_.Start(kRevokedDisconnectDelay, [this] {
    for (const std::weak_ptr<Channel>& revoked : std::exchange(revoked_channels_, {})) {
      if (const std::shared_ptr<Channel> open = revoked.lock()) open->Disconnect();
    }
  });
}

Status Rpc::Dispatch(const std::shared_ptr<Channel>& channel, const Envelope& envelope,
                     Message message) {
  Route* route = envelope.method_id < routes_.size() ? &routes_[envelope.method_id] : nullptr;
  if (route == nullptr || !route->dispatch) {
    return {StatusCode::kInvalidArgument, "unknown method {}", envelope.method_id};
  }
  if (Status status = CheckNotRevoked(channel->GetPeer()); !status.ok()) {
    DisconnectLater(channel);
    return status;
  }
  CLEAT_RETURN_IF_ERROR(CheckSameCluster(channel->GetPeer().cluster_id, cluster_id_));
  if (!route->senders.Contains(channel->GetPeer().role)) {
    return {StatusCode::kPermissionDenied, "the role {} does not allow this operation (method {})",
            GetRoleName(channel->GetPeer().role), envelope.method_id};
  }
  AdoptWorkClass(*channel, envelope.work_class);
  if (route->kind != envelope.kind || !route->dispatch(channel, envelope, std::move(message))) {
    return MakeMalformedError(envelope.method_id);
  }
  return {};
}

void Rpc::HandleResponse(const Channel& channel, const Envelope& envelope, Message message) {
  const auto entry = calls_.find(envelope.call_id);
  if (entry == calls_.end() || !entry->second->UsesChannel(channel)) return;
  PendingCall& call = *entry->second;
  if (const Status status = CheckNotRevoked(channel.GetPeer()); !status.ok()) {
    call.Finish(Status(StatusCode::kPeerRejected, "the server's {}", status));
  } else if (const auto code = static_cast<StatusCode>(envelope.status_code);
             code != StatusCode::kOk) {
    call.Finish(Status(code, "{}", message.header.view().substr(sizeof(Envelope))));
  } else {
    call.Finish(std::move(message));
  }
}

}  // namespace cleat
