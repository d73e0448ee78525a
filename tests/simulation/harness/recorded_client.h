#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "client/client.h"
#include "simulation/checks/cancellation_checker.h"
#include "simulation/checks/history_checker.h"
#include "simulation/harness/cluster.h"

namespace cleat {

// A volume, with the history of all its clients.
struct CheckedVolume {
  CheckedVolume(Verdict& verdict, std::string volume_name, VolumeId volume_id,
                CellLayout cell_layout)
      : name(std::move(volume_name)),
        id(volume_id),
        layout(std::move(cell_layout)),
        history(layout, verdict) {}

  std::string name;
  VolumeId id;
  CellLayout layout;
  HistoryChecker history;
  size_t writer_count = 0;        // Clients that have tried to open it for writing.
  bool may_have_bit_rot = false;  // A read may then find no good copy within reach.
  bool may_lose_writes = false;   // The survivor of a forced recovery may lag.
  std::set<SnapshotId>
      accepted_snapshot_losses;  // The plans of forced recoveries have listed them.
  bool may_run_out_of_space = false;
  // Only a request that is issued beyond this size may fail with kOutOfRange.
  uint64_t acknowledged_size_bytes = UINT64_MAX;
};

// The production client in a process of its own. It reports each request and answer to the volume's
// HistoryChecker, and an error that the contract does not allow as a violation.
class RecordedClient {
 public:
  // Starts the process on `node`. The process owns the result, and its Tasks must not outlive it.
  static RecordedClient& Start(Cluster& cluster, Node& node, CheckedVolume& volume,
                               AccessMode mode);
  RecordedClient(Cluster& cluster, Node& node, CheckedVolume& volume, AccessMode mode);

  // May be repeated after a failure.
  Task<Status> Open(Duration timeout = kDefaultRequestTimeout);
  void Close() { handle_.reset(); }
  RequestId GetNextRequestId() const { return handle_->GetNextRequestId(); }
  // Zero until Open has succeeded.
  WriterEpoch GetWriterEpoch() const { return handle_ ? handle_->GetWriterEpoch() : 0; }
  // Writes bytes that no other write has.
  Task<Status> Write(CellSpan span, Duration timeout = kDefaultRequestTimeout,
                     WriteOptions options = {});
  Task<Status> Discard(CellSpan span, Duration timeout = kDefaultRequestTimeout);
  Task<Status> Retry(RequestId id, Duration timeout = kDefaultRequestTimeout);
  // Retries every write whose outcome is unknown, until one stays unknown.
  // Omits those that touch one of `excluded_chunks`.
  Task<Status> ResolveWrites(Duration timeout, std::set<uint64_t> excluded_chunks = {});
  Task<Status> Read(CellSpan span, Duration timeout = kDefaultRequestTimeout);
  // Reads every cell, and returns the contents of each region. Omits `excluded_chunks`.
  Task<Result<std::vector<std::string>>> ReadAll(Duration timeout = kDefaultRequestTimeout,
                                                 std::set<uint64_t> excluded_chunks = {});

  bool IsFenced() const { return is_fenced_; }
  size_t GetUnresolvedCount() const { return unresolved_writes_.size(); }
  // In true time. Zero if every write is resolved.
  Duration GetOldestWriteAge() const;
  // The same, among the writes that lie wholly in one chunk.
  Duration GetOldestWriteAge(uint64_t chunk_index) const;
  // Whether a write to the chunk that was issued after `time`, in true time, is acknowledged.
  bool HasWrittenSince(uint64_t chunk_index, Duration time) const;

 private:
  struct UnresolvedWrite {
    CellSpan span;
    Duration issue_time{};
  };

  Task<Status> Submit(CellSpan span, Buffer data, Duration timeout, WriteOptions options = {});
  Task<Result<Buffer>> ReadAndCheck(CellSpan span, Duration timeout);
  Status RecordOutcome(RequestId id, Status status);
  void ResolveWrite(RequestId id, const Status& status);
  void CheckError(const Status& status);

  Cluster& cluster_;
  std::string name_;
  CheckedVolume& volume_;
  AccessMode mode_;
  bool is_fenced_ = false;
  size_t forced_recovery_count_at_open_ = 0;
  std::map<RequestId, UnresolvedWrite> unresolved_writes_;
  std::set<RequestId> writes_beyond_end_;
  // By chunk index, the latest issue time of an acknowledged write.
  std::map<uint64_t, Duration> last_write_times_;
  std::optional<CancellationChecker> cancellations_;  // Checks `handle_`.
  Client client_;
  std::unique_ptr<Volume> handle_;
};

}  // namespace cleat
