#pragma once

#include "unit/control/test_cluster.h"

namespace cleat {

// A cluster whose metadata is backed up and restored.
class RestoreTest : public ClusterTest {
 protected:
  // The request lists only the present nodes, as if the operator forgot those that join later.
  proto::RestoreRequest BackUp() {
    proto::RestoreRequest request;
    const proto::BackupPage page = *Call(kBackUpMetadata, {});
    EXPECT_FALSE(page.has_next());
    *request.mutable_entries() = page.entries();
    request.set_is_last_page(true);
    const proto::NodeList list = *Call(kListNodes, {});
    for (const proto::NodeInfo& node : list.nodes()) {
      if (node.state() != "removing") request.add_node_names(node.name());
    }
    return request;
  }

  Status Restore(proto::RestoreRequest request) {
    request.set_request_token(simulation_.GetEventCount());
    request.set_unix_time_seconds(1'800'000'000 + simulation_.GetTime() / 1s);
    const Status status = Call(kRestoreMetadata, request).status();
    simulation_.RunFor(100ms);
    return status;
  }

  void RemoveNode(const std::string& name) {
    proto::RemoveNodeRequest removal;
    removal.set_name(name);
    ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  }

  // Recovers every chunk of the volume that the plan lists, and returns the plan.
  proto::ForcedRecoveryPlan ForceRecovery(const std::string& volume_name = "v") {
    proto::ForceRecoveryRequest request;
    request.set_name(volume_name);
    proto::ForcedRecoveryPlan plan = *Call(kForceRecovery, request);
    request.set_volume_id(plan.volume_id());
    for (const auto& chunk : plan.chunks()) request.add_chunk_indexes(chunk.index());
    *request.mutable_accepted_snapshot_ids() = plan.lost_snapshot_ids();
    EXPECT_TRUE(Call(kForceRecovery, request).ok());
    return plan;
  }

  // Forces the recovery once the status asks for the decision, and opens a new writer.
  void AbandonLostMember(const std::string& volume_name = "v") {
    const std::string command = fmt::format("force-recover {} --accept-data-loss", volume_name);
    ASSERT_TRUE(WaitUntil([&] { return GetStatusText().find(command) != std::string::npos; }))
        << GetStatusText();
    const proto::ForcedRecoveryPlan plan = ForceRecovery(volume_name);
    for (const auto& chunk : plan.chunks()) EXPECT_NE(chunk.second_source(), "");
    OpenWriter(volume_name);
  }

  // Removes node0 and node1, which keep their disks. Forces the recovery from node2 to two new
  // nodes, and writes "new".
  void ForkHistory() {
    for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
    for (const size_t index : {0, 1}) {
      StartNode(AddNode(nodes_[index].name + "-next", nodes_[index].rack));
      simulation_.RunFor(5s);
      RemoveNode(nodes_[index].name);
    }
    ASSERT_EQ(ForceRecovery().chunks_size(), 1);
    OpenWriter();
    ASSERT_TRUE(WriteToEachChunk("new").ok());
  }

  void ReplaceNode(const std::string& name) {
    StartNode(AddNode(name + "-next", GetNode(name).rack));
    simulation_.RunFor(1s);
    ASSERT_TRUE(DrainNode(name));
  }
};

}  // namespace cleat
