#pragma once

#include <memory>
#include <optional>

#include "base/synchronization.h"
#include "base/wait_times.h"
#include "rpc/lanes.h"
#include "rpc/rpc.h"
#include "scheduling/priority_budget.h"

namespace cleat {

class PrimaryCaller;

// A request to a chunk's primary, through all its attempts. Its owner derives from it and passes it
// to Router::StartCall, so that it needs no allocation or coroutine. Destroying it cancels it. It
// must not outlive the Router.
class PrimaryCall : protected Rpc::PendingCall {
 public:
  ~PrimaryCall() override { CancelCall(); }

  // It may be started again afterwards, as after HandleAnswer.
  void CancelCall();
  // Whether it has been started, has passed the throttle, and has not ended.
  bool IsActive() const { return caller_ != nullptr; }
  // Whether an attempt of any start lacks a definitive answer other than kFenced. The answer to a
  // later attempt does not show that this one had no effect.
  bool HasUnansweredAttempt() const { return unanswered_attempt_count_ > 0; }
  // Sends it now whatever the windows permit, unless a copy is in flight. Requires IsActive.
  void ResendCall();

 protected:
  // Returns the result of PendingCall::Start.
  virtual Status SendAttempt(Rpc& rpc, const std::shared_ptr<Channel>& channel) = 0;
  // Returns the disk latency of `response`, or an error to handle as if the primary had sent it.
  virtual Result<Duration> AcceptResponse(Message response) = 0;
  // The call has ended. It may start or destroy any call, unless Router::GetFailure is an error.
  virtual void HandleAnswer(const Status& status) = 0;
  virtual bool IsDiscard() const { return false; }

 private:
  friend class PrimaryCaller;
  friend class Router;

  void HandleResult(Result<Message> result) final;

  PrimaryCaller* caller_ = nullptr;  // Set while the call is in its `calls_`.
  uint64_t index_ = 0;
  uint64_t unanswered_attempt_count_ = 0;
  RequestShape shape_;
  PriorityBudget::Ticket priority_;
  bool is_in_burst_ = false;  // It is within its PriorityBudget. See BurstDetector.
  bool has_window_ = false;   // It counts in a CongestionWindow, and needs `window_permit_`.
  Lane lane_ = Lane::kForeground;
  WaitTimes<ClientWait>* waits_ = nullptr;
  Instant start_time_;
  std::optional<Instant> first_attempt_time_;  // It is `start_time_` if there was no server then.
  // Set while it counts in its CongestionWindow, or on the foreground lane measures the path.
  std::optional<Instant> send_time_;
  std::optional<Instant> attempt_time_;  // Set while a copy is unanswered.
  std::optional<Instant> held_time_;     // When the server first confirmed that it has that copy.
  std::shared_ptr<void> throttle_entry_;
  // The window is shared with other chunks, so it is held only while the request may be in transit.
  Semaphore::Permit window_permit_;
  Task<> window_wait_;
};

}  // namespace cleat
