#pragma once

#include <string>
#include <vector>

#include "base/task_group.h"
#include "client/client.h"
#include "scheduling/cost_model.h"
#include "simulation/harness/cluster.h"

namespace cleat {

struct LoadSpec {
  std::string name;
  std::string volume_name;
  RequestShape request;
  double rate = 0;           // Of an open loop with Poisson arrivals, in requests per second.
  size_t depth = 0;          // Of a closed loop, for each handle.
  size_t handle_count = 1;   // Of readers. Each is in a client of its own.
  uint64_t data_bytes = 0;   // The amount of distinct data that it uses.
  uint64_t base_offset = 0;  // Within each chunk.

  bool IsOpenLoop() const { return depth == 0; }
};

// In the simulation's true time.
struct TimeWindow {
  Duration begin{};
  Duration end{};

  bool Contains(Duration time) const { return begin <= time && time < end; }
};

// Sends the requests of one LoadSpec, and records their times. A failed request is a violation.
class VolumeLoad {
 public:
  // The requests rotate through `handles` and `chunk_indices`.
  VolumeLoad(Cluster& cluster, LoadSpec spec, std::vector<Volume*> handles,
             std::vector<uint64_t> chunk_indices)
      : cluster_(cluster),
        spec_(std::move(spec)),
        handles_(std::move(handles)),
        chunk_indices_(std::move(chunk_indices)) {}

  const LoadSpec& GetSpec() const { return spec_; }
  // Writes every range that the load uses.
  Task<Status> Prefill(Volume& writer);
  void Start();
  void SetRate(double rate) { spec_.rate = rate; }

  size_t GetIncompleteCount() const { return incomplete_count_; }
  // The completions in `window`, per second.
  double GetThroughput(TimeWindow window) const;
  // Of the requests that were due in `window`. An incomplete one counts with its present age.
  Duration GetLatencyPercentile(TimeWindow window, int percentile) const;

 private:
  struct Request {
    Duration due_time{};
    Duration completion_time = Duration::max();
  };

  uint64_t GetOffset(uint64_t request_index) const;
  Task<> RunOpenLoop();
  Task<> RunClosedLoop(Volume& handle);
  Task<> SendRequest(Volume& handle);

  Cluster& cluster_;
  LoadSpec spec_;
  std::vector<Volume*> handles_;
  std::vector<uint64_t> chunk_indices_;
  Buffer payload_ = Buffer::CopyFrom(std::string(spec_.request.payload_bytes, '\0'));
  std::vector<Request> requests_;
  size_t incomplete_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace cleat
