#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/tuning.h"
#include "io/io_thread.h"
#include "io/net/frame.h"
#include "io/net/handshake.h"
#include "io/net/receive_budget.h"
#include "scheduling/send_window.h"

namespace cleat {

// What the connections of one loop share. With shared buffers, an idle connection holds none.
struct ConnectionResources {
  ConnectionResources(EventLoop& loop, const TransportLimits& limits)
      : loop(loop),
        receive_budget(loop, limits.max_receive_bytes, limits.receive_progress_interval) {}

  EventLoop& loop;
  ReceiveBudget receive_budget;
  std::vector<char> receive_buffer = std::vector<char>(kSocketSliceBytes + kKiB);
  std::vector<char> send_buffer = std::vector<char>(kSocketSliceBytes);
  std::string decryption_scratch;
  std::string encryption_scratch;
};

// What a connection takes with it to another loop, besides its FrameQueue.
struct ConnectionState {
  EstablishedSocket socket;
  // Receiving pauses while the queue holds more than this.
  uint64_t pause_threshold_bytes = 0;
  FrameParser parser;
  std::string unsent_bytes;
  std::string unparsed_bytes;  // Plaintext of a frame that waits for the receive budget.
};

// Moves frames between an established socket and its owner. Loop thread only.
class Connection final : public std::enable_shared_from_this<Connection>,
                         private ReceiveBudget::Client {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual WorkClass GetWorkClass() const = 0;
    // These two may call Close, and are not called inline by a public method of Connection.
    virtual void HandleMessage(Message message) = 0;
    // The connection is already closed.
    virtual void HandleFailure(const Status& reason) = 0;
    // Returning false pauses receiving until ResumeReceive.
    virtual bool PollReceiveWindow(WorkClass /*work_class*/) { return true; }
    // A frame over kMaxSmallFrameBytes is being sent or received.
    virtual void HandleBulkTransfer() {}
    virtual void HandleSendProgress() {}
    // The messages of one read of the socket have been handled.
    virtual void HandleReceiveProgress() {}
    // See MessageReceiver.
    virtual void HandleReceiveDelay() {}
  };

  // Call Close or Detach before `owner` or `queue` is destroyed.
  static std::shared_ptr<Connection> Start(ConnectionResources& resources, ConnectionState state,
                                           Owner& owner, FrameQueue& queue);
  // Only for Start.
  Connection(ConnectionResources& resources, ConnectionState state, Owner& owner,
             FrameQueue& queue);

  // Call after pushing to the queue. All frames of one iteration share one system call.
  void ScheduleSend();
  void ResumeReceive();
  void Close();
  // As Close, but keeps the socket open. Not from a method of the owner.
  ConnectionState Detach();
  // Bytes popped from the queue that the socket has not accepted.
  size_t GetUnsentBytes() const { return unsent_bytes_.size(); }
  TransferCounters SampleTransfer() const { return ReadTransferCounters(socket_.fd.get()); }

 private:
  enum class BudgetState : uint8_t { kNone, kWaiting, kGranted };

  bool IsOpen() const { return owner_ != nullptr; }
  void Fail(const Status& reason);
  Status GetHangUpReason() const;
  void HandleEvents(uint32_t events);
  // Requires IsOpen().
  WorkClass SelectClass(bool is_bulk_frame) const;

  bool HasDueBytes(Instant now) const;
  WorkClass GetSendClass() const {
    return SelectClass(!queue_.IsEmpty() && queue_.IsNextFrameBulk());
  }
  void SendFrames();
  void UpdateSendWindow(Instant now);
  void SendSlice(Instant now);
  std::string_view EncryptSlice(Instant now);
  std::string_view TakePlaintextSlice(Instant now);
  // Returns the bytes that the socket did not accept.
  std::string_view SendBytes(std::string_view bytes);

  bool CanReceive() const;
  bool IsReceivingBulk() const { return parser_.GetFrameBytes() > kMaxSmallFrameBytes; }
  WorkClass GetReceiveClass() const { return SelectClass(IsReceivingBulk()); }
  void ScheduleReceive();
  void ReceiveFrames();
  Status ReceiveSlice();
  Status ParseFrames(std::string_view bytes);
  bool AcquireBudget();
  void ReleaseBudget();

  void HandleGrant() override;
  void HandleContention() override { owner_->HandleReceiveDelay(); }
  void HandleEviction() override;
  uint64_t GetReceivedBytes() const override { return received_bytes_; }

  ConnectionResources& resources_;
  EstablishedSocket socket_;
  Owner* owner_;  // Null once closed.
  FrameQueue& queue_;
  const uint64_t pause_threshold_bytes_;

  SendWindow send_window_;
  bool writable_ = true;
  int send_errno_ = 0;
  bool has_send_progressed_ = false;  // Only then may the next slice precede waiting ones.
  bool send_scheduled_ = false;
  bool has_bulk_timeout_ = false;
  std::string unsent_bytes_;

  bool readable_ = false;
  bool hung_up_ = false;  // The stream ends after the buffered bytes, with no further event.
  bool receive_scheduled_ = false;  // Also while it waits for ResumeReceive.
  BudgetState budget_state_ = BudgetState::kNone;
  uint64_t received_bytes_ = 0;
  std::string unparsed_bytes_;  // Plaintext of a frame that waits for the receive budget.
  FrameParser parser_;

  Timer due_timer_;
  Timer expiration_timer_;
  std::optional<FdWatcher> watcher_;
};

}  // namespace cleat
