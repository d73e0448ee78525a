#include "support/simulated_stream.h"

#include <algorithm>

namespace cleat {

template <typename... Arguments>
Callback<> SimulatedStream::BindWeakly(void (SimulatedStream::*method)(Arguments...),
                                       Arguments... arguments) {
  return [weak_self = weak_from_this(), method, arguments...] {
    if (const auto self = weak_self.lock()) (*self.*method)(arguments...);
  };
}

void SimulatedStream::SendMessage(uint64_t byte_count, bool is_bulk, Callback<> on_receipt) {
  queued_offset_ += byte_count;
  messages_.push_back({queued_offset_, is_bulk, std::move(on_receipt)});
  ScheduleSend();
}

std::deque<SimulatedStream::PendingMessage>::iterator SimulatedStream::FindMessage(
    uint64_t offset) {
  return std::ranges::upper_bound(messages_, offset, {}, &PendingMessage::end_offset);
}

WorkClass SimulatedStream::SelectClass(End& end, uint64_t offset) {
  const WorkClass work_class = end.get_work_class();
  const bool is_demoted = work_class == WorkClass::kForeground && FindMessage(offset)->is_bulk;
  return is_demoted ? WorkClass::kBacklog : work_class;
}

void SimulatedStream::ShareLinkQueues() {
  id_ = 0;
  segment_bytes_ = 9000;
  send_window_.emplace();
}

// A segment counts as acknowledged once it is in the receiver's buffer.
bool SimulatedStream::HasRoomInSendWindow() {
  if (!send_window_ || sender_.get_work_class() == WorkClass::kForeground) return true;
  const auto has_room = [this] {
    return sent_offset_ - buffered_offset_ < send_window_->GetBytes();
  };
  if (const Instant now(scheduler_.GetTime()); !has_room() && send_window_->IsUpdateDue(now)) {
    send_window_->UpdateWindow(
        {buffered_offset_, latency_.usual.min, latency_.usual.max, segment_bytes_}, now);
  }
  return has_room();
}

void SimulatedStream::ScheduleSend() {
  if (send_window_ && sent_offset_ == queued_offset_) send_window_->RecordIdleSender();
  if (sent_offset_ == queued_offset_ || sent_offset_ - received_offset_ >= window_bytes_ ||
      !HasRoomInSendWindow() || std::exchange(is_send_scheduled_, true)) {
    return;
  }
  SimulatedCpu& cpu = *sender_.loop->GetCpu();
  const WorkClass work_class = SelectClass(sender_, sent_offset_);
  Callback<> send = BindWeakly(&SimulatedStream::SendSegment);
  work_class == WorkClass::kForeground
      ? cpu.PushOutput(std::move(send))
      : cpu.PushSlice(work_class, std::move(send), sender_.peer_volume);
}

void SimulatedStream::SendSegment() {
  is_send_scheduled_ = false;
  const uint64_t byte_count = std::min(queued_offset_ - sent_offset_, segment_bytes_);
  const size_t message_count = FindMessage(sent_offset_ + byte_count) - FindMessage(sent_offset_);
  sent_offset_ += byte_count;
  SimulatedCpu& cpu = *sender_.loop->GetCpu();
  cpu.ChargeTime(cpu.GetModel().GetSocketCallTime(byte_count, message_count));
  sender_.link.TransferSegment(id_, byte_count,
                               BindWeakly(&SimulatedStream::PropagateSegment, byte_count));
  ScheduleSend();
}

void SimulatedStream::PropagateSegment(uint64_t byte_count) {
  const Duration now = scheduler_.GetTime();
  last_arrival_time_ =
      std::max(last_arrival_time_, now + latency_.DrawLatency(scheduler_.GetRandom()));
  scheduler_.Schedule(last_arrival_time_ - now,
                      BindWeakly(&SimulatedStream::EnterReceiverLink, byte_count));
}

void SimulatedStream::EnterReceiverLink(uint64_t byte_count) {
  receiver_.link.TransferSegment(id_, byte_count,
                                 BindWeakly(&SimulatedStream::BufferSegment, byte_count));
}

void SimulatedStream::BufferSegment(uint64_t byte_count) {
  buffered_offset_ += byte_count;
  receiver_.loop->IsStopped() ? ReceiveSegment() : ScheduleReceive();
}

void SimulatedStream::ScheduleReceive() {
  if (received_offset_ == buffered_offset_ || std::exchange(is_receive_scheduled_, true)) return;
  SimulatedCpu& cpu = *receiver_.loop->GetCpu();
  const WorkClass work_class = SelectClass(receiver_, received_offset_);
  Callback<> receive = BindWeakly(&SimulatedStream::ReceiveSegment);
  work_class == WorkClass::kForeground
      ? cpu.PushEvent(std::move(receive))
      : cpu.PushSlice(work_class, std::move(receive), receiver_.peer_volume);
}

void SimulatedStream::ReceiveSegment() {
  is_receive_scheduled_ = false;
  SimulatedCpu& cpu = *receiver_.loop->GetCpu();
  // A foreground connection reads up to four segments in one iteration.
  const bool is_foreground = SelectClass(receiver_, received_offset_) == WorkClass::kForeground;
  const uint64_t byte_count = std::min(buffered_offset_ - received_offset_,
                                       (is_foreground ? 4 : 1) * SimulatedLink::kMaxSegmentBytes);
  received_offset_ += byte_count;
  size_t message_count = FindMessage(received_offset_) - messages_.begin();
  cpu.ChargeTime(cpu.GetModel().GetSocketCallTime(byte_count, message_count));
  for (; message_count > 0; --message_count) {
    Callback<> on_receipt = std::move(messages_.front().on_receipt);
    messages_.pop_front();
    on_receipt();
    RunReadyTasks();
  }
  ScheduleReceive();
  ScheduleSend();
}

}  // namespace cleat
