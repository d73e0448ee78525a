#pragma once

#include "chunkserver/catch_up/image_copier.h"
#include "chunkserver/catch_up/sync_session.h"

namespace cleat {

struct StartOptions {
  bool ignores_image_valid_at = false;  // Otherwise the log must reach that seq (C4).
  bool allows_floor = false;            // Otherwise a partial replica completes its image first.
  uint64_t repeated_write_count = 0;    // These records of the epoch follow the log (M5).
  bool only_stages = false;             // Stops once the log is durable.
};

// Brings one replica up to date within one sealed epoch, by fetching records or, where a source
// has checkpointed them, by copying changed blocks (R3, C3, C4). Its owner runs one task at a time,
// and cancels it when a higher epoch is sealed.
class LogSync {
 public:
  LogSync(Replica& replica, Epoch epoch)
      : replica_(replica), session_(replica, epoch), copier_(session_) {}

  // See SyncSession.
  void SetSources(std::vector<SyncSource> sources) { session_.SetSources(std::move(sources)); }
  void SetUrgent(bool is_urgent) { session_.SetUrgent(is_urgent); }
  // Unless a write or a start waits for this replica, it logs no payload on a full disk (C6).
  void SetAwaited(bool is_awaited) { is_awaited_ = is_awaited; }
  bool MayLogPayloads() const { return is_awaited_ || !replica_.GetContext().store.IsOutOfSpace(); }
  void RecordStep() { session_.RecordStep(); }
  uint32_t GetStepCount() const { return session_.GetStepCount(); }
  bool IsStarting() const { return is_starting_; }
  bool IsCopying() const { return copier_.IsCopying(); }
  bool IsBlockedByDamage() const { return copier_.IsBlockedByDamage(); }
  // Whether a copy has been interrupted, and FetchNext must finish or abort it.
  bool HasOpenCopy() const { return replica_.GetState().copy && !CopiesInBackground(); }

  // Makes `log` durable and starts its epoch.
  Task<Status> StartEpoch(MergedLog log, StartOptions options);
  // Stages those of `records` that are absent. They belong to the epoch, before its start.
  Task<Status> StageNewRecords(std::vector<Record> records);
  // Fetches the records whose local payload is lost, as far as a source has them and the log has
  // room. A checkpoint would turn them into damaged blocks, which cover their neighbors' bytes too.
  Task<> RepairRecords();
  // For a partial replica that has started: copies blocks in the background, beside the owner's
  // task, until the floor is cleared (P3).
  void CompleteImage();
  // For a replica that has started: obtains at least the first absent record through `last_seq`.
  Task<Status> FetchNext(Seq first_seq, Seq last_seq);
  // Call before a step is repeated. After kNoSpace, it frees what the source has discarded.
  Task<> PrepareRetry(StatusCode failure);

 private:
  // Makes progress on `missing`. Records that are `is_staged` cannot be checkpointed yet.
  Task<Status> ObtainRecords(LogRuns missing, bool is_staged);
  // As ObtainRecords, but leaves the image alone if the source still has the records.
  Task<Status> ObtainRecordsAboveFloor(LogRuns missing, bool is_staged);
  Task<Status> StoreRecords(std::vector<Record> records, bool is_staged);
  bool CopiesInBackground() const {
    return replica_.GetState().IsPartial() || background_copy_.IsRunning();
  }
  // Runs one round of a partial replica's copy.
  Task<Status> CopyTowardsFloor();
  Task<> CopyUntilComplete();
  Task<Status> WaitForImageChanges();

  Replica& replica_;
  SyncSession session_;
  ImageCopier copier_;
  bool is_starting_ = false;  // StartEpoch has been called.
  Instant next_copy_for_space_time_ = Instant::min();
  bool is_awaited_ = true;
  Task<> background_copy_;
};

}  // namespace cleat
