#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "chunkserver/node/chunkserver.h"
#include "client/client.h"
#include "controller/controller.h"
#include "rpc/admin_methods.h"
#include "rpc/chunk_record.h"
#include "rpc/controller_client.h"
#include "support/simulated_etcd.h"

namespace cleat {

struct TestNode {
  // The administrator runs `cleat node replace-disk` if the next start is refused.
  void ReplaceDisk(const DriveSnapshot& contents = {}) {
    machine->GetDrive().RestoreSnapshot(contents);
    has_replaced_disk = true;
  }

  std::string name;
  std::string rack;
  SimulatedMachine* machine = nullptr;
  SimulatedProcess* process = nullptr;
  Chunkserver* server = nullptr;
  Status fatal_error;
  bool has_replaced_disk = false;
};

struct TestController {
  SimulatedMachine* machine = nullptr;
  SimulatedProcess* process = nullptr;
  Controller* controller = nullptr;
  std::string summary_file;
};

// A connection to the controllers with one credential.
struct TestCaller {
  TestCaller(Runtime& runtime, std::vector<std::string> addresses)
      : network(runtime.network), rpc(runtime), controllers(runtime, rpc, std::move(addresses)) {}

  Network& network;
  Rpc rpc;
  ControllerClient controllers;
};

// Three controllers and any number of chunkservers, all production code, in a simulation.
class ClusterTest : public testing::Test {
 protected:
  ClusterTest();

  // Node i is named "node<i>" and is on rack i modulo `rack_count`.
  void StartCluster(size_t node_count, size_t rack_count);
  void StartControllers();
  void StartController(size_t index);
  // Replaces etcd by an empty one. The controllers are restarted.
  void LoseEtcd();
  TestNode& AddNode(const std::string& name, const std::string& rack);
  void StartNode(TestNode& node);
  TestNode& GetNode(const std::string& name);
  TestController& GetLeader();
  void CutLink(const std::string& first_machine, const std::string& second_machine);
  void Isolate(const std::string& machine, bool from_controllers, bool from_nodes);

  TestCaller& ConnectAs(const PeerIdentity& identity);
  template <typename Request, typename Response>
  Result<Response> Call(Method<Request, Response> method,
                        const std::type_identity_t<Request>& request,
                        TestCaller* caller = nullptr) {
    return simulation_.RunUntilDone(
        (caller != nullptr ? caller : administrator_)->controllers.Call(method, request, 60s, 10s));
  }
  Result<proto::VolumeSummary> CreateVolume(const std::string& name, uint64_t chunk_count);
  proto::ClusterStatus GetClusterStatus() { return *Call(kGetClusterStatus, {}); }
  proto::VolumeInfo DescribeVolume(const std::string& name = "v");
  proto::ChunkInfo DescribeFirstChunk() { return DescribeVolume().chunks(0); }
  proto::NodeInfo DescribeNode(const std::string& name);
  TestNode& GetPrimary() { return GetNode(DescribeFirstChunk().primary()); }
  TestNode& GetBackup(size_t index = 0);
  std::vector<uint64_t> ListEpochs(const std::string& name = "v");
  std::set<std::string> ListReplicaNodes(const std::string& name = "v");
  // The status report's reasons and warnings, as one string.
  std::string GetStatusText();

  // Polls `predicate`, which may itself run the simulation.
  [[nodiscard]] bool WaitUntil(absl::FunctionRef<bool()> predicate, Duration timeout = 60s);
  [[nodiscard]] testing::AssertionResult WaitUntilHealthy(Duration timeout = 60s);
  Task<Result<Empty>> StartReplaceDiskCall(const std::string& name);
  [[nodiscard]] bool DrainNode(const std::string& name);

  // Starts a cluster with a healthy volume "v", opens it, and writes "old" to every chunk.
  void StartWithVolume(size_t node_count, size_t rack_count, uint64_t chunk_count = 1);
  void OpenWriter(const std::string& name = "v");
  Status WriteToEachChunk(std::string_view text, Duration timeout = 30s);
  // These two write "new" to each chunk: once, and every 100 ms for `duration`.
  Duration MeasureWrite();
  Duration MeasureLongestWrite(Duration duration);
  [[nodiscard]] testing::AssertionResult EachChunkContains(std::string_view text);

  Simulation simulation_;
  std::deque<SimulatedEtcd> etcds_;  // The last is the current one.
  ControllerOptions options_;
  ShardOptions shard_options_;
  uint64_t log_bytes_ = 8 * kMiB;
  bool has_controller_disks_ = false;  // Otherwise each start of a controller is on a new machine.
  std::vector<std::string> controller_addresses_;
  std::vector<TestController> controllers_;
  std::deque<TestNode> nodes_;
  TestCaller* administrator_ = nullptr;
  std::map<std::string, Task<Result<Empty>>> replace_disk_calls_;  // By node name.
  Client* client_ = nullptr;
  std::unique_ptr<Volume> volume_;
};

}  // namespace cleat
