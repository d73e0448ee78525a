#pragma once

#include <memory>
#include <vector>

#include "chunkserver/catch_up/image_prefetcher.h"
#include "chunkserver/shard/replica.h"

namespace cleat {

// A peer replica that holds the latest log, or part of it.
struct SyncSource {
  // Whether its machine has stopped answering pings. A slow source still answers them.
  bool IsSilent(Instant now) const;

  std::shared_ptr<Channel> channel;
  ReplicaId replica_id;
  // Null for a follower's source: the death of a primary ends the epoch.
  std::shared_ptr<const SupportExpiry> support_expiry;
};

// Brings one replica up to date within one sealed epoch, by fetching records or, where a source
// has checkpointed them, by copying changed blocks (R3, C3, C4). Its owner runs one task at a time,
// and cancels it when a higher epoch is sealed.
class LogSync {
 public:
  LogSync(Replica& replica, Epoch epoch) : replica_(replica), epoch_(epoch) {}

  // In order of preference as a source of blocks. A change applies to the task in progress.
  void SetSources(std::vector<SyncSource> sources) { sources_ = std::move(sources); }
  // An urgent sync ignores the copy budget.
  void SetUrgent(bool is_urgent) { is_urgent_ = is_urgent; }
  uint32_t GetStepCount() const { return step_count_; }
  bool IsStarting() const { return is_starting_; }
  bool IsCopying() const { return is_copying_; }

  // Makes `log` durable and starts its epoch. Unless `ignores_image_valid_at`, it also obtains the
  // records that the image needs (C4).
  Task<Status> StartEpoch(MergedLog log, bool ignores_image_valid_at = false);
  // For a replica that has started: obtains at least the first absent record through `last_seq`.
  Task<Status> FetchNext(Seq first_seq, Seq last_seq);

 private:
  // Makes progress on `missing`. Records that are `is_staged` cannot be checkpointed yet.
  Task<Status> ObtainRecords(LogRuns missing, bool is_staged);
  Task<Result<std::vector<Record>>> FetchRecords(LogRuns runs);
  Task<Status> WaitForLogSpace(uint64_t payload_bytes);
  // Runs one round of copying, or resumes an interrupted one, from the first source that can.
  Task<Status> CopyImage();
  Task<Status> BeginCopy(SyncSource source);
  Task<Status> CopyBlocks(SyncSource source);
  ImagePrefetcher::Limits GetCopyLimits() const;
  Task<Result<ImagePrefetcher::Step>> ReadBlocks(SyncSource source, ReadImageRequest request);
  Task<Status> AbortCopy();
  Task<Semaphore::Permit> AcquireTransfer(uint64_t urgent_units);
  template <typename Request, typename Body>
  Task<Result<Packet<Body>>> CallSource(const SyncSource& source, Method<Request, Body> method,
                                        std::type_identity_t<Packet<Request>> request);
  ReplicaAddress GetAddress(const SyncSource& source) const;

  Replica& replica_;
  Epoch epoch_;
  std::vector<SyncSource> sources_;
  bool is_urgent_ = false;
  bool is_starting_ = false;  // StartEpoch has been called.
  bool is_copying_ = false;
  uint32_t step_count_ = 0;
  uint32_t copy_round_count_ = 0;  // Since a fetch last obtained all that was missing.
  bool has_copied_for_space_ = false;
};

}  // namespace cleat
