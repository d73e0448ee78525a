#pragma once

#include <deque>
#include <map>

#include "simulation/harness/simulation_log.h"
#include "simulation/sweep/sweep_case.h"

namespace cleat {

// Three chunkservers of finite capacity, under the loads of one SweepCase. The constructor starts
// the loads, and aborts if the cluster cannot be set up.
class LoadedCluster {
 public:
  LoadedCluster(uint64_t seed, const SweepCase& sweep_case);

  Simulation& GetSimulation() { return simulation_; }
  Cluster& GetCluster() { return *cluster_; }
  // In the order of SweepCase::loads.
  std::deque<VolumeLoad>& GetLoads() { return loads_; }
  // The roles at the start, unless the case uses all primaries.
  Node& GetPrimary() { return *cluster_->ListNodes(NodeKind::kChunkserver).front(); }
  Node& GetBackup() { return *cluster_->ListNodes(NodeKind::kChunkserver).back(); }

  // Applies the drive and link values of `machine` to `node`.
  void ConfigureNode(Node& node, const MachineModel& machine);
  // The same for every chunkserver, and the network latency for all machines.
  void ConfigureCluster(const MachineModel& machine);
  proto::ClusterStatus GetStatus();
  // The payload bytes of the reads and writes that clients have sent, less those of the requests
  // that have been answered.
  uint64_t GetAdmittedBytes() const { return admitted_bytes_; }

 private:
  Volume& OpenHandle(const std::string& volume_name, AccessMode mode);
  void AddLoad(const LoadSpec& spec, bool uses_all_primaries);
  void CountAdmittedBytes(const NetworkPort& from, const NetworkPort& to, const Message& message);

  Simulation simulation_;
  SimulationLog log_{simulation_};
  std::map<std::pair<std::string, uint64_t>, uint64_t> admitted_calls_;  // By client and call ID.
  uint64_t admitted_bytes_ = 0;
  std::optional<Cluster> cluster_;
  std::map<std::string, VolumeId> volume_ids_;
  std::map<std::string, Volume*> writers_;
  std::deque<VolumeLoad> loads_;
};

}  // namespace cleat
