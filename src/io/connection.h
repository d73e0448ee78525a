#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/tuning.h"
#include "io/frame.h"
#include "io/handshake.h"
#include "io/receive_budget.h"

namespace cleat {

// What the connections of one loop share. With shared buffers, an idle connection holds none.
struct ConnectionResources {
  EventLoop& loop;
  ReceiveBudget receive_budget;
  std::vector<char> receive_buffer = std::vector<char>(kSocketSliceBytes + kKiB);
  std::vector<char> send_buffer = std::vector<char>(kSocketSliceBytes);
  std::string decryption_scratch;
  std::string encryption_scratch;
};

// Moves frames between an established socket and its owner. Loop thread only.
class Connection final : public std::enable_shared_from_this<Connection>,
                         private ReceiveBudget::Client {
 public:
  // The handlers may call Close. None is called inline by a public method of Connection.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual WorkClass GetWorkClass() const = 0;
    virtual void HandleMessage(Message message) = 0;
    // The connection is already closed.
    virtual void HandleFailure(const Status& reason) = 0;
  };

  // Receiving pauses while `queue` holds more than `pause_threshold_bytes`. Call Close before
  // `owner` or `queue` is destroyed.
  Connection(ConnectionResources& resources, EstablishedSocket socket, Owner& owner,
             FrameQueue& queue, uint64_t pause_threshold_bytes);

  // Call after pushing to the queue. All frames of one iteration share one system call.
  void ScheduleSend();
  void Close();
  // Bytes popped from the queue that the socket has not accepted.
  size_t GetUnsentBytes() const { return unsent_bytes_.size(); }

 private:
  enum class BudgetState : uint8_t { kNone, kWaiting, kGranted };

  bool IsOpen() const { return owner_ != nullptr; }
  void Fail(const Status& reason);
  void HandleEvents(uint32_t events);
  // Requires IsOpen().
  WorkClass SelectClass(bool is_bulk_frame) const;

  bool HasDueBytes(Instant now) const;
  WorkClass GetSendClass() const {
    return SelectClass(!queue_.IsEmpty() && queue_.IsNextFrameBulk());
  }
  void SendFrames();
  void SendSlice(Instant now);
  std::string_view EncryptSlice(Instant now);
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
  void HandleEviction() override;
  uint64_t GetReceivedBytes() const override { return received_bytes_; }

  ConnectionResources& resources_;
  EstablishedSocket socket_;
  Owner* owner_;  // Null once closed.
  FrameQueue& queue_;
  const uint64_t pause_threshold_bytes_;

  bool writable_ = true;
  bool send_scheduled_ = false;
  std::string unsent_bytes_;

  bool readable_ = false;
  bool hung_up_ = false;  // The stream ends after the buffered bytes, with no further event.
  bool receive_scheduled_ = false;
  BudgetState budget_state_ = BudgetState::kNone;
  uint64_t received_bytes_ = 0;
  std::string unparsed_bytes_;  // Plaintext of a frame that waits for the receive budget.
  FrameParser parser_;

  Timer due_timer_;
  Timer expiration_timer_;
  std::optional<FdWatcher> watcher_;
};

}  // namespace cleat
