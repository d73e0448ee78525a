#include "cli/bench/load_generator.h"

#include <algorithm>

namespace cleat::bench {
namespace {

// Submissions between two polls. A larger value would delay the timestamps of completions.
constexpr int kMaxSubmissionsPerPoll = 8;
constexpr Duration kMaxPollTimeout = 100ms;

}  // namespace

LoadGenerator::LoadGenerator(const Workload& workload, const GeneratorOptions& options,
                             std::span<TestedVolume> volumes, VerifyingQueue& queue,
                             Measurement& measurement)
    : workload_(&workload), options_(options), queue_(&queue), measurement_(&measurement) {
  Random seeds(options.seed);
  const auto add_generator = [&]() -> Random& { return generators_.emplace_back(seeds()); };
  const std::vector<double> weights =
      ComputeZipfWeights(options.volume_count, workload.volume_skew);
  for (TestedVolume& volume : volumes) {
    ByteRange& last_log_write = last_log_writes_.emplace_back();
    for (size_t index = 0; index < workload.streams.size(); ++index) {
      const Stream& stream = workload.streams[index];
      sources_.push_back(
          {&volume, &stream, index,
           RangeSampler(workload, stream, volume.layout, last_log_write, add_generator())});
      if (stream.arrival == Arrival::kClosedLoop) continue;
      sources_.back().arrivals.emplace(stream, workload.rate * stream.share * weights[volume.index],
                                       add_generator());
    }
  }
}

void LoadGenerator::Run(TimePoint start) {
  start_ = start;
  measured_from_ = start + workload_->warmup;
  end_ = measured_from_ + workload_->duration;
  for (size_t index = 0; index < sources_.size(); ++index) {
    DrawNextRequest(sources_[index]);
    ScheduleSource(index, start);
  }
  bool is_submitting = true;
  while (queue_->outstanding_count() > 0 || (is_submitting && !schedule_.empty())) {
    if (is_submitting) SubmitDueRequests();
    const bool was_full = queue_->IsFull();
    const std::span<const Request> completed = queue_->Poll(is_submitting ? GetPollTimeout() : 1s);
    for (const Request& request : completed) HandleCompletion(request);
    const TimePoint now = BenchClock::now();
    if (completed.empty() && !schedule_.empty() && schedule_.top().first > now) {
      std::this_thread::yield();  // A kernel worker may be waiting for this CPU.
    }
    if (was_full) queue_available_since_ = now;
    is_submitting = measurement_->error_count == 0 && now < end_ + options_.backlog_timeout;
  }
  if (measurement_->error_count == 0) RecordUnsubmittedRequests();
}

// A backlog needs no queue: a blocked source draws its due times later, and they lie in the past.
void LoadGenerator::DrawNextRequest(Source& source) {
  if (source.arrivals) source.next_due_at = start_ + source.arrivals->DrawDueTime();
  source.next_length = source.sampler.DrawLength();
}

void LoadGenerator::ScheduleSource(size_t source_index, TimePoint now) {
  Source& source = sources_[source_index];
  if (!source.arrivals) source.next_due_at = now;
  // Sources that are due take turns, so a commit does not wait in the generator behind a burst.
  if (source.next_due_at < end_) schedule_.emplace(std::max(source.next_due_at, now), source_index);
}

void LoadGenerator::SubmitDueRequests() {
  for (int count = 0; count < kMaxSubmissionsPerPoll; ++count) {
    const TimePoint now = BenchClock::now();
    if (schedule_.empty() || schedule_.top().first > now || queue_->IsFull()) return;
    const size_t source_index = schedule_.top().second;
    schedule_.pop();
    SubmitRequest(source_index, now);
  }
}

void LoadGenerator::SubmitRequest(size_t source_index, TimePoint now) {
  Source& source = sources_[source_index];
  const Stream& stream = *source.stream;
  const TimePoint due_at = source.next_due_at;
  uint64_t length = source.next_length;
  DrawNextRequest(source);
  while (length + source.next_length <= stream.group_commit_bytes &&
         source.next_due_at < std::min(now, end_)) {
    source.grouped_due_times_and_lengths.emplace_back(source.next_due_at, source.next_length);
    length += source.next_length;
    DrawNextRequest(source);
  }

  TestedVolume& volume = *source.volume;
  const Backend::Handle handle =
      stream.read_only_handles ? volume.readers[source.next_reader_index++ % volume.readers.size()]
                               : volume.writer;
  queue_->Submit(
      {.volume = &volume,
       .handle = handle,
       .operation = stream.operation,
       .range = source.sampler.DrawRange(length),
       .source_index = source_index,
       .due_at = due_at,
       .allowed_at = std::max({due_at, source.below_depth_since, queue_available_since_})});
  if (++source.outstanding_count < stream.depth) ScheduleSource(source_index, now);
}

Duration LoadGenerator::GetPollTimeout() const {
  if (schedule_.empty() || queue_->IsFull()) return kMaxPollTimeout;
  return std::clamp<Duration>(schedule_.top().first - BenchClock::now() - options_.spin_time, 0ns,
                              kMaxPollTimeout);
}

RequestStatistics& LoadGenerator::GetStatistics(const Source& source, uint64_t length) {
  return measurement_
      ->requests[{source.volume->index, source.stream_index, length <= kMaxSmallRequestBytes}];
}

void LoadGenerator::RecordLatency(const Source& source, uint64_t length, TimePoint due_at,
                                  TimePoint ended_at) {
  GetStatistics(source, length).latency.Record(ended_at - due_at);
  if (options_.timeline_interval > 0ns && source.stream->operation == Operation::kWrite &&
      length <= kMaxSmallRequestBytes) {
    const int64_t index = (due_at - measured_from_) / options_.timeline_interval;
    measurement_->small_write_timeline[index].Record(ended_at - due_at);
  }
}

void LoadGenerator::HandleCompletion(const Request& request) {
  Source& source = sources_[request.source_index];
  const auto record = [&](TimePoint due_at, uint64_t length) {
    RequestStatistics& statistics = GetStatistics(source, length);
    if (IsMeasured(due_at)) RecordLatency(source, length, due_at, request.completed_at);
    // A request of the warm-up counts too if it stalled into the measured interval.
    if (request.completed_at >= measured_from_) {
      statistics.service_time.Record(request.completed_at - request.submitted_at);
    }
    if (IsMeasured(request.completed_at)) {
      ++statistics.completed_count;
      statistics.completed_bytes += length;
    }
  };
  uint64_t first_length = request.range.length;
  for (const auto& [due_at, length] : source.grouped_due_times_and_lengths) {
    record(due_at, length);
    first_length -= length;
  }
  source.grouped_due_times_and_lengths.clear();
  record(source.arrivals ? request.due_at : request.submitted_at, first_length);
  if (source.arrivals && IsMeasured(request.due_at)) {
    measurement_->generator_lateness.Record(request.submitted_at - request.allowed_at);
  }

  if (source.outstanding_count-- == source.stream->depth) {
    source.below_depth_since = request.completed_at;
    ScheduleSource(request.source_index, request.completed_at);
  }
}

void LoadGenerator::RecordUnsubmittedRequests() {
  const TimePoint now = BenchClock::now();
  for (Source& source : sources_) {
    for (; source.arrivals && source.next_due_at < end_; DrawNextRequest(source)) {
      if (!IsMeasured(source.next_due_at)) continue;
      RecordLatency(source, source.next_length, source.next_due_at, now);
      ++measurement_->unsubmitted_count;
    }
  }
}

}  // namespace cleat::bench
