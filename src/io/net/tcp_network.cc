#include "io/net/tcp_network.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/tuning.h"

namespace cleat {
namespace {

constexpr Duration kRejectedReconnectInterval = 2 * kSharedRetryDelay;
constexpr Duration kCredentialReadInterval = kStateRefreshInterval / 2;
constexpr size_t kMaxQueuedMessages = kMaxChannelQueueBytes / kQueueEntryBytes;

}  // namespace

// The send queue and the current connection, if any, which runs on this loop or is offloaded.
class TcpNetwork::TcpChannel : public Channel,
                               public std::enable_shared_from_this<TcpChannel>,
                               private OffloadedConnection::Owner {
 public:
  TcpChannel(TcpNetwork& network, uint64_t& total_queued_bytes)
      : network_(network), total_queued_bytes_(total_queued_bytes), queue_(total_queued_bytes) {
    network_.channels_.insert(this);
  }
  ~TcpChannel() override {
    if (connection_) connection_->Close();
    if (offloaded_) offloaded_->Close();
    network_.channels_.erase(this);
  }

  uint64_t GetQueuedBytes() const final {
    return queue_.GetQueuedBytes() + (connection_ ? connection_->GetUnsentBytes() : 0) +
           (offloaded_ ? offloaded_->GetQueuedBytes() : 0);
  }
  TransferCounters SampleTransfer() override {
    if (!IsConnected()) return {};
    TransferCounters sample =
        offloaded_ ? offloaded_->SampleTransfer() : connection_->SampleTransfer();
    // A SendWindow keeps the backlog here, so the socket of a busy link is often empty (K29).
    sample.unacknowledged_bytes += GetQueuedBytes();
    return sample;
  }
  const PeerIdentity& GetPeer() const final { return peer_; }

  void Disconnect() final {
    if (!IsConnected() && queue_.IsEmpty()) return;
    const std::shared_ptr<TcpChannel> self = shared_from_this();
    const Status reason = CloseConnection({StatusCode::kUnavailable, "disconnected locally"});
    GetLoop().Defer(EventLoop::Stage::kNextIteration,
                    [self, reason] { self->NotifyReceiver(reason); });
  }

  void AttachSocket(EstablishedSocket socket, uint64_t pause_threshold_bytes) {
    peer_ = socket.peer;
    StartConnection({std::move(socket), pause_threshold_bytes,
                     FrameParser(/*computes_checksums=*/network_.pool_ != nullptr)});
  }

 protected:
  // Called when a connection or an attempt has ended. Returns the reason to report.
  virtual Status HandleClose(const Status& reason) = 0;

  TcpNetwork& GetNetwork() const { return network_; }
  EventLoop& GetLoop() const { return network_.resources_.loop; }
  bool IsConnected() const { return connection_ || offloaded_; }

  bool Enqueue(Message message) {
    if (!ValidateFrameSize(message.header.size(), message.payload.size()).ok() ||
        !HasQueueSpace(GetFrameBytes(message))) {
      return false;
    }
    RecordTraffic(message);
    const Duration latency = network_.injected_latency_ + network_.latency_changes_->network.load();
    const Instant due_time = latency == 0ns ? Instant() : GetLoop().Now() + latency;
    if (offloaded_ && offloaded_->IsRunning()) {
      offloaded_->Send(std::move(message), due_time);
    } else {
      queue_.Push(std::move(message), due_time);
      if (connection_) connection_->ScheduleSend();
    }
    return true;
  }

  void HandleFailure(const Status& reason) final {
    const std::shared_ptr<TcpChannel> self = shared_from_this();
    NotifyReceiver(CloseConnection(reason));
  }

 private:
  WorkClass GetWorkClass() const final { return Channel::GetWorkClass(); }

  bool HasQueueSpace(uint64_t frame_bytes) const {
    const uint64_t max_bytes = network_.limits_.max_channel_queue_bytes;
    static_assert(kMaxSmallFrameBytes / sizeof(FramePrefix) < kMaxQueuedMessages);
    if (offloaded_ && queue_.IsEmpty() &&
        offloaded_->GetMaxQueuedBytes() + frame_bytes <= std::min(max_bytes, kMaxSmallFrameBytes)) {
      return true;
    }
    const uint64_t message_count =
        queue_.GetMessageCount() + (offloaded_ ? offloaded_->GetMessageCount() : 0);
    return message_count < kMaxQueuedMessages && GetQueuedBytes() + frame_bytes <= max_bytes;
  }

  void HandleMessage(Message message) final {
    if (network_.receiver_ == nullptr) return;
    RecordTraffic(message);
    network_.receiver_->HandleMessage(shared_from_this(), std::move(message));
  }

  bool IsUrgent(const Message& message) const final {
    return network_.receiver_ != nullptr && network_.receiver_->IsUrgent(message);
  }

  void HandleReceiveDelay() final {
    if (network_.receiver_ != nullptr) network_.receiver_->HandleReceiveDelay(*this);
  }

  void HandleBulkTransfer() final { ScheduleOffload(); }

  void HandleReturn(ConnectionState state, FrameQueue& queue) final {
    queue_.Prepend(queue);
    offloaded_.reset();
    StartConnection(std::move(state));
  }

  void StartConnection(ConnectionState state) {
    connection_ = Connection::Start(network_.resources_, std::move(state), *this, queue_);
  }

  void RecordTraffic(const Message& message) {
    NetworkThreadPool* pool = network_.pool_.get();
    if (message.payload.size() > kMaxIdlePayloadBytes) {
      GetLoop().RecordDataTransfer();
      if (pool != nullptr) pool->RecordPayload(counted_time_);
    }
    if (connection_ && GetLoop().IsSaturated()) ScheduleOffload();
  }

  void ScheduleOffload() {
    if (!network_.pool_ || std::exchange(is_offload_scheduled_, true)) return;
    GetLoop().Defer(EventLoop::Stage::kNextIteration, [channel = weak_from_this()] {
      if (const auto self = channel.lock()) self->Offload();
    });
  }

  void Offload() {
    is_offload_scheduled_ = false;
    if (!connection_) return;
    offloaded_ = network_.pool_->AddConnection(*this, total_queued_bytes_);
    offloaded_->Start(std::exchange(connection_, nullptr)->Detach(), queue_);
  }

  Status CloseConnection(const Status& reason) {
    if (connection_) std::exchange(connection_, nullptr)->Close();
    if (offloaded_) std::exchange(offloaded_, nullptr)->Close();
    queue_.Clear();
    return HandleClose(reason);
  }

  void NotifyReceiver(const Status& reason) {
    if (network_.receiver_ != nullptr) network_.receiver_->HandleDisconnect(*this, reason);
  }

  TcpNetwork& network_;
  uint64_t& total_queued_bytes_;
  FrameQueue queue_;
  PeerIdentity peer_;
  // At most one of these is set.
  std::shared_ptr<Connection> connection_;
  std::shared_ptr<OffloadedConnection> offloaded_;
  bool is_offload_scheduled_ = false;
  Instant counted_time_;  // See NetworkThreadPool::RecordPayload.
};

class TcpNetwork::InboundChannel final : public TcpChannel {
 public:
  explicit InboundChannel(TcpNetwork& network)
      : TcpChannel(network, network.inbound_queued_bytes_) {}

  bool Send(Message message) override {
    // Over the shared limit, only the channels that already have a backlog lose messages.
    const TcpNetwork& network = GetNetwork();
    if (network.inbound_queued_bytes_ > network.limits_.max_inbound_queue_bytes &&
        GetQueuedBytes() > kMaxSmallFrameBytes) {
      return false;
    }
    return IsConnected() && Enqueue(std::move(message));
  }

 private:
  Status HandleClose(const Status& reason) override {
    auto& by_credential = GetNetwork().inbound_by_credential_;
    if (const auto entry = by_credential.find(GetPeer().credential_id);
        entry != by_credential.end()) {
      entry->second.erase(this);
      if (entry->second.empty()) by_credential.erase(entry);
    }
    GetNetwork().inbound_channels_.erase(this);
    return reason;
  }
};

class TcpNetwork::OutboundChannel final : public TcpChannel {
 public:
  OutboundChannel(TcpNetwork& network, Endpoint endpoint, Role expected_role)
      : TcpChannel(network, network.outbound_queued_bytes_),
        endpoint_(std::move(endpoint)),
        expected_role_(expected_role),
        reconnect_timer_(GetLoop()) {}

  bool Send(Message message) override {
    if (!Enqueue(std::move(message))) return false;
    if (!IsConnected() && !attempt_ && !reconnect_timer_.IsPending()) {
      reconnect_timer_.Start(next_attempt_time_ - GetLoop().Now(), [this] { StartAttempt(); });
    }
    return true;
  }
  TransferCounters SampleTransfer() override {
    if (!attempt_) return TcpChannel::SampleTransfer();
    return {.is_connect_queued = GetLoop().Now() - attempt_->start_time >= kLateReplyTime &&
                                 attempt_->connector.IsAttemptQueued(attempt_->index)};
  }

 private:
  // Its destruction discards the result of the attempt in progress.
  struct Attempt {
    OutboundChannel& channel;
    const Connector& connector;
    Instant start_time;
    uint64_t index = 0;
  };

  void StartAttempt() {
    next_attempt_time_ = GetLoop().Now() + kTransientRetryDelay;
    const Result<Connector*> connector = GetNetwork().GetConnector();
    if (!connector.ok()) return HandleFailure({StatusCode::kUnavailable, "{}", connector.status()});
    attempt_ = std::make_shared<Attempt>(*this, **connector, GetLoop().Now());
    auto handler = [&loop = GetLoop(),
                    attempt = std::weak_ptr(attempt_)](Result<EstablishedSocket> socket) {
      loop.Post([attempt, socket = std::move(socket)]() mutable {
        if (const auto current = attempt.lock()) current->channel.FinishAttempt(std::move(socket));
      });
    };
    attempt_->index =
        (*connector)->Connect(endpoint_, expected_role_, connect_timeout_, std::move(handler));
  }

  void FinishAttempt(Result<EstablishedSocket> socket) {
    attempt_.reset();
    connect_timeout_ = socket.status().code() == StatusCode::kTimeout
                           ? std::min(2 * connect_timeout_, kMaxConnectTimeout)
                           : kConnectTimeout;
    if (!socket.ok()) return HandleFailure(socket.status());
    if (const MessageReceiver* receiver = GetNetwork().receiver_; receiver != nullptr) {
      if (const Status status = receiver->CheckServer(socket->peer); !status.ok())
        return HandleFailure(status);
    }
    // This side always reads, so the two sides cannot both wait for the other.
    AttachSocket(*std::move(socket), std::numeric_limits<uint64_t>::max());
  }

  Status HandleClose(const Status& reason) override {
    attempt_.reset();
    reconnect_timer_.Cancel();
    const bool rejected = reason.code() == StatusCode::kPermissionDenied ||
                          reason.code() == StatusCode::kUnsupportedVersion;
    if (rejected) next_attempt_time_ = GetLoop().Now() + kRejectedReconnectInterval;
    return {rejected ? reason.code() : StatusCode::kUnavailable, "{}: {}", endpoint_.address,
            reason};
  }

  const Endpoint endpoint_;
  const Role expected_role_;
  Instant next_attempt_time_;
  Duration connect_timeout_ = kConnectTimeout;
  std::shared_ptr<Attempt> attempt_;
  Timer reconnect_timer_;
};

TcpNetwork::TcpNetwork(EventLoop& loop, std::vector<std::unique_ptr<EventLoop>> network_loops,
                       TlsContext* tls, const IoOptions& options)
    : tls_(tls),
      limits_(options.limits),
      injected_latency_(options.network_latency),
      latency_changes_(options.latency_changes),
      resources_(loop, limits_),
      pool_(network_loops.empty()
                ? nullptr
                : std::make_unique<NetworkThreadPool>(loop, std::move(network_loops), limits_)),
      own_credential_(tls == nullptr ? nullptr
                                     : std::make_shared<OwnCredential>(tls->ReadOwnCredential())) {}

TcpNetwork::~TcpNetwork() {
  inbound_channels_.clear();
  CLEAT_CHECK(channels_.empty());  // A channel outlives its IoThread.
}

std::shared_ptr<Channel> TcpNetwork::Connect(const Endpoint& endpoint, Role expected_role) {
  return std::make_shared<OutboundChannel>(*this, endpoint, expected_role);
}

void TcpNetwork::DisconnectCredential(uint64_t credential_id) {
  std::vector<std::shared_ptr<Channel>> matches;
  for (TcpChannel* channel : channels_) {
    if (channel->GetPeer().credential_id != credential_id) continue;
    matches.push_back(channel->shared_from_this());
  }
  for (const std::shared_ptr<Channel>& channel : matches) channel->Disconnect();
}

std::optional<OwnCredential> TcpNetwork::PollOwnCredential() {
  if (!own_credential_) return std::nullopt;
  EventLoop& loop = resources_.loop;
  if (loop.Now() < next_credential_read_time_) return *own_credential_;
  next_credential_read_time_ = loop.Now() + kCredentialReadInterval;
  if (const Result<Connector*> connector = GetConnector(); connector.ok()) {
    (*connector)->ReadOwnCredential([&loop, cached = own_credential_](OwnCredential current) {
      loop.Post([cached, current] { *cached = current; });
    });
  }
  return *own_credential_;
}

void TcpNetwork::EvictConnectionFor(uint64_t credential_id) {
  const auto own = inbound_by_credential_.find(credential_id);
  const size_t own_count = own == inbound_by_credential_.end() ? 0 : own->second.size();
  if (2 * own_count >= inbound_channels_.size()) return;  // A flood's refusals need no search.
  const auto largest = std::ranges::max_element(
      inbound_by_credential_, {}, [](const auto& entry) { return entry.second.size(); });
  if (largest->second.size() > own_count + 1) (*largest->second.begin())->Disconnect();
}

void TcpNetwork::AdoptSocket(EstablishedSocket socket) {
  const uint64_t credential_id = socket.peer.credential_id;
  if (inbound_channels_.size() >= limits_.max_inbound_connections)
    EvictConnectionFor(credential_id);
  if (inbound_channels_.size() < limits_.max_inbound_connections) {
    const auto channel = std::make_shared<InboundChannel>(*this);
    inbound_channels_.insert(channel);
    inbound_by_credential_[credential_id].insert(channel.get());
    channel->AttachSocket(std::move(socket), kInboundPauseBytes);
  } else if (const Instant now = resources_.loop.Now(); now >= next_limit_warning_time_) {
    next_limit_warning_time_ = now + kLimitWarningInterval;
    spdlog::warn("refusing connections: thread {} has reached the limit of {}", socket.thread_index,
                 limits_.max_inbound_connections);
  }
}

Result<Connector*> TcpNetwork::GetConnector() {
  if (!connector_) {
    CLEAT_ASSIGN_OR_RETURN(connector_, Connector::Start(tls_, limits_));
  }
  return connector_.get();
}

}  // namespace cleat
