#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <set>
#include <unordered_map>

#include "base/synchronization.h"
#include "base/task_group.h"
#include "client/volume.h"
#include "fs/data_cache.h"
#include "fs/discard_scheduler.h"
#include "fs/recent_writes.h"
#include "fs/records.h"
#include "io/clock.h"

namespace cleat::cleatfs {

// The incomplete writes and discards of a writer. Each waits out failovers, and uses the reserve of
// full disks. A write is sent at once, and a discard when few others are incomplete or a write
// overlaps it. After the first failure nothing more is sent, because the metadata in memory no
// longer matches the volume. Not thread-safe.
class WriteQueue {
 public:
  // Who waits for a request, besides reads that overlap it.
  struct Dependents {
    InodeNumber inode = 0;  // A sync of this inode.
    bool journal = false;   // The next journal entry, which makes the range part of a file.
  };

  WriteQueue(Volume& volume, Clock& clock, DataCache& cache)
      : volume_(volume), clock_(clock), cache_(cache) {
    volume.DisableWriteCancellation();
  }

  // Omits the ends of `data` that the volume is known to hold, and sends zeros as a discard.
  // `is_serial` is as in WriteOptions, and is ignored beside another write of the inode.
  void StartWrite(uint64_t offset, Buffer data, Dependents dependents, bool is_serial = true);
  void StartDiscard(ByteRange range, Dependents dependents);
  Task<Status> WriteAndWait(uint64_t offset, Buffer data);

  // These discard a range that no file uses, only to return its space to the cluster. No sync waits
  // for such a request, it takes no capacity, and its failure is not the queue's. The first sends
  // it at once. The second calls `on_sent` when it has, and the range may then be written again.
  Task<> DiscardUnusedRange(ByteRange range);
  void ScheduleUnusedRangeDiscard(ByteRange range, std::function<void()> on_sent);
  // Waits until no scheduled one is incomplete.
  Task<> WaitForUnusedRangeDiscards();

  // These wait for the matching requests started before the call, and return GetFailure().
  Task<Status> WaitForRange(ByteRange range);
  Task<Status> WaitForInode(InodeNumber inode);
  Task<Status> WaitForJournalDependencies();
  // Callers bound the queue by starting each operation only while this holds, with no suspension in
  // between. A file that has no incomplete request, such as a commit log, has a reserve, so that it
  // does not wait for other files' bursts. A burst over many files can take all of that, so a
  // small write of a caller that has no other request, which `is_commit` says, has a further one.
  // Each of the three shrinks with Volume::GetWriteBehindBytes. A chunk at its limit may be
  // unavailable, so it denies other chunks only the reserves. `find_targets` returns where the
  // operation would write.
  bool HasCapacity(InodeNumber inode, bool is_commit,
                   absl::FunctionRef<std::vector<Extent>()> find_targets) const;
  Task<> WaitForAnyCompletion() { return capacity_freed_.Wait(); }

  // Whether a write to a chunk that overlaps `range` has lacked space, and the chunk is still full.
  Task<bool> IsFull(ByteRange range);
  // Treats each chunk that is full now as one that has lacked space.
  Task<> FindFullChunks();
  // Becomes false within about a second after all such chunks have space again.
  bool HasLackedSpace() const { return !full_chunk_indexes_.empty(); }

  const Status& GetFailure() const { return failure_; }
  void RecordFailure(const Status& status);

 private:
  struct Request {
    ByteRange range;
    Dependents dependents;
    bool has_payload = false;
    Condition completed;
    std::shared_ptr<bool> is_deferred;  // Set for a discard. Outlives the request.
  };

  using RequestList = std::list<Request>;

  // Whether the chunk's payloads are below `factor` times its limit, plus `extra_bytes`.
  bool IsBelowChunkLimit(uint64_t chunk_index, uint64_t factor = 1, uint64_t extra_bytes = 0) const;
  void RecordChange(ByteRange range, const Buffer& data);
  Task<> RunDeferredDiscard(RequestList::iterator discard);
  void RecordFullChunk(uint64_t chunk_index);
  Task<> RecordChunkIfFull(uint64_t chunk_index);
  Task<> PollFullChunks();
  Task<> RunUnusedRangeDiscard(ByteRange range);
  // These discard the range if `data` is empty.
  Task<> RunRequest(RequestList::iterator request, Buffer data, WriteOptions options);
  Task<Status> SendRequest(ByteRange range, Buffer data, WriteOptions options);
  template <typename Predicate>
  Task<Status> WaitForMatching(Predicate matches);

  Volume& volume_;
  Clock& clock_;
  DataCache& cache_;
  Status failure_;
  RequestList requests_;                                    // Those that have been sent.
  std::unordered_map<InodeNumber, size_t> request_counts_;  // Of those. Without zeros.
  RequestList deferred_discards_;
  std::unordered_map<InodeNumber, size_t> deferred_discard_counts_;  // Without zeros.
  size_t unused_range_count_ = 0;
  Condition unused_ranges_discarded_;
  std::set<uint64_t> full_chunk_indexes_;
  RecentWrites recent_writes_;
  uint64_t payload_bytes_ = 0;
  absl::flat_hash_map<uint64_t, uint64_t> chunk_payload_bytes_;  // By chunk index. Without zeros.
  Condition capacity_freed_;
  Instant next_warning_time_;
  Task<> full_chunk_poller_;
  TaskGroup tasks_;
  DiscardScheduler discard_scheduler_;
};

}  // namespace cleat::cleatfs
