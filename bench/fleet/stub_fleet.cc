// Many stub chunkservers in one process, for measuring the controller of a plaintext cluster.
// bench/control_plane.py drives it. It reads commands from stdin, and answers each with one line:
//
//   expired-count  Prints how many nodes have had no renewal for 10 s.
//   lose-rack      Silences the first rack. Its peers withdraw one support period later.
//   renewal-gap    Prints the longest time between two renewals of any node, in milliseconds.

#include <iostream>
#include <map>

#include "client/client_config.h"
#include "common/program.h"
#include "io/run_task.h"
#include "replication/peer_support.h"
#include "rpc/heartbeat_methods.h"
#include "stub_node.h"

namespace cleat {
namespace {

class StubFleet {
 public:
  StubFleet(Runtime& runtime, const ClientConfig& config, size_t node_count, size_t rack_count)
      : rpc_(runtime), withdrawal_timer_(runtime.clock) {
    for (size_t index = 0; index < node_count; ++index) {
      StubNode& node =
          nodes_.emplace_back(runtime, rpc_, config.controllers, fmt::format("stub-{}", index),
                              fmt::format("stub-rack-{}", index % rack_count));
      for (const auto& channel : node.GetChannels()) nodes_by_channel_[channel.get()] = &node;
    }
    rpc_.Listen(kRequestHeartbeat, [this](const std::shared_ptr<Channel>& channel, const auto&) {
      nodes_by_channel_.at(channel.get())->RequestHeartbeat();
    });
  }

  std::string Execute(std::string_view command) {
    if (command == "lose-rack") return std::to_string(LoseRack());
    if (command == "expired-count") {
      return std::to_string(std::ranges::count_if(nodes_, &StubNode::IsLeaseExpired));
    }
    if (command != "renewal-gap") return "unknown command";
    Duration longest{};
    for (StubNode& node : nodes_) longest = std::max(longest, node.TakeLongestRenewalGap());
    return std::to_string(longest / 1ms);
  }

 private:
  size_t LoseRack() {
    std::vector<NodeId> lost;
    for (StubNode& node : nodes_) {
      if (node.GetRack() != nodes_.front().GetRack()) continue;
      node.Stop();
      lost.push_back(node.GetId());
    }
    withdrawal_timer_.Start(kSupportDuration, [this, lost] {
      for (StubNode& node : nodes_) {
        for (const NodeId peer : lost) node.WithdrawFrom(peer);
      }
    });
    return lost.size();
  }

  Rpc rpc_;
  std::deque<StubNode> nodes_;
  std::map<const Channel*, StubNode*> nodes_by_channel_;
  Timer withdrawal_timer_;
};

Status RunFleet(const std::string& config_path, size_t node_count, size_t rack_count) {
  CLEAT_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(config_path));
  CLEAT_ASSIGN_OR_RETURN(const auto thread, IoThread::Start("fleet", config.io));
  std::optional<StubFleet> fleet;
  thread->RunAndWait([&] { fleet.emplace(thread->GetRuntime(), config, node_count, rack_count); });
  for (std::string command; std::getline(std::cin, command);) {
    std::cout << CallAndWait(*thread, [&] { return fleet->Execute(command); }) << '\n'
              << std::flush;
  }
  thread->RunAndWait([&] { fleet.reset(); });
  return {};
}

}  // namespace

Status RunProgram(CLI::App& app, int argc, char** argv) {
  std::string config_path;
  size_t node_count = 1000;
  size_t rack_count = 30;
  app.description("Stub chunkservers for measuring the controller");
  app.add_option("--config", config_path, "The cluster's client.toml")->required();
  app.add_option("--nodes", node_count)->check(CLI::PositiveNumber);
  app.add_option("--racks", rack_count)->check(CLI::PositiveNumber);
  app.parse(argc, argv);
  return RunFleet(config_path, node_count, rack_count);
}

}  // namespace cleat
