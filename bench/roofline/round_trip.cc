#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <deque>
#include <map>
#include <thread>

#include "io/net/socket.h"
#include "io/tls/credentials.h"
#include "roofline.h"

namespace cleat {
namespace {

constexpr size_t kHeaderBytes = 64;

Buffer MakeFilledBuffer(size_t size) { return Buffer::CopyFrom(std::string(size, 'x')); }

// Answers each message with its header.
class EchoServer final : public MessageReceiver {
 public:
  ~EchoServer() override {
    listener_.reset();
    thread_.reset();
  }

  Result<Endpoint> Start(const IoOptions& options) {
    CLEAT_ASSIGN_OR_RETURN(thread_, IoThread::Start("roofline-server", options));
    thread_->RunAndWait([this] { thread_->GetRuntime().network.SetReceiver(this); });
    CLEAT_ASSIGN_OR_RETURN(listener_, Listener::Start("127.0.0.1:0", std::array{thread_.get()}));
    return Endpoint{fmt::format("127.0.0.1:{}", listener_->GetPort())};
  }

  void HandleMessage(const std::shared_ptr<Channel>& channel, Message message) override {
    channel->Send({.header = std::move(message.header)});
  }
  void HandleDisconnect(Channel&, const Status&) override {}

 private:
  std::unique_ptr<IoThread> thread_;
  std::unique_ptr<Listener> listener_;
};

class EchoClient final : public Workload, public MessageReceiver {
 public:
  EchoClient(Network& network, const Endpoint& endpoint, uint64_t payload_bytes)
      : network_(network) {
    network_.SetReceiver(this);
    for (size_t index = 0; index < lanes_.size(); ++index) {
      lanes_[index].channel = network_.Connect(endpoint, Role::kChunkserver);
      lanes_[index].request = {MakeFilledBuffer(kHeaderBytes),
                               MakeFilledBuffer(index == 0 ? payload_bytes : kBulkPayloadBytes)};
    }
  }
  ~EchoClient() override { network_.SetReceiver(nullptr); }

  Task<Status> StartOperation(bool is_bulk) override {
    Lane& lane = lanes_[is_bulk ? 1 : 0];
    if (lane.channel->Send(lane.request)) return lane.responses.emplace_back().GetTask();
    return MakeCompletedTask(Status(StatusCode::kUnavailable, "the send queue is full"));
  }

  void HandleMessage(const std::shared_ptr<Channel>& channel, Message) override {
    auto& responses = GetLane(*channel).responses;
    responses.front().Set();
    responses.pop_front();
  }

  void HandleDisconnect(Channel& channel, const Status& reason) override {
    for (const auto& response : std::exchange(GetLane(channel).responses, {})) response.Set(reason);
  }

 private:
  struct Lane {
    std::shared_ptr<Channel> channel;
    Message request;
    std::deque<Promise<Status>> responses;
  };

  Lane& GetLane(const Channel& channel) {
    return lanes_[&channel == lanes_[0].channel.get() ? 0 : 1];
  }

  Network& network_;
  std::array<Lane, 2> lanes_;  // Measured, then bulk.
};

// Each operation connects, and exchanges one message.
class ConnectingClient final : public Workload, public MessageReceiver {
 public:
  ConnectingClient(Network& network, Endpoint endpoint)
      : network_(network), endpoint_(std::move(endpoint)) {
    network_.SetReceiver(this);
  }
  ~ConnectingClient() override { network_.SetReceiver(nullptr); }

  Task<Status> StartOperation(bool /*is_bulk*/) override {
    const std::shared_ptr<Channel> channel = network_.Connect(endpoint_, Role::kChunkserver);
    channel->Send({.header = MakeFilledBuffer(kHeaderBytes)});
    co_return co_await responses_[channel.get()].GetTask();
  }

  void HandleMessage(const std::shared_ptr<Channel>& channel, Message) override {
    HandleDisconnect(*channel, Status());
  }

  void HandleDisconnect(Channel& channel, const Status& reason) override {
    if (const auto response = responses_.extract(&channel)) response.mapped().Set(reason);
  }

 private:
  Network& network_;
  const Endpoint endpoint_;
  std::map<const Channel*, Promise<Status>> responses_;
};

Result<TlsFiles> CreateTlsFiles(const std::filesystem::path& directory) {
  const AuthorityFiles authority = {directory / "authority.crt", directory / "authority.key"};
  const std::filesystem::path credential = directory / "node.pem";
  if (!std::filesystem::exists(credential)) {
    CLEAT_RETURN_IF_ERROR(CreateAuthority(authority, "cleat-roofline"));
    CLEAT_RETURN_IF_ERROR(
        IssueCredential(authority, {.identity = {.role = Role::kChunkserver}}, credential));
  }
  return TlsFiles{authority.certificate, credential, credential};
}

// Returns the two ends of a blocking loopback connection.
Result<std::array<UniqueFd, 2>> ConnectBlockingSockets() {
  CLEAT_ASSIGN_OR_RETURN(auto addresses, ResolveAddress("127.0.0.1:0", NameLookup::kNumericOnly));
  SocketAddress& address = addresses.front();
  const UniqueFd listening(socket(AF_INET, SOCK_STREAM, 0));
  UniqueFd client(socket(AF_INET, SOCK_STREAM, 0));
  if (listening.get() < 0 || client.get() < 0) return Status::FromErrno(errno, "socket");
  const int enabled = 1;
  for (const int fd : {listening.get(), client.get()}) {
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  }
  if (bind(listening.get(), address.get(), address.length) != 0 ||
      listen(listening.get(), 1) != 0 ||
      getsockname(listening.get(), address.get(), &address.length) != 0 ||
      connect(client.get(), address.get(), address.length) != 0) {
    return Status::FromErrno(errno, "connect on loopback");
  }
  return std::array{std::move(client), UniqueFd(accept(listening.get(), nullptr, nullptr))};
}

bool SendAll(const UniqueFd& fd, std::span<char> bytes) {
  return send(fd.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

bool ReceiveAll(const UniqueFd& fd, std::span<char> bytes) {
  return recv(fd.get(), bytes.data(), bytes.size(), MSG_WAITALL) == std::ssize(bytes);
}

}  // namespace

Result<Measurement> MeasureBlockingRoundTrip(const RooflineOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(auto sockets, ConnectBlockingSockets());
  const std::jthread server([&options, fd = std::move(sockets[1])] {
    std::vector<char> bytes(kHeaderBytes + options.payload_bytes);
    while (ReceiveAll(fd, bytes) && SendAll(fd, {bytes.data(), kHeaderBytes})) continue;
  });
  const UniqueFd fd = std::move(sockets[0]);  // Closing it ends the server.
  std::vector<char> bytes(kHeaderBytes + options.payload_bytes);
  return MeasureCalls(options, [&] {
    if (SendAll(fd, bytes) && ReceiveAll(fd, {bytes.data(), kHeaderBytes})) return Status();
    return Status::FromErrno(errno, "exchange a message on loopback");
  });
}

Result<Measurement> MeasureRoundTrip(const RooflineOptions& options, bool uses_tls) {
  IoOptions io = options.io;
  if (uses_tls) {
    CLEAT_ASSIGN_OR_RETURN(io.tls, CreateTlsFiles(options.directory));
  }
  std::vector<EchoServer> servers(options.loop_count);
  std::vector<WorkloadLoop> clients(options.loop_count);
  for (size_t index = 0; index < options.loop_count; ++index) {
    CLEAT_ASSIGN_OR_RETURN(const Endpoint endpoint, servers[index].Start(io));
    WorkloadLoop& client = clients[index];
    CLEAT_ASSIGN_OR_RETURN(client.thread, IoThread::Start("roofline-client", io));
    client.thread->RunAndWait([&] {
      client.workload = std::make_unique<EchoClient>(client.thread->GetRuntime().network, endpoint,
                                                     options.payload_bytes);
    });
  }
  return MeasureLoops(options, clients);
}

Result<Measurement> MeasureHandshake(const RooflineOptions& options) {
  IoOptions io = options.io;
  CLEAT_ASSIGN_OR_RETURN(io.tls, CreateTlsFiles(options.directory));
  EchoServer server;
  CLEAT_ASSIGN_OR_RETURN(const Endpoint endpoint, server.Start(io));
  std::vector<WorkloadLoop> clients(options.loop_count);
  for (WorkloadLoop& client : clients) {
    CLEAT_ASSIGN_OR_RETURN(client.thread, IoThread::Start("roofline-client", io));
    client.thread->RunAndWait([&] {
      client.workload =
          std::make_unique<ConnectingClient>(client.thread->GetRuntime().network, endpoint);
    });
  }
  return MeasureLoops(options, clients);
}

}  // namespace cleat
