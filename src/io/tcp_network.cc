#include "io/tcp_network.h"

#include <spdlog/spdlog.h>

#include <limits>

#include "base/tuning.h"

namespace cleat {
namespace {

constexpr Duration kRejectedReconnectInterval = 2 * kSharedRetryDelay;
constexpr Duration kCredentialReadInterval = kStateRefreshInterval / 2;
constexpr size_t kMaxQueuedMessages = kMaxChannelQueueBytes / kQueueEntryBytes;

}  // namespace

// The send queue and the current connection, if any.
class TcpNetwork::TcpChannel : public Channel,
                               public std::enable_shared_from_this<TcpChannel>,
                               private Connection::Owner {
 public:
  TcpChannel(TcpNetwork& network, uint64_t& total_queued_bytes)
      : network_(network), queue_(total_queued_bytes) {
    network_.channels_.insert(this);
  }
  ~TcpChannel() override {
    if (connection_) connection_->Close();
    network_.channels_.erase(this);
  }

  uint64_t GetQueuedBytes() const final {
    return queue_.GetQueuedBytes() + (connection_ ? connection_->GetUnsentBytes() : 0);
  }
  const PeerIdentity& GetPeer() const final { return peer_; }

  void Disconnect() final {
    if (!connection_ && queue_.IsEmpty()) return;
    const std::shared_ptr<TcpChannel> self = shared_from_this();
    const Status reason = CloseConnection({StatusCode::kUnavailable, "disconnected locally"});
    GetLoop().Defer(EventLoop::Stage::kNextIteration,
                    [self, reason] { self->NotifyReceiver(reason); });
  }

  void AttachSocket(EstablishedSocket socket, uint64_t pause_threshold_bytes) {
    peer_ = socket.peer;
    connection_ =
        std::make_shared<Connection>(network_.resources_, std::move(socket),
                                     static_cast<Owner&>(*this), queue_, pause_threshold_bytes);
    connection_->ScheduleSend();
  }

 protected:
  // Called when a connection or an attempt has ended. Returns the reason to report.
  virtual Status HandleClose(const Status& reason) = 0;

  TcpNetwork& GetNetwork() const { return network_; }
  EventLoop& GetLoop() const { return network_.resources_.loop; }
  bool IsConnected() const { return connection_ != nullptr; }

  bool Enqueue(Message message) {
    if (!ValidateFrameSize(message.header.size(), message.payload.size()).ok() ||
        queue_.GetMessageCount() >= kMaxQueuedMessages ||
        GetQueuedBytes() + GetFrameBytes(message) > network_.limits_.max_channel_queue_bytes) {
      return false;
    }
    if (message.payload.size() > kMaxIdlePayloadBytes) GetLoop().RecordDataTransfer();
    const Duration latency = network_.injected_latency_;
    queue_.Push(std::move(message), latency == 0ns ? Instant() : GetLoop().Now() + latency);
    if (connection_) connection_->ScheduleSend();
    return true;
  }

  void HandleFailure(const Status& reason) final {
    const std::shared_ptr<TcpChannel> self = shared_from_this();
    NotifyReceiver(CloseConnection(reason));
  }

 private:
  WorkClass GetWorkClass() const final { return Channel::GetWorkClass(); }

  void HandleMessage(Message message) final {
    if (network_.receiver_ == nullptr) return;
    if (message.payload.size() > kMaxIdlePayloadBytes) GetLoop().RecordDataTransfer();
    network_.receiver_->HandleMessage(shared_from_this(), std::move(message));
  }

  Status CloseConnection(const Status& reason) {
    if (connection_) std::exchange(connection_, nullptr)->Close();
    queue_.Clear();
    return HandleClose(reason);
  }

  void NotifyReceiver(const Status& reason) {
    if (network_.receiver_ != nullptr) network_.receiver_->HandleDisconnect(*this, reason);
  }

  TcpNetwork& network_;
  FrameQueue queue_;
  PeerIdentity peer_;
  std::shared_ptr<Connection> connection_;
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

 private:
  // Its destruction discards the result of the attempt in progress.
  struct Attempt {
    OutboundChannel& channel;
  };

  void StartAttempt() {
    next_attempt_time_ = GetLoop().Now() + kTransientRetryDelay;
    const Result<Connector*> connector = GetNetwork().GetConnector();
    if (!connector.ok()) return HandleFailure({StatusCode::kUnavailable, "{}", connector.status()});
    attempt_ = std::make_shared<Attempt>(*this);
    auto handler = [&loop = GetLoop(),
                    attempt = std::weak_ptr(attempt_)](Result<EstablishedSocket> socket) {
      loop.Post([attempt, socket = std::move(socket)]() mutable {
        if (const auto current = attempt.lock()) current->channel.FinishAttempt(std::move(socket));
      });
    };
    (*connector)->Connect(endpoint_, expected_role_, std::move(handler));
  }

  void FinishAttempt(Result<EstablishedSocket> socket) {
    attempt_.reset();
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
  std::shared_ptr<Attempt> attempt_;
  Timer reconnect_timer_;
};

TcpNetwork::TcpNetwork(EventLoop& loop, TlsContext* tls, const IoOptions& options)
    : tls_(tls),
      limits_(options.limits),
      injected_latency_(options.network_latency),
      resources_{loop,
                 ReceiveBudget(loop, limits_.max_receive_bytes, limits_.receive_progress_interval)},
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

void TcpNetwork::AdoptSocket(EstablishedSocket socket) {
  if (inbound_channels_.size() < limits_.max_inbound_connections) {
    const auto channel = std::make_shared<InboundChannel>(*this);
    inbound_channels_.insert(channel);
    channel->AttachSocket(std::move(socket), kInboundPauseBytes);
  } else if (const Instant now = resources_.loop.Now(); now >= next_limit_warning_time_) {
    next_limit_warning_time_ = now + kStateRefreshInterval;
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
