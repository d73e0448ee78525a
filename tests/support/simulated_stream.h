#pragma once

#include <deque>
#include <memory>

#include "scheduling/send_window.h"
#include "support/simulated_link.h"
#include "support/simulated_loop.h"

namespace cleat {

// One direction of a connection between threads that have a SimulatedCpu. Its bytes take the time
// of the sending thread, of both links and of the receiving thread, in the slices and classes that
// Connection uses. Destroying it drops its messages. Create it with std::make_shared.
class SimulatedStream : public std::enable_shared_from_this<SimulatedStream> {
 public:
  struct End {
    std::shared_ptr<SimulatedLoop> loop;
    SimulatedLink& link;
    VolumeId peer_volume;
    Callback<WorkClass()> get_work_class;
  };

  // At most `window_bytes` are sent and not yet received. `latency` may change later.
  SimulatedStream(Scheduler& scheduler, uint64_t id, End sender, End receiver,
                  const LatencyModel& latency, uint64_t window_bytes)
      : scheduler_(scheduler),
        id_(id),
        sender_(std::move(sender)),
        receiver_(std::move(receiver)),
        latency_(latency),
        window_bytes_(window_bytes) {}

  // See NetworkOptions::has_shared_link_queues.
  void ShareLinkQueues();
  // `on_receipt` runs on the receiver's thread, unless that has stopped.
  void SendMessage(uint64_t byte_count, bool is_bulk, Callback<> on_receipt);

 private:
  // Offsets count the bytes of the stream.
  struct PendingMessage {
    uint64_t end_offset = 0;
    bool is_bulk = false;
    Callback<> on_receipt;
  };

  // Returns a callback that calls `method` with `arguments` if the stream still exists.
  template <typename... Arguments>
  Callback<> BindWeakly(void (SimulatedStream::*method)(Arguments...), Arguments... arguments);
  // Returns the first message that ends after `offset`.
  std::deque<PendingMessage>::iterator FindMessage(uint64_t offset);
  WorkClass SelectClass(End& end, uint64_t offset);
  bool HasRoomInSendWindow();
  void ScheduleSend();
  void SendSegment();
  void PropagateSegment(uint64_t byte_count);
  void EnterReceiverLink(uint64_t byte_count);
  void BufferSegment(uint64_t byte_count);
  void ScheduleReceive();
  void ReceiveSegment();

  Scheduler& scheduler_;
  uint64_t id_;
  End sender_;
  End receiver_;
  const LatencyModel& latency_;
  const uint64_t window_bytes_;
  std::deque<PendingMessage> messages_;  // Not completely received.
  std::optional<SendWindow> send_window_;
  uint64_t segment_bytes_ = SimulatedLink::kMaxSegmentBytes;
  uint64_t queued_offset_ = 0;
  uint64_t sent_offset_ = 0;
  uint64_t buffered_offset_ = 0;
  uint64_t received_offset_ = 0;
  Duration last_arrival_time_{};
  bool is_send_scheduled_ = false;
  bool is_receive_scheduled_ = false;
};

}  // namespace cleat
