#include "simulation/runner/seed_pool.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <deque>
#include <list>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/test_hooks.h"
#include "io/unique_fd.h"

namespace cleat {
namespace {

constexpr size_t kMaxBatchSize = 64;
constexpr time_t kSeedCpuLimitSeconds = 120;
constexpr size_t kMaxDiagnosticBytes = 2000;
constexpr std::string_view kResultPrefix = "result ";

// A child process. Its standard error carries one line for each seed, and any message of an abort.
struct Worker {
  pid_t pid = 0;
  UniqueFd output;
  std::deque<uint64_t> seeds;  // Without a result yet.
  std::string partial_line;
  std::string diagnostics;
};

std::string RunAndRepeat(uint64_t seed, const PoolOptions& options) {
  const SeedResult result = options.run_seed(seed);
  if (!result.violation.empty() || seed % options.determinism_interval != 0) {
    return result.violation;
  }
  const bool is_deterministic = options.run_seed(seed).trace_hash == result.trace_hash;
  return is_deterministic ? "" : "nondeterminism: two runs have different trace hashes";
}

[[noreturn]] void RunWorker(const std::deque<uint64_t>& seeds, const PoolOptions& options) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_DUMPABLE, 0);
  for (const uint64_t seed : seeds) {
    const itimerval limit = {.it_value = {.tv_sec = kSeedCpuLimitSeconds}};
    setitimer(ITIMER_PROF, &limit, nullptr);
    const std::string violation = RunAndRepeat(seed, options);
    const nlohmann::json result = {{"violation", violation},
                                   {"coverage", GetTestHooks().coverage_counts}};
    fmt::print(stderr, "{}{}\n", kResultPrefix, result.dump());
  }
  _exit(0);
}

class SeedPool {
 public:
  SeedPool(const std::vector<uint64_t>& seeds, const PoolOptions& options)
      : options_(options), waiting_seeds_(seeds.begin(), seeds.end()) {}

  PoolResult Run() {
    while (result_.failures.size() < options_.max_failures) {
      while (workers_.size() < options_.job_count && !waiting_seeds_.empty()) StartWorker();
      if (workers_.empty()) break;
      ReadWorkers();
    }
    for (const Worker& worker : workers_) {
      kill(worker.pid, SIGKILL);
      waitpid(worker.pid, nullptr, 0);
    }
    return std::move(result_);
  }

 private:
  void StartWorker() {
    Worker& worker = workers_.emplace_back();
    const size_t batch_size =
        std::clamp<size_t>(waiting_seeds_.size() / (2 * options_.job_count), 1, kMaxBatchSize);
    for (; worker.seeds.size() < batch_size; waiting_seeds_.pop_front()) {
      worker.seeds.push_back(waiting_seeds_.front());
    }
    std::array<int, 2> descriptors = {};
    CLEAT_CHECK(pipe(descriptors.data()) == 0);
    worker.output = UniqueFd(descriptors[0]);
    const UniqueFd input(descriptors[1]);
    std::fflush(nullptr);
    worker.pid = fork();
    CLEAT_CHECK(worker.pid >= 0);
    if (worker.pid != 0) return;
    CLEAT_CHECK(dup2(input.get(), STDERR_FILENO) >= 0);
    RunWorker(worker.seeds, options_);
  }

  void ReadWorkers() {
    std::vector<pollfd> requests;
    for (const Worker& worker : workers_) requests.push_back({worker.output.get(), POLLIN});
    if (poll(requests.data(), requests.size(), -1) < 0) return;
    auto worker = workers_.begin();
    for (const pollfd& request : requests) {
      const bool has_ended = request.revents != 0 && !ReadOutput(*worker);
      if (has_ended) FinishWorker(*worker);
      worker = has_ended ? workers_.erase(worker) : std::next(worker);
    }
  }

  // Returns false at the end of the output.
  bool ReadOutput(Worker& worker) {
    std::array<char, 16384> bytes;
    const ssize_t size = read(worker.output.get(), bytes.data(), bytes.size());
    if (size <= 0) return false;
    worker.partial_line.append(bytes.data(), size);
    std::vector<std::string> lines = absl::StrSplit(worker.partial_line, '\n');
    worker.partial_line = std::move(lines.back());
    lines.pop_back();
    for (const std::string& line : lines) {
      if (line.starts_with(kResultPrefix)) {
        RecordResult(worker, nlohmann::json::parse(line.substr(kResultPrefix.size())));
      } else if (worker.diagnostics.size() < kMaxDiagnosticBytes) {
        worker.diagnostics += line + " ";
      }
    }
    return true;
  }

  void RecordResult(Worker& worker, const nlohmann::json& result) {
    for (const auto& entry : result["coverage"].items()) {
      result_.coverage_counts[entry.key()] += entry.value().get<uint64_t>();
      ++result_.coverage_seed_counts[entry.key()];
    }
    FinishSeed(worker, result["violation"]);
  }

  void FinishSeed(Worker& worker, const std::string& violation) {
    if (!violation.empty() && (std::regex_search(violation, options_.violation_pattern) ||
                               !std::regex_search(violation, options_.tolerated_pattern))) {
      result_.failures[worker.seeds.front()] = violation;
    }
    ++result_.seed_count;
    worker.seeds.pop_front();
    worker.diagnostics.clear();
  }

  void FinishWorker(Worker& worker) {
    int status = 0;
    waitpid(worker.pid, &status, 0);
    if (worker.seeds.empty()) return;
    const char* cause = WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "Exited";
    FinishSeed(worker, fmt::format("{}: {}", cause, worker.diagnostics));
    waiting_seeds_.insert(waiting_seeds_.begin(), worker.seeds.begin(), worker.seeds.end());
  }

  PoolOptions options_;
  std::deque<uint64_t> waiting_seeds_;
  std::list<Worker> workers_;
  PoolResult result_;
};

}  // namespace

PoolResult RunSeeds(const std::vector<uint64_t>& seeds, const PoolOptions& options) {
  return SeedPool(seeds, options).Run();
}

}  // namespace cleat
