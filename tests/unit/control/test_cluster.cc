#include "unit/control/test_cluster.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace cleat {
namespace {

constexpr size_t kControllerCount = 3;

}  // namespace

ClusterTest::ClusterTest() {
  spdlog::set_level(std::getenv("CLEAT_TEST_LOG") != nullptr ? spdlog::level::debug
                                                             : spdlog::level::off);
  etcds_.emplace_back(simulation_);
  for (size_t index = 0; index < kControllerCount; ++index) {
    const std::string name = fmt::format("controller{}", index);
    controllers_.push_back({&simulation_.AddMachine(name)});
    controller_addresses_.push_back(name + ":1");
  }
  administrator_ = &ConnectAs({.role = Role::kAdministrator, .credential_id = 1});
  SimulatedProcess& process = simulation_.AddMachine("client").StartProcess(
      {.identity = {.role = Role::kAdministrator, .credential_id = 2}});
  client_ = &process.Emplace<Client>(process.GetRuntime(), controller_addresses_);
}

void ClusterTest::StartCluster(size_t node_count, size_t rack_count) {
  StartControllers();
  for (size_t index = 0; index < node_count; ++index) {
    StartNode(AddNode(fmt::format("node{}", index), fmt::format("rack{}", index % rack_count)));
  }
  ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().live_node_count() == node_count; }));
}

void ClusterTest::StartControllers() {
  for (size_t index = 0; index < kControllerCount; ++index) StartController(index);
}

void ClusterTest::StartController(size_t index) {
  TestController& entry = controllers_[index];
  entry.process =
      &entry.machine->StartProcess({.address = controller_addresses_[index],
                                    .identity = {.role = Role::kController, .credential_id = 3}});
  options_.name = entry.machine->GetName();
  SummaryStorage storage{.initial_contents = entry.summary_file};
  if (has_controller_disks_)
    storage.save_contents = [&entry](std::string contents) {
      entry.summary_file = std::move(contents);
    };
  MetadataStore& store = etcds_.back().Connect(*entry.process, options_.name);
  entry.controller = entry.process
                         ->Emplace<std::unique_ptr<Controller>>(*Controller::Create(
                             entry.process->GetRuntime(), store, options_, storage))
                         .get();
}

void ClusterTest::LoseEtcd() {
  for (TestController& controller : controllers_) controller.machine->CrashProcesses();
  etcds_.emplace_back(simulation_);
  StartControllers();
}

TestNode& ClusterTest::AddNode(const std::string& name, const std::string& rack) {
  return nodes_.emplace_back(TestNode{name, rack, &simulation_.AddMachine(name)});
}

void ClusterTest::StartNode(TestNode& node) {
  const std::string address = node.machine->GetName() + ":1";
  node.process = &node.machine->StartProcess(
      {.address = address,
       .thread_count = 2,
       .identity = {.role = Role::kChunkserver, .name = node.name, .credential_id = 4}});
  const auto get_thread = [&](uint32_t index) {
    return ChunkserverThread{&node.process->GetRuntime(index), &node.process->GetDisk(index)};
  };
  node.fatal_error = {};
  ChunkserverEvents events;
  events.on_ready = [&node] { node.has_replaced_disk = false; };
  events.on_fatal_error = [&node](const Status& status) { node.fatal_error = status; };
  events.on_directory_refused = [this, &node](const Status&) {
    Task<Result<Empty>>& call = replace_disk_calls_[node.name];
    if (node.has_replaced_disk && !call.IsRunning()) call = StartReplaceDiskCall(node.name);
  };
  node.server = node.process
                    ->Emplace<std::unique_ptr<Chunkserver>>(*Chunkserver::Create(
                        get_thread(0), get_thread(1),
                        {.name = node.name,
                         .rack = node.rack,
                         .advertised_address = address,
                         .controller_addresses = controller_addresses_,
                         .new_relay_key = fmt::format("{:032}", simulation_.GetEventCount() +
                                                                    ComputeNodeId(node.name).value),
                         .store = {.log_bytes = log_bytes_},
                         .shard = shard_options_},
                        std::move(events)))
                    .get();
}

TestNode& ClusterTest::GetNode(const std::string& name) {
  const auto node = std::ranges::find(nodes_, name, &TestNode::name);
  CLEAT_CHECK(node != nodes_.end());
  return *node;
}

TestController& ClusterTest::GetLeader() {
  return controllers_.at(GetClusterStatus().controller_leader().back() - '0');
}

void ClusterTest::CutLink(const std::string& first_machine, const std::string& second_machine) {
  simulation_.GetNetwork().Partition(first_machine, second_machine);
  simulation_.GetNetwork().Partition(second_machine, first_machine);
}

void ClusterTest::Isolate(const std::string& machine, bool from_controllers, bool from_nodes) {
  const auto cut = [&](const SimulatedMachine& other) {
    if (other.GetName() != machine) CutLink(machine, other.GetName());
  };
  for (const TestController& controller : controllers_) {
    if (from_controllers) cut(*controller.machine);
  }
  for (const TestNode& node : nodes_) {
    if (from_nodes) cut(*node.machine);
  }
}

TestCaller& ClusterTest::ConnectAs(const PeerIdentity& identity) {
  SimulatedProcess& process =
      simulation_.AddMachine(fmt::format("caller{}", identity.credential_id))
          .StartProcess({.identity = identity});
  return process.Emplace<TestCaller>(process.GetRuntime(), controller_addresses_);
}

Result<proto::VolumeSummary> ClusterTest::CreateVolume(const std::string& name,
                                                       uint64_t chunk_count) {
  proto::CreateVolumeRequest request;
  request.set_name(name);
  request.set_size_bytes(chunk_count * kChunkBytes);
  request.set_request_token(simulation_.GetEventCount());
  return Call(kCreateVolume, request);
}

proto::VolumeInfo ClusterTest::DescribeVolume(const std::string& name) {
  proto::GetVolumeRequest request;
  request.set_name(name);
  return *Call(kGetVolume, request);
}

proto::NodeInfo ClusterTest::DescribeNode(const std::string& name) {
  const proto::NodeList list = *Call(kListNodes, {});
  const auto node = std::ranges::find(list.nodes(), name, &proto::NodeInfo::name);
  return node == list.nodes().end() ? proto::NodeInfo() : *node;
}

TestNode& ClusterTest::GetBackup(size_t index) {
  const proto::ChunkInfo chunk = DescribeFirstChunk();
  std::vector<std::string> names(chunk.replicas().begin(), chunk.replicas().end());
  std::erase(names, chunk.primary());
  return GetNode(names.at(index));
}

std::vector<uint64_t> ClusterTest::ListEpochs(const std::string& name) {
  const proto::VolumeInfo info = DescribeVolume(name);
  std::vector<uint64_t> epochs;
  for (const proto::ChunkInfo& chunk : info.chunks()) epochs.push_back(chunk.epoch());
  return epochs;
}

std::set<std::string> ClusterTest::ListReplicaNodes(const std::string& name) {
  const proto::VolumeInfo info = DescribeVolume(name);
  std::set<std::string> names;
  for (const proto::ChunkInfo& chunk : info.chunks()) {
    names.insert(chunk.replicas().begin(), chunk.replicas().end());
  }
  return names;
}

std::string ClusterTest::GetStatusText() {
  const proto::ClusterStatus status = GetClusterStatus();
  return fmt::format("{}\n{}", fmt::join(status.reasons(), "\n"),
                     fmt::join(status.warnings(), "\n"));
}

bool ClusterTest::WaitUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const Duration deadline = simulation_.GetTime() + timeout;
  do {
    simulation_.RunFor(50ms);
    if (predicate()) return true;
  } while (simulation_.GetTime() < deadline);
  return false;
}

testing::AssertionResult ClusterTest::WaitUntilHealthy(Duration timeout) {
  const auto is_settled = [&] {
    const proto::ClusterStatus status = GetClusterStatus();
    return status.healthy() && status.moving_chunk_count() == 0;
  };
  if (WaitUntil(is_settled, timeout)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << GetClusterStatus().DebugString();
}

Task<Result<Empty>> ClusterTest::StartReplaceDiskCall(const std::string& name) {
  proto::ReplaceDiskRequest request;
  request.set_name(name);
  request.set_request_token(simulation_.GetEventCount());
  return administrator_->controllers.Call(kReplaceDisk, request, 60s, 10s);
}

bool ClusterTest::DrainNode(const std::string& name) {
  proto::DrainNodeRequest request;
  request.set_name(name);
  return WaitUntil([&] { return Call(kDrainNode, request)->done(); });
}

void ClusterTest::StartWithVolume(size_t node_count, size_t rack_count, uint64_t chunk_count) {
  StartCluster(node_count, rack_count);
  CLEAT_CHECK(CreateVolume("v", chunk_count).ok());
  OpenWriter();
  EXPECT_TRUE(WriteToEachChunk("old").ok());
  EXPECT_TRUE(WaitUntilHealthy());
}

void ClusterTest::OpenWriter(const std::string& name) {
  volume_ = *simulation_.RunUntilDone(client_->OpenVolume(name, AccessMode::kWriter));
}

Status ClusterTest::WriteToEachChunk(std::string_view text, Duration timeout) {
  std::vector<Task<Status>> writes;
  for (uint64_t offset = 0; offset < volume_->GetSizeBytes(); offset += kChunkBytes) {
    writes.push_back(volume_->Write(offset, Buffer::CopyFrom(text), timeout));
  }
  for (Task<Status>& write : writes) CLEAT_RETURN_IF_ERROR(simulation_.RunUntilDone(write));
  return {};
}

Duration ClusterTest::MeasureWrite() {
  const Duration start = simulation_.GetTime();
  EXPECT_TRUE(WriteToEachChunk("new").ok());
  return simulation_.GetTime() - start;
}

Duration ClusterTest::MeasureLongestWrite(Duration duration) {
  Duration longest{};
  for (const Duration end = simulation_.GetTime() + duration; simulation_.GetTime() < end;) {
    longest = std::max(longest, MeasureWrite());
    simulation_.RunFor(100ms);
  }
  return longest;
}

testing::AssertionResult ClusterTest::EachChunkContains(std::string_view text) {
  for (uint64_t offset = 0; offset < volume_->GetSizeBytes(); offset += kChunkBytes) {
    const Result<Buffer> data = simulation_.RunUntilDone(volume_->Read({offset, text.size()}));
    if (!data.ok() || data->view() != text) {
      return testing::AssertionFailure() << "at offset " << offset << ": "
                                         << (data.ok() ? data->view() : data.status().message());
    }
  }
  return testing::AssertionSuccess();
}

}  // namespace cleat
