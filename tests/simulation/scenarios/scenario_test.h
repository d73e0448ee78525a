#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "simulation/harness/recorded_client.h"
#include "simulation/harness/simulation_log.h"

namespace cleat {

testing::AssertionResult IsOk(const Status& status);

// A healthy cluster with one volume. The test fails if any check finds a violation.
class ScenarioTest : public testing::Test {
 protected:
  void TearDown() override;

  // The volume's cells are `cell_count` equal ranges from offset 0.
  void StartCluster(ClusterOptions options, size_t cell_count, uint64_t cell_bytes = 4 * kKiB,
                    uint64_t volume_bytes = kChunkBytes);
  RecordedClient& OpenClient(AccessMode mode);
  Administrator& GetAdministrator() { return cluster->GetAdministrator(); }
  proto::VolumeInfo GetVolumeInfo();
  // These three describe the first chunk.
  Node& FindPrimary();
  std::vector<Node*> FindBackups();
  std::vector<Node*> FindMembers();

  void WaitUntilHealthy();
  // Reads every cell, verifies the first chunk, and compares each member's drive with what was
  // read.
  void CheckContents();

  Simulation simulation;
  SimulationLog log{simulation};
  std::optional<Cluster> cluster;
  std::optional<CheckedVolume> volume;
};

// Corrupts each image block that holds `contents`, and returns their number.
size_t CorruptImageBlocks(SimulatedDrive& drive, std::string_view contents);

size_t CountDone(const std::vector<Task<Status>>& tasks);

}  // namespace cleat
