#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cli/bench/benchmark.h"
#include "cli/bench/verifying_queue.h"

namespace cleat::bench {

// The phases of a benchmark for the volumes of one process. Call them in this order.
// Only RunLoad may be repeated, after a change of the options' workload.
class Worker {
 public:
  // Takes every `worker_count`th volume from `worker_index` on. `options` must outlive the worker.
  Worker(const BenchmarkOptions& options, size_t worker_index, size_t worker_count,
         std::unique_ptr<Backend> backend);

  // Fails if the workload does not fit a volume or would overwrite foreign data. It uses read-only
  // handles, so it fences no writer.
  Status InspectVolumes();
  // Opens the handles, marks the volumes, and prefills or discards the working set.
  Status PrepareVolumes();
  // Fails if the workload needs larger regions or more readers than were prepared.
  Status CheckWorkloadFits() const;
  const Measurement& RunLoad(TimePoint start);
  // Verifies the whole working set, unless a request has failed.
  const Measurement& ReadBackVolumes();

 private:
  Status InspectVolume(TestedVolume& volume);
  // For a volume without the marker.
  Result<bool> HasForeignData(TestedVolume& volume, Backend::Handle handle);
  Status CheckVolumeIsUnused(TestedVolume& volume, Backend::Handle handle);
  Status OpenVolume(TestedVolume& volume);
  // Reads or writes kMarkerRange. No other request may be outstanding.
  Status TransferMarker(Backend::Handle handle, Operation operation, std::string& data);
  // Covers the working set of every volume, through the writers.
  void TransferWorkingSets(Operation operation);

  const BenchmarkOptions* options_;
  size_t worker_index_;
  std::vector<TestedVolume> volumes_;
  Measurement measurement_;
  std::unique_ptr<Backend> backend_;
  VerifyingQueue queue_;
};

}  // namespace cleat::bench
