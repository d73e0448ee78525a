#pragma once

#include <vector>

#include "simulation/harness/recorded_client.h"

namespace cleat {

struct WorkloadOptions {
  size_t reader_count = 2;
  Duration mean_write_interval = 20ms;
  Duration mean_read_interval = 50ms;  // For each reader.
  size_t max_unresolved_writes = 64;
  size_t max_burst_size = 60;
  size_t max_span_cells = 8;
  double discard_probability = 0.05;
  double bulk_probability = 0.01;    // The request may cover a whole region.
  double overlap_probability = 0.3;  // The request overlaps one of the last few writes.
  double short_timeout_probability = 0.1;
  double retry_probability = 0.7;  // After a timeout. Otherwise the caller moves on.
  // Later writes cover one cell, which keeps a seed's run time bounded.
  uint64_t write_budget_bytes = 16 * kMiB;
};

// Random requests from one writer at a time and several readers, each on its own machine.
class Workload {
 public:
  Workload(Cluster& cluster, CheckedVolume& volume, WorkloadOptions options);

  // Starts another writer. An earlier one keeps running until it is fenced.
  void StartWriter();
  // Makes every client issue many requests at once, so that a fault finds them in flight.
  void StartBurst();
  // No further request is issued.
  void Stop() { is_stopped_ = true; }
  bool IsStopped() const { return is_stopped_; }

  // Returns the latest writer that has opened the volume, unless it has crashed or is fenced.
  RecordedClient* FindWriter();
  // Whether a writer has crashed, and no later one has opened the volume.
  bool HasLostLastWriter() const;
  Node& GetWriterNode() { return *writer_node_; }

 private:
  class Driver;

  struct DriverEntry {
    SimulatedProcess* process;
    Driver* driver;  // Owned by `process`.
    AccessMode mode;
  };

  void StartDriver(Node& node, AccessMode mode);
  CellSpan DrawSpan();

  Cluster& cluster_;
  CheckedVolume& volume_;
  WorkloadOptions options_;
  Random& random_;
  bool is_stopped_ = false;
  uint64_t written_bytes_ = 0;
  std::vector<CellSpan> recent_writes_;
  std::vector<DriverEntry> drivers_;
  std::vector<Node*> reader_nodes_;
  Node* writer_node_ = nullptr;
};

}  // namespace cleat
