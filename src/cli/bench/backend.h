#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/byte_range.h"
#include "cli/bench/workload.h"

namespace cleat::bench {

// Readings of this clock are comparable between the processes of one machine.
using BenchClock = std::chrono::steady_clock;
using TimePoint = BenchClock::time_point;

// The storage under test. Not thread-safe, except that Submit may run concurrently with Submit and
// Poll.
class Backend {
 public:
  using Handle = size_t;
  struct OpenedVolume {
    Handle handle = 0;
    uint64_t size_bytes = 0;
  };
  struct Completion {
    void* user_data = nullptr;
    Status status;
  };

  virtual ~Backend() = default;

  // Handles with the same `client_index` share an I/O thread and connections.
  virtual Result<OpenedVolume> Open(const std::string& name, size_t client_index,
                                    bool is_writer) = 0;
  virtual void Close(Handle handle) = 0;
  // A write's `data` is copied. A read's is filled by the Poll call that returns its completion.
  virtual Status Submit(Handle handle, Operation operation, ByteRange range, char* data,
                        void* user_data) = 0;
  // Waits up to `timeout` for a completion, and appends some of the available ones.
  virtual void Poll(Duration timeout, std::vector<Completion>& completions) = 0;
};

// Called once in each worker process.
using BackendFactory = std::function<Result<std::unique_ptr<Backend>>()>;

// Uses only the public C API. `timeout` applies to each request.
Result<std::unique_ptr<Backend>> CreateCleatBackend(const std::filesystem::path& config_path,
                                                    Duration timeout);

}  // namespace cleat::bench
