#pragma once

#include "base/test_hooks.h"
#include "chunkserver/primary/client_reply.h"
#include "chunkserver/shard/replica.h"

namespace cleat {

// Applies the volume's limits and its window to the reads and writes of one primary. Destroying it
// answers the requests that wait.
class RequestGate {
 public:
  explicit RequestGate(Replica& replica) : replica_(replica) {}

  // Calls `start(ClientReply)` now or later, or refuses the request with kUnavailable.
  template <typename Start>
  void Admit(RequestShape request, ClientReply reply, Start start) {
    ShardVolume& volume = replica_.GetVolume();
    const Instant now = replica_.GetContext().Now();
    volume.window.ReportClientBacklog(reply.GetClientBacklogBytes(), now);
    volume.window.ReportContention(replica_.DetectContention(now), now);
    replica_.RecordRequest(request.payload_bytes, now);
    if (const Status status = volume.limiter.AdmitRequest(request.payload_bytes, now);
        !status.ok()) {
      reply.SendStatus(status);
    } else if (VolumeWindow::Permit permit = volume.window.TryAcquire(request, now)) {
      reply.HoldPermit(std::move(permit));
      start(std::move(reply));
    } else {
      waiters_.Add(StartWhenPermitted(request, std::move(reply), std::move(start)));
    }
  }

  bool HasWaiting() const { return waiter_count_ > 0; }

 private:
  template <typename Start>
  Task<> StartWhenPermitted(RequestShape request, ClientReply reply, Start start) {
    VolumeWindow& window = replica_.GetVolume().window;
    const uint64_t memory_bytes = request.is_read ? 0 : request.payload_bytes;
    const auto volume_memory = window.GetQueueBudget().TryReserve(memory_bytes);
    const auto shard_memory = replica_.GetContext().queued_requests.TryReserve(memory_bytes);
    if (!volume_memory || !shard_memory) {
      CLEAT_COVER("volume_queue_full");
      reply.SendStatus(Status(StatusCode::kUnavailable, "too many requests are queued"));
      co_return;
    }
    ++waiter_count_;
    reply.HoldPermit(co_await window.Acquire(request));
    --waiter_count_;
    start(std::move(reply));
  }

  Replica& replica_;
  size_t waiter_count_ = 0;
  TaskGroup waiters_;
};

}  // namespace cleat
