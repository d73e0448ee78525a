#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "chunkserver/shard_control.h"
#include "io/disk.h"
#include "io/runtime.h"
#include "store/store.h"

namespace cleat {

// What a disk reports about the other disks of its process.
struct OtherDisks {
  uint32_t same_file_system_count = 0;
  std::vector<std::pair<std::string, std::string>> faults;  // Node name, and why it does not run.
};

struct ChunkserverOptions {
  std::string name;  // Of the node: see GetNodeName.
  std::string rack;
  // HOST:PORT at which clients and peers reach this process. If it differs from the previous
  // process's, registration waits for that process's leases to expire.
  std::string advertised_address;
  std::vector<std::string> controller_addresses;
  // Identifies the OS process in ReportExit, across restarts of its nodes. Zero without a watcher.
  uint64_t exit_token = 0;
  std::string new_relay_key;  // For a directory that has no DiskIdentity::relay_key. May be empty.
  StoreOptions store;         // `shard_index` is ignored.
  ShardOptions shard;         // `boot_count` is ignored.
  std::function<OtherDisks()> describe_other_disks;  // Runs on the control thread. May be empty.
};

// One event loop, and its handle on the data directory, which both threads share.
struct ChunkserverThread {
  Runtime* runtime = nullptr;
  Disk* disk = nullptr;
};

// Each runs on the control thread, must not destroy the chunkserver inline, and may be empty. The
// first two run at most once.
struct ChunkserverEvents {
  // The chunkserver has registered, and its shard has its first assignment.
  Callback<> on_ready;
  // It cannot run: the directory belongs to another cluster or node, has another format version, is
  // a copy of a running one, has lost a file, and so on. The caller should stop it. A disk that
  // fails later is not fatal: the node stays to report it.
  Callback<void(const Status&)> on_fatal_error;
  // The controller has refused an attempt to register, as the directory is not the node's disk. The
  // attempts continue until `cleat node replace-disk` admits it.
  Callback<void(const Status&)> on_directory_refused;
};

// A snapshot of one chunkserver.
struct ChunkserverMetrics {
  ShardMetrics shard;
  DiskSpace space;
  bool has_assignment = false;
  bool has_failed_disk = false;
};

// One disk of a chunkserver, which is a node of its own to the controller: a control thread and a
// shard. Create, call and destroy it on the control thread.
//
// The caller must hold an exclusive lock on the data directory, because a new process releases the
// leases of the one before. A file named "lock" in the directory is ignored.
class Chunkserver {
 public:
  // Fails with kInvalidArgument if an option is invalid. Start-up continues in the background: it
  // formats an empty directory, opens the store and registers with the controller. The thread of
  // `shard` must receive the connections for every shard index. Runtimes and disks must outlive the
  // chunkserver.
  static Result<std::unique_ptr<Chunkserver>> Create(ChunkserverThread control,
                                                     ChunkserverThread shard,
                                                     ChunkserverOptions options,
                                                     ChunkserverEvents events);

  // Unless Stop has completed, this destroys the shard inline, like a crash. That is allowed, at
  // any step, only if all runtimes share one operating-system thread, as in the simulator.
  virtual ~Chunkserver() = default;

  // Precedes Stop in a planned shutdown. Hands over the primaries, and continues as a backup while
  // another member of a chunk is catching up, for at most `timeout`. Calls `on_delay` meanwhile.
  virtual Task<> PrepareStop(Duration timeout, Callback<> on_delay) = 0;
  // Hands this process's primaries over to other members, for at most `handover_timeout`, and then
  // destroys the shard on its own thread. Call once. The Task must not outlive the chunkserver.
  virtual Task<> Stop(Duration handover_timeout) = 0;
  // Waits for the shard's thread. Not after Stop has been called, and the Task must not outlive
  // the chunkserver.
  virtual Task<ChunkserverMetrics> CollectMetrics() = 0;
};

}  // namespace cleat
