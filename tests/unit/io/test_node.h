#pragma once

#include <spdlog/spdlog.h>

#include <deque>
#include <memory>
#include <vector>

#include "unit/io/io_test_support.h"

namespace cleat {

// An IoThread that records what it receives. Its methods are for the test's own thread.
class TestNode final : private MessageReceiver {
 public:
  struct Delivery {
    Channel* channel = nullptr;
    PeerIdentity peer;
    Message message;
  };
  using Handler = Callback<void(Channel&, const Message&)>;

  // A channel may lose messages, but these tests repeat none. With kSendTimeout, a receiver that
  // lacks CPU time would end the connection.
  explicit TestNode(IoOptions options, Duration send_timeout = kTestTimeout) {
    options.limits.send_timeout = send_timeout;
    thread_ = StartThread(options);
    thread_->RunAndWait([this] { thread_->GetRuntime().network.SetReceiver(this); });
  }
  ~TestNode() override {
    listener_.reset();
    thread_->RunAndWait([this] {
      thread_->GetRuntime().network.SetReceiver(nullptr);
      channels_.clear();
    });
  }

  IoThread& GetThread() { return *thread_; }

  Endpoint Listen(const std::string& address = "127.0.0.1:0") {
    // ThreadSanitizer cannot see the uninstrumented library guard its own initialization.
    spdlog::default_logger_raw();
    IoThread* thread = thread_.get();
    listener_ = *Listener::Start(address, {&thread, 1});
    return {fmt::format("127.0.0.1:{}", listener_->GetPort())};
  }

  // The node keeps this channel, and each that delivers a message, until it is destroyed.
  Channel& Connect(const Endpoint& endpoint, Role expected_role = Role::kChunkserver) {
    Channel* channel = nullptr;
    thread_->RunAndWait([&] {
      channels_.push_back(thread_->GetRuntime().network.Connect(endpoint, expected_role));
      channel = channels_.back().get();
    });
    return *channel;
  }

  bool Send(Channel& channel, Message message) {
    bool accepted = false;
    thread_->RunAndWait([&] { accepted = channel.Send(std::move(message)); });
    return accepted;
  }

  // `handler` runs on the loop, for each message.
  void SetHandler(Handler handler) {
    thread_->RunAndWait([&] { handler_ = std::move(handler); });
  }

  Delivery WaitForMessage() { return WaitForFront(deliveries_); }
  Status WaitForDisconnect() { return WaitForFront(disconnect_reasons_); }

  size_t CountPendingMessages() {
    size_t message_count = 0;
    thread_->RunAndWait([&] { message_count = deliveries_.size(); });
    return message_count;
  }

 private:
  template <typename T>
  T WaitForFront(std::deque<T>& queue) {
    const bool arrived_before_timeout = WaitUntil(*thread_, [&] { return !queue.empty(); });
    T front;
    thread_->RunAndWait([&] {
      for (const Status& reason : disconnect_reasons_)
        EXPECT_TRUE(arrived_before_timeout) << "a connection has ended: " << reason.message();
      CLEAT_CHECK(arrived_before_timeout);
      front = std::move(queue.front());
      queue.pop_front();
    });
    return front;
  }

  void HandleMessage(const std::shared_ptr<Channel>& channel, Message message) override {
    if (std::ranges::count(channels_, channel) == 0) channels_.push_back(channel);
    deliveries_.push_back({channel.get(), channel->GetPeer(), message});
    if (handler_) handler_(*channel, message);
  }

  bool IsUrgent(const Message& message) const override { return message.header.view() == "urgent"; }

  void HandleDisconnect(Channel&, const Status& reason) override {
    disconnect_reasons_.push_back(reason);
  }

  std::unique_ptr<IoThread> thread_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::shared_ptr<Channel>> channels_;
  std::deque<Delivery> deliveries_;
  std::deque<Status> disconnect_reasons_;
  Handler handler_;
};

inline Message MakeMessage(std::string_view header, size_t payload_bytes = 0) {
  return {Buffer::CopyFrom(header), MakeRandomBuffer(payload_bytes, payload_bytes)};
}

inline void EchoMessage(Channel& channel, const Message& message) { channel.Send(message); }

}  // namespace cleat
