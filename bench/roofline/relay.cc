// cleat-relay: the roofline of a replicated write between machines. Every machine runs one, as both
// client and server. A write goes to one machine, which forwards it to two more and answers when
// two of the three have written it durably. There is no TLS, checksum, ordering or checkpoint.

#include <absl/container/flat_hash_map.h>

#include <thread>

#include "base/synchronization.h"
#include "base/task_group.h"
#include "common/program.h"
#include "roofline.h"

namespace cleat {
namespace {

constexpr Duration kWarmupTime = 3s;
// The server outlives its own client, so that the other machines' clients can finish.
constexpr Duration kLingerTime = 5s;
constexpr Duration kCallTimeout = 10s;

enum class Kind : uint8_t { kWrite, kAppend, kResponse };

struct Header {
  uint64_t call_id = 0;
  Kind kind = Kind::kResponse;
  std::array<uint8_t, 7> reserved = {};
};

// Sends writes to `peers`, and serves them if it has a `log`.
class Relay final : public Workload, public MessageReceiver {
 public:
  Relay(Runtime& runtime, const std::vector<std::string>& peers, uint64_t payload_bytes,
        std::unique_ptr<Workload> log)
      : runtime_(runtime),
        payload_(Buffer::CopyFrom(std::string(payload_bytes, 'x'))),
        log_(std::move(log)) {
    runtime_.network.SetReceiver(this);
    for (const std::string& peer : peers) {
      channels_.push_back(runtime_.network.Connect({peer}, Role::kChunkserver));
    }
  }
  ~Relay() override { runtime_.network.SetReceiver(nullptr); }

  // A write without an answer counts with kCallTimeout, so an overloaded run has a result too.
  Task<Status> StartOperation(bool /*is_bulk*/) override {
    std::ignore = co_await Call(runtime_.random() % channels_.size(), Kind::kWrite);
    co_return Status();
  }

  void HandleMessage(const std::shared_ptr<Channel>& channel, Message message) override {
    std::string_view bytes = message.header.view();
    const Header header = ConsumeStruct<Header>(bytes).value_or(Header());
    if (header.kind != Kind::kResponse) {
      if (log_) tasks_.Add(Serve(channel, header));
    } else if (auto call = calls_.extract(header.call_id)) {
      call.mapped().Set();
    }
  }
  void HandleDisconnect(Channel&, const Status&) override {}

 private:
  Task<Status> Call(size_t peer_index, Kind kind) {
    const Header header = {++last_call_id_, kind};
    const Task<> response = calls_[header.call_id].GetTask();
    channels_[peer_index]->Send({Buffer::CopyFrom(ViewBytes(header)), payload_});
    co_await WaitWithTimeout(runtime_.clock, response, kCallTimeout);
    if (calls_.erase(header.call_id) == 0) co_return Status();
    co_return Status(StatusCode::kTimeout, "peer {} did not respond", peer_index);
  }

  static Task<> RespondAtQuorum(Task<Status> write, std::shared_ptr<size_t> missing_count,
                                std::shared_ptr<Channel> channel, Header response) {
    if ((co_await write).ok() && --*missing_count == 0) {
      channel->Send({.header = Buffer::CopyFrom(ViewBytes(response))});
    }
  }

  Task<> Serve(std::shared_ptr<Channel> channel, Header request) {
    const bool is_primary = request.kind == Kind::kWrite;
    const auto missing_count = std::make_shared<size_t>(is_primary ? kQuorumSize : 1);
    std::vector<Task<>> writes;
    const auto add_write = [&](Task<Status> write) {
      writes.push_back(
          RespondAtQuorum(std::move(write), missing_count, channel, {request.call_id}));
    };
    const size_t first_index = runtime_.random() % channels_.size();
    for (size_t index = 0; is_primary && index < kReplicaCount - 1; ++index) {
      add_write(Call((first_index + index) % channels_.size(), Kind::kAppend));
    }
    add_write(log_->StartOperation(/*is_bulk=*/false));
    for (const Task<>& write : writes) co_await write;
  }

  Runtime& runtime_;
  const Buffer payload_;
  std::unique_ptr<Workload> log_;
  std::vector<std::shared_ptr<Channel>> channels_;
  absl::flat_hash_map<uint64_t, Promise<>> calls_;
  uint64_t last_call_id_ = 0;
  TaskGroup tasks_;
};

struct RelayOptions {
  RooflineOptions roofline = {.io = {.polling = false}};
  std::string listen_address;
  std::vector<std::string> peers;
  int64_t start_unix_seconds = 0;
};

Result<Measurement> RunRelay(const RelayOptions& options) {
  const auto install_relay = [&](WorkloadLoop& loop) {
    loop.thread->RunAndWait([&] {
      loop.workload =
          std::make_unique<Relay>(loop.thread->GetRuntime(), options.peers,
                                  options.roofline.payload_bytes, std::move(loop.workload));
    });
  };
  WorkloadLoop server;
  CLEAT_RETURN_IF_ERROR(StartLogWriter(options.roofline, "relay-log", server));
  install_relay(server);
  CLEAT_ASSIGN_OR_RETURN(const auto listener,
                         Listener::Start(options.listen_address, std::array{server.thread.get()}));
  std::array<WorkloadLoop, 1> client;
  CLEAT_ASSIGN_OR_RETURN(client[0].thread, IoThread::Start("relay-client", options.roofline.io));
  install_relay(client[0]);

  std::this_thread::sleep_until(std::chrono::system_clock::from_time_t(options.start_unix_seconds));
  RooflineOptions warmup = options.roofline;
  warmup.duration = kWarmupTime;
  std::ignore = MeasureLoops(warmup, client);
  Result<Measurement> measurement = MeasureLoops(options.roofline, client);
  std::this_thread::sleep_for(kLingerTime);
  return measurement;
}

}  // namespace

Status RunProgram(CLI::App& app, int argc, char** argv) {
  RelayOptions options;
  int duration_seconds = 0;
  app.description("Relays 16 KiB writes between machines, and prints each latency in nanoseconds");
  app.add_option("--listen", options.listen_address, "HOST:PORT")->required();
  app.add_option("--peers", options.peers, "HOST:PORT of other relays")->required();
  app.add_option("--directory", options.roofline.directory, "Receives the log")->required();
  app.add_option("--start-time", options.start_unix_seconds, "Unix time of the warm-up");
  app.add_option("--duration-s", duration_seconds, "Measured time")->required();
  app.add_option("--rate", options.roofline.rate_per_second, "Poisson writes per second")
      ->check(CLI::PositiveNumber)
      ->required();
  app.parse(argc, argv);
  options.roofline.duration = std::chrono::seconds(duration_seconds);

  CLEAT_ASSIGN_OR_RETURN(const Measurement measurement, RunRelay(options));
  for (const Duration latency : measurement.latencies) fmt::print("{}\n", latency.count());
  return {};
}

}  // namespace cleat
