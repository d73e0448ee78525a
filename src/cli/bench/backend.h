#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/byte_range.h"
#include "cli/bench/workload.h"
#include "client/client.h"

struct cleat_client;
struct cleat_volume;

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
    OpenCondition next_condition;  // From OpenWriter: holds until another writer opens the volume.
  };
  struct Completion {
    void* user_data = nullptr;
    Status status;
  };

  virtual ~Backend() = default;

  // Handles with the same `client_index` share an I/O thread and connections.
  virtual Result<OpenedVolume> Open(const std::string& name, size_t client_index,
                                    bool is_writer) = 0;
  // As Open for client 0. Only a Cleat volume has an ID and a writer epoch to compare.
  virtual Result<OpenedVolume> OpenWriter(const std::string& name, OpenCondition /*condition*/) {
    return Open(name, 0, /*is_writer=*/true);
  }
  // Returns false if the storage cannot tell.
  virtual Result<bool> HasAllocatedBlocks(const std::string& /*name*/) { return false; }
  virtual void Close(Handle handle) = 0;
  // A write's `data` is copied. A read's is filled by the Poll call that returns its completion.
  virtual Status Submit(Handle handle, Operation operation, ByteRange range, char* data,
                        void* user_data) = 0;
  // Waits up to `timeout` for a completion, and appends some of the available ones.
  virtual void Poll(Duration timeout, std::vector<Completion>& completions) = 0;
};

// Called once in each worker process.
using BackendFactory = std::function<Result<std::unique_ptr<Backend>>()>;

// What the C API does not offer. Null in a program that links to the shared library.
struct InternalCalls {
  // Updates the condition to OpenedVolume::next_condition.
  Result<cleat_volume*> (*open_writer)(cleat_client&, const std::string& name, Duration timeout,
                                       OpenCondition&) = nullptr;
  Result<bool> (*has_allocated_blocks)(cleat_client&, const std::string& name,
                                       Duration timeout) = nullptr;
};

// Uses only the public C API and `calls`. `timeout` applies to each request.
Result<std::unique_ptr<Backend>> CreateCleatBackend(const std::filesystem::path& config_path,
                                                    Duration timeout, InternalCalls calls = {});

}  // namespace cleat::bench
