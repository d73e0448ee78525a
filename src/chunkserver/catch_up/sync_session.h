#pragma once

#include <memory>
#include <vector>

#include "base/tuning.h"
#include "chunkserver/shard/replica.h"

namespace cleat {

// A peer replica that holds the latest log, or part of it.
struct SyncSource {
  // Whether its machine still answers pings, as a slow source does.
  bool IsReachable(Instant now) const;

  std::shared_ptr<Channel> channel;
  ReplicaId replica_id;
  // Null for a follower's source: the death of a primary ends the epoch.
  std::shared_ptr<const SupportExpiry> support_expiry;
};

// The sources from which one replica catches up within one sealed epoch, and the calls to them.
class SyncSession {
 public:
  SyncSession(Replica& replica, Epoch epoch) : replica_(replica), epoch_(epoch) {}

  Replica& GetReplica() const { return replica_; }
  Epoch GetEpoch() const { return epoch_; }

  // In order of preference as a source of blocks. A change applies to the task in progress.
  void SetSources(std::vector<SyncSource> sources) { sources_ = std::move(sources); }
  // Returns a copy, which stays valid while its caller is suspended.
  std::vector<SyncSource> ListSources() const { return sources_; }
  // An urgent session restores a write quorum, and ignores the copy budget (C5).
  void SetUrgent(bool is_urgent) { is_urgent_ = is_urgent; }
  bool IsUrgent() const { return is_urgent_; }
  // Only a step that succeeds counts as progress, so that a dead source ends the epoch.
  void RecordStep() { ++step_count_; }
  uint32_t GetStepCount() const { return step_count_; }

  ReplicaAddress GetAddress(const SyncSource& source) const {
    return {replica_.GetChunk(), source.replica_id, epoch_};
  }
  TransferBudget& GetBudget() const;

  // Fails with kUnavailable as soon as the source's machine is unreachable, and with kIoError if
  // the call waits for a disk that has stalled.
  template <typename Request, typename Body>
  Task<Result<Packet<Body>>> CallSource(const SyncSource& source, Method<Request, Body> method,
                                        std::type_identity_t<Packet<Request>> request) {
    ShardContext& context = replica_.GetContext();
    const auto call = context.rpc.Call(source.channel, method, std::move(request), kNoTimeout);
    const Duration timeout = replica_.ScaleSyncTimeout(kTransferTimeout);
    const Instant start_time = context.Now();
    Instant deadline = start_time + timeout;
    uint64_t received_bytes = 0;
    Task<Result<Packet<Empty>>> barrier;
    std::optional<Task<Result<Packet<Empty>>>> disk_check;
    while (!co_await WaitWithTimeout(context.runtime.clock, call, kUnusableServerTimeout / 4)) {
      // The response may be in the queue that delays the barrier's.
      const uint64_t previous_bytes =
          std::exchange(received_bytes, source.channel->SampleTransfer().received_bytes);
      if (barrier.IsRunning() && received_bytes >= previous_bytes + kMinCallProgressBytes &&
          context.Now() - start_time < kCallProbeTimeout) {
        deadline = context.Now() + timeout;
        RecordStep();
      }
      if (context.Now() >= deadline) {
        replica_.DoubleSyncTimeouts();
        co_return Status(StatusCode::kTimeout, "no progress within {} ms", timeout / 1ms);
      }
      if (!barrier.IsRunning())
        barrier = context.rpc.Call(source.channel, kBarrier, {}, kNoTimeout);
      if (source.support_expiry) CLEAT_CO_RETURN_IF_ERROR(CheckSource(source, disk_check));
    }
    co_return co_await call;
  }

 private:
  // Call periodically, with the same `disk_check`.
  Status CheckSource(const SyncSource& source,
                     std::optional<Task<Result<Packet<Empty>>>>& disk_check) const;

  Replica& replica_;
  Epoch epoch_;
  std::vector<SyncSource> sources_;
  bool is_urgent_ = false;
  uint32_t step_count_ = 0;
};

}  // namespace cleat
