#pragma once

#include "chunkserver/shard/shard_context.h"

namespace cleat {

// The obligation to answer one client request. If it is destroyed unanswered, because the primary
// has stopped, it answers kNotPrimary so that the client need not wait for a timeout.
class ClientReply {
 public:
  // A successful response is recorded in `latency`, unless that is null.
  ClientReply(Responder responder, ShardContext& context, BucketCounts* latency)
      : responder_(std::move(responder)),
        context_(context),
        latency_(latency),
        received_at_(context.Now()) {}
  ClientReply(ClientReply&& other) noexcept
      : responder_(std::exchange(other.responder_, {})),
        context_(other.context_),
        latency_(other.latency_),
        received_at_(other.received_at_),
        ticket_(std::move(other.ticket_)) {}
  ~ClientReply() {
    if (responder_.GetChannel()) SendStatus(Status(StatusCode::kNotPrimary));
  }

  const Channel& GetChannel() const { return *responder_.GetChannel(); }

  bool IsAbandoned() const { return responder_.IsAbandoned(); }
  // Whether it is a read or a write, and so part of the load.
  bool IsDataRequest() const { return latency_ != nullptr; }
  Instant GetReceiveTime() const { return received_at_; }

  // Counts the request in `budget` until the answer, and returns whether it is foreground work. Its
  // client must have sent it as such.
  bool AcquirePriority(PriorityBudget& budget, RequestShape shape) {
    if (GetChannel().GetWorkClass() == WorkClass::kForeground) ticket_ = budget.AddRequest(shape);
    return ticket_.is_foreground;
  }

  void SendStatus(const Status& status) {
    std::exchange(responder_, {}).SendStatus(status);
    RecordOutcome(status.ok());
  }

  template <typename Body>
  void SendResponse(Packet<Body> packet) {
    std::exchange(responder_, {}).SendResponse(std::move(packet));
    RecordOutcome(true);
  }

 private:
  void RecordOutcome(bool is_success) {
    ticket_ = {};
    if (!is_success) {
      ++context_.metrics.failed_request_count;
    } else if (latency_ != nullptr) {
      latency_->Record(context_.Now() - received_at_);
    }
  }

  Responder responder_;
  ShardContext& context_;
  BucketCounts* latency_;
  Instant received_at_;
  PriorityBudget::Ticket ticket_;
};

}  // namespace cleat
