// The stall bound under lasting partial partitions that leave what docs/guarantees.md requires for
// progress.

#include <algorithm>
#include <random>

#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

constexpr Duration kStallBound = 15s;  // The default lease + 5 s.

using NodeSet = std::vector<Node*>;

// The links that are cut in at least one direction, and the machines that are lost.
struct Faults {
  bool AreConnected(const Node* first, const Node* second) const {
    const auto is_cut = [&](const Node* source, const Node* target) {
      return std::ranges::count(lost_nodes, source) > 0 ||
             std::ranges::count(cut_links, std::pair(source, target)) > 0;
    };
    return first != second && !is_cut(first, second) && !is_cut(second, first);
  }
  bool AreAnyConnected(const NodeSet& left, const NodeSet& right) const {
    return std::ranges::find_first_of(left, right, [this](const Node* first, const Node* second) {
             return AreConnected(first, second);
           }) != left.end();
  }

  std::vector<std::pair<const Node*, const Node*>> cut_links;
  NodeSet lost_nodes;
};

class PartitionTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    StartCluster({.controller_count = 3}, /*cell_count=*/4);
    writer = &OpenClient(AccessMode::kWriter);
    reader = &OpenClient(AccessMode::kReader);
    members = FindMembers();
    controllers = cluster->ListNodes(NodeKind::kController);
    clients = cluster->ListNodes(NodeKind::kClient);
    clients.erase(clients.begin(), clients.end() - 2);
  }

  bool AllowsProgress(const Faults& faults) const {
    return std::ranges::any_of(members, [&](const Node* third_member) {
      NodeSet quorum = members;
      std::erase(quorum, third_member);
      return faults.AreConnected(quorum[0], quorum[1]) &&
             faults.AreAnyConnected(quorum, controllers) &&
             std::ranges::all_of(clients, [&](Node* client) {
               return faults.AreAnyConnected({client}, quorum) &&
                      faults.AreAnyConnected({client}, controllers);
             });
    });
  }

  Faults DrawFaults() {
    Faults faults;
    const auto cut_some_links = [&](const Node* node, const NodeSet& others) {
      const uint64_t cut_quarters = random() % 5;
      const uint64_t direction = random() % 3;
      for (const Node* other : others) {
        if (random() % 4 >= cut_quarters) continue;
        if (direction != 0) faults.cut_links.emplace_back(node, other);
        if (direction != 1) faults.cut_links.emplace_back(other, node);
      }
    };
    for (size_t index = 0; index < members.size(); ++index) {
      cut_some_links(members[index], {members[(index + 1) % members.size()]});
      cut_some_links(members[index], controllers);
    }
    for (const Node* client : clients) {
      cut_some_links(client, members);
      cut_some_links(client, controllers);
    }
    for (const NodeSet& nodes : {members, controllers}) {
      if (const size_t index = random() % 6; index < nodes.size())
        faults.lost_nodes.push_back(nodes[index]);
    }
    return faults;
  }

  // Returns a description.
  std::string InjectFaults(const Faults& faults) {
    std::string description = "primary " + FindPrimary().GetName();
    for (const Node* node : controllers) {
      if (node->controller->IsLeader()) description += ", leader " + node->GetName();
    }
    for (const auto& [source, target] : faults.cut_links) {
      simulation.GetNetwork().Partition(source->GetName(), target->GetName(), PartitionMode::kDrop);
      description += fmt::format(", {}>{}", source->GetName(), target->GetName());
    }
    for (const Node* node : faults.lost_nodes) {
      node->machine.CrashProcesses();
      cluster->Isolate(*node, cluster->ListAllNodes());
      description += ", lost " + node->GetName();
    }
    return description;
  }

  std::mt19937_64 random{GetParam()};
  RecordedClient* writer = nullptr;
  RecordedClient* reader = nullptr;
  NodeSet members;
  NodeSet controllers;
  NodeSet clients;
};

TEST_P(PartitionTest, RequestsCompleteWithinTheStallBound) {
  Faults faults = DrawFaults();
  while (!AllowsProgress(faults)) faults = DrawFaults();
  simulation.RunFor(5s + random() % 1000 * 1ms);
  SCOPED_TRACE(InjectFaults(faults));
  Task<Status> write = writer->Write({0, 1}, kStallBound);
  Task<Status> read = reader->Read({0, 1}, kStallBound);
  for (Duration elapsed{}; elapsed < 2 * kStallBound; elapsed += 200ms) {
    simulation.RunFor(200ms);
    if (write.IsDone()) {
      ASSERT_TRUE(IsOk(write.TakeResult())) << "write, after " << elapsed / 1s << " s";
      write = writer->Write({0, 1}, kStallBound);
    }
    if (read.IsDone()) {
      ASSERT_TRUE(IsOk(read.TakeResult())) << "read, after " << elapsed / 1s << " s";
      read = reader->Read({0, 1}, kStallBound);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionTest, testing::Range<uint64_t>(0, 400));

// The leader is lost, and the standby that succeeds it reaches no chunkserver. The other
// standby reaches only one backup, and the clients only the other backup.
class IsolatedSuccessorTest : public PartitionTest {
 protected:
  void CheckFailover(Duration max_stall) {
    simulation.RunFor(5s + random() % 5000 * 1ms);
    ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({0, 1}))));
    Node* const primary = &FindPrimary();
    NodeSet backups = FindBackups();
    if (random() % 2 == 0) std::ranges::reverse(backups);
    std::ranges::partition(controllers,
                           [](const Node* node) { return node->controller->IsLeader(); });
    if (random() % 2 == 0) std::swap(controllers[1], controllers[2]);
    Node& successor = *controllers[1];
    Node& standby = *controllers[2];
    for (const Node* node : {primary, backups[0]}) cluster->Isolate(*node, clients);
    cluster->Isolate(successor, members);
    cluster->Isolate(standby, {primary, backups[1]});
    standby.process->Pause();
    controllers[0]->machine.CrashProcesses();
    Task<Status> write = writer->Write({0, 1}, max_stall);
    ASSERT_TRUE(cluster->RunUntil([&] { return successor.controller->IsLeader(); }, kStallBound));
    simulation.RunFor(random() % 100 * 1ms);
    standby.process->Resume();
    EXPECT_TRUE(IsOk(cluster->RunTask(std::move(write)))) << "the failover exceeded max_stall";
  }
};

TEST_P(IsolatedSuccessorTest, FailoverTakesAtMostOneMoreSecond) { CheckFailover(kStallBound + 1s); }

// K222. About one seed in 15 fails.
TEST_P(IsolatedSuccessorTest, DISABLED_FailoverKeepsTheStallBound) { CheckFailover(kStallBound); }

INSTANTIATE_TEST_SUITE_P(Seeds, IsolatedSuccessorTest, testing::Range<uint64_t>(0, 150));

// The parameters are the milliseconds for each KiB that the primary receives, and that it sends.
class LossyPrimaryTest : public ScenarioTest,
                         public testing::WithParamInterface<std::tuple<int, int>> {};

// K35. Near 16 ms, the client's transfer just avoids kSlowTransferTimeout.
TEST_P(LossyPrimaryTest, WritesCompleteWithinTheStallBound) {
  simulation.LimitCapacity({}, NetworkOptions().transfer_time_per_kib);
  StartCluster({}, 1, 256 * kKiB);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  auto& links = simulation.GetNetwork().GetLinks(FindPrimary().GetName());
  links.ingress.SetRetransmissionTimePerKib(std::get<0>(GetParam()) * 1ms);
  links.egress.SetRetransmissionTimePerKib(std::get<1>(GetParam()) * 1ms);
  Duration stall{};
  for (int write_count = 0; write_count < 5; ++write_count) {
    const Duration start_time = simulation.GetTime();
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, 20 * kStallBound))));
    stall = std::max(stall, simulation.GetTime() - start_time);
  }
  RecordProperty("simulated_stall_ms", fmt::to_string(stall / 1ms));
  EXPECT_LE(stall / 1ms, kStallBound / 1ms) << "a write exceeded the stall bound";
}

INSTANTIATE_TEST_SUITE_P(Rates, LossyPrimaryTest,
                         testing::Combine(testing::Values(2, 8, 14, 16, 18, 80),
                                          testing::Values(2, 8, 12, 80)));

}  // namespace
}  // namespace cleat
