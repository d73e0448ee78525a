#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <list>
#include <map>
#include <optional>

#include "base/task_group.h"
#include "client/admission_queue.h"
#include "client/chunk_writer.h"
#include "client/request_budget.h"
#include "client/volume.h"

namespace cleat {

// The writes and discards of one volume: request IDs, limits, timeouts and results. Volume states
// the contracts. Not thread-safe.
class VolumeWriter final : private ChunkWriter::Listener {
 public:
  // How many of the latest failures Retry can report. Older IDs are refused.
  static constexpr size_t kMaxRememberedFailures = 65536;

  // With `writer_epoch` zero, every request fails with kReadOnly.
  VolumeWriter(Router& router, WriterEpoch writer_epoch);
  VolumeWriter(const VolumeWriter&) = delete;

  RequestId GetNextRequestId() const { return next_request_id_; }
  // `data` is empty for a discard.
  Task<Status> Issue(ByteRange range, Buffer data, WriteOptions options, Duration timeout);
  Task<Status> Retry(RequestId request_id, Duration timeout);
  void DisableWriteCancellation() { may_cancel_writes_ = false; }
  uint64_t GetWriteBehindBytes(uint64_t chunk_index) const;
  // See ChunkWriter and AbandonedWrite.
  std::vector<UnansweredWrite> RepeatUnansweredWrites(uint64_t chunk_index);
  // See ChunkWriter::HasUnrepeatableWrite.
  bool HasUnrepeatableWrite(uint64_t chunk_index) const;
  // Returns the indexes of the chunks to which a write may be committed without an acknowledgment.
  absl::btree_set<uint64_t> ListUnansweredChunks() const;

 private:
  struct Waiter {
    Waiter(TimeoutQueue& timeouts, RequestId request_id, Duration timeout)
        : request_id(request_id), timeout(timeout), timer(timeouts) {}
    RequestId request_id;
    Duration timeout;
    Promise<Status> result;
    TimeoutQueue::Timeout timer;
    bool is_retry = false;  // Its timeout does not end a queued request.
  };
  using WaiterList = std::list<Waiter, FreeListAllocator<Waiter>>;

  struct Part {
    ChunkWriter* writer;
    ChunkWriter::WriteIndex index;
  };
  using PartList = absl::InlinedVector<Part, 1>;

  struct Request {
    ByteRange range;
    Buffer data;
    WriteOptions options;
    Instant issue_time;
    PartList parts;  // Empty until the request is admitted.
    size_t incomplete_part_count = 0;
    uint64_t charged_chunk_index = 0;  // `data` counts for this chunk, whose part is incomplete.
    Status status;                     // The first error of a part.
    WaiterList waiters;
  };

  void HandleWriteFinished(uint64_t chunk_index, RequestId request_id,
                           const Status& status) override;
  void HandleNoSpace(RequestId request_id, const Status& status) override;
  void HandleFullChunk(uint64_t chunk_index, const Status& status) override;
  bool MayCancelWrites() const override { return may_cancel_writes_; }

  Status CheckWritable() const;
  Status Validate(ByteRange range, const Buffer& data) const;
  Task<Status> AddWaiter(RequestId request_id, Request& request, Instant now, Duration timeout);
  void HandleTimeout(WaiterList::iterator waiter);
  static void NotifyWaiters(Request& request, const Status& status);
  bool HasRoom(const Request& request, uint64_t chunk_index) const;
  void AdmitQueued();
  void Admit(RequestId request_id, Request& request);
  Task<> ReleaseIfVolumeGrew(ByteRange range, PartList parts);
  void Finish(RequestId request_id, const Status& status);
  void RememberFailure(RequestId request_id, const Status& status);
  void AbandonWrites();
  Task<> FailRequestsWithVolume();

  Router& router_;
  WriterEpoch writer_epoch_;
  // The remembered failures share its message.
  const Status out_of_memory_{StatusCode::kUnavailable, "the request was not sent: out of memory"};
  bool may_cancel_writes_ = true;
  RequestId next_request_id_ = 1;
  // The incomplete ones. Its order differs between runs.
  absl::node_hash_map<RequestId, Request, absl::Hash<RequestId>, std::equal_to<RequestId>,
                      FreeListAllocator<std::pair<const RequestId, Request>>>
      requests_;
  AdmissionQueue queue_;
  RequestBudget budget_;  // Counts the parts of admitted requests.
  // A complete request succeeded, unless it is listed here or is below `forgotten_below_`.
  absl::btree_map<RequestId, Status> failures_;
  RequestId forgotten_below_ = 1;
  bool needs_reserve_ = false;  // See ChunkWriter.
  ByteBudget dependent_budget_{kPriorityBudgetCost / 3};
  ByteBudget cancelled_budget_{16 * kMiB};
  std::map<uint64_t, ChunkWriter> chunk_writers_;
  // By chunk index. It has each chunk that had an unanswered write at the failure.
  std::map<uint64_t, std::list<AbandonedWrite>> abandoned_writes_;
  absl::btree_set<uint64_t> unwitnessed_chunk_indexes_;  // HasUnwitnessedWrite at the failure.
  TaskGroup size_checks_;
  Task<> failure_watcher_;
};

}  // namespace cleat
