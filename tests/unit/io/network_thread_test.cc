#include <future>

#include "io/net/tcp_network.h"
#include "unit/io/raw_client.h"
#include "unit/io/test_node.h"

namespace cleat {
namespace {

constexpr size_t kBulkPayloadBytes = kMiB;

bool WaitForOffloadedCount(TestNode& node, size_t expected_count) {
  const auto& network = static_cast<TcpNetwork&>(node.GetThread().GetRuntime().network);
  return WaitUntil(node.GetThread(),
                   [&] { return network.CountOffloadedConnections() == expected_count; });
}

// Runs `step` on a node's loop, with `interval` between the calls, while it exists.
class RepeatedStep {
 public:
  RepeatedStep(TestNode& node, Duration interval, Callback<> step)
      : thread_(node.GetThread()),
        interval_(interval),
        step_(std::move(step)),
        timer_(thread_.GetRuntime().clock) {
    thread_.RunAndWait([this] { RunStep(); });
  }
  ~RepeatedStep() {
    thread_.RunAndWait([this] { timer_.Cancel(); });
  }

 private:
  void RunStep() {
    step_();
    timer_.Start(interval_, [this] { RunStep(); });
  }

  IoThread& thread_;
  const Duration interval_;
  Callback<> step_;
  Timer timer_;
};

RepeatedStep SaturateLoop(TestNode& node) {
  return {node, 0ns, [] { std::this_thread::sleep_for(1ms); }};
}

class NetworkThreadTest : public testing::Test {
 protected:
  // Keeps the server's side of `channel` offloaded while the result exists.
  RepeatedStep SendBulkFrames(TestNode& client, Channel& channel) {
    return {client, 50ms, [&channel, message = MakeMessage("bulk", kBulkPayloadBytes)] {
              channel.Send(message);
            }};
  }

  TestAuthority authority_;
  TestNode server_{{.tls = authority_.Issue({.role = Role::kChunkserver, .name = "server"}),
                    .network_thread_count = 2}};
  TestNode client_{{.tls = authority_.Issue({.role = Role::kAdministrator, .name = "client"})}};
  Endpoint endpoint_ = server_.Listen();
  Channel& channel_ = client_.Connect(endpoint_);
};

TEST_F(NetworkThreadTest, OnlyTheConnectionWithBulkFramesMovesAndItReturns) {
  client_.Send(client_.Connect(endpoint_), MakeMessage("small", 16 * kKiB));
  server_.WaitForMessage();
  {
    const RepeatedStep sender = SendBulkFrames(client_, channel_);
    EXPECT_TRUE(WaitForOffloadedCount(server_, 1));
  }
  EXPECT_TRUE(WaitForOffloadedCount(server_, 0));
}

TEST_F(NetworkThreadTest, SmallFramesMoveWhileTheLoopIsSaturated) {
  const Message message = MakeMessage("small", kKiB);
  const RepeatedStep sender(client_, 5ms, [&] { channel_.Send(message); });
  {
    const RepeatedStep load = SaturateLoop(server_);
    EXPECT_TRUE(WaitForOffloadedCount(server_, 1));
  }
  EXPECT_TRUE(WaitForOffloadedCount(server_, 0));
}

TEST_F(NetworkThreadTest, MessagesKeepTheirOrderAndChecksumsAcrossMoves) {
  const Buffer bytes = MakeRandomBuffer(2 * kBulkPayloadBytes, 1);
  const auto get_payload = [&](uint64_t index) {
    return bytes.Slice(index % kKiB, index * 7919 % (100 * kKiB));
  };
  uint64_t sent_count = 0;
  uint64_t echoed_count = 0;
  server_.SetHandler([](Channel& channel, const Message& message) {
    BlockCrcs expected;
    EXPECT_EQ(message.checksums.crc, ComputeBlockCrcs(message.payload.view(), expected));
    EXPECT_EQ(message.checksums.block_crcs, expected);
    EXPECT_TRUE(channel.Send(message));
  });
  client_.SetHandler([&](Channel&, const Message& message) {
    if (message.header.empty()) return;
    EXPECT_EQ(message.header.view(), ViewBytes(echoed_count));
    EXPECT_TRUE(message.payload.view() == get_payload(echoed_count++).view());
  });
  {
    const RepeatedStep sender(client_, 2ms, [&] {
      for (int count = 0; count < 2 && sent_count < echoed_count + 16; ++count, ++sent_count) {
        channel_.Send({Buffer::CopyFrom(ViewBytes(sent_count)), get_payload(sent_count)});
      }
    });
    for (int round = 0; round < 3; ++round) {
      {
        const RepeatedStep bulk_sender(client_, 50ms, [&] { channel_.Send({.payload = bytes}); });
        ASSERT_TRUE(WaitForOffloadedCount(server_, 1));
      }
      ASSERT_TRUE(WaitForOffloadedCount(server_, 0));
    }
  }
  EXPECT_TRUE(WaitUntil(client_.GetThread(), [&] { return echoed_count == sent_count; }));
  client_.SetHandler(nullptr);
}

TEST_F(NetworkThreadTest, OnlyAnUrgentMessagePassesEarlierOnes) {
  const RepeatedStep load = SaturateLoop(server_);
  const std::vector<std::string> sent_headers = {"first", "second", "urgent", "last"};
  std::vector<std::string> received_headers = sent_headers;
  // The order is unchanged until the connection is offloaded.
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (received_headers == sent_headers && std::chrono::steady_clock::now() < deadline) {
    client_.GetThread().RunAndWait([&] {
      for (const std::string& header : sent_headers) channel_.Send(MakeMessage(header, kKiB));
    });
    for (std::string& header : received_headers)
      header = server_.WaitForMessage().message.header.view();
  }
  EXPECT_THAT(received_headers, testing::ElementsAre("urgent", "first", "second", "last"));
}

TEST_F(NetworkThreadTest, UrgentHandlerMayCloseAConnectionWithUndeliveredMessages) {
  const RepeatedStep load = SaturateLoop(server_);
  uint64_t sent_count = 0;
  // Disconnects once an urgent message has passed its predecessor.
  server_.SetHandler([balance = 0](Channel& channel, const Message& message) mutable {
    EXPECT_GE(balance, 0) << "a message was delivered after Disconnect";
    balance += message.header.view() == "urgent" ? -1 : 1;
    if (balance < 0) channel.Disconnect();
    if (balance == 0) channel.Send(MakeMessage("repeat"));
  });
  const auto send_pair = [&] {
    for (const char* header : {"ordinary", "urgent"})
      sent_count += channel_.Send(MakeMessage(header, kKiB)) ? 1 : 0;
  };
  client_.SetHandler([&](Channel&, const Message&) { send_pair(); });
  client_.GetThread().RunAndWait(send_pair);
  EXPECT_THAT(server_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "locally"));
  EXPECT_EQ(client_.WaitForDisconnect().code(), StatusCode::kUnavailable);
  client_.SetHandler(nullptr);
  EXPECT_EQ(server_.CountPendingMessages(), sent_count - 1);
}

TEST_F(NetworkThreadTest, OnlyLargeBulkWorkLeavesTheHomeLoop) {
  IoThread& home = server_.GetThread();
  for (const uint64_t byte_count : {kKiB, kMiB}) {
    std::thread::id home_id;
    std::thread::id worker_id;
    Task<> task;
    home.RunAndWait([&] {
      home_id = std::this_thread::get_id();
      task = home.GetRuntime().executor.RunBulkWork(
          byte_count, [&] { worker_id = std::this_thread::get_id(); });
    });
    ASSERT_TRUE(WaitUntil(home, [&] { return task.IsDone(); }));
    EXPECT_NE(worker_id, std::thread::id());
    EXPECT_EQ(worker_id == home_id, byte_count == kKiB);
    home.RunAndWait([&] { task = {}; });
  }
}

TEST_F(NetworkThreadTest, StalledHomeLoopStopsTheReceiving) {
  constexpr size_t kMessageCount = 200;
  std::promise<void> client_disconnected;
  {
    const RepeatedStep sender = SendBulkFrames(client_, channel_);
    ASSERT_TRUE(WaitForOffloadedCount(server_, 1));
  }
  const size_t earlier_count = server_.CountPendingMessages();
  server_.GetThread().GetRuntime().executor.Post(
      [future = client_disconnected.get_future()] { future.wait(); });
  const Message message = MakeMessage("bulk", kBulkPayloadBytes);
  for (size_t index = 0; index < kMessageCount; ++index) client_.Send(channel_, message);
  std::this_thread::sleep_for(500ms);
  client_.GetThread().RunAndWait([&] { channel_.Disconnect(); });
  client_disconnected.set_value();
  EXPECT_EQ(server_.WaitForDisconnect().code(), StatusCode::kUnavailable);
  // The rest of this bound is for the sockets' buffers.
  EXPECT_LT(server_.CountPendingMessages() - earlier_count, 3 * kMessageCount / 16);
}

TEST_F(NetworkThreadTest, BacklogIsDeliveredBeforeTheDisconnect) {
  constexpr size_t kMessageCount = 500;
  TestNode server({.network_thread_count = 1});
  server.SetHandler([](Channel& channel, const Message&) {
    channel.SetWorkClass(WorkClass::kBacklog);
    std::this_thread::sleep_for(100us);
  });
  {
    RawClient client(server.Listen());
    client.CompleteHandshake();
    client.SendRecords(ViewBytes(FramePrefix{0, kBulkPayloadBytes}));
    client.SendRecords(
        std::string(kBulkPayloadBytes + (kMessageCount - 1) * sizeof(FramePrefix), '\0'));
  }
  EXPECT_THAT(server.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "closed"));
  EXPECT_EQ(server.CountPendingMessages(), kMessageCount);
}

TEST_F(NetworkThreadTest, UnreadResponsesCountTowardsTheQueueLimits) {
  TestNode server({.network_thread_count = 1, .limits = {.max_inbound_queue_bytes = kMiB}});
  RawClient client(server.Listen());
  client.CompleteHandshake();
  client.SendRecords(ViewBytes(FramePrefix()));
  Channel& channel = *server.WaitForMessage().channel;
  const auto& network = static_cast<TcpNetwork&>(server.GetThread().GetRuntime().network);
  ASSERT_TRUE(server.Send(channel, {.payload = MakeRandomBuffer(kMaxRequestBytes, 1)}));
  EXPECT_TRUE(WaitUntil(server.GetThread(), [&] {
    if (network.CountOffloadedConnections() == 0) return false;
    EXPECT_GT(channel.GetQueuedBytes(), kMaxRequestBytes / 2);
    EXPECT_FALSE(channel.Send({}));
    channel.Disconnect();
    EXPECT_EQ(channel.GetQueuedBytes(), 0);
    return true;
  }));
  EXPECT_TRUE(client.WaitForClose());
}

TEST_F(NetworkThreadTest, RevocationEndsAnOffloadedConnection) {
  const RepeatedStep sender = SendBulkFrames(client_, channel_);
  const uint64_t credential_id = server_.WaitForMessage().peer.credential_id;
  ASSERT_TRUE(WaitForOffloadedCount(server_, 1));
  server_.GetThread().RunAndWait(
      [&] { server_.GetThread().GetRuntime().network.DisconnectCredential(credential_id); });
  EXPECT_THAT(server_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "locally"));
  EXPECT_EQ(client_.WaitForDisconnect().code(), StatusCode::kUnavailable);
}

TEST_F(NetworkThreadTest, ExpirationEndsAnOffloadedConnection) {
  TestNode client(
      {.tls = authority_.Issue({.role = Role::kAdministrator, .name = "expiring"}, 8s)});
  const RepeatedStep sender = SendBulkFrames(client, client.Connect(endpoint_));
  ASSERT_TRUE(WaitForOffloadedCount(server_, 1));
  EXPECT_THAT(server_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "expired"));
}

}  // namespace
}  // namespace cleat
