#pragma once

// A prototype: the shards of a disk share one log writer (journal/log-writer.md). It has no
// recovery, so a restart loses the log. It does not reclaim space either: the ring overwrites its
// oldest blocks, and a later read of them fails the log's position check.

#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/task_group.h"
#include "io/disk.h"
#include "io/event_loop.h"

namespace cleat {

// Appends the batches of several threads to one ring file, in shared durable writes. Thread-safe.
class SharedLog {
 public:
  // One thread's handle on the ring file.
  struct Handle {
    EventLoop* loop;
    std::shared_ptr<File> file;
    std::unique_ptr<TaskGroup> writes = std::make_unique<TaskGroup>();
  };

  struct Append {
    Buffer blocks;
    // Runs on any thread.
    Callback<void(const Status&, uint64_t ring_offset)> on_completion;
  };

  // With this many writes in progress, only a full group starts another.
  SharedLog(uint64_t ring_bytes, size_t max_partial_writes)
      : ring_bytes_(ring_bytes), max_partial_writes_(max_partial_writes) {}

  // On the thread of `disk`. The first call, which must end before the next, prewrites the ring.
  Task<Result<Handle*>> OpenHandle(EventLoop& loop, Disk& disk);
  // On the thread of `handle`.
  static void CloseHandle(Handle& handle) {
    handle.writes->CancelAll();
    handle.file.reset();
  }
  // Without a writer, a thread that appends or completes a write submits all waiting batches.
  void SetWriter(Handle& writer) { writer_ = &writer; }

  // Returns a Disk whose log files append their batches here. On the thread of `handle`.
  std::unique_ptr<Disk> WrapDisk(std::unique_ptr<Disk> disk, Handle& handle);
  void Submit(Handle& caller, Append append);

 private:
  void StartWrites(Handle& handle);
  uint64_t AllocateRange(uint64_t byte_count);
  Task<> WriteGroup(Handle& handle, uint64_t ring_offset, std::vector<Append> group, bool is_bulk);

  const uint64_t ring_bytes_;
  const size_t max_partial_writes_;
  Handle* writer_ = nullptr;
  std::deque<Handle> handles_;

  std::mutex mutex_;  // Guards the members below.
  std::deque<Append> queue_;
  uint64_t queued_bytes_ = 0;
  uint64_t head_offset_ = 0;
  size_t write_count_ = 0;
};

}  // namespace cleat
