#pragma once

// A connection belongs to a home loop, which handles its messages. While it is offloaded, a network
// thread does its system calls, encryption and checksums. See offload_policy.h.

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "io/io_thread.h"
#include "io/net/connection.h"

namespace cleat {

class OffloadedConnection;

// Passes messages from one loop to another, in one batch for each iteration. Source loop only.
class MessageBatcher {
 public:
  struct Item {
    OffloadedConnection* connection;
    Message message;
    Instant due_time;
  };
  struct Batch : FreeListAllocated {
    absl::InlinedVector<Item, 6, FreeListAllocator<Item>> items;
  };
  using Handler = void (*)(std::span<Item> batch);

  MessageBatcher(EventLoop& source, EventLoop& target, Handler handler)
      : source_(source), target_(target), handler_(handler) {}

  void Push(OffloadedConnection& connection, Message&& message, Instant due_time);
  // Runs `callback` on the target loop, after the messages that were pushed before it.
  void Post(Callback<> callback);
  void Flush();

 private:
  EventLoop& source_;
  EventLoop& target_;
  const Handler handler_;
  std::unique_ptr<Batch> batch_;  // Null if it would be empty.
};

// Serves the offloaded connections of one home loop. Home loop only, destruction included.
class NetworkThread {  // NOLINT(clang-analyzer-optin.performance.Padding)
 public:
  // `loop` is the thread's own.
  NetworkThread(EventLoop& home, std::unique_ptr<EventLoop> loop, const TransportLimits& limits);
  // Each of its connections must have been closed or recalled.
  ~NetworkThread();

  EventLoop& GetLoop() const { return *loop_; }

 private:
  friend class OffloadedConnection;

  // Consecutive messages in the inbox of a foreground connection.
  struct DeliveryTurn {
    std::shared_ptr<OffloadedConnection> connection;
    uint64_t byte_count = 0;
  };

  void ResumeConnections();
  // Turns run in order of arrival, in slices, so an urgent message waits for at most one slice.
  void AddDeliveryTurn(DeliveryTurn turn);
  void ScheduleDeliveryTurns();
  void RunDeliveryTurns();

  EventLoop& home_;
  const std::unique_ptr<EventLoop> loop_;
  const uint64_t max_undelivered_bytes_;

  // Written by the home loop.
  alignas(kCacheLineBytes) MessageBatcher outgoing_;
  std::atomic<uint64_t> delivered_bytes_ = 0;
  // A slice is scheduled or running unless this is empty.
  std::deque<DeliveryTurn, FreeListAllocator<DeliveryTurn>> delivery_turns_;

  // Set by the network thread, and cleared by the home loop when it posts ResumeConnections.
  alignas(kCacheLineBytes) std::atomic<bool> has_paused_connections_ = false;

  // Network thread only.
  alignas(kCacheLineBytes) MessageBatcher incoming_;
  std::optional<ConnectionResources> resources_;
  uint64_t received_bytes_ = 0;
  uint64_t known_delivered_bytes_ = 0;
  std::vector<std::shared_ptr<Connection>> paused_connections_;
};

// The home loop's handle on a connection that runs on a NetworkThread. Messages keep their order in
// both directions, except that a foreground connection delivers urgent ones first. Home loop only.
// Call Close or Recall before releasing it.
class OffloadedConnection final  // NOLINT(clang-analyzer-optin.performance.Padding)
    : public std::enable_shared_from_this<OffloadedConnection>,
      private Connection::Owner {
 public:
  // The handlers may call Close. None is called inline by a public method.
  class Owner : public Connection::Owner {
   public:
    virtual const PeerIdentity& GetPeer() const = 0;
    // See MessageReceiver.
    virtual bool IsUrgent(const Message& message) const = 0;
    // Ends a Recall, after the last message. `queue` has the frames that were not sent.
    virtual void HandleReturn(ConnectionState state, FrameQueue& queue) = 0;
  };

  // What the connection has transferred since the previous sample.
  struct Usage {
    uint64_t cost = 0;
    bool has_bulk_frames = false;
    bool is_foreground = false;
  };

  // The connection's queue counts towards `total_queued_bytes`, as of the last Send or TakeUsage.
  OffloadedConnection(NetworkThread& thread, Owner& owner, uint64_t& total_queued_bytes)
      : thread_(thread), owner_(&owner), total_queued_bytes_(total_queued_bytes) {}

  // Takes the frames of `queue`.
  void Start(ConnectionState state, FrameQueue& queue);
  // Requires IsRunning().
  void Send(Message&& message, Instant due_time);
  // Moves the connection back to the home loop. Requires IsRunning().
  void Recall();
  // Drops the queue and any undelivered messages. No handler is called afterwards.
  void Close();

  bool IsRunning() const { return is_running_; }
  uint64_t GetQueuedBytes() const {
    known_sent_bytes_ = sent_bytes_.load(std::memory_order_relaxed);
    return GetMaxQueuedBytes();
  }
  // An upper bound, which reads no memory of the network thread.
  uint64_t GetMaxQueuedBytes() const { return submitted_bytes_ - known_sent_bytes_; }
  uint64_t GetMessageCount() const {
    return submitted_count_ - sent_count_.load(std::memory_order_relaxed);
  }
  // Requires IsRunning().
  Usage TakeUsage();
  // Returns the previous sample, and requests the next.
  TransferCounters SampleTransfer();

  static void SendBatch(std::span<MessageBatcher::Item> batch);
  static void ReceiveBatch(std::span<MessageBatcher::Item> batch);

 private:
  friend class NetworkThread;

  // On the home loop.
  void SetAccountedBytes(uint64_t byte_count);
  void PublishWorkClass();
  void ReceiveMessages(std::span<MessageBatcher::Item> items);
  void ScheduleDelivery();
  // Delivers from `inbox_` until it is empty or `min_bytes` is reached. Returns the bytes.
  uint64_t DeliverMessages(uint64_t min_bytes);
  void ReleaseMessages(uint64_t byte_count);
  void FinishDelivery();

  // On the network thread.
  WorkClass GetWorkClass() const override { return work_class_.load(std::memory_order_relaxed); }
  void HandleMessage(Message message) override;
  void HandleFailure(const Status& reason) override;
  bool PollReceiveWindow(WorkClass work_class) override;
  bool PrioritizesUrgentFrames() const override { return true; }
  void HandleBulkTransfer() override { has_bulk_frames_.store(true, std::memory_order_relaxed); }
  void HandleSendProgress() override;
  void HandleReceiveProgress() override { thread_.incoming_.Flush(); }
  void HandleReceiveDelay() override;

  NetworkThread& thread_;
  std::atomic<WorkClass> work_class_ = WorkClass::kForeground;

  // Written by the home loop.
  alignas(kCacheLineBytes) Owner* owner_;  // Null once closed.
  uint64_t& total_queued_bytes_;
  uint64_t accounted_bytes_ = 0;
  uint64_t submitted_bytes_ = 0;
  mutable uint64_t known_sent_bytes_ = 0;
  uint64_t submitted_count_ = 0;
  uint64_t cost_ = 0;
  std::atomic<uint64_t> delivered_bytes_ = 0;
  TransferCounters transfer_;
  bool is_running_ = true;
  bool is_delivery_scheduled_ = false;
  std::deque<Message, FreeListAllocator<Message>> inbox_;
  // These take effect once `inbox_` is empty.
  Status failure_;
  std::optional<ConnectionState> returned_state_;

  // Written by the network thread.
  alignas(kCacheLineBytes) std::atomic<uint64_t> sent_bytes_ = 0;
  std::atomic<uint64_t> sent_count_ = 0;
  std::atomic<bool> has_bulk_frames_ = false;

  // Network thread only, from Start until the connection has returned.
  alignas(kCacheLineBytes) uint64_t pushed_bytes_ = 0;
  uint64_t pushed_count_ = 0;
  uint64_t received_bytes_ = 0;
  uint64_t known_delivered_bytes_ = 0;
  uint64_t queue_bytes_ = 0;
  FrameQueue queue_{queue_bytes_};
  std::shared_ptr<Connection> connection_;
};

}  // namespace cleat
