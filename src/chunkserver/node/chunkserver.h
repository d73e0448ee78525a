#pragma once

#include <memory>
#include <string>
#include <vector>

#include "chunkserver/shard_control.h"
#include "io/disk.h"
#include "io/runtime.h"
#include "store/store.h"

namespace cleat {

struct ChunkserverOptions {
  std::string name;
  std::string rack;
  // HOST:PORT at which clients and peers reach this process. If it differs from the previous
  // process's, registration waits for that process's leases to expire.
  std::string advertised_address;
  std::vector<std::string> controller_addresses;
  StoreOptions store;  // `shard_index` is ignored.
  ShardOptions shard;  // `shard_count` and `boot_count` are ignored.
};

// One event loop, and its handle on the data directory, which all threads share.
struct ChunkserverThread {
  Runtime* runtime = nullptr;
  Disk* disk = nullptr;
};

// Each runs at most once, on the control thread, and must not destroy the chunkserver inline.
// Either may be empty.
struct ChunkserverEvents {
  // The chunkserver has registered, and its shards have their first assignment.
  Callback<> on_ready;
  // It cannot run: the directory belongs to another cluster or node, has another shard count or
  // format version, is a copy of a running one, has lost a file, and so on. The process should stop
  // and exit non-zero. A disk that fails later is not fatal: the process stays to report it.
  Callback<void(const Status&)> on_fatal_error;
};

// A snapshot of one chunkserver.
struct ChunkserverMetrics {
  std::vector<ShardMetrics> shards;
  DiskSpace space;
  bool has_assignment = false;
  bool has_failed_disk = false;
};

// A chunkserver's control thread and its shards. Create, call and destroy it on the control thread.
//
// The caller must hold an exclusive lock on the data directory, because a new process releases the
// leases of the one before. A file named "lock" in the directory is ignored.
class Chunkserver {
 public:
  // Fails with kInvalidArgument if an option is invalid. Start-up continues in the background: it
  // formats an empty directory, opens the stores and registers with the controller. `shards[i]` is
  // the thread with index GetShardThreadIndex(i). Runtimes and disks must outlive the chunkserver.
  static Result<std::unique_ptr<Chunkserver>> Create(ChunkserverThread control,
                                                     const std::vector<ChunkserverThread>& shards,
                                                     ChunkserverOptions options,
                                                     ChunkserverEvents events);

  // Unless Stop has completed, this destroys the shards inline, like a crash. That is allowed, at
  // any step, only if all runtimes share one operating-system thread, as in the simulator.
  virtual ~Chunkserver() = default;

  // Hands this process's primaries over to other members, for at most `handover_timeout`, and then
  // destroys each shard on its own thread. Call once. The Task must not outlive the chunkserver.
  virtual Task<> Stop(Duration handover_timeout) = 0;
  // Waits for every shard's thread. Not after Stop has been called, and the Task must not outlive
  // the chunkserver.
  virtual Task<ChunkserverMetrics> CollectMetrics() = 0;
};

}  // namespace cleat
