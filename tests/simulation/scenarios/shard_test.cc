// One shard on its own, without a controller.

#include <gtest/gtest.h>

#include "chunkserver/shard_control.h"
#include "support/simulation.h"

namespace cleat {
namespace {

TEST(ShardTest, WriteErrorDoesNotMakeReplicasLost) {
  constexpr StoreOptions kStoreOptions = {.log_bytes = 8 * kMiB};
  Simulation simulation;
  SimulatedMachine& machine = simulation.AddMachine("server");
  SimulatedProcess& process = machine.StartProcess({.address = "server:7000"});
  ASSERT_TRUE(simulation.RunUntilDone(Store::Format(process.GetDisk(), kStoreOptions)).ok());
  auto store =
      simulation.RunUntilDone(Store::Open(process.GetRuntime(), process.GetDisk(), kStoreOptions));
  ASSERT_TRUE(store.ok());
  Status failure;
  const auto shard =
      ShardControl::Create(process.GetRuntime(), **store, {},
                           {[] {}, [&failure](const Status& status) { failure = status; }});
  const auto assign_chunk = [&](uint64_t version) {
    AssignmentUpdate update{.version = version};
    update.assigned.push_back(
        {.chunk = {{1}, version}, .replica_id = {version}, .added_version = version, .epoch = 1});
    EXPECT_TRUE(shard->ApplyAssignment(std::move(update)).ok());
    simulation.RunFor(1s);
  };
  assign_chunk(1);
  ASSERT_EQ(shard->BuildReport().replicas.size(), 1);

  machine.GetDrive().GetOptions().write_error_probability = 1;
  assign_chunk(2);
  ASSERT_EQ(failure.code(), StatusCode::kIoError);
  for (const ReplicaReport& replica : shard->BuildReport().replicas) {
    EXPECT_NE(replica.condition, ReplicaCondition::kLost);
  }
}

}  // namespace
}  // namespace cleat
