#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/runtime.h"

namespace cleat {

// Dispatches the messages of one event loop to the virtual host that opened each channel.
class ChannelDispatcher final : public MessageReceiver {
 public:
  using ReceiverSlot = std::shared_ptr<MessageReceiver*>;

  explicit ChannelDispatcher(Runtime& runtime) : runtime_(runtime) {
    runtime.network.SetReceiver(this);
  }
  ChannelDispatcher(const ChannelDispatcher&) = delete;
  ~ChannelDispatcher() override { runtime_.network.SetReceiver(nullptr); }

  Runtime& GetRuntime() const { return runtime_; }
  void Register(const Channel& channel, ReceiverSlot slot) { slots_[&channel] = std::move(slot); }

  void HandleMessage(const std::shared_ptr<Channel>& channel, Message message) override {
    MessageReceiver* receiver = *slots_.at(channel.get());
    if (receiver != nullptr) receiver->HandleMessage(channel, std::move(message));
  }
  void HandleDisconnect(Channel& channel, const Status& reason) override {
    MessageReceiver* receiver = *slots_.at(&channel);
    if (receiver != nullptr) receiver->HandleDisconnect(channel, reason);
  }

 private:
  Runtime& runtime_;
  // The entry of a destroyed channel stays until the allocator reuses its address.
  absl::flat_hash_map<const Channel*, ReceiverSlot> slots_;
};

// A Runtime with outbound connections of its own, on an event loop that it shares with others.
class VirtualHost final : public Network {
 public:
  explicit VirtualHost(ChannelDispatcher& dispatcher)
      : dispatcher_(dispatcher),
        runtime_{dispatcher.GetRuntime().clock, dispatcher.GetRuntime().executor, *this,
                 dispatcher.GetRuntime().random} {}
  VirtualHost(const VirtualHost&) = delete;

  Runtime& GetRuntime() { return runtime_; }

  std::shared_ptr<Channel> Connect(const Endpoint& endpoint, Role expected_role) override {
    auto channel = dispatcher_.GetRuntime().network.Connect(endpoint, expected_role);
    dispatcher_.Register(*channel, receiver_);
    return channel;
  }
  void SetReceiver(MessageReceiver* receiver) override { *receiver_ = receiver; }

 private:
  ChannelDispatcher& dispatcher_;
  Runtime runtime_;
  ChannelDispatcher::ReceiverSlot receiver_ = std::make_shared<MessageReceiver*>();
};

}  // namespace cleat
