#include <poll.h>

#include "io/net/source_queue.h"
#include "unit/io/raw_client.h"
#include "unit/io/test_node.h"

namespace cleat {
namespace {

void ExpectDelivery(TestNode& client, Channel& channel, TestNode& server,
                    size_t payload_bytes = 0) {
  ASSERT_TRUE(client.Send(channel, MakeMessage("valid", payload_bytes)));
  EXPECT_EQ(server.WaitForMessage().message.header.view(), "valid");
}

TEST(TransportLimitsTest, MalformedInputClosesOnlyItsConnection) {
  TestNode server({});
  TestNode client({});
  const Endpoint endpoint = server.Listen();
  Channel& channel = client.Connect(endpoint);
  ExpectDelivery(client, channel, server);

  const RawClient wrong_protocol(endpoint);
  wrong_protocol.Send("GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(wrong_protocol.WaitForClose());

  const RawClient wrong_version(endpoint);
  EXPECT_EQ(wrong_version.ExchangePreambles({.version = 99}).version, kTransportVersion);
  EXPECT_TRUE(wrong_version.WaitForClose());

  RawClient oversized(endpoint);
  oversized.CompleteHandshake();
  oversized.SendRecords(ViewBytes(FramePrefix{0, UINT32_MAX}));
  EXPECT_TRUE(oversized.WaitForClose());
  EXPECT_THAT(server.WaitForDisconnect(), HasError(StatusCode::kTooLarge, "4294967295"));
  ExpectDelivery(client, channel, server);
}

TEST(TransportLimitsTest, ClientReportsAnUnknownServerVersion) {
  SocketAddress address = ResolveAddress("127.0.0.1:0", NameLookup::kNumericOnly)->at(0);
  const UniqueFd listening(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(listening.get(), address.get(), address.length), 0);
  ASSERT_EQ(listen(listening.get(), 1), 0);
  ASSERT_EQ(getsockname(listening.get(), address.get(), &address.length), 0);
  TestNode client({});
  client.Send(client.Connect({FormatAddress(address)}), {});
  // The first preamble may be damaged, so only the second counts.
  std::vector<UniqueFd> connections;
  for (const Preamble preamble : {Preamble{.version = 6}, Preamble{.version = 99}}) {
    pollfd request = {.fd = listening.get(), .events = POLLIN};
    ASSERT_EQ(poll(&request, 1, 20'000), 1);
    const int fd = connections.emplace_back(accept(listening.get(), nullptr, nullptr)).get();
    ASSERT_EQ(write(fd, &preamble, sizeof(preamble)), sizeof(preamble));
  }
  EXPECT_THAT(client.WaitForDisconnect(), HasError(StatusCode::kUnsupportedVersion, "version 99"));
}

TEST(TransportLimitsTest, SilentPeerIsClosedAtTheHandshakeTimeout) {
  TestNode server({.limits = {.handshake_timeout = 50ms}});
  EXPECT_TRUE(RawClient(server.Listen()).WaitForClose());
}

TEST(TransportLimitsTest, OldestHandshakeIsDroppedAtTheHandshakeLimit) {
  TestNode server({.limits = {.max_pending_handshakes = 1, .handshake_timeout = 1h}});
  TestNode client({.limits = {.handshake_timeout = kTestTimeout}});
  const Endpoint endpoint = server.Listen();
  const RawClient silent(endpoint);
  silent.Send("C");  // The kernel defers a connection until its first byte.
  ExpectDelivery(client, client.Connect(endpoint), server);
  EXPECT_TRUE(silent.WaitForClose());
}

TEST(TransportLimitsTest, IncompletePreamblesDoNotDelayAnother) {
  // If each delayed the next by kContendedHandshakeTimeout, the delivery would time out.
  constexpr int64_t kSilentCount = 2 * kTestTimeout / kContendedHandshakeTimeout;
  TestNode server({.limits = {.max_pending_handshakes = 1, .handshake_timeout = 1h}});
  TestNode client({.limits = {.handshake_timeout = 1h}});
  const Endpoint endpoint = server.Listen();
  std::deque<RawClient> silent;
  for (int64_t count = 0; count < kSilentCount; ++count) silent.emplace_back(endpoint).Send("C");
  ExpectDelivery(client, client.Connect(endpoint), server);
}

TEST(TransportLimitsTest, ConnectionBeyondTheLimitIsClosedUntilAnotherEnds) {
  TestNode server({.limits = {.max_inbound_connections = 1}});
  TestNode client({});
  const Endpoint endpoint = server.Listen();
  Channel& first = client.Connect(endpoint);
  Channel& second = client.Connect(endpoint);
  ExpectDelivery(client, first, server);
  client.Send(second, MakeMessage("refused"));
  EXPECT_EQ(client.WaitForDisconnect().code(), StatusCode::kUnavailable);
  client.GetThread().RunAndWait([&] { first.Disconnect(); });
  EXPECT_EQ(server.WaitForDisconnect().code(), StatusCode::kUnavailable);
  ExpectDelivery(client, second, server);
}

TEST(TransportLimitsTest, CredentialWithEveryConnectionLosesOneToAnother) {
  const TestAuthority authority;
  TestNode server({.tls = authority.Issue({.role = Role::kChunkserver, .name = "server"}),
                   .limits = {.max_inbound_connections = 4}});
  TestNode reader({.tls = authority.Issue({Role::kReader, VolumeId{1}, "reader"})});
  TestNode administrator({.tls = authority.Issue({.role = Role::kAdministrator, .name = "other"})});
  const Endpoint endpoint = server.Listen();
  for (int count = 0; count < 4; ++count) ExpectDelivery(reader, reader.Connect(endpoint), server);
  for (int count = 0; count < 2; ++count) {
    ExpectDelivery(administrator, administrator.Connect(endpoint), server);
    EXPECT_EQ(server.WaitForDisconnect().code(), StatusCode::kUnavailable);
    EXPECT_EQ(reader.WaitForDisconnect().code(), StatusCode::kUnavailable);
  }
  // With equal shares, a new connection is refused.
  reader.Send(reader.Connect(endpoint), {});
  EXPECT_EQ(reader.WaitForDisconnect().code(), StatusCode::kUnavailable);
  EXPECT_EQ(server.CountPendingMessages(), 0);
}

TEST(TransportLimitsTest, DaemonDoesNotQueueBehindAHostThatClaimsToBeOne) {
  // Each stalled handshake holds a listener thread's only slot for a second.
  constexpr int kStalledCount = 400;
  TestNode server({.limits = {.max_pending_handshakes = 1, .handshake_timeout = 1h}});
  TestNode daemon({.limits = {.handshake_timeout = 1h, .is_server = true}});
  const Endpoint endpoint = server.Listen();
  std::deque<RawClient> stalled;
  for (int count = 0; count < kStalledCount; ++count) {
    stalled.emplace_back(endpoint, "127.0.0.2:0").Send(ViewBytes(Preamble{.is_server = 1}));
  }
  ExpectDelivery(daemon, daemon.Connect(endpoint), server);
  const auto has_answer = [](const RawClient& client) {
    char byte = 0;
    return recv(client.GetFd(), &byte, 1, MSG_DONTWAIT) == 1;
  };
  EXPECT_LT(std::ranges::count_if(stalled, has_answer), kStalledCount / 2);
}

// K38. If each connection waited for kContendedHandshakeTimeout, they would exceed the timeout.
TEST(TransportLimitsTest, StalledHandshakesOfOneHostDelayNoOther) {
  constexpr int kStalledCount = 600;
  TestNode server({.limits = {.max_pending_handshakes = 4, .handshake_timeout = 1h}});
  const Endpoint endpoint = server.Listen();
  std::deque<RawClient> stalled;
  for (int count = 0; count < kStalledCount; ++count) {
    stalled.emplace_back(endpoint, "127.0.0.2:0").Send(ViewBytes(Preamble{}));
  }
  const auto start_time = std::chrono::steady_clock::now();
  for (int count = 0; count < 2 * kTestTimeout / kContendedHandshakeTimeout; ++count) {
    EXPECT_EQ(RawClient(endpoint).ExchangePreambles({}).version, kTransportVersion);
    ASSERT_LT(std::chrono::steady_clock::now() - start_time, kTestTimeout / 2);
  }
}

TEST(SourceQueueTest, FullQueueDropsFromTheLargestSource) {
  SourceQueue<int> queue(3);
  for (int item = 1; item <= 4; ++item) queue.Push("flood", item);
  for (const auto& [source, item] : {std::pair("a", 10), {"b", 20}, {"c", 30}})
    queue.Push(source, item);
  std::vector<int> items;
  while (!queue.IsEmpty()) items.push_back(queue.Pop());
  EXPECT_THAT(items, testing::ElementsAre(1, 10, 20));
}

TEST(TransportLimitsTest, StalledBulkFrameIsEvictedFromTheReceiveBudget) {
  TestNode server({.limits = {.max_receive_bytes = kMiB}});
  TestNode client({});
  const Endpoint endpoint = server.Listen();
  RawClient stalled(endpoint);
  stalled.CompleteHandshake();
  // Delivery of the empty frame shows that the server has parsed the prefix that follows it.
  stalled.SendRecords(ViewBytes(std::array{FramePrefix{}, FramePrefix{0, kMaxRequestBytes}}));
  server.WaitForMessage();

  ExpectDelivery(client, client.Connect(endpoint), server, 200 * kKiB);
  EXPECT_THAT(server.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "too slowly"));
  EXPECT_TRUE(stalled.WaitForClose());
}

TEST(TransportLimitsTest, PeerThatStopsReadingIsNotReadAndIsEventuallyClosed) {
  TestNode server({}, TransportLimits().send_timeout);
  const Message response = MakeMessage("response", kMaxRequestBytes);
  server.SetHandler([&](Channel& channel, const Message&) { channel.Send(response); });
  RawClient client(server.Listen());
  client.CompleteHandshake();
  client.SendRecords(ViewBytes(FramePrefix()));
  server.WaitForMessage();
  client.Send(ViewBytes(FramePrefix()));
  EXPECT_THAT(server.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "timed out"));
  EXPECT_EQ(server.CountPendingMessages(), 0);
}

TEST(TransportLimitsTest, SharedQueueLimitDropsOnlyForChannelsWithABacklog) {
  TestNode server({.limits = {.max_inbound_queue_bytes = kMiB}});
  TestNode client({});
  const Endpoint endpoint = server.Listen();
  client.Send(client.Connect(endpoint), {});
  client.Send(client.Connect(endpoint), {});
  Channel& backlogged = *server.WaitForMessage().channel;
  Channel& other = *server.WaitForMessage().channel;
  server.GetThread().RunAndWait([&] {
    EXPECT_TRUE(backlogged.Send(MakeMessage("", 2 * kMiB)));
    EXPECT_FALSE(backlogged.Send({}));
    EXPECT_TRUE(other.Send({}));
  });
}

}  // namespace
}  // namespace cleat
