// Late and repeated copies of every changing request. See controller/change_ledger.h.

#include "controller/change_ledger.h"
#include "rpc/routing_methods.h"
#include "rpc/snapshot_methods.h"
#include "rpc/volume_limits.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class LateRequestTest : public ClusterTest {
 protected:
  struct Change {
    uint8_t method_id = 0;
    std::function<Status(const proto::ChangeTicket&)> send_copy;
  };

  void SetUp() override {
    StartCluster(/*node_count=*/4, /*rack_count=*/4);
    const Result<proto::VolumeSummary> volume = CreateVolume("v", 1);
    ASSERT_TRUE(volume.ok());
    volume_id_ = volume->volume_id();
    ASSERT_TRUE(WaitUntilHealthy());
  }

  // All but the revocation are refused until ChangeCluster.
  std::vector<Change> ListChanges() {
    std::vector<Change> changes;
    const auto add = [&]<typename Request, typename Response>(Method<Request, Response> method,
                                                              auto fill_request) {
      Request request;
      fill_request(request);
      changes.push_back({method.id, [this, method, request](const auto& ticket) {
                           return this->SendCopy(method, request, ticket);
                         }});
    };
    const auto set_name = [](auto& request) { request.set_name("later"); };
    const auto set_size = [](auto& request, const char* name) {
      request.set_name(name);
      request.set_size_bytes(2 * kChunkBytes);
    };
    const auto set_chunk = [](auto& request) {
      request.set_name("later");
      request.add_chunk_indexes(0);
    };
    add(kCreateVolume, [&](auto& request) { set_size(request, "v"); });
    add(kResizeVolume, [&](auto& request) { set_size(request, "later"); });
    add(kLimitVolume, set_name);
    add(kForceRecovery, set_chunk);
    add(kForceMerge, set_chunk);
    add(kCreateSnapshot, [](auto& request) {
      request.set_volume_name("later");
      request.set_name("monday");
      request.set_identity(1);
    });
    add(kCloneVolume, [](auto& request) {
      request.set_volume_name("later");
      request.set_snapshot_name("monday");
      request.set_clone_name("clone");
      request.set_request_token(1);
    });
    add(kDeleteSnapshot, [this](auto& request) { request.set_volume_id(volume_id_ + 1); });
    add(kDeleteVolume, set_name);
    add(kReplaceDisk, set_name);
    add(kDrainNode, set_name);
    add(kRemoveNode, set_name);
    add(kRestoreMetadata, [](auto& request) { request.set_request_token(1); });
    add(kRevokeCredential, [](auto& request) { request.set_credential_id(77); });
    return changes;
  }

  void ChangeCluster() {
    ASSERT_TRUE(DeleteVolume("v").ok());
    ASSERT_TRUE(CreateVolume("later", 1).ok());
    StartNode(AddNode("later", "rack0"));
    ASSERT_TRUE(WaitUntil([this] { return GetClusterStatus().live_node_count() == 5; }));
  }

  proto::ChangeTicket GetTicket(uint64_t command_token,
                                Duration timeout = ChangeLedger::kMaxTicketTimeout) {
    proto::ChangeTicket ticket = Call(kBeginChange, {})->ticket();
    ticket.set_command_token(command_token);
    ticket.set_timeout_ns(timeout / 1ns);
    return ticket;
  }

  template <typename Request, typename Response>
  Status SendCopy(Method<Request, Response> method, Request request,
                  const proto::ChangeTicket& ticket) {
    GetClusterStatus();  // Finds the leader.
    *request.mutable_ticket() = ticket;
    return simulation_.RunUntilDone(administrator_->controllers.CallOnce(method, request, 20s))
        .status();
  }

  Status DeleteVolume(const std::string& name) {
    proto::DeleteVolumeRequest request;
    request.set_name(name);
    return Call(kDeleteVolume, request).status();
  }

  Status TryOpenWriter() {
    proto::OpenVolumeRequest request;
    request.set_name("v");
    request.set_as_writer(true);
    std::ignore = Call(kListVolumes, {});  // Finds the leader.
    return simulation_.RunUntilDone(administrator_->controllers.CallOnce(kOpenVolume, request, 1s))
        .status();
  }

  // Sends an attempt to create a snapshot of "v", with the writer's credential `credential_id`.
  Status SendCopyAsWriter(uint64_t credential_id, const proto::ChangeTicket& ticket) {
    TestCaller& writer =
        ConnectAs({.role = Role::kWriter, .volume = {volume_id_}, .credential_id = credential_id});
    proto::CreateSnapshotRequest request;
    request.set_volume_name("v");
    request.set_name(fmt::format("snapshot-{}", ticket.command_token()));
    request.set_identity(ticket.command_token());
    *request.mutable_ticket() = ticket;
    const auto& channel = writer.controllers.GetChannels()[&GetLeader() - controllers_.data()];
    return simulation_
        .RunUntilDone(writer.rpc.Call(channel, kCreateSnapshot, {.body = request}, 20s))
        .status();
  }

  // Opens "v" on the condition that it has had no writer, and resizes it during that open's fence.
  Status OpenFirstWriterDuringResize(bool has_other_open) {
    simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& sent) {
      return MatchMessage(sent, kFence) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    auto open = client_->OpenVolume("v", AccessMode::kWriter, 60s, {.writer_epoch = 0});
    simulation_.RunFor(1s);
    EXPECT_FALSE(open.IsDone());
    proto::ResizeVolumeRequest resize;
    resize.set_name("v");
    resize.set_size_bytes(2 * kChunkBytes);
    EXPECT_TRUE(Call(kResizeVolume, resize).ok());
    if (has_other_open) EXPECT_TRUE(TryOpenWriter().ok());
    simulation_.GetNetwork().SetFilter(nullptr);
    return simulation_.RunUntilDone(open).status();
  }

  void ChangeLeader() {
    GetLeader().machine->CrashProcesses();
    ASSERT_TRUE(WaitUntilHealthy());
  }

  static void ExpectRefusal(const Change& change, const proto::ChangeTicket& ticket,
                            std::string_view reason) {
    const Status status = change.send_copy(ticket);
    EXPECT_EQ(status.code(), StatusCode::kUnavailable) << int{change.method_id};
    EXPECT_NE(status.message().find(reason), std::string::npos) << status.message();
  }

  uint64_t volume_id_ = 0;
};

// K893. Another command starts between the ticket and the request of each attempt.
TEST_F(LateRequestTest, FrequentCommandsOvertakeOnlyOneAttemptOfARestore) {
  proto::RestoreRequest restore;
  restore.set_request_token(1);
  proto::LimitVolumeRequest limit;
  limit.set_name("v");
  const proto::ChangeTicket first_ticket = GetTicket(1);
  ASSERT_TRUE(SendCopy(kLimitVolume, limit, GetTicket(2)).ok());
  EXPECT_EQ(SendCopy(kRestoreMetadata, restore, first_ticket).code(), StatusCode::kUnavailable);
  const proto::ChangeTicket second_ticket = GetTicket(1);
  EXPECT_EQ(SendCopy(kLimitVolume, limit, GetTicket(3)).code(), StatusCode::kUnavailable);
  // It has started, and lacks `overwrite`.
  EXPECT_EQ(SendCopy(kRestoreMetadata, restore, second_ticket).code(), StatusCode::kAlreadyExists);
  EXPECT_TRUE(SendCopy(kLimitVolume, limit, GetTicket(3)).ok());
}

TEST_F(LateRequestTest, EveryMethodIsClassified) {
  std::set<int> known_ids = {83,  84,  90,  91,  101, 102, 110,
                             112, 113, 119, 120, 121, 141};  // Queries.
  known_ids.insert({18, 19, 76, 77, 78});                    // The transport and its relay.
  known_ids.insert({50, 51, 57, 60, 79, 104, 105});  // Nodes and controllers, which have versions.
  known_ids.insert({70, 71, 75, 116, 117});          // Handles, which have IDs and writer epochs.
  for (const Change& change : ListChanges()) known_ids.insert(change.method_id);
  TestCaller& reader = ConnectAs({.role = Role::kReader});
  ASSERT_NE(Call(kGetVolume, {}, &reader).status().code(), StatusCode::kTimeout);
  for (int id = 0; id <= UINT8_MAX; ++id) {
    const Method<Empty, Empty> method{static_cast<uint8_t>(id), kReaders};
    const Status status =
        simulation_.RunUntilDone(reader.controllers.CallOnce(method, {}, 1s)).status();
    EXPECT_TRUE(known_ids.contains(id) || status.message().starts_with("unknown method"))
        << "add method " << id << " to ListChanges, or to known_ids if no command changes anything";
  }
}

TEST_F(LateRequestTest, CopyGetsTheResultOfItsCommand) {
  struct Command {
    Change change;
    proto::ChangeTicket delayed_ticket;
    proto::ChangeTicket ticket;
    Status result;
  };
  std::vector<Command> commands;
  for (const Change& change : ListChanges()) {
    Command& command = commands.emplace_back(change, GetTicket(change.method_id));
    command.ticket = GetTicket(change.method_id);
    command.result = change.send_copy(command.ticket);
    ASSERT_EQ(command.result.ok(), change.method_id == kRevokeCredential.id);
    ASSERT_FALSE(ControllerClient::IsRetryable(command.result)) << command.result.message();
  }
  ChangeCluster();
  for (const auto& [change, delayed_ticket, ticket, result] : commands) {
    for (const auto& copy : {delayed_ticket, ticket, GetTicket(change.method_id)}) {
      EXPECT_EQ(change.send_copy(copy).message(), result.message()) << int{change.method_id};
    }
  }
  EXPECT_EQ(Call(kListVolumes, {})->volumes_size(), 1);
  EXPECT_EQ(DescribeVolume("later").chunks_size(), 1);
  EXPECT_EQ(DescribeNode("later").state(), "up");
}

TEST_F(LateRequestTest, CopyOfAKilledCommandOvertakesNoLaterOne) {
  for (const Change& change : ListChanges()) {
    const proto::ChangeTicket delayed_ticket = GetTicket(change.method_id);
    std::ignore = change.send_copy(GetTicket(change.method_id + 1000));
    ExpectRefusal(change, delayed_ticket, "overtaken");
  }
}

// K953
TEST_F(LateRequestTest, CopyOfAKilledDeletionFollowsNoWritersOpen) {
  const proto::ChangeTicket delayed_ticket = GetTicket(1);
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  proto::DeleteVolumeRequest request;
  request.set_name("v");
  request.set_force(true);
  EXPECT_EQ(SendCopy(kDeleteVolume, request, delayed_ticket).code(), StatusCode::kUnavailable);
  EXPECT_TRUE(EachChunkContains("new"));
}

// K1366, like the next two tests. tests/simulation/open_bugs.txt runs them as expected failures.
TEST_F(LateRequestTest, DISABLED_CopyOfAWritersCommandFollowsNoCommandOfAnAdministrator) {
  const proto::ChangeTicket delayed_ticket = GetTicket(1);
  proto::LimitVolumeRequest request;
  request.set_name("v");
  ASSERT_TRUE(Call(kLimitVolume, request).ok());
  EXPECT_EQ(SendCopyAsWriter(10, delayed_ticket).code(), StatusCode::kUnavailable)
      << "the killed command took effect";
  EXPECT_TRUE(SendCopyAsWriter(10, GetTicket(1)).ok());
}

TEST_F(LateRequestTest, DISABLED_CopyOfAWritersCommandFollowsNoWritersOpen) {
  const proto::ChangeTicket delayed_ticket = GetTicket(1);
  OpenWriter();
  EXPECT_EQ(SendCopyAsWriter(10, delayed_ticket).code(), StatusCode::kUnavailable)
      << "the killed command took effect";
  EXPECT_TRUE(SendCopyAsWriter(10, GetTicket(1)).ok());
}

TEST_F(LateRequestTest, DISABLED_CopyFollowsNoCommandOfAnotherWriterCredential) {
  const proto::ChangeTicket delayed_ticket = GetTicket(1);
  ASSERT_TRUE(SendCopyAsWriter(11, GetTicket(2)).ok());
  EXPECT_FALSE(SendCopyAsWriter(10, delayed_ticket).ok()) << "the killed command took effect";
}

// K1365. The open takes a second writer epoch.
TEST_F(LateRequestTest, ConditionalOpenIsNotRefusedForItsOwnEarlierAttempt) {
  const Status status = OpenFirstWriterDuringResize(/*has_other_open=*/false);
  EXPECT_TRUE(status.ok()) << status.message();
}

TEST_F(LateRequestTest, RepeatedConditionalOpenFollowsNoOtherOpen) {
  EXPECT_EQ(OpenFirstWriterDuringResize(/*has_other_open=*/true).code(), StatusCode::kFenced);
}

// K953. The deletion has passed the check of its ticket, and waits for an earlier command.
TEST_F(LateRequestTest, WaitingDeletionFollowsNoWritersOpen) {
  for (TestNode& node : nodes_) node.process->Pause();
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  *resize.mutable_ticket() = GetTicket(1);
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_force(true);
  *deletion.mutable_ticket() = GetTicket(2);
  const auto earlier_call = administrator_->controllers.CallOnce(kResizeVolume, resize, 20s);
  simulation_.RunFor(20ms);
  auto killed_call = administrator_->controllers.CallOnce(kDeleteVolume, deletion, 20s);
  simulation_.RunFor(20ms);
  ASSERT_TRUE(TryOpenWriter().ok());
  ASSERT_TRUE(earlier_call.IsRunning() && killed_call.IsRunning());
  for (TestNode& node : nodes_) node.process->Resume();
  EXPECT_EQ(simulation_.RunUntilDone(killed_call).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(Call(kListVolumes, {})->volumes_size(), 1);
}

// K1192. The deletion has started, and waits for the deletions of other volumes.
TEST_F(LateRequestTest, StartedDeletionFollowsNoWritersOpen) {
  constexpr size_t kOtherVolumeCount = 30;
  std::vector<proto::DeleteVolumeRequest> deletions(kOtherVolumeCount + 1);
  for (size_t index = 0; index < kOtherVolumeCount; ++index) {
    deletions[index].set_name(fmt::format("other{}", index));
    ASSERT_TRUE(CreateVolume(deletions[index].name(), 1).ok());
  }
  deletions.back().set_name("v");
  uint64_t token = 0;
  for (proto::DeleteVolumeRequest& deletion : deletions) {
    deletion.set_force(true);
    *deletion.mutable_ticket() = GetTicket(++token);
  }
  std::vector<Task<Result<Empty>>> calls;
  calls.reserve(deletions.size());
  for (const proto::DeleteVolumeRequest& deletion : deletions) {
    calls.push_back(administrator_->controllers.CallOnce(kDeleteVolume, deletion, 20s));
  }
  ASSERT_TRUE(simulation_.RunUntilDone(calls[2]).ok());
  EXPECT_EQ(TryOpenWriter().code(), StatusCode::kUnavailable);
  ASSERT_TRUE(calls.back().IsRunning());
  EXPECT_TRUE(simulation_.RunUntilDone(calls.back()).ok());
  ASSERT_TRUE(CreateVolume("v", 1).ok());
  EXPECT_TRUE(TryOpenWriter().ok());
}

// K1192. A new leader delays a forced recovery until the inherited leases have expired.
TEST_F(LateRequestTest, StartedRecoveryFollowsNoWritersOpen) {
  GetLeader().machine->CrashProcesses();
  proto::ForceRecoveryRequest request;
  request.set_name("v");
  request.set_volume_id(volume_id_);
  request.add_chunk_indexes(0);
  *request.mutable_ticket() = GetTicket(1);
  auto call = administrator_->controllers.CallOnce(kForceRecovery, request, 20s);
  simulation_.RunFor(20ms);
  EXPECT_EQ(TryOpenWriter().code(), StatusCode::kUnavailable);
  ASSERT_TRUE(call.IsRunning());
  std::ignore = simulation_.RunUntilDone(call);
  EXPECT_TRUE(TryOpenWriter().ok());
}

// K1080. Only the second caller repeats its attempt while both wait for an earlier command.
TEST_F(LateRequestTest, WaitingCommandStartsOnlyBeforeTheDeadlineOfAnAttempt) {
  for (TestNode& node : nodes_) node.process->Pause();
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  *resize.mutable_ticket() = GetTicket(1);
  const auto earlier_call = administrator_->controllers.CallOnce(kResizeVolume, resize, 20s);
  const auto start_attempt = [this](proto::LimitVolumeRequest request, uint64_t token,
                                    Duration timeout) {
    simulation_.RunFor(20ms);
    request.set_name("v");
    *request.mutable_ticket() = GetTicket(token, timeout);
    return administrator_->controllers.CallOnce(kLimitVolume, request, 20s);
  };
  proto::LimitVolumeRequest iops_limit;
  iops_limit.set_iops_limit(100);
  proto::LimitVolumeRequest bandwidth_limit;
  bandwidth_limit.set_bandwidth_limit(kGiB);
  const auto abandoned_call = start_attempt(iops_limit, 2, 100ms);
  const auto first_attempt = start_attempt(bandwidth_limit, 3, 100ms);
  auto second_attempt = start_attempt(bandwidth_limit, 3, 20s);
  simulation_.RunFor(200ms);
  ASSERT_TRUE(earlier_call.IsRunning());
  for (TestNode& node : nodes_) node.process->Resume();
  const Result<proto::VolumeSummary> volume = simulation_.RunUntilDone(second_attempt);
  ASSERT_TRUE(volume.ok()) << volume.status().message();
  EXPECT_EQ(DecodeLimits(*volume), (VolumeLimits{0, kGiB}));
}

// K953. A writer opens the volume between the ticket and the request of each attempt.
TEST_F(LateRequestTest, FrequentOpensOvertakeOnlyOneAttempt) {
  proto::LimitVolumeRequest limit;
  limit.set_name("v");
  const proto::ChangeTicket first_ticket = GetTicket(1);
  ASSERT_TRUE(TryOpenWriter().ok());
  EXPECT_EQ(SendCopy(kLimitVolume, limit, first_ticket).code(), StatusCode::kUnavailable);
  const proto::ChangeTicket second_ticket = GetTicket(1);
  EXPECT_EQ(TryOpenWriter().code(), StatusCode::kUnavailable);
  EXPECT_TRUE(SendCopy(kLimitVolume, limit, second_ticket).ok());

  const proto::ChangeTicket killed_ticket = GetTicket(2);
  EXPECT_TRUE(TryOpenWriter().ok());
  EXPECT_EQ(SendCopy(kLimitVolume, limit, killed_ticket).code(), StatusCode::kUnavailable);
  simulation_.RunFor(2s);
  EXPECT_TRUE(TryOpenWriter().ok());
}

// K953
TEST_F(LateRequestTest, RunningRemovalFollowsNoLaterCancellation) {
  TestNode& node = GetNode("node3");
  node.process->Pause();
  proto::RemoveNodeRequest removal;
  removal.set_name(node.name);
  *removal.mutable_ticket() = GetTicket(1);
  const auto killed_call = administrator_->controllers.CallOnce(kRemoveNode, removal, 20s);
  simulation_.RunFor(50ms);  // The handler now probes the node.
  ASSERT_TRUE(killed_call.IsRunning());
  proto::DrainNodeRequest cancellation;
  cancellation.set_name(node.name);
  cancellation.set_cancel(true);
  const Status status = Call(kDrainNode, cancellation).status();
  simulation_.RunFor(1s);
  EXPECT_TRUE(killed_call.IsDone());
  node.process->Resume();
  simulation_.RunFor(5s);
  ASSERT_TRUE(status.ok()) << status.message();
  EXPECT_EQ(DescribeNode(node.name).state(), "up");
}

TEST_F(LateRequestTest, CopyIsRefusedAfterItsDeadline) {
  const proto::ChangeTicket short_ticket = GetTicket(1, 2s);
  const proto::ChangeTicket long_ticket = GetTicket(2, 24h);
  simulation_.RunFor(2s);
  for (const Change& change : ListChanges()) ExpectRefusal(change, short_ticket, "deadline");
  simulation_.RunFor(ChangeLedger::kMaxTicketTimeout);
  for (const Change& change : ListChanges()) ExpectRefusal(change, long_ticket, "deadline");
}

TEST_F(LateRequestTest, CopyIsRefusedByTheNextLeader) {
  const proto::ChangeTicket ticket = GetTicket(1);
  ChangeLeader();
  simulation_.RunFor(Duration(ticket.issue_time_ns()));
  GetTicket(2);  // The issue time is then valid in this term too.
  for (const Change& change : ListChanges()) ExpectRefusal(change, ticket, "another leader");
}

TEST_F(LateRequestTest, RepetitionAtTheNextLeaderRevivesNothing) {
  proto::CreateSnapshotRequest snapshot;
  snapshot.set_volume_name("v");
  snapshot.set_name("monday");
  snapshot.set_identity(1);
  proto::DeleteSnapshotRequest deletion;
  deletion.set_volume_id(volume_id_);
  deletion.set_snapshot_id(Call(kCreateSnapshot, snapshot)->snapshot_id());
  ASSERT_TRUE(Call(kDeleteSnapshot, deletion).ok());
  proto::CreateVolumeRequest volume;
  volume.set_name("scratch");
  volume.set_size_bytes(kChunkBytes);
  volume.set_request_token(1);
  ASSERT_TRUE(Call(kCreateVolume, volume).ok());
  ASSERT_TRUE(DeleteVolume("scratch").ok());
  ChangeLeader();
  EXPECT_EQ(Call(kCreateSnapshot, snapshot).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(Call(kCreateVolume, volume).status().code(), StatusCode::kNotFound);
}

// K896
TEST_F(LateRequestTest, RepetitionAtTheNextLeaderUndoesNoLaterCommand) {
  proto::LimitVolumeRequest first;
  first.set_name("v");
  first.set_iops_limit(100);
  proto::LimitVolumeRequest second = first;
  second.set_iops_limit(200);
  ASSERT_TRUE(SendCopy(kLimitVolume, first, GetTicket(1)).ok());  // Its answer is lost.
  ASSERT_TRUE(Call(kLimitVolume, second).ok());
  ChangeLeader();
  ASSERT_TRUE(SendCopy(kLimitVolume, first, GetTicket(1)).ok());
  EXPECT_EQ(DescribeVolume().volume().iops_limit(), 200) << "the command was executed again";
}

// K896
TEST_F(LateRequestTest, RepeatedDrainAtTheNextLeaderUndoesNoCancellation) {
  StartNode(AddNode("spare", nodes_[0].rack));
  simulation_.RunFor(2s);
  proto::DrainNodeRequest drain;
  drain.set_name("spare");
  proto::DrainNodeRequest cancellation = drain;
  cancellation.set_cancel(true);
  ASSERT_TRUE(SendCopy(kDrainNode, drain, GetTicket(1)).ok());  // Its answer is lost.
  ASSERT_TRUE(SendCopy(kDrainNode, cancellation, GetTicket(2)).ok());
  ChangeLeader();
  simulation_.RunFor(3s);
  EXPECT_EQ(SendCopy(kDrainNode, drain, GetTicket(1)).code(), StatusCode::kCancelled);
  EXPECT_EQ(DescribeNode("spare").state(), "up");
  ASSERT_TRUE(Call(kDrainNode, drain).ok());
  EXPECT_TRUE(SendCopy(kDrainNode, cancellation, GetTicket(2)).ok());
  EXPECT_EQ(DescribeNode("spare").state(), "drained");
}

// K896, which tests/simulation/open_bugs.txt runs as an expected failure. A command of release
// 0.3.0 has no ticket.
TEST_F(LateRequestTest, DISABLED_CopyWithoutATicketFollowsNoRefusal) {
  proto::LimitVolumeRequest request;
  request.set_name("later");
  request.set_iops_limit(100);
  const auto send_copy = [&] {
    GetClusterStatus();  // Finds the leader.
    return simulation_.RunUntilDone(administrator_->controllers.CallOnce(kLimitVolume, request, 1s))
        .status();
  };
  ASSERT_EQ(send_copy().code(), StatusCode::kNotFound);
  ASSERT_TRUE(CreateVolume("later", 1).ok());
  EXPECT_FALSE(send_copy().ok()) << "the refused command took effect";
}

TEST_F(LateRequestTest, RequestReachesNoLaterVolumeOfItsName) {
  ASSERT_TRUE(DeleteVolume("v").ok());
  ASSERT_TRUE(CreateVolume("v", 1).ok());
  const auto expect_refusal = [this](auto method, auto request) {
    request.set_volume_id(volume_id_);
    const Status status = Call(method, request).status();
    EXPECT_NE(status.message().find("has been reused"), std::string::npos) << int{method.id};
  };
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  expect_refusal(kResizeVolume, resize);
  proto::LimitVolumeRequest limit;
  limit.set_name("v");
  expect_refusal(kLimitVolume, limit);
  proto::CreateSnapshotRequest snapshot;
  snapshot.set_volume_name("v");
  snapshot.set_name("monday");
  snapshot.set_identity(1);
  expect_refusal(kCreateSnapshot, snapshot);
  proto::CloneVolumeRequest clone;
  clone.set_volume_name("v");
  clone.set_clone_name("clone");
  clone.set_request_token(1);
  expect_refusal(kCloneVolume, clone);
}

}  // namespace
}  // namespace cleat
