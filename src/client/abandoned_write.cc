#include "client/abandoned_write.h"

#include "base/test_hooks.h"

namespace cleat {

UnansweredWrite AbandonedWrite::RepeatWrite() {
  if (!std::exchange(is_started_, true)) {
    CLEAT_COVER("abandoned_write_repeated");
    router_.StartCallDespiteFailure(*this, request_.chunk.index, {payload_.size()});
  }
  ResendCall();
  return {request_.request_id, request_.range, issue_snapshot_id_};
}

Status AbandonedWrite::SendAttempt(Rpc& rpc, const std::shared_ptr<Channel>& channel) {
  return Start(rpc, channel, IsDiscard() ? kDiscard : kWrite,
               MakeWritePacket(request_, payload_, router_.GetSnapshotId(), depends_on_));
}

Result<Duration> AbandonedWrite::AcceptResponse(Message response) {
  CLEAT_ASSIGN_OR_RETURN(const Packet<WriteResponse> packet,
                         Rpc::DecodeResponse(kWrite, std::move(response)));
  return router_.RecordAcknowledgment(request_.chunk.index, packet.body);
}

// A refusal by the fence does not show that the write was never committed.
void AbandonedWrite::HandleAnswer(const Status& status) {
  is_started_ = false;
  is_acknowledged_ = status.ok();
  router_.AdoptSnapshotId(status);
}

}  // namespace cleat
