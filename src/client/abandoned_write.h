#pragma once

#include "client/router.h"
#include "client/write_packet.h"

namespace cleat {

// A write or a discard that had no answer when it was cancelled or its writer was fenced. A reader
// may have seen it, so the writer is a witness only if it can repeat it (M5). A chunk that lacks a
// later request or the successor's fence then takes it for a delayed copy. Not thread-safe.
class AbandonedWrite final : public PrimaryCall {
 public:
  AbandonedWrite(Router& router, const WriteRequest& request, Buffer payload,
                 DependencyList depends_on, SnapshotId issue_snapshot_id)
      : router_(router),
        request_(request),
        payload_(std::move(payload)),
        depends_on_(std::move(depends_on)),
        issue_snapshot_id_(issue_snapshot_id) {}

  // Sends it at once, and again until a primary answers.
  UnansweredWrite RepeatWrite();
  bool IsAcknowledged() const { return is_acknowledged_; }

 private:
  Status SendAttempt(Rpc& rpc, const std::shared_ptr<Channel>& channel) override;
  Result<Duration> AcceptResponse(Message response) override;
  void HandleAnswer(const Status& status) override;
  bool IsDiscard() const override { return payload_.empty(); }

  Router& router_;
  WriteRequest request_;
  Buffer payload_;
  DependencyList depends_on_;
  SnapshotId issue_snapshot_id_;  // See UnansweredWrite.
  bool is_started_ = false;
  bool is_acknowledged_ = false;
};

}  // namespace cleat
