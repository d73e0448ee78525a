#include "store/checkpoint/checkpoint_scheduler.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

using Need = CheckpointSource::Need;

// A checkpoint is five to eight disk round trips in series, however few records it has. Concurrent
// ones share the log writes of their metadata entries, and the block layer merges their flushes.
constexpr size_t kMaxConcurrentCheckpoints = 64;
constexpr uint64_t kMinIntervalBytes = 32 * kKiB;
constexpr Duration kRetryDelay = 500ms;

// Rises linearly from 0 at `low` to 1 at `high`.
double GetFraction(uint64_t value, uint64_t low, uint64_t high) {
  return static_cast<double>(std::clamp(value, low, high) - low) / static_cast<double>(high - low);
}

}  // namespace

CheckpointScheduler::CheckpointScheduler(Clock& clock, DiskScheduler& disk, Log& log,
                                         uint64_t cache_bytes, size_t max_open_image_count)
    : clock_(clock),
      disk_(disk),
      log_(log),
      interval_bytes_(std::max(kMinIntervalBytes,
                               std::min(cache_bytes / 2, log.GetLimits().capacity_bytes / 8))),
      max_running_count_(std::min(kMaxConcurrentCheckpoints, 2 * max_open_image_count)),
      idle_appended_bytes_(UINT64_MAX),
      timer_(clock) {}

void CheckpointScheduler::Update(CheckpointSource& source) {
  const Need need = source.GetCheckpointNeed();
  const bool is_known = need == source.need_ && need != Need::kUrgent &&
                        (need != Need::kEventual || source.is_waiting_ || source.is_running_);
  if (!is_known) Enqueue(source.GetSharedPointer(), log_.GetAppendedBytes());
  if (!is_known || log_.GetAppendedBytes() >= next_poll_bytes_ || !log_.GetFailure().ok()) Poll();
}

void CheckpointScheduler::Enqueue(const std::shared_ptr<CheckpointSource>& source,
                                  uint64_t appended_bytes) {
  const Need need = source->GetCheckpointNeed();
  const bool is_retained = need == Need::kRetained;
  if ((std::exchange(source->need_, need) == Need::kRetained) != is_retained) {
    if (is_retained) {
      retained_.emplace(source->GetImageId(), source);
      StartTimer();
    } else {
      retained_.erase(source->GetImageId());
    }
  }
  source->urgency_ = need == Need::kUrgent ? urgency_ : nullptr;
  if (source->is_running_) return;
  if (need == Need::kUrgent && !std::exchange(source->is_urgent_, true)) {
    urgent_.push_back(source);
  } else if (need == Need::kEventual && !std::exchange(source->is_waiting_, true)) {
    const auto position =
        std::ranges::upper_bound(waiting_, appended_bytes, {}, &Candidate::appended_bytes);
    waiting_.insert(position, {source, appended_bytes});
  }
}

void CheckpointScheduler::Poll() {
  UpdatePace();
  if (!log_.GetFailure().ok() || std::exchange(is_polling_, true)) return;
  if (log_.GetAppendedBytes() >= next_retention_check_bytes_) LimitRetention();
  while (running_.size() < max_running_count_ && StartNext()) {
  }
  const bool is_active = log_.GetAppendedBytes() != idle_appended_bytes_;
  next_poll_bytes_ = log_.GetAppendedBytes() + (is_active ? interval_bytes_ / 1024 : 1);
  if (!waiting_.empty() || (is_active && !(running_.empty() && retained_.empty()))) StartTimer();
  is_polling_ = false;
}

void CheckpointScheduler::FreeLogSpace() {
  due_appended_bytes_ = log_.GetAppendedBytes() + 1;
  Poll();
}

void CheckpointScheduler::FreeDiskSpace() {
  // A copy, because the calls remove entries.
  for (const auto retained = retained_; const auto& [image_id, source] : retained) {
    source->RequireDiscards();
  }
  FreeLogSpace();
}

// Replicas that take turns hold only half of the bytes logged since the oldest began to wait, so
// each can wait twice as long in the same cache, and needs half as many syncs.
uint64_t CheckpointScheduler::GetBacklogBytes(uint64_t start_bytes) const {
  const uint64_t age_bytes = log_.GetAppendedBytes() - start_bytes;
  return std::clamp(log_.GetLiveBytes(), age_bytes / 2, age_bytes);
}

bool CheckpointScheduler::IsDue(const Candidate& candidate) const {
  if (candidate.appended_bytes < due_appended_bytes_) return true;
  if (log_.GetAppendedBytes() == idle_appended_bytes_) return true;
  // The checkpoint of a small part of the backlog is short, and may begin later.
  const uint64_t own_bytes = std::min(candidate.source->GetLogCharge(), interval_bytes_);
  return GetBacklogBytes(candidate.appended_bytes) >=
         interval_bytes_ + (interval_bytes_ - own_bytes) / 4;
}

bool CheckpointScheduler::StartNext() {
  const uint64_t appended_bytes = log_.GetAppendedBytes();
  Candidate next;
  if (!urgent_.empty()) {
    next = {std::move(urgent_.front()), appended_bytes};
    urgent_.pop_front();
    next.source->is_urgent_ = false;
  } else if (!waiting_.empty() && IsDue(waiting_.front())) {
    next = std::move(waiting_.front());
    waiting_.pop_front();
    next.source->is_waiting_ = false;
  } else {
    return false;
  }
  if (!next.source->is_running_ && next.source->GetCheckpointNeed() >= Need::kEventual) {
    tasks_.Add(Run(std::move(next)));
  }
  return true;
}

Task<> CheckpointScheduler::Run(Candidate candidate) {
  const std::shared_ptr<CheckpointSource> source = std::move(candidate.source);
  source->is_running_ = true;
  running_.insert(candidate.appended_bytes);
  co_await WaitForRound();
  const uint64_t start_bytes = log_.GetAppendedBytes();
  // A checkpoint frees at most this much in its fixed round trips, so a small cache must not limit
  // it.
  const uint64_t max_charge = std::max(2 * interval_bytes_, log_.GetLimits().capacity_bytes / 8);
  Status status = co_await source->RunCheckpoint(max_charge, /*is_retry=*/false);
  running_.erase(running_.find(candidate.appended_bytes));
  if (!status.ok()) {
    ++stalled_count_;
    Poll();
    while (!status.ok()) {
      CLEAT_COVER("store_retried_checkpoint");
      const size_t increment = status.code() == StatusCode::kNoSpace ? 1 : 0;
      no_space_count_ += increment;
      co_await Sleep(clock_, kRetryDelay);
      source->RequireDiscards();
      status = co_await source->RunCheckpoint(max_charge, /*is_retry=*/true);
      no_space_count_ -= increment;
    }
    --stalled_count_;
  }
  source->is_running_ = false;
  // The records after a cut may be as old as those before it.
  const bool keeps_position = source->GetCheckpointNeed() >= Need::kEventual && source->IsAtCut();
  Enqueue(source,
          std::min(start_bytes, candidate.appended_bytes + (keeps_position ? 0 : max_charge)));
  next_retention_check_bytes_ = 0;
  Poll();
}

CheckpointScheduler::Urgency CheckpointScheduler::SuspendPacing() {
  Urgency urgency = urgency_;
  UpdatePace();
  return urgency;
}

Task<> CheckpointScheduler::WaitForRound() {
  if (is_paced_) co_await round_began_.Wait();
  // Keeps the work out of the foreground request that made it due.
  co_await disk_.WaitForSlice(WorkClass::kCheckpoint);
}

void CheckpointScheduler::UpdatePace() {
  const uint64_t appended_bytes = log_.GetAppendedBytes();
  const uint64_t logged_cost =
      log_.GetAppendedCost() - std::exchange(paced_cost_, log_.GetAppendedCost());
  // A checkpoint starts one interval behind, and the cache overflows at two.
  const uint64_t backlog_bytes = running_.empty() ? 0 : GetBacklogBytes(*running_.begin());
  const double lateness = GetFraction(backlog_bytes, interval_bytes_, 2 * interval_bytes_);
  const uint64_t admission_bytes = log_.GetLimits().admission_limit_bytes;
  const bool is_awaited = !running_.empty() && *running_.begin() < due_appended_bytes_;
  is_paced_ = !is_awaited && lateness < 1 && appended_bytes != idle_appended_bytes_ &&
              urgency_.use_count() == 1 && !IsStalled() && log_.GetFailure().ok() &&
              log_.GetLiveBytes() < admission_bytes / 2;
  disk_.SetCheckpointsOverdue(lateness >= 1);
  disk_.SetLogPressure(
      running_.empty()
          ? 0
          : std::max(GetFraction(backlog_bytes, 2 * interval_bytes_, 3 * interval_bytes_),
                     GetFraction(log_.GetLiveBytes(), admission_bytes / 2, admission_bytes)));
  // The checkpoint of one chunk's whole interval ends at a lateness of about 3/4.
  const double factor = 1.25 + 2 * lateness * lateness;
  disk_.PaceCheckpoints(is_paced_ ? std::optional(factor * static_cast<double>(logged_cost))
                                  : std::nullopt);
  if (is_paced_ && appended_bytes < next_round_bytes_) return;
  next_round_bytes_ = appended_bytes + interval_bytes_ / 16;
  round_began_.NotifyAll();
}

void CheckpointScheduler::LimitRetention() {
  next_retention_check_bytes_ = log_.GetAppendedBytes() + interval_bytes_ / 4;
  const uint64_t limit_bytes = log_.GetLimits().gap_admission_limit_bytes;
  if (log_.GetLiveBytes() <= limit_bytes / 2) return;
  uint64_t retained_bytes = 0;
  std::shared_ptr<CheckpointSource> largest;
  for (const auto& [image_id, source] : retained_) {
    if (source->is_running_ || source->GetCheckpointNeed() != Need::kRetained) continue;
    retained_bytes += source->GetLogCharge();
    if (!largest || source->GetLogCharge() > largest->GetLogCharge()) largest = source;
  }
  const bool is_last_resort =
      log_.GetLiveBytes() > limit_bytes && running_.empty() && waiting_.empty();
  if (!largest || (retained_bytes <= limit_bytes / 2 && !is_last_resort)) return;
  CLEAT_COVER("store_overrode_retention");
  largest->OverrideRetention();
}

void CheckpointScheduler::StartTimer() {
  if (timer_.IsPending()) return;
  timer_.Start(kIdlePeriod, [this, appended_bytes = log_.GetAppendedBytes()] {
    if (log_.GetAppendedBytes() == appended_bytes) idle_appended_bytes_ = appended_bytes;
    next_retention_check_bytes_ = 0;
    Poll();
  });
}

}  // namespace cleat
