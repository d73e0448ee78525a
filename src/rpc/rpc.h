#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <set>
#include <type_traits>
#include <vector>

#include "base/callback.h"
#include "base/task_group.h"
#include "io/runtime.h"
#include "rpc/revocation_list.h"
#include "rpc/wire.h"

namespace cleat {

// The return path of one request. The call is open until it is answered, or until its last
// Responder is destroyed.
class Responder {
 public:
  Responder() = default;
  Responder(std::shared_ptr<Channel> channel, const Envelope& request);
  Responder(const Responder& other);
  Responder(Responder&&) = default;
  Responder& operator=(Responder other) noexcept;
  ~Responder();

  const std::shared_ptr<Channel>& GetChannel() const { return channel_; }
  const PeerIdentity& GetPeer() const { return channel_->GetPeer(); }
  // See Channel::AllowsRelay.
  bool AllowsRelay() const { return allows_relay_; }
  // Whether the caller is known to ignore the answer.
  bool IsAbandoned() const { return !channel_->GetOpenCalls().contains(envelope_.call_id); }

  template <typename Body>
  void SendResponse(Packet<Body> packet) const {
    SendMessage(EncodeMessage(envelope_, std::move(packet)));
  }
  // Sends an error, or success with an Empty body.
  void SendStatus(const Status& status) const;

 private:
  void SendMessage(Message message) const;

  std::shared_ptr<Channel> channel_;
  Envelope envelope_;
  bool allows_relay_ = false;
};

// Returns false if the message was dropped locally.
template <typename Body>
bool SendNotification(Channel& channel, Notification<Body> notification,
                      std::type_identity_t<Packet<Body>> packet) {
  return channel.Send(EncodeMessage(
      {.method_id = notification.id, .work_class = channel.GetWorkClass()}, std::move(packet)));
}

// Calls and dispatch for one event loop. It is the receiver of the runtime's network while it
// exists. A message reaches a handler only if it is well formed and its sender has an allowed role
// and an unrevoked credential; a request may reach it more than once. Not thread-safe.
class Rpc final : public MessageReceiver {
 public:
  // One call at a time, without a coroutine or a timer. The caller derives from it. Destroying it
  // cancels the call, which must not outlive the Rpc.
  class PendingCall {
   public:
    PendingCall() = default;
    PendingCall(const PendingCall&) = delete;
    virtual ~PendingCall() { Cancel(); }

    // Cancels any earlier call, and sends the request once. After an error no call is pending.
    template <typename Request, typename Response>
    Status Start(Rpc& rpc, std::shared_ptr<Channel> channel, Method<Request, Response> method,
                 std::type_identity_t<Packet<Request>> request) {
      const Envelope envelope = Register(rpc, std::move(channel), method.id);
      return SendRequest(EncodeMessage(envelope, std::move(request)));
    }
    void Cancel();
    bool IsPending() const { return rpc_ != nullptr; }

   protected:
    // Called once the call is no longer pending, and never by Start. It may start, cancel or
    // destroy any call, but not the Rpc. The errors are those of Rpc::Call. See DecodeResponse.
    virtual void HandleResult(Result<Message> result) = 0;

   private:
    friend class Rpc;

    Envelope Register(Rpc& rpc, std::shared_ptr<Channel> channel, uint8_t method_id);
    Status SendRequest(Message request);
    void Finish(Result<Message> result);
    bool UsesChannel(const Channel& channel) const { return channel_.get() == &channel; }

    Rpc* rpc_ = nullptr;  // Set while the call is in its `calls_`.
    uint64_t id_ = 0;
    std::shared_ptr<Channel> channel_;  // Kept until the next Start.
  };

  template <typename Request, typename Response>
  static Result<Packet<Response>> DecodeResponse(Method<Request, Response> method,
                                                 Result<Message> result) {
    if (!result.ok()) return result.status();
    std::optional<Packet<Response>> response = DecodeMessage<Response>(*std::move(result));
    if (!response) return MakeMalformedError(method.id);
    return *std::move(response);
  }

  explicit Rpc(Runtime& runtime);
  Rpc(const Rpc&) = delete;
  ~Rpc() override;

  // Sends the request once. Fails with the server's error, with kTimeout, with kPeerRejected, or
  // with the reason for a lost connection (usually kUnavailable). The Task must not outlive this
  // object.
  template <typename Request, typename Response>
  Task<Result<Packet<Response>>> Call(std::shared_ptr<Channel> channel,
                                      Method<Request, Response> method,
                                      std::type_identity_t<Packet<Request>> request,
                                      Duration timeout) {
    AwaitedCall call(runtime_.clock);
    CLEAT_CO_RETURN_IF_ERROR(call.Start(*this, std::move(channel), method, std::move(request)));
    co_return DecodeResponse(method, co_await call.WaitForResult(timeout));
  }

  // Asks the server for the open calls of `channel`, and fails each other earlier call with
  // kUnavailable. The question follows their requests, and the answer follows their responses, so
  // one of the two was lost. The Task must not outlive this object.
  Task<Status> FailLostCalls(std::shared_ptr<Channel> channel, Duration timeout);

  // `handler` has the signature void(const std::shared_ptr<Channel>&, Packet<Body>).
  template <typename Body, typename Handler>
  void Listen(Notification<Body> notification, const Handler& handler) {
    Register(notification.id, MessageKind::kNotification, notification.senders,
             [handler](const std::shared_ptr<Channel>& channel, const Envelope&, Message message) {
               auto packet = DecodeMessage<Body>(std::move(message));
               if (packet) handler(channel, std::move(*packet));
               return packet.has_value();
             });
  }

  // `handler` has the signature void(Packet<Request>, Responder).
  template <typename Request, typename Response, typename Handler>
  void Serve(Method<Request, Response> method, const Handler& handler) {
    Register(method.id, MessageKind::kRequest, method.senders,
             [handler](const std::shared_ptr<Channel>& channel, const Envelope& envelope,
                       Message message) {
               if constexpr (requires { Request::descriptor(); }) {
                 const Status status =
                     CheckValueCount(channel->GetPeer(), *Request::descriptor(), message);
                 if (!status.ok()) {
                   Responder(channel, envelope).SendStatus(status);
                   return true;
                 }
               }
               auto packet = DecodeMessage<Request>(std::move(message));
               if (packet) handler(std::move(*packet), Responder(channel, envelope));
               return packet.has_value();
             });
  }

  // `handler` is told of each HandleDisconnect, after the channel's pending calls have failed.
  void SetDisconnectHandler(Callback<void(Channel&)> handler);
  // From then on, refuses the messages of peers that connected to reach another cluster.
  void SetClusterId(uint64_t cluster_id) { cluster_id_ = cluster_id; }
  uint64_t GetClusterId() const { return cluster_id_; }
  // Ends the connections of these credentials, and refuses them from then on, as clients and as
  // servers. `credential_ids` is a range of uint64_t.
  template <typename Range>
  void AddRevocations(const Range& credential_ids) {
    for (const uint64_t id : credential_ids) {
      if (revocations_.Add(id)) runtime_.network.DisconnectCredential(id);
    }
  }
  const RevocationList& GetRevocations() const { return revocations_; }

  void HandleMessage(const std::shared_ptr<Channel>& channel, Message message) override;
  bool IsUrgent(const Message& message) const override;
  void HandleDisconnect(Channel& channel, const Status& reason) override;
  void HandleReceiveDelay(Channel& channel) override;
  Status CheckServer(const PeerIdentity& server) const override { return CheckNotRevoked(server); }

 private:
  // Returns false if the message is malformed.
  using Dispatcher = Callback<bool(const std::shared_ptr<Channel>&, const Envelope&, Message)>;

  struct Route {
    MessageKind kind = MessageKind::kRequest;
    RoleSet senders = {};
    Dispatcher dispatch;
  };

  class AwaitedCall final : public PendingCall {
   public:
    explicit AwaitedCall(Clock& clock) : timer_(clock) {}

    Task<Result<Message>> WaitForResult(Duration timeout);

   private:
    void HandleResult(Result<Message> result) override;

    Promise<Result<Message>> result_;
    Timer timer_;
  };

  static Status MakeMalformedError(uint16_t method_id);
  void Register(uint8_t method_id, MessageKind kind, RoleSet senders, Dispatcher dispatch);
  Status CheckNotRevoked(const PeerIdentity& peer) const;
  // Ends the connection once a refusal has been sent, so that a renewed credential gets used.
  void DisconnectLater(const std::shared_ptr<Channel>& channel);
  Status Dispatch(const std::shared_ptr<Channel>& channel, const Envelope& envelope,
                  Message message);
  // Fails the calls of `channel` with IDs below `end_id`, except for the sorted `excluded_ids`.
  // Returns their count.
  size_t FailCalls(const Channel& channel, const Status& failure, uint64_t end_id,
                   std::span<const uint64_t> excluded_ids = {});
  void HandleResponse(const Channel& channel, const Envelope& envelope, Message message);

  Runtime& runtime_;
  std::vector<Route> routes_;
  uint64_t next_call_id_;
  uint64_t cluster_id_ = 0;
  absl::btree_map<uint64_t, PendingCall*, std::less<uint64_t>,
                  FreeListAllocator<std::pair<const uint64_t, PendingCall*>>>
      calls_;
  RevocationList revocations_;
  Callback<void(Channel&)> disconnect_handler_;
  std::set<std::weak_ptr<Channel>, std::owner_less<>> revoked_channels_;
  Timer disconnect_timer_;  // Ends their connections.
};

// Answers a request with the result of `task`. Add the returned Task to the server's TaskGroup.
template <typename Body>
Task<> RespondWhenDone(Responder responder, Task<Result<Packet<Body>>> task) {
  Result<Packet<Body>> result = co_await task;
  if (result.ok()) {
    responder.SendResponse(*std::move(result));
  } else {
    responder.SendStatus(result.status());
  }
}

}  // namespace cleat
