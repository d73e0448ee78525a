#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/crc32c.h"
#include "base/free_list.h"
#include "base/product_limits.h"
#include "base/status.h"
#include "base/tuning.h"
#include "base/work_class.h"
#include "io/peer_identity.h"
#include "io/tls/certificate_expiration.h"

namespace cleat {

inline constexpr uint64_t kMaxMessageHeaderBytes = 16 * kMiB;
inline constexpr uint64_t kMaxMessagePayloadBytes = kMaxRequestBytes + kMiB;

// A process listens on one address. `thread_index` selects one of its event loops.
struct Endpoint {
  std::string address;  // HOST:PORT
  uint32_t thread_index = 0;
  // Unless it is zero, a chunkserver of another cluster refuses every message: addresses get
  // reused.
  uint64_t cluster_id = 0;

  auto operator<=>(const Endpoint&) const = default;
};

// A chunkserver's control thread and a controller have index 0. Shards follow.
constexpr uint32_t GetShardThreadIndex(uint32_t shard_index) { return shard_index + 1; }

// A received payload has memory of its own, so keeping it retains no other message. The TCP
// transport aligns it for direct I/O if its size is a multiple of kBlockBytes.
struct Message {
  Buffer header;
  Buffer payload;
  // Of a received payload, if the transport has computed them. They are never sent.
  PayloadChecksums checksums;
  // Whether a commit waits for it. Only its sender knows this: see MessageReceiver::IsUrgent.
  bool is_urgent = false;
};

// The progress of one connection, which includes parts of messages.
struct TransferCounters {
  uint64_t received_bytes = 0;
  uint64_t acknowledged_bytes = 0;
  uint64_t unacknowledged_bytes = 0;  // Taken by the operating system, whether sent or not.
  bool is_retransmitting = false;     // It has not recovered from a retransmission timeout yet.
  bool is_connect_queued = false;     // It waits for this process's earlier handshakes.

  // Whether a busy link has advanced. An idle one does not count, because the host of a hung peer
  // also acknowledges new messages.
  bool HasSentSince(uint64_t earlier_acknowledged_bytes) const {
    return acknowledged_bytes >= earlier_acknowledged_bytes + kMinCallProgressBytes &&
           unacknowledged_bytes >= kMinCallProgressBytes;
  }
};

// A two-way path to one peer: one TCP connection at a time. Messages may be lost, duplicated or
// reordered, but not altered. An outbound channel connects on first use and reconnects on later
// use; an inbound channel stays closed once its connection ends. Not thread-safe.
class Channel {
 public:
  virtual ~Channel() = default;

  // Queues `message` without calling the receiver inline. Returns false if it was dropped because
  // the channel is closed or its bounded queue is full.
  virtual bool Send(Message message) = 0;
  // Bytes queued and not yet taken by the operating system.
  virtual uint64_t GetQueuedBytes() const = 0;
  // For the current connection, so they can decrease. They may date from the previous call.
  virtual TransferCounters SampleTransfer() = 0;
  // Valid once a message has been received on the channel.
  virtual const PeerIdentity& GetPeer() const = 0;
  // Ends the current connection and drops its queue.
  virtual void Disconnect() = 0;

  // The class in which this side sends and receives. A foreground channel transfers a large frame
  // as WorkClass::kBacklog.
  WorkClass GetWorkClass() const { return work_class_; }
  void SetWorkClass(WorkClass work_class) { work_class_ = work_class; }
  // Whether the peer may forward this side's requests to another server.
  bool AllowsRelay() const { return allows_relay_; }
  void AllowRelay(bool is_allowed = true) { allows_relay_ = is_allowed; }
  // When the peer last reported that it lacks the memory to receive.
  Instant GetPeerDelayTime() const { return peer_delay_time_; }
  void SetPeerDelayTime(Instant time) { peer_delay_time_ = time; }
  // The IDs of the peer's calls that await an answer, each with the number of its Responders.
  using OpenCalls = absl::btree_map<uint64_t, uint32_t, std::less<uint64_t>,
                                    FreeListAllocator<std::pair<const uint64_t, uint32_t>>>;
  OpenCalls& GetOpenCalls() { return open_calls_; }

 private:
  OpenCalls open_calls_;
  WorkClass work_class_ = WorkClass::kForeground;
  bool allows_relay_ = false;
  Instant peer_delay_time_ = Instant::min();
};

class MessageReceiver {
 public:
  virtual ~MessageReceiver() = default;

  virtual void HandleMessage(const std::shared_ptr<Channel>& channel, Message message) = 0;
  // Whether `message` may pass the earlier messages that wait for a saturated loop.
  virtual bool IsUrgent(const Message& /*message*/) const { return false; }
  // A hint that messages of `channel` may have been lost. Loss can also occur without it.
  // `reason` is kPermissionDenied or kUnsupportedVersion if either side rejected the handshake.
  virtual void HandleDisconnect(Channel& channel, const Status& reason) = 0;
  // Repeated while a large message of `channel` competes for memory. Must not close the channel.
  virtual void HandleReceiveDelay(Channel& /*channel*/) {}
  // An error closes a new outbound connection to `server` before any message is sent on it.
  virtual Status CheckServer(const PeerIdentity& /*server*/) const { return {}; }
};

// The network as one event loop sees it. Not thread-safe.
class Network {
 public:
  virtual ~Network() = default;

  // Returns a new outbound channel, independent of any other. Releasing it closes it. The peer
  // must prove `expected_role`.
  virtual std::shared_ptr<Channel> Connect(const Endpoint& endpoint, Role expected_role) = 0;
  // Sets the receiver for all channels of this loop. With none, messages are dropped.
  virtual void SetReceiver(MessageReceiver* receiver) = 0;
  // Ends the current connections whose peer presented this credential, so that a peer which has
  // since rotated it reconnects with the new one. A network without TLS has none.
  virtual void DisconnectCredential(uint64_t /*credential_id*/) {}
  // Absent without TLS. Never blocks: it returns what the files held at an earlier call, and has
  // them read again in the background.
  virtual std::optional<OwnCredential> PollOwnCredential() { return std::nullopt; }
};

}  // namespace cleat
