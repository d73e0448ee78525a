#include "fault/workload/workload.h"

#include <cleat/cleat_cpp.h>

#include <array>
#include <list>
#include <optional>

#include "base/units.h"
#include "fault/history/history_writer.h"
#include "fault/workload/range_picker.h"

namespace cleat::fault {
namespace {

constexpr Time kOpenTimeoutUs = 300'000'000;
constexpr Time kProgressIntervalUs = 50'000;
constexpr Time kRunTimeAfterFenceUs = 1'000'000;
constexpr size_t kBurstLength = 60;
constexpr size_t kRememberedWriteCount = 4096;

// A volume handle and its history.
struct Session {
  explicit Session(const WorkloadOptions& options)
      : history(options.history, options.client_id, options.is_writer ? "writer" : "reader",
                options.site, GetTime()),
        client(options.config.c_str()) {
    cleat_set_spin_limit(0);  // Many clients share a few cores.
    try {
      volume.emplace(client, options.volume,
                     options.is_writer ? CLEAT_OPEN_WRITER : CLEAT_OPEN_READER, kOpenTimeoutUs);
    } catch (const api::Error& error) {
      history.RecordOpenResult(error.GetStatus());
      throw;
    }
    history.RecordOpenResult(CLEAT_OK);
  }

  HistoryWriter history;
  api::Client client;
  std::optional<api::Volume> volume;
};

class Workload {
 public:
  explicit Workload(const WorkloadOptions& options)
      : options_(options),
        session_(options),
        queue_(options.depth),
        random_(options.seed),
        picker_(options.volume_bytes, options.region_bytes, random_) {}

  void Run(const std::atomic<bool>& is_stopping) {
    auto due_time = static_cast<double>(GetTime());
    Time progress_time = 0;
    for (;;) {
      const Time now = GetTime();
      const bool is_issuing = !is_stopping && now < stop_time_;
      if (!is_issuing && requests_.empty()) return;
      if (now >= progress_time) {
        session_.history.RecordProgress(requests_.empty() ? now : requests_.front().issue_time);
        progress_time = now + kProgressIntervalUs;
      }
      // A backlog is limited, so that a stall ends in a short burst only.
      due_time = std::max(due_time, static_cast<double>(now - kProgressIntervalUs));
      while (is_issuing && HasCapacity() && due_time <= static_cast<double>(now)) {
        due_time += IssueRequests();
      }
      const Time wake_time =
          is_issuing && HasCapacity() ? static_cast<Time>(due_time) + 1 : progress_time;
      HandleCompletions(std::max<Time>(std::min(wake_time, progress_time) - GetTime(), 0));
    }
  }

 private:
  struct Request {
    Time issue_time = 0;
    Time call_time = 0;  // The start of the latest retry.
    ByteRange range;
    std::optional<uint64_t> write_index;  // Absent for a read.
    std::vector<char> read_data;
    std::list<Request>::iterator position;
  };

  struct CompletedWrite {
    uint64_t write_index = 0;
    uint64_t request_id = 0;
    ByteRange range;
  };

  bool HasCapacity() const { return requests_.size() < options_.depth; }
  bool DrawEvent(double probability) {
    return !options_.uses_only_pages && std::bernoulli_distribution(probability)(random_);
  }
  ByteRange PickRange() {
    return options_.uses_only_pages ? picker_.PickPage() : picker_.PickMixedRange();
  }
  const CompletedWrite& PickCompletedWrite() {
    return completed_writes_[random_() % completed_writes_.size()];
  }

  // Returns the microseconds until the next requests are due.
  double IssueRequests() {
    const size_t count = options_.is_writer && DrawEvent(0.01) ? kBurstLength : 1;
    for (size_t index = 0; index < count && HasCapacity(); ++index) IssueRequest();
    return std::exponential_distribution(options_.requests_per_second)(random_) * 1e6 *
           static_cast<double>(count);
  }

  void IssueRequest() {
    if (!options_.is_writer) return IssueRead(PickRange());
    if (!completed_writes_.empty() && DrawEvent(0.1)) {
      const CompletedWrite& write = PickCompletedWrite();
      if (DrawEvent(0.9) && write.range.length <= kMiB) return IssueRead(write.range);
      return Retry(AddRequest(write.range, write.write_index), write.request_id);
    }
    if (DrawEvent(0.000005)) return IssueWrite(picker_.PickLargeDiscard(), true);
    IssueWrite(PickRange(), DrawEvent(0.02));
  }

  Request& AddRequest(ByteRange range, std::optional<uint64_t> write_index) {
    const Time now = GetTime();
    Request& request = requests_.emplace_back(Request{now, now, range, write_index});
    request.position = std::prev(requests_.end());
    return request;
  }

  // Some timeouts expire in normal operation, and some only during a failover.
  const api::Volume& SetRandomTimeout() {
    Time timeout_us = CLEAT_DEFAULT_TIMEOUT_US;
    if (DrawEvent(0.1)) timeout_us = DrawEvent(0.2) ? 100 : 200'000;
    session_.volume->SetTimeout(timeout_us);
    return *session_.volume;
  }

  void IssueRead(ByteRange range) {
    Request& request = AddRequest(range, std::nullopt);
    request.read_data.resize(range.length);
    HandleSubmission(
        request, SetRandomTimeout().SubmitRead(queue_, range.offset, request.read_data, &request));
  }

  void IssueWrite(ByteRange range, bool is_discard) {
    const uint64_t write_index = write_count_++;
    if (!is_discard && write_data_.size() < range.length) write_data_.resize(range.length);
    const std::span<char> data = std::span(write_data_).first(is_discard ? 0 : range.length);
    EncodePayload(MakeTag(options_.client_id, write_index), range.offset, data);
    Request& request = AddRequest(range, write_index);
    session_.history.RecordWrite(write_index, {range, is_discard, request.call_time});
    const api::Volume& volume = SetRandomTimeout();
    HandleSubmission(request,
                     is_discard ? volume.SubmitDiscard(queue_, range.offset, range.length, &request)
                                : volume.SubmitWrite(queue_, range.offset, data, &request));
  }

  // A retry that cannot be submitted says nothing about the write, so it has no result.
  void Retry(Request& request, uint64_t request_id) {
    request.call_time = GetTime();
    if (SetRandomTimeout().SubmitRetry(queue_, request_id, &request) == CLEAT_OK) {
      session_.history.RecordRetry(*request.write_index, request.call_time);
    } else {
      requests_.erase(request.position);
    }
  }

  void HandleSubmission(Request& request, cleat_status status) {
    if (status != CLEAT_OK) HandleCompletion({&request, 0, status}, GetTime());
  }

  void HandleCompletions(Time timeout_us) {
    std::array<cleat_completion, 64> buffer;
    const std::span<cleat_completion> completions = queue_.Poll(buffer, timeout_us);
    const Time now = GetTime();
    for (const cleat_completion& completion : completions) HandleCompletion(completion, now);
  }

  void HandleCompletion(const cleat_completion& completion, Time now) {
    Request& request = *static_cast<Request*>(completion.user_data);
    const Interval interval{request.call_time, now};
    if (completion.status == CLEAT_FENCED) {
      stop_time_ = std::min(stop_time_, now + kRunTimeAfterFenceUs);
    }
    if (request.write_index) {
      session_.history.RecordResult(
          {*request.write_index, interval, completion.request_id, completion.status});
      // The caller gives up on some writes, and goes on to overwrite their ranges.
      if ((completion.status == CLEAT_TIMEOUT && !DrawEvent(0.2)) ||
          (completion.status == CLEAT_NO_SPACE && DrawEvent(0.5))) {
        return Retry(request, completion.request_id);
      }
      if (completion.status == CLEAT_OK) {
        RememberWrite({*request.write_index, completion.request_id, request.range});
      }
    } else {
      ReadRequest read{request.range, interval, completion.status};
      if (read.status == CLEAT_OK) read.runs = DecodePayload(read.range.offset, request.read_data);
      session_.history.RecordRead(read);
    }
    requests_.erase(request.position);
  }

  void RememberWrite(const CompletedWrite& write) {
    if (completed_writes_.size() < kRememberedWriteCount) return completed_writes_.push_back(write);
    completed_writes_[write.write_index % kRememberedWriteCount] = write;
  }

  const WorkloadOptions& options_;
  Session session_;
  api::Queue queue_;
  std::mt19937_64 random_;
  RangePicker picker_;
  std::list<Request> requests_;  // The outstanding ones, oldest first.
  std::vector<CompletedWrite> completed_writes_;
  std::vector<char> write_data_;
  uint64_t write_count_ = 0;
  Time stop_time_ = kNever;
};

// Records the part of each region that is in `area`. `read_data` returns when it read them.
template <typename Reader>
void RecordRegions(const WorkloadOptions& options, ByteRange area, HistoryWriter& history,
                   Reader read_data) {
  std::vector<char> data(kMiB);
  for (const ByteRange region : ListRegions(options.volume_bytes, options.region_bytes)) {
    for (uint64_t offset = region.offset; offset < region.end(); offset += data.size()) {
      const ByteRange range{offset, data.size()};
      if (!area.Overlaps(range)) continue;
      const Interval interval = read_data(offset, std::span(data));
      history.RecordRead({range, interval, CLEAT_OK, DecodePayload(offset, data)});
    }
  }
}

}  // namespace

void RunWorkload(const WorkloadOptions& options, const std::atomic<bool>& is_stopping) {
  Workload(options).Run(is_stopping);
}

void ReadAllRegions(const WorkloadOptions& options) {
  Session session(options);
  RecordRegions(options, {0, options.volume_bytes}, session.history,
                [&](uint64_t offset, std::span<char> data) {
                  const Time call_time = GetTime();
                  api::ThrowIfError(session.volume->Read(offset, data));
                  return Interval{call_time, GetTime()};
                });
}

void RecordCopy(const WorkloadOptions& options, const std::filesystem::path& chunk_file,
                uint64_t chunk_index, Time snapshot_time) {
  std::ifstream file(chunk_file, std::ios::binary);
  HistoryWriter history(options.history, 0, "copy", options.site, snapshot_time);
  const ByteRange chunk_range{chunk_index * CLEAT_CHUNK_BYTES, CLEAT_CHUNK_BYTES};
  RecordRegions(options, chunk_range, history, [&](uint64_t offset, std::span<char> data) {
    file.seekg(static_cast<std::streamoff>(offset - chunk_range.offset));
    if (!file.read(data.data(), static_cast<std::streamsize>(data.size()))) {
      throw std::runtime_error(fmt::format("cannot read {} at offset {}", chunk_file.string(),
                                           offset - chunk_range.offset));
    }
    return Interval{snapshot_time, snapshot_time};
  });
}

}  // namespace cleat::fault
