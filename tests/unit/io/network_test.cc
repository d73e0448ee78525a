#include "io/net/socket.h"
#include "unit/io/test_node.h"

namespace cleat {
namespace {

// The parameters are whether TLS is used, and the number of network threads.
class NetworkTest : public testing::TestWithParam<std::tuple<bool, uint32_t>> {
 protected:
  static bool UsesTls() { return std::get<0>(GetParam()); }

  IoOptions MakeOptions(Role role, IoOptions options = {}) const {
    options.network_thread_count = std::get<1>(GetParam());
    if (UsesTls()) options.tls = authority_.Issue({.role = role, .name = std::to_string(++id_)});
    return options;
  }

  TestAuthority authority_;
  mutable int id_ = 0;
  TestNode server_{MakeOptions(Role::kChunkserver)};
  TestNode client_{MakeOptions(Role::kAdministrator)};
  Endpoint endpoint_ = server_.Listen();
};

TEST_P(NetworkTest, MessagesOfAllSizesAreEchoedIntact) {
  server_.SetHandler(EchoMessage);
  Channel& channel = client_.Connect(endpoint_);
  std::vector<Message> messages = {{}, {MakeRandomBuffer(kMaxMessageHeaderBytes, 1), {}}};
  for (const size_t size : {1UL, 16 * kKiB, 64 * kKiB, kMaxMessagePayloadBytes, 0UL, 200 * kKiB}) {
    messages.push_back(MakeMessage("header", size));
  }
  for (size_t size = 0; size < 70000; size += 499) messages.push_back(MakeMessage("h", size));
  client_.GetThread().RunAndWait([&] {
    for (const Message& message : messages) EXPECT_TRUE(channel.Send(message));
  });
  for (const Message& expected : messages) {
    const TestNode::Delivery actual = client_.WaitForMessage();
    EXPECT_TRUE(actual.message.header.view() == expected.header.view());
    EXPECT_TRUE(actual.message.payload.view() == expected.payload.view());
    EXPECT_EQ(actual.peer.role, UsesTls() ? Role::kChunkserver : Role::kUnrestricted);
  }
  client_.GetThread().RunAndWait([&] { EXPECT_EQ(channel.GetQueuedBytes(), 0); });
}

TEST_P(NetworkTest, ThreadIndexSelectsTheLoop) {
  TestNode second_server(MakeOptions(Role::kChunkserver));
  const std::vector<IoThread*> threads = {&server_.GetThread(), &second_server.GetThread()};
  const auto listener = *Listener::Start("localhost:0", threads);
  const std::string address = fmt::format("localhost:{}", listener->GetPort());
  client_.Send(client_.Connect({address, 1}), MakeMessage("second"));
  client_.Send(client_.Connect({address, 0}), MakeMessage("first"));
  client_.Send(client_.Connect({address, 2}), MakeMessage("third"));
  EXPECT_EQ(server_.WaitForMessage().message.header.view(), "first");
  EXPECT_EQ(second_server.WaitForMessage().message.header.view(), "second");
  EXPECT_THAT(client_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "thread index 2"));
}

TEST_P(NetworkTest, ConnectTimeoutDoubles) {
  // The kernel drops a SYN while the accept queue is full.
  SocketAddress address = ResolveAddress("127.0.0.1:0", NameLookup::kNumericOnly)->front();
  const UniqueFd listener = *CreateTcpSocket(address);
  ASSERT_EQ(bind(listener.get(), address.get(), address.length), 0);
  ASSERT_EQ(listen(listener.get(), 0), 0);
  ASSERT_EQ(getsockname(listener.get(), address.get(), &address.length), 0);
  const UniqueFd queued(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(connect(queued.get(), address.get(), address.length), 0);
  Channel& channel = client_.Connect({FormatAddress(address)});
  for (const char* message : {"timed out after 500 ms", "timed out after 1000 ms"}) {
    client_.Send(channel, MakeMessage("lost"));
    EXPECT_THAT(client_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, message));
  }
}

TEST_P(NetworkTest, OutboundChannelReconnectsAfterServerRestart) {
  auto server = std::make_unique<TestNode>(MakeOptions(Role::kChunkserver));
  const Endpoint endpoint = server->Listen();
  Channel& channel = client_.Connect(endpoint);
  client_.Send(channel, MakeMessage("before"));
  server->WaitForMessage();
  server.reset();
  EXPECT_THAT(client_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, endpoint.address));
  client_.Send(channel, MakeMessage("lost"));
  EXPECT_THAT(client_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "refused"));

  server = std::make_unique<TestNode>(MakeOptions(Role::kChunkserver));
  server->Listen(endpoint.address);
  client_.Send(channel, MakeMessage("after"));
  EXPECT_EQ(server->WaitForMessage().message.header.view(), "after");
}

TEST_P(NetworkTest, InboundChannelDisconnectedByItsHandlerStaysClosed) {
  server_.SetHandler([](Channel& channel, const Message&) { channel.Disconnect(); });
  Channel& channel = client_.Connect(endpoint_);
  client_.GetThread().RunAndWait([&] {
    channel.Send(MakeMessage("delivered"));
    channel.Send(MakeMessage("dropped"));
  });
  Channel& inbound = *server_.WaitForMessage().channel;
  EXPECT_THAT(server_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "locally"));
  EXPECT_EQ(client_.WaitForDisconnect().code(), StatusCode::kUnavailable);
  EXPECT_FALSE(server_.Send(inbound, {}));
  EXPECT_EQ(server_.CountPendingMessages(), 0);
}

TEST_P(NetworkTest, ReleasingAChannelClosesItsConnection) {
  std::shared_ptr<Channel> channel;
  IoThread& thread = client_.GetThread();
  thread.RunAndWait([&] {
    channel = thread.GetRuntime().network.Connect(endpoint_, Role::kChunkserver);
    channel->Send({});
  });
  server_.WaitForMessage();
  thread.RunAndWait([&] { channel.reset(); });
  EXPECT_THAT(server_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "closed"));
}

TEST_P(NetworkTest, SendQueueAdmits96MiBAndIsBounded) {
  Channel& channel = client_.Connect(endpoint_);
  const Message message = {.payload = Buffer::Allocate(kMaxRequestBytes)};
  client_.GetThread().RunAndWait([&] {
    EXPECT_FALSE(channel.Send({.payload = Buffer::Allocate(kMaxMessagePayloadBytes + 1)}));
    while (channel.Send(message)) {
      ASSERT_LE(channel.GetQueuedBytes(), TransportLimits().max_channel_queue_bytes);
    }
    EXPECT_GE(channel.GetQueuedBytes(), 96 * kMiB);
    channel.Disconnect();
    EXPECT_EQ(channel.GetQueuedBytes(), 0);
  });
}

TEST_P(NetworkTest, BulkSendersShareASmallReceiveBudget) {
  TestNode server(MakeOptions(
      Role::kChunkserver,
      {.limits = {.max_receive_bytes = kMiB, .receive_progress_interval = kTestTimeout}}));
  const Endpoint endpoint = server.Listen();
  const Message message = MakeMessage("bulk", 600 * kKiB);
  for (int index = 0; index < 4; ++index) {
    Channel& channel = client_.Connect(endpoint);
    for (int count = 0; count < 5; ++count) client_.Send(channel, message);
  }
  for (int index = 0; index < 20; ++index) {
    EXPECT_TRUE(server.WaitForMessage().message.payload.view() == message.payload.view());
  }
}

TEST_P(NetworkTest, InjectedLatencyDelaysEachMessageIndependently) {
  // Delayed one after another, the messages would exceed kTestTimeout.
  constexpr Duration kLatency = 200ms;
  constexpr size_t kMessageCount = 2 * kTestTimeout / kLatency;
  TestNode client(MakeOptions(Role::kAdministrator, {.network_latency = kLatency}));
  Channel& channel = client.Connect(endpoint_);
  Clock& clock = client.GetThread().GetRuntime().clock;
  size_t received_count = 0;
  server_.SetHandler([&](Channel&, const Message& message) {
    std::string_view header = message.header.view();
    EXPECT_GE(clock.Now() - *ConsumeStruct<Instant>(header), kLatency);
    ++received_count;
  });
  for (size_t index = 0; index < kMessageCount; ++index) {
    client.Send(channel, MakeMessage(ViewBytes(clock.Now())));
  }
  EXPECT_TRUE(WaitUntil(server_.GetThread(), [&] { return received_count == kMessageCount; }));
}

TEST_P(NetworkTest, UnusableAddressesGiveClearErrors) {
  IoThread* thread = &server_.GetThread();
  for (const char* address : {"127.0.0.1", ":1", "127.0.0.1:65536", "127.0.0.1:x"}) {
    EXPECT_THAT(Listener::Start(address, {&thread, 1}),
                HasError(StatusCode::kInvalidArgument, address));
    client_.Send(client_.Connect({address}), {});
    EXPECT_THAT(client_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "HOST:PORT"));
  }
  EXPECT_THAT(Listener::Start(endpoint_.address, {&thread, 1}),
              HasError(StatusCode::kIoError, "in use"));
}

INSTANTIATE_TEST_SUITE_P(Tls, NetworkTest,
                         testing::Combine(testing::Bool(), testing::Values(0, 2)));

}  // namespace
}  // namespace cleat
