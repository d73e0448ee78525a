#pragma once

#include <set>

#include "base/task_group.h"
#include "client/client.h"

namespace cleat {

// Shared by the volumes of one process.
struct LoadStatistics {
  uint64_t write_count = 0;
  uint64_t read_count = 0;
  uint64_t error_count = 0;  // Failed requests, such as timeouts.
  std::string first_error;
  uint64_t wrong_read_count = 0;
  std::string first_wrong_read;
  Duration longest_latency{};
  // When the last request, and the last write, that took over a second completed.
  Instant last_stall_end;
  Instant last_write_stall_end;
};

// Verified load on one volume, from one writer and any number of readers. It uses the first block
// of each chunk as a register of increasing versions. A read must return an intact version that was
// issued, and none below one that was acknowledged or read before it began. Not thread-safe.
class VolumeLoad {
 public:
  VolumeLoad(Runtime& runtime, LoadStatistics& statistics, std::string name, uint64_t chunk_count,
             double writes_per_second);

  const std::string& GetName() const { return name_; }
  uint64_t GetChunkCount() const { return registers_.size(); }

  // The first client opens the volume as its writer, the others as readers. Each handle then issues
  // one request at a time. The readers together have the writer's rate.
  Task<> Open(std::vector<Client*> clients);
  // Abandons the requests in progress, as a crash does.
  void Close();

  // Waits for the requests that are in progress now.
  Task<> WaitForRequests();

  // These need an open writer.
  Task<> WriteChunk(uint64_t chunk_index);
  Task<> ReadWrittenChunks();

 private:
  struct Register {
    uint64_t issued_version = 0;
    uint64_t min_version = 0;
  };

  Task<> OpenHandle(Client& client, size_t handle_index);
  Task<> IssueRequests(size_t handle_index);
  Task<> ReadChunk(Volume& volume, uint64_t chunk_index);
  uint64_t GetPatternKey(uint64_t chunk_index, uint64_t version) const;
  void RecordCompletion(Instant start_time, const Status& status);

  Runtime& runtime_;
  LoadStatistics& statistics_;
  const std::string name_;
  const double writes_per_second_;
  std::vector<Register> registers_;
  std::vector<std::unique_ptr<Volume>> handles_;
  std::set<uint64_t> pending_requests_;
  uint64_t next_request_index_ = 0;
  TaskGroup request_loops_;
};

}  // namespace cleat
