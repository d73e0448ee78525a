#include "simulation/scenarios/scripted_shard_test.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace cleat {

ScriptedShardTest::ScriptedShardTest(uint64_t log_bytes)
    : store_options_{.log_bytes = log_bytes, .cache_bytes = 0} {
  spdlog::set_level(spdlog::level::off);
  Disk& disk = machine.StartProcess().GetDisk();
  CLEAT_CHECK(simulation.RunUntilDone(Store::Format(disk, store_options_)).ok());
  RestartAfterPowerLoss();
}

void ScriptedShardTest::RestartAfterPowerLoss() {
  machine.CrashProcesses();  // Peers then reconnect at once.
  machine.LosePower();
  machine.GetDrive().SetFilter(nullptr);
  SimulatedProcess& process = machine.StartProcess({.address = shard_endpoint.address});
  Runtime& runtime = process.GetRuntime();
  auto opened = simulation.RunUntilDone(Store::Open(runtime, process.GetDisk(), store_options_));
  CLEAT_CHECK(opened.ok());
  Store& store = *process.Emplace<std::unique_ptr<Store>>(*std::move(opened));
  auto created = ShardControl::Create(
      runtime, store, {}, {.on_report_changed = [] {}, .on_disk_failure = [](const Status&) {}});
  shard = process.Emplace<std::unique_ptr<ShardControl>>(std::move(created)).get();
}

void ScriptedShardTest::HoldDiskOperations() {
  machine.GetDrive().SetFilter([](const DiskOperation&) { return true; });
}

void ScriptedShardTest::ReleaseDiskOperations() {
  machine.GetDrive().SetFilter(nullptr);
  machine.GetDrive().ReleaseHeldOperations();
  RunUntilQuiet();
}

void ScriptedShardTest::CorruptStoredBytes(std::string_view name_part, std::string_view bytes) {
  size_t match_count = 0;
  for (const auto& [name, file] : machine.GetDrive().TakeSnapshot()) {
    for (const uint64_t index : file.ListNonzeroBlocks()) {
      const size_t offset = file.GetBlock(index).data.view().find(bytes);
      if (name.find(name_part) == std::string::npos || offset == std::string::npos) continue;
      machine.GetDrive().CorruptByte(name, index * kBlockBytes + offset);
      ++match_count;
    }
  }
  ASSERT_GT(match_count, 0);
}

ChunkAssignment ScriptedShardTest::MakeAssignment(Epoch epoch) {
  return {.chunk = kChunkId,
          .replica_id = kShardReplicaId,
          .added_version = 1,
          .initial_writer_epoch = 1,
          .epoch = epoch};
}

Grant ScriptedShardTest::MakeGrant() const {
  const Member own_member = {.replica_id = kShardReplicaId,
                             .endpoint = shard_endpoint,
                             .support_expiry = std::make_shared<SupportExpiry>()};
  return {.members = {own_member, first_peer.MakeMember(), second_peer.MakeMember()}};
}

AssignmentUpdate ScriptedShardTest::MakeUpdate(std::vector<ChunkAssignment> assigned) {
  return {.version = ++assignment_version_,
          .is_complete = true,
          .assigned = std::move(assigned),
          .lease_expiry = Instant::max()};
}

void ScriptedShardTest::Apply(AssignmentUpdate update) {
  EXPECT_EQ(shard->ApplyAssignment(std::move(update)).code(), StatusCode::kOk);
  RunUntilQuiet();
}

void ScriptedShardTest::AssignBackup(Epoch epoch) { Apply(MakeUpdate({MakeAssignment(epoch)})); }

void ScriptedShardTest::AssignPrimary(Epoch epoch, Grant grant) {
  ChunkAssignment assignment = MakeAssignment(epoch);
  assignment.grant = std::move(grant);
  Apply(MakeUpdate({assignment}));
}

PrimaryPhase ScriptedShardTest::GetPhase() {
  RunUntilQuiet();
  return shard->BuildReport().primaries.at(0).phase;
}

Packet<AppendMessage> ScriptedShardTest::MakeAppend(Epoch epoch, Seq seq, std::string_view bytes) {
  return {.body = {.address = MakeAddress(epoch),
                   .record = {.chunk = kChunkId,
                              .epoch = epoch,
                              .seq = seq,
                              .range = {seq * kBlockBytes, bytes.size()},
                              .writer_epoch = 1,
                              .request_id = seq,
                              .completed_below = 1,
                              .payload_crc = ComputeCrc32c(bytes),
                              .type = RecordType::kWrite}},
          .payload = Buffer::CopyFrom(bytes)};
}

Buffer ScriptedShardTest::EncodeRuns(const LogRuns& runs) {
  return Buffer::CopyFrom(ViewArrayBytes<LogRun>(runs));
}

void ScriptedShardTest::SendStart(Epoch epoch, const LogRuns& records) {
  first_peer.Send(kStart, {.body = {.address = MakeAddress(epoch),
                                    .primary_id = first_peer.GetId(),
                                    .merged_epoch = epoch - 1,
                                    .last_seq = records.empty() ? 0 : records.back().last_seq},
                           .trailer = EncodeRuns(records)});
  RunUntilQuiet();
}

void ScriptedShardTest::SendProbe(Epoch epoch, CheckpointLimits limits, Seq expected_seq) {
  // A follower fetches only if it has received nothing between two probes.
  for (int count = 0; count < 2; ++count) {
    first_peer.Send(kProbe, {{.address = MakeAddress(epoch),
                              .primary_id = first_peer.GetId(),
                              .limits = limits,
                              .expected_seq = expected_seq}});
    RunUntilQuiet();
  }
}

void ScriptedShardTest::StartBackup(Seq last_seq) {
  AssignBackup(1);
  SendStart(1);
  ASSERT_TRUE(HasStarted(1));
  for (Seq seq = 1; seq <= last_seq; ++seq) ASSERT_TRUE(IsAcknowledged(MakeAppend(1, seq)));
}

bool ScriptedShardTest::IsAcknowledged(Packet<AppendMessage> append) {
  const Seq seq = append.body.record.seq;
  const Epoch epoch = append.body.address.epoch;
  first_peer.statuses.clear();
  first_peer.Send(kAppend, std::move(append));
  RunUntilQuiet();
  return std::ranges::any_of(first_peer.statuses, [&](const StatusMessage& status) {
    return status.durable_seq == seq ||
           (status.started_epoch == epoch && status.contiguous_seq >= seq);
  });
}

bool ScriptedShardTest::IsConfirmed(ReplicaAddress address) {
  first_peer.confirmations.clear();
  first_peer.Send(kConfirm, {{.address = address, .round = 1}});
  RunUntilQuiet();
  return !first_peer.confirmations.empty();
}

bool ScriptedShardTest::HasStarted(Epoch epoch) const {
  return std::ranges::count(first_peer.statuses, epoch, &StatusMessage::started_epoch) > 0;
}

StatusCode ScriptedShardTest::Fetch(Epoch sealed_epoch, LogRun records) {
  return PollCode(second_peer.Call(
      kFetch, {.body = MakeAddress(sealed_epoch), .trailer = EncodeRuns({records})}));
}

Seq ScriptedShardTest::ForceCheckpoint(Epoch epoch) {
  const auto response =
      simulation.RunUntilDone(second_peer.Call(kBeginCopy, {{.address = MakeAddress(epoch)}}));
  CLEAT_CHECK(response.ok());
  return response->body.checkpoint_seq;
}

Packet<SealResponse> ScriptedShardTest::MakeSealResponse(Epoch started_epoch,
                                                         const LogRuns& records) {
  return {.body = {.started_epoch = started_epoch}, .trailer = EncodeRuns(records)};
}

StatusMessage ScriptedShardTest::MakeStatus(const ScriptedPeer& peer, Epoch epoch) {
  return {.address = {kChunkId, peer.GetId(), epoch},
          .sealed_epoch = epoch,
          .started_epoch = epoch,
          .boot_count = 1,
          .can_vote = 1};
}

void ScriptedShardTest::Follow(ScriptedPeer& peer, Epoch epoch) {
  peer.seal_response = MakeSealResponse(epoch - 1);
  peer.status = MakeStatus(peer, epoch);
}

void ScriptedShardTest::StartPrimary(Epoch epoch) {
  for (ScriptedPeer* peer : {&first_peer, &second_peer, &learner}) Follow(*peer, epoch);
  Grant grant = MakeGrant();
  grant.learners = {learner.MakeMember()};
  AssignPrimary(epoch, std::move(grant));
  ASSERT_EQ(GetPhase(), PrimaryPhase::kServing);
}

Packet<WriteRequest> ScriptedShardTest::MakeWriteRequest(RequestId request_id,
                                                         std::string_view bytes) {
  return {.body = {.chunk = kChunkId,
                   .range = {request_id * kBlockBytes, bytes.size()},
                   .writer_epoch = 1,
                   .request_id = request_id,
                   .completed_below = 1,
                   .payload_crc = ComputeCrc32c(bytes)},
          .payload = Buffer::CopyFrom(bytes)};
}

Task<Result<Packet<WriteResponse>>> ScriptedShardTest::StartWrite(RequestId request_id) {
  auto write = client.Call(kWrite, MakeWriteRequest(request_id));
  RunUntilQuiet();
  return write;
}

void ScriptedShardTest::Acknowledge(ScriptedPeer& peer, Seq seq) {
  peer.status->contiguous_seq = seq;
  peer.Send(kStatus, {*peer.status});
}

}  // namespace cleat
