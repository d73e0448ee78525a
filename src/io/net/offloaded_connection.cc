#include "io/net/offloaded_connection.h"

#include <algorithm>

namespace cleat {
namespace {

uint64_t GetChargedBytes(const Message& message) {
  return GetFrameBytes(message) + kMessageOverheadBytes;
}

}  // namespace

void MessageBatcher::Push(OffloadedConnection& connection, Message&& message, Instant due_time) {
  if (!batch_) {
    batch_ = std::make_unique_for_overwrite<Batch>();
    source_.Defer(EventLoop::Stage::kHandOff, [this] { Flush(); });
  }
  batch_->items.emplace_back(&connection, std::move(message), due_time);
}

void MessageBatcher::Post(Callback<> callback) {
  Flush();
  target_.Post(std::move(callback));
}

void MessageBatcher::Flush() {
  if (!batch_) return;
  target_.Post([handler = handler_, batch = std::move(batch_)] { handler(batch->items); });
}

NetworkThread::NetworkThread(EventLoop& home, std::unique_ptr<EventLoop> loop,
                             const TransportLimits& limits)
    : home_(home),
      loop_(std::move(loop)),
      max_undelivered_bytes_(limits.max_undelivered_bytes),
      outgoing_(home, *loop_, OffloadedConnection::SendBatch),
      incoming_(*loop_, home, OffloadedConnection::ReceiveBatch),
      resources_(std::in_place, *loop_, limits) {}

NetworkThread::~NetworkThread() {
  loop_->Stop([this] {
    paused_connections_.clear();
    resources_.reset();
  });
}

void NetworkThread::ResumeConnections() {
  for (const auto& connection : std::exchange(paused_connections_, {})) connection->ResumeReceive();
}

void NetworkThread::AddDeliveryTurn(DeliveryTurn turn) {
  if (delivery_turns_.empty()) ScheduleDeliveryTurns();
  delivery_turns_.push_back(std::move(turn));
}

void NetworkThread::ScheduleDeliveryTurns() {
  home_.GetSlices().PushBack(WorkClass::kForeground, [this] { RunDeliveryTurns(); });
}

void NetworkThread::RunDeliveryTurns() {
  for (uint64_t slice_bytes = 0; slice_bytes < kBytesPerSlice && !delivery_turns_.empty();) {
    auto& [connection, turn_bytes] = delivery_turns_.front();
    const uint64_t byte_count =
        connection->DeliverMessages(std::min(turn_bytes, kBytesPerSlice - slice_bytes));
    slice_bytes += byte_count;
    turn_bytes -= std::min(turn_bytes, byte_count);
    if (turn_bytes == 0 || connection->inbox_.empty()) delivery_turns_.pop_front();
  }
  if (!delivery_turns_.empty()) ScheduleDeliveryTurns();
}

// A batch refers to its connections by plain pointers. They stay valid because the home loop's last
// callback, from Close or Recall, holds a reference and returns it after the last incoming batch.

void OffloadedConnection::Start(ConnectionState state, FrameQueue& queue) {
  queue_.Prepend(queue);
  transfer_ = ReadTransferCounters(state.socket.fd.get());
  pushed_bytes_ = submitted_bytes_ = queue_.GetQueuedBytes() + state.unsent_bytes.size();
  pushed_count_ = submitted_count_ = queue_.GetMessageCount();
  SetAccountedBytes(submitted_bytes_);
  PublishWorkClass();
  thread_.outgoing_.Post([this, state = std::move(state)]() mutable {
    connection_ = Connection::Start(*thread_.resources_, std::move(state), *this, queue_);
  });
}

void OffloadedConnection::Send(Message&& message, Instant due_time) {
  submitted_bytes_ += GetFrameBytes(message);
  ++submitted_count_;
  cost_ += GetChargedBytes(message);
  SetAccountedBytes(GetMaxQueuedBytes());
  PublishWorkClass();
  thread_.outgoing_.Push(*this, std::move(message), due_time);
}

void OffloadedConnection::Recall() {
  is_running_ = false;
  thread_.outgoing_.Post([this, self = shared_from_this()]() mutable {
    std::optional<ConnectionState> state;
    if (connection_) state = std::exchange(connection_, nullptr)->Detach();
    thread_.incoming_.Post([self = std::move(self), state = std::move(state)]() mutable {
      if (self->owner_ == nullptr) return;
      self->returned_state_ = std::move(state);
      self->FinishDelivery();
    });
  });
}

void OffloadedConnection::Close() {
  owner_ = nullptr;
  SetAccountedBytes(0);
  returned_state_.reset();
  uint64_t dropped_bytes = 0;
  for (const Message& message : inbox_) dropped_bytes += GetChargedBytes(message);
  inbox_.clear();
  ReleaseMessages(dropped_bytes);
  if (!std::exchange(is_running_, false)) return;
  thread_.outgoing_.Post([this, self = shared_from_this()]() mutable {
    if (connection_) std::exchange(connection_, nullptr)->Close();
    queue_.Clear();
    thread_.incoming_.Post([self = std::move(self)] {});
  });
}

OffloadedConnection::Usage OffloadedConnection::TakeUsage() {
  SetAccountedBytes(GetQueuedBytes());
  return {std::exchange(cost_, 0), has_bulk_frames_.exchange(false, std::memory_order_relaxed),
          owner_->GetWorkClass() == WorkClass::kForeground};
}

TransferCounters OffloadedConnection::SampleTransfer() {
  if (is_running_) {
    thread_.outgoing_.Post([this] {
      if (!connection_) return;
      thread_.incoming_.Post(
          [this, sample = connection_->SampleTransfer()] { transfer_ = sample; });
    });
  }
  return transfer_;
}

void OffloadedConnection::SetAccountedBytes(uint64_t byte_count) {
  total_queued_bytes_ += byte_count - std::exchange(accounted_bytes_, byte_count);
}

void OffloadedConnection::PublishWorkClass() {
  const WorkClass work_class = owner_->GetWorkClass();
  if (work_class != GetWorkClass()) work_class_.store(work_class, std::memory_order_relaxed);
}

void OffloadedConnection::ReceiveBatch(std::span<MessageBatcher::Item> batch) {
  for (MessageBatcher::Item& item : batch) __builtin_prefetch(item.message.header.data());
  for (auto first = batch.begin(); first != batch.end();) {
    OffloadedConnection* connection = first->connection;
    const auto end = std::find_if(first, batch.end(),
                                  [&](const auto& item) { return item.connection != connection; });
    connection->ReceiveMessages({std::exchange(first, end), end});
  }
}

void OffloadedConnection::ReceiveMessages(std::span<MessageBatcher::Item> items) {
  const auto is_foreground = [this] {
    return owner_ != nullptr && owner_->GetWorkClass() == WorkClass::kForeground;
  };
  uint64_t deferred_bytes = 0;
  for (MessageBatcher::Item& item : items) {
    if (is_foreground() && owner_->IsUrgent(item.message)) {
      inbox_.push_front(std::move(item.message));
      DeliverMessages(/*min_bytes=*/1);
    } else {
      deferred_bytes += GetChargedBytes(item.message);
      inbox_.push_back(std::move(item.message));
    }
  }
  if (owner_ == nullptr) return Close();
  if (deferred_bytes == 0) return;
  is_foreground() ? thread_.AddDeliveryTurn({shared_from_this(), deferred_bytes})
                  : ScheduleDelivery();
}

void OffloadedConnection::ScheduleDelivery() {
  if (std::exchange(is_delivery_scheduled_, true)) return;
  auto deliver = [self = shared_from_this()] {
    self->is_delivery_scheduled_ = false;
    self->DeliverMessages(kBytesPerSlice);
    if (!self->inbox_.empty()) self->ScheduleDelivery();
  };
  thread_.home_.GetSlices().PushBack(owner_->GetWorkClass(), std::move(deliver),
                                     owner_->GetPeer().volume);
}

uint64_t OffloadedConnection::DeliverMessages(uint64_t min_bytes) {
  uint64_t byte_count = 0;
  while (!inbox_.empty() && byte_count < min_bytes) {
    Message message = std::move(inbox_.front());
    inbox_.pop_front();
    byte_count += GetChargedBytes(message);
    owner_->HandleMessage(std::move(message));
    RunReadyTasks();
  }
  cost_ += byte_count;
  ReleaseMessages(byte_count);
  if (owner_ != nullptr) PublishWorkClass();
  FinishDelivery();
  return byte_count;
}

void OffloadedConnection::ReleaseMessages(uint64_t byte_count) {
  // Sequentially consistent, as in PollReceiveWindow: at least one side sees the other's store.
  delivered_bytes_ += byte_count;
  thread_.delivered_bytes_ += byte_count;
  if (thread_.has_paused_connections_.load() && thread_.has_paused_connections_.exchange(false)) {
    thread_.loop_->Post([&thread = thread_] { thread.ResumeConnections(); });
  }
}

void OffloadedConnection::FinishDelivery() {
  if (owner_ == nullptr || !inbox_.empty()) return;
  if (!failure_.ok()) return owner_->HandleFailure(failure_);
  if (!returned_state_) return;
  SetAccountedBytes(0);
  std::exchange(owner_, nullptr)->HandleReturn(*std::move(returned_state_), queue_);
}

void OffloadedConnection::SendBatch(std::span<MessageBatcher::Item> batch) {
  for (auto& [offloaded, message, due_time] : batch) {
    if (!offloaded->connection_) continue;
    offloaded->thread_.loop_->RecordDataTransfer();
    offloaded->pushed_bytes_ += GetFrameBytes(message);
    ++offloaded->pushed_count_;
    offloaded->queue_.Push(std::move(message), due_time);
    offloaded->connection_->ScheduleSend();
  }
}

void OffloadedConnection::HandleMessage(Message message) {
  received_bytes_ += GetChargedBytes(message);
  thread_.received_bytes_ += GetChargedBytes(message);
  thread_.loop_->RecordDataTransfer();
  thread_.incoming_.Push(*this, std::move(message), {});
}

void OffloadedConnection::HandleFailure(const Status& reason) {
  connection_.reset();
  thread_.incoming_.Post([this, reason] {
    failure_ = reason;
    FinishDelivery();
  });
}

bool OffloadedConnection::PollReceiveWindow(WorkClass work_class) {
  // The other classes leave half of the thread's limit to the foreground.
  const uint64_t thread_limit_bytes =
      thread_.max_undelivered_bytes_ / (work_class == WorkClass::kForeground ? 1 : 2);
  const auto is_open = [&] {
    return received_bytes_ - known_delivered_bytes_ < kReceiveWindowBytes &&
           thread_.received_bytes_ - thread_.known_delivered_bytes_ < thread_limit_bytes;
  };
  const auto reload_and_check = [&] {
    known_delivered_bytes_ = delivered_bytes_.load();
    thread_.known_delivered_bytes_ = thread_.delivered_bytes_.load();
    return is_open();
  };
  if (is_open() || reload_and_check()) return true;
  thread_.has_paused_connections_.store(true);
  if (reload_and_check()) return true;
  thread_.paused_connections_.push_back(connection_);
  return false;
}

void OffloadedConnection::HandleReceiveDelay() {
  thread_.incoming_.Post([this] {
    if (owner_ != nullptr) owner_->HandleReceiveDelay();
  });
}

void OffloadedConnection::HandleSendProgress() {
  sent_bytes_.store(pushed_bytes_ - queue_.GetQueuedBytes() - connection_->GetUnsentBytes(),
                    std::memory_order_relaxed);
  sent_count_.store(pushed_count_ - queue_.GetMessageCount(), std::memory_order_relaxed);
}

}  // namespace cleat
