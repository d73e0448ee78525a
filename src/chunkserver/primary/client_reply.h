#pragma once

#include <memory>

#include "chunkserver/shard/shard_context.h"

namespace cleat {

// The obligation to answer one client request. If it is destroyed unanswered, because the primary
// has stopped, it answers kNotPrimary so that the client need not wait for a timeout. It is one
// pointer, so a Callback can capture it without an allocation. It is empty after the answer.
class ClientReply {
 public:
  // A successful response is recorded in `latency`, unless that is null.
  ClientReply(Responder responder, ShardContext& context, BucketCounts* latency)
      : state_(new State{{}, std::move(responder), context, latency, context.Now()}) {}
  ClientReply(ClientReply&&) = default;
  ~ClientReply() {
    if (state_) SendStatus(Status(StatusCode::kNotPrimary));
  }

  const Channel& GetChannel() const { return *state_->responder.GetChannel(); }
  const std::shared_ptr<Channel>& ShareChannel() const { return state_->responder.GetChannel(); }

  bool IsAbandoned() const { return state_->responder.IsAbandoned(); }
  // Whether it is a read or a write, and so part of the load.
  bool IsDataRequest() const { return state_->latency != nullptr; }
  // Whether the client has sent it as foreground work.
  bool RequestsPriority() const { return GetChannel().GetWorkClass() == WorkClass::kForeground; }
  Instant GetReceiveTime() const { return state_->received_at; }

  // Counts the request in `budget` until the answer, and returns whether it is foreground work.
  bool AcquirePriority(PriorityBudget& budget, RequestShape shape) {
    if (RequestsPriority()) state_->ticket = budget.AddRequest(shape);
    return state_->ticket.is_foreground;
  }

  void SendStatus(const Status& status) {
    state_->responder.SendStatus(status);
    RecordOutcome(status.ok());
  }

  template <typename Body>
  void SendResponse(Packet<Body> packet) {
    state_->responder.SendResponse(std::move(packet));
    RecordOutcome(true);
  }

 private:
  struct State : FreeListAllocated {
    Responder responder;
    ShardContext& context;
    BucketCounts* latency;
    Instant received_at;
    PriorityBudget::Ticket ticket;
  };

  void RecordOutcome(bool is_success) {
    const std::unique_ptr<State> state = std::move(state_);
    if (!is_success) {
      ++state->context.metrics.failed_request_count;
    } else if (state->latency != nullptr) {
      state->latency->Record(state->context.Now() - state->received_at);
    }
  }

  std::unique_ptr<State> state_;
};

}  // namespace cleat
