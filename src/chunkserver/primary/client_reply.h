#pragma once

#include "chunkserver/shard/shard_context.h"

namespace cleat {

// The obligation to answer one client request. If it is destroyed unanswered, because the primary
// has stopped, it answers kNotPrimary so that the client need not wait for a timeout.
class ClientReply {
 public:
  // A successful response is recorded in `latency`, unless that is null.
  ClientReply(Responder responder, ShardContext& context, BucketCounts* latency,
              uint64_t client_backlog_bytes = 0)
      : responder_(std::move(responder)),
        context_(context),
        latency_(latency),
        received_at_(context.Now()),
        client_backlog_bytes_(client_backlog_bytes) {}
  ClientReply(ClientReply&& other) noexcept
      : responder_(std::exchange(other.responder_, {})),
        context_(other.context_),
        latency_(other.latency_),
        received_at_(other.received_at_),
        client_backlog_bytes_(other.client_backlog_bytes_),
        permit_(std::move(other.permit_)) {}
  ~ClientReply() {
    if (responder_.GetChannel()) SendStatus(Status(StatusCode::kNotPrimary));
  }

  const Channel& GetChannel() const { return *responder_.GetChannel(); }

  Instant GetReceiveTime() const { return received_at_; }
  // See WriteRequest::backlog_bytes.
  uint64_t GetClientBacklogBytes() const { return client_backlog_bytes_; }

  // Keeps `permit` until the answer.
  void HoldPermit(VolumeWindow::Permit permit) { permit_ = std::move(permit); }
  void ReleasePermit() { permit_.reset(); }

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
    ReleasePermit();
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
  uint64_t client_backlog_bytes_;
  VolumeWindow::Permit permit_{nullptr, {}};
};

}  // namespace cleat
