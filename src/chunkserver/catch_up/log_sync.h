#pragma once

#include "chunkserver/catch_up/image_copier.h"
#include "chunkserver/catch_up/sync_session.h"

namespace cleat {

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
  uint32_t GetStepCount() const { return session_.GetStepCount(); }
  bool IsStarting() const { return is_starting_; }
  bool IsCopying() const { return copier_.IsCopying(); }

  // Makes `log` durable and starts its epoch. Unless `ignores_image_valid_at`, it also obtains the
  // records that the image needs (C4).
  Task<Status> StartEpoch(MergedLog log, bool ignores_image_valid_at = false);
  // For a replica that has started: obtains at least the first absent record through `last_seq`.
  Task<Status> FetchNext(Seq first_seq, Seq last_seq);

 private:
  // Makes progress on `missing`. Records that are `is_staged` cannot be checkpointed yet.
  Task<Status> ObtainRecords(LogRuns missing, bool is_staged);

  Replica& replica_;
  SyncSession session_;
  ImageCopier copier_;
  bool is_starting_ = false;  // StartEpoch has been called.
  bool has_copied_for_space_ = false;
};

}  // namespace cleat
