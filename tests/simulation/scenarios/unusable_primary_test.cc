// A primary that serves, as far as its backups and the controller know, but not some client.

#include <gmock/gmock.h>

#include "base/tuning.h"
#include "chunkserver/shard/request_relay.h"
#include "rpc/client_messages.h"
#include "rpc/routing_methods.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

// For each server that a client tries in vain.
constexpr Duration kStallPerServer = kUnusableServerTimeout + 250ms;

class UnusablePrimaryTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({}, /*cell_count=*/4);
    writer = &OpenClient(AccessMode::kWriter);
    writer_node = cluster->ListNodes(NodeKind::kClient).back();
    reader = &OpenClient(AccessMode::kReader);
    reader_node = cluster->ListNodes(NodeKind::kClient).back();
    primary = &FindPrimary();
    backups = FindBackups();
    first_epoch = GetVolumeInfo().chunks(0).epoch();
  }

  Epoch CountNewEpochs() { return GetVolumeInfo().chunks(0).epoch() - first_epoch; }
  testing::AssertionResult WriteWithin(Duration timeout) {
    return IsOk(cluster->RunTask(writer->Write({0, 1}, timeout)));
  }
  testing::AssertionResult ReadWithin(Duration timeout) {
    return IsOk(cluster->RunTask(reader->Read({0, 1}, timeout)));
  }

  // Returns the request that a client sends when the present primary does not answer.
  proto::GetRoutesRequest MakeWriterReport() {
    proto::GetRoutesRequest request;
    request.set_volume_id(volume->id.value);
    request.set_is_writer(true);
    request.add_unanswered_chunks()->set_epoch(GetVolumeInfo().chunks(0).epoch());
    return request;
  }

  RecordedClient* writer = nullptr;
  RecordedClient* reader = nullptr;
  Node* writer_node = nullptr;
  Node* reader_node = nullptr;
  Node* primary = nullptr;
  std::vector<Node*> backups;
  Epoch first_epoch = 0;
};

TEST_F(UnusablePrimaryTest, PrimaryMovesToTheOnlyMemberThatTheWriterReaches) {
  for (const Node* node : {primary, backups[0]}) cluster->Isolate(*node, {writer_node});
  ASSERT_TRUE(WriteWithin(2 * kStallPerServer));
  EXPECT_EQ(&FindPrimary(), backups[1]);
  EXPECT_THAT(cluster->RunTask(GetAdministrator().Call(kGetClusterStatus, {}))->warnings(),
              testing::Contains(testing::ContainsRegex("no answer .* " + primary->GetName())));
  CheckContents();
}

TEST_F(UnusablePrimaryTest, PrimaryThatReceivesNoPayloadIsReplacedWhileReadsSucceed) {
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort& to, const Message& message) {
    const bool is_lost = to.machine == primary->GetName() && message.payload.size() > 1500;
    return is_lost ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  Task<Status> write = writer->Write({0, 1}, kStallPerServer);
  while (!write.IsDone()) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer->Read({1, 2}))));
    simulation.RunFor(10ms);
  }
  EXPECT_TRUE(IsOk(write.TakeResult()));
  EXPECT_NE(&FindPrimary(), primary);
  cluster->SetMessageFilter(nullptr);
  CheckContents();
}

TEST_F(UnusablePrimaryTest, ReaderUsesARelayAndMovesNothing) {
  for (const Node* node : {primary, backups[0]}) cluster->Isolate(*node, {reader_node});
  ASSERT_TRUE(WriteWithin(100ms));
  ASSERT_TRUE(ReadWithin(2 * kStallPerServer));
  ASSERT_TRUE(WriteWithin(100ms));
  ASSERT_TRUE(ReadWithin(100ms));
  EXPECT_EQ(CountNewEpochs(), 0);
}

TEST_F(UnusablePrimaryTest, ReaderThatReachesNoMemberMovesNothing) {
  cluster->Isolate(*reader_node, FindMembers());
  EXPECT_FALSE(ReadWithin(30s));
  EXPECT_EQ(CountNewEpochs(), 0);
}

TEST_F(UnusablePrimaryTest, ReaderMovesAPrimaryThatSendsNoLargeMessage) {
  ASSERT_TRUE(WriteWithin(100ms));
  cluster->SetMessageFilter([&](const NetworkPort& from, const NetworkPort&,
                                const Message& message) {
    const bool is_lost =
        from.machine == primary->GetName() && message.header.size() + message.payload.size() > 1500;
    return is_lost ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  EXPECT_TRUE(ReadWithin(3 * kStallPerServer));
  cluster->SetMessageFilter(nullptr);
}

TEST_F(UnusablePrimaryTest, ReaderUsesARelayThatIsCutOffFromTheControllers) {
  cluster->Isolate(*backups[0], cluster->ListNodes(NodeKind::kController));
  simulation.RunFor(5s);
  cluster->Isolate(*reader_node, {primary, backups[1]});
  EXPECT_TRUE(ReadWithin(2 * kStallPerServer));
}

TEST_F(UnusablePrimaryTest, PrimaryMovesToTheMemberThatTheReadersOnlyRelayReaches) {
  cluster->Isolate(*backups[0], {primary});
  cluster->Isolate(*reader_node, {primary, backups[1]});
  EXPECT_TRUE(ReadWithin(3 * kStallPerServer));
  EXPECT_EQ(CountNewEpochs(), 1);
}

TEST_F(UnusablePrimaryTest, ReaderWithShortTimeoutsUsesARelay) {
  cluster->Isolate(*primary, {reader_node});
  const Duration deadline = simulation.GetTime() + kStallPerServer;
  while (!ReadWithin(30ms)) ASSERT_LT(simulation.GetTime(), deadline);
}

TEST_F(UnusablePrimaryTest, ReaderReturnsToThePrimary) {
  cluster->Isolate(*primary, {reader_node});
  ASSERT_TRUE(ReadWithin(kStallPerServer));
  simulation.GetNetwork().HealAllPartitions();
  simulation.RunFor(kRelayDuration);
  for (const Node* backup : backups) cluster->Isolate(*backup, {reader_node});
  EXPECT_TRUE(ReadWithin(100ms));
}

TEST_F(UnusablePrimaryTest, FalseReportsCauseTwoHandoversAndTheWriterThenUsesARelay) {
  for (int count = 0; count < 240; ++count) {
    ASSERT_TRUE(cluster->RunTask(GetAdministrator().Call(kGetRoutes, MakeWriterReport())).ok());
    ASSERT_TRUE(WriteWithin(200ms));
    simulation.RunFor(1s);
  }
  EXPECT_EQ(CountNewEpochs(), 2);
  cluster->Isolate(FindPrimary(), {writer_node});
  ASSERT_TRUE(WriteWithin(kStallPerServer));
  EXPECT_EQ(CountNewEpochs(), 2);
  // A relayed write is fenced like any other.
  OpenClient(AccessMode::kWriter);
  EXPECT_EQ(cluster->RunTask(writer->Write({0, 1})).code(), StatusCode::kFenced);
  CheckContents();
}

TEST_F(UnusablePrimaryTest, WriterOnACongestedPathGetsRelaysAndMovesNothing) {
  proto::GetRoutesRequest request = MakeWriterReport();
  request.add_congested_chunk_indexes(0);
  const auto routes = cluster->RunTask(GetAdministrator().Call(kGetRoutes, request));
  EXPECT_EQ(routes->chunks(0).relay_indexes_size(), 2);
  simulation.RunFor(1s);
  EXPECT_EQ(CountNewEpochs(), 0);
}

TEST_F(UnusablePrimaryTest, FullPrimaryMovesToAReportedMemberThatTheWriterReachesByRelay) {
  for (const Node* node : {primary, backups[0]}) cluster->Isolate(*node, {writer_node});
  ASSERT_TRUE(WriteWithin(2 * kStallPerServer));
  ASSERT_EQ(&FindPrimary(), backups[1]);
  SimulatedDrive& drive = backups[1]->machine.GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  simulation.RunFor(5s);
  EXPECT_NE(&FindPrimary(), backups[1]);
  EXPECT_TRUE(WriteWithin(3 * kStallPerServer));
}

TEST_F(UnusablePrimaryTest, RelaysAndReportsRespectTheClientsCredential) {
  const ReadRequest request{{volume->id, 0}, {0, 1}};
  for (const VolumeId allowed_volume : {volume->id, VolumeId{volume->id.value + 1}}) {
    SimulatedProcess& process = cluster->AddClientNode().machine.StartProcess(
        {.identity = {.role = Role::kReader, .volume = allowed_volume}});
    Rpc& rpc = process.Emplace<Rpc>(process.GetRuntime());
    Network& network = process.GetRuntime().network;
    const auto call = [&](const std::shared_ptr<Channel>& channel, auto method, auto body) {
      return cluster->RunTask(rpc.Call(channel, method, {std::move(body)}, 1s)).status().code();
    };
    const auto list = cluster->RunTask(GetAdministrator().Call(kListNodes, {}));
    const auto backup =
        std::ranges::find(list->nodes(), backups[0]->GetName(), &proto::NodeInfo::name);
    const auto channel =
        network.Connect({backup->address(), GetShardThreadIndex(0)}, Role::kChunkserver);
    channel->AllowRelay();
    const StatusCode expected =
        allowed_volume == volume->id ? StatusCode::kOk : StatusCode::kPermissionDenied;
    EXPECT_EQ(call(channel, kRead, request), expected);
    EXPECT_EQ(call(channel, GetRelayedMethod(kRead), request), StatusCode::kPermissionDenied);
    const auto controller =
        network.Connect({cluster->GetControllerAddresses()[0]}, Role::kController);
    EXPECT_EQ(call(controller, kGetRoutes, MakeWriterReport()), expected);
  }
  simulation.RunFor(1s);
  EXPECT_EQ(CountNewEpochs(), 0);
}

TEST_F(UnusablePrimaryTest, WriteThatWaitsForAControllerMovesNothing) {
  Node& controller = *cluster->ListNodes(NodeKind::kController).front();
  controller.machine.CrashProcesses();
  simulation.RunFor(ControllerOptions().lease_duration);
  Task<Status> write = writer->Write({0, 1});
  simulation.RunFor(8s);
  ASSERT_FALSE(write.IsDone());
  // The first answer comes a second after the chunk serves again, as under a backlog.
  cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& message) {
    return MatchResponse(message, kWrite) ? FilterAction::kHold : FilterAction::kDeliver;
  });
  cluster->StartNode(controller);
  SimulatedNetwork& network = simulation.GetNetwork();
  ASSERT_TRUE(cluster->RunUntil([&] { return network.GetHeldMessageCount() > 0; }, 15s));
  simulation.RunFor(1s);
  cluster->SetMessageFilter(nullptr);
  network.ReleaseHeldMessages();
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  simulation.RunFor(5s);
  EXPECT_EQ(CountNewEpochs(), 0);
}

}  // namespace
}  // namespace cleat
