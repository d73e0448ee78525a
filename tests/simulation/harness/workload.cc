#include "simulation/harness/workload.h"

#include <ranges>

#include "base/task_group.h"

namespace cleat {
namespace {

constexpr size_t kRecentWriteCount = 16;
constexpr size_t kMaxReadsInProgress = 16;

}  // namespace

// The application in one client process.
class Workload::Driver {
 public:
  Driver(Workload& workload, SimulatedProcess& process, RecordedClient& client, AccessMode mode)
      : workload_(workload),
        options_(workload.options_),
        random_(workload.random_),
        clock_(process.GetRuntime().clock),
        client_(client),
        is_writer_(mode == AccessMode::kWriter) {
    tasks_.Add(IssueRequests());
  }

  RecordedClient& GetClient() { return client_; }
  bool HasOpened() const { return is_open_; }
  bool CanWrite() const { return is_writer_ && IsOpen(); }

  void StartBurst() {
    const size_t max_size = is_writer_ ? options_.max_burst_size : kMaxReadsInProgress / 2;
    tasks_.Add(IssueBurst(random_.DrawInteger(1, max_size)));
  }

 private:
  bool IsOpen() const { return is_open_ && !client_.IsFenced(); }

  Task<> IssueRequests() {
    while (!(co_await client_.Open(5s)).ok()) {
      if (client_.IsFenced() || (is_writer_ && workload_.is_stopped_)) co_return;
    }
    is_open_ = true;
    const Duration mean = is_writer_ ? options_.mean_write_interval : options_.mean_read_interval;
    while (IsOpen() && !workload_.is_stopped_) {
      IssueRequest();
      co_await Sleep(clock_, random_.DrawDuration({0ms, 2 * mean}));
    }
  }

  Task<> IssueBurst(size_t request_count) {
    const Duration max_gap = random_.DrawLogUniformDuration({1us, 1ms});
    for (; request_count > 0 && IsOpen() && !workload_.is_stopped_; --request_count) {
      co_await Sleep(clock_, random_.DrawDuration({0us, max_gap}));
      IssueRequest();
    }
  }

  void IssueRequest() {
    if (!IsOpen() || workload_.is_stopped_) return;
    if (!is_writer_ || random_.DrawBool(0.1)) {
      if (read_count_ < kMaxReadsInProgress) tasks_.Add(IssueRead());
    } else if (write_count_ < options_.max_unresolved_writes) {
      tasks_.Add(IssueWrite());
    }
  }

  Task<> IssueRead() {
    ++read_count_;
    std::ignore = co_await client_.Read(workload_.DrawSpan(), DrawTimeout());
    --read_count_;
  }

  Task<> IssueWrite() {
    CellSpan span = workload_.DrawSpan();
    if (workload_.written_bytes_ > options_.write_budget_bytes) span.end = span.begin + 1;
    std::vector<CellSpan>& recent = workload_.recent_writes_;
    if (recent.size() == kRecentWriteCount) recent.erase(recent.begin());
    recent.push_back(span);
    const bool is_discard = random_.DrawBool(options_.discard_probability);
    if (!is_discard) workload_.written_bytes_ += workload_.volume_.layout.GetRange(span).length;

    ++write_count_;
    const RequestId id = client_.GetNextRequestId();
    Status status = co_await (is_discard ? client_.Discard(span, DrawTimeout())
                                         : client_.Write(span, DrawTimeout()));
    while (status.code() == StatusCode::kTimeout && random_.DrawBool(options_.retry_probability)) {
      status = co_await client_.Retry(id, DrawTimeout());
    }
    // Repeating a request that has succeeded must change nothing.
    if (status.ok() && random_.DrawBool(0.02)) std::ignore = co_await client_.Retry(id);
    --write_count_;
  }

  Duration DrawTimeout() {
    return random_.DrawBool(options_.short_timeout_probability)
               ? random_.DrawLogUniformDuration({50us, 1s})
               : kDefaultRequestTimeout;
  }

  Workload& workload_;
  const WorkloadOptions& options_;
  Random& random_;
  Clock& clock_;
  RecordedClient& client_;
  bool is_writer_;
  bool is_open_ = false;
  size_t read_count_ = 0;
  size_t write_count_ = 0;
  TaskGroup tasks_;
};

Workload::Workload(Cluster& cluster, CheckedVolume& volume, WorkloadOptions options)
    : cluster_(cluster),
      volume_(volume),
      options_(options),
      random_(cluster.GetSimulation().GetRandom()) {
  StartWriter();
  for (size_t index = 0; index < options_.reader_count; ++index) {
    StartDriver(*reader_nodes_.emplace_back(&cluster_.AddClientNode()), AccessMode::kReader);
  }
}

void Workload::StartWriter() {
  writer_node_ = &cluster_.AddClientNode();
  StartDriver(*writer_node_, AccessMode::kWriter);
}

void Workload::StartBurst() {
  for (const auto& [process, driver, mode] : drivers_) {
    if (process->IsRunning()) driver->StartBurst();
  }
}

RecordedClient* Workload::FindWriter() {
  for (const auto& [process, driver, mode] : std::views::reverse(drivers_)) {
    if (process->IsRunning() && driver->CanWrite()) return &driver->GetClient();
  }
  return nullptr;
}

bool Workload::HasLostLastWriter() const {
  for (const auto& [process, driver, mode] : std::views::reverse(drivers_)) {
    if (mode != AccessMode::kWriter) continue;
    if (!process->IsRunning()) return true;
    if (driver->HasOpened()) return false;
  }
  return false;
}

void Workload::StartDriver(Node& node, AccessMode mode) {
  RecordedClient& client = RecordedClient::Start(cluster_, node, volume_, mode);
  SimulatedProcess& process = *node.process;
  drivers_.push_back({&process, &process.Emplace<Driver>(*this, process, client, mode), mode});
}

CellSpan Workload::DrawSpan() {
  const std::vector<CellSpan>& regions = volume_.layout.GetRegions();
  const bool overlaps = !recent_writes_.empty() && random_.DrawBool(options_.overlap_probability);
  const CellSpan anchor =
      overlaps ? random_.DrawElement(recent_writes_) : random_.DrawElement(regions);
  const size_t cell = random_.DrawInteger(anchor.begin, anchor.end - 1);
  const CellSpan region = *std::ranges::upper_bound(regions, cell, {}, &CellSpan::end);
  const size_t cell_count = random_.DrawBool(options_.bulk_probability)
                                ? random_.DrawInteger(1, region.end - region.begin)
                                : random_.DrawLogUniform(1, options_.max_span_cells);
  const size_t begin = cell - std::min(cell - region.begin, random_.DrawIndex(cell_count));
  return {begin, std::min(begin + cell_count, region.end)};
}

}  // namespace cleat
