#pragma once

#include <deque>
#include <optional>
#include <queue>
#include <span>
#include <thread>
#include <vector>

#include "cli/bench/sampling.h"
#include "cli/bench/verifying_queue.h"

namespace cleat::bench {

struct GeneratorOptions {
  size_t volume_count = 1;  // The total for all workers.
  uint64_t seed = 0;
  // Polls without sleeping for this long before a due time, because an idle virtual CPU can take
  // milliseconds to wake. With few cores, that much polling would delay the servers instead.
  Duration spin_time = std::thread::hardware_concurrency() >= 8 ? Duration(100ms) : 200us;
  // How long after the end an overloaded run continues to submit requests that were due.
  Duration backlog_timeout = 5s;
  // The length of the intervals of Measurement::small_write_timeline. Zero records none.
  Duration timeline_interval{};
};

// Runs a workload on one worker's volumes, on the calling thread.
class LoadGenerator {
 public:
  // All references must outlive this object. `queue` must report to `measurement`.
  LoadGenerator(const Workload& workload, const GeneratorOptions& options,
                std::span<TestedVolume> volumes, VerifyingQueue& queue, Measurement& measurement);

  // Runs the warm-up from `start` and then the measured interval, or until a request fails.
  // No request is outstanding on return. Call it once.
  void Run(TimePoint start);

 private:
  // One stream on one volume.
  struct Source {
    TestedVolume* volume;
    const Stream* stream;
    size_t stream_index;
    RangeSampler sampler;
    std::optional<ArrivalProcess> arrivals;  // Absent if closed-loop.
    TimePoint next_due_at;
    uint64_t next_length = 0;
    uint32_t outstanding_count = 0;
    TimePoint below_depth_since;
    size_t next_reader_index = 0;
    // The further requests that group commit combined with the outstanding one.
    std::vector<std::pair<TimePoint, uint64_t>> grouped_due_times_and_lengths;
  };
  using ScheduleEntry = std::pair<TimePoint, size_t>;  // Due time and source index.

  void DrawNextRequest(Source& source);
  void ScheduleSource(size_t source_index, TimePoint now);
  void SubmitDueRequests();
  void SubmitRequest(size_t source_index, TimePoint now);
  Duration GetPollTimeout() const;
  void HandleCompletion(const Request& request);
  void RecordUnsubmittedRequests();
  void RecordLatency(const Source& source, uint64_t length, TimePoint due_at, TimePoint ended_at);
  RequestStatistics& GetStatistics(const Source& source, uint64_t length);
  bool IsMeasured(TimePoint time) const { return time >= measured_from_ && time < end_; }

  const Workload* workload_;
  GeneratorOptions options_;
  VerifyingQueue* queue_;
  Measurement* measurement_;
  // One for each sampler and arrival process, because the order of their draws depends on timing.
  std::deque<Random> generators_;
  std::deque<ByteRange> last_log_writes_;
  std::vector<Source> sources_;
  // The sources that are below their depth and have a request due before the end.
  std::priority_queue<ScheduleEntry, std::vector<ScheduleEntry>, std::greater<>> schedule_;
  TimePoint start_;
  TimePoint measured_from_;
  TimePoint end_;
  TimePoint queue_available_since_;
};

}  // namespace cleat::bench
