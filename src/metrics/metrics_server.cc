#include "metrics/metrics_server.h"

#include <httplib.h>

#include <future>
#include <mutex>
#include <semaphore>

#include "base/thread.h"

namespace cleat {
namespace {

// Further connections wait in the kernel's backlog, and take none of the daemon's descriptors.
constexpr ptrdiff_t kMaxConnectionCount = 8;
constexpr Duration kSocketTimeout = 1s;
constexpr int kHttpOk = 200;
constexpr int kHttpUnavailable = 503;

// A thread for each connection. The library's pool aborts the process if a thread does not start.
class ConnectionThreads final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> job) override {
    free_slots_.acquire();
    std::erase_if(connections_, [](const std::future<void>& connection) {
      return connection.wait_for(0s) == std::future_status::ready;
    });
    const auto serve = [this, job = std::move(job)] {
      job();
      free_slots_.release();
    };
    // Without a thread, the job is deferred, and the acceptor runs it. `serve` must be copied: the
    // failed attempt to start a thread would consume an rvalue.
    std::future<void> connection = std::async(serve);
    if (connection.wait_for(0s) == std::future_status::deferred) connection.wait();
    connections_.push_back(std::move(connection));
  }

  void shutdown() override { connections_.clear(); }

 private:
  std::counting_semaphore<kMaxConnectionCount> free_slots_{kMaxConnectionCount};
  std::vector<std::future<void>> connections_;
};

class HttpMetricsServer final : public MetricsServer {
 public:
  explicit HttpMetricsServer(Collector collect) : collect_(std::move(collect)) {
    server_.new_task_queue = [] { return new ConnectionThreads; };
    // The library's default is SO_REUSEPORT, with which two daemons would share one port.
    server_.set_socket_options([](int socket_fd) {
      const int enabled = 1;
      setsockopt(socket_fd, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    });
    server_.set_keep_alive_max_count(1).set_keep_alive_timeout(kSocketTimeout / 1s);
    server_.set_read_timeout(kSocketTimeout).set_write_timeout(kSocketTimeout);
    // This handler runs before the library reads a request's body.
    server_.set_pre_routing_handler([this](const httplib::Request& request, auto& response) {
      HandleRequest(request, response);
      return httplib::Server::HandlerResponse::Handled;
    });
  }

  ~HttpMetricsServer() override {
    if (!acceptor_.joinable()) return;
    server_.stop();
    acceptor_.join();
  }

  Status Listen(const std::string& address) {
    const size_t colon_index = address.rfind(':');
    std::string host = address.substr(0, colon_index);
    if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
    errno = EADDRNOTAVAIL;  // A failed name lookup does not set it.
    if (!server_.bind_to_port(host, std::stoi(address.substr(colon_index + 1)))) {
      return Status::FromErrno(errno, fmt::format("cannot serve metrics on {}", address));
    }
    Result<std::thread> thread = StartThread([this] { server_.listen_after_bind(); });
    CLEAT_RETURN_IF_ERROR(thread.status().WithContext("cannot serve metrics"));
    acceptor_ = *std::move(thread);
    while (!server_.is_running()) std::this_thread::sleep_for(100us);  // Else `stop` is ignored.
    return {};
  }

  void StopCollecting() override {
    const std::lock_guard lock(mutex_);
    collect_ = [] { return Status(StatusCode::kUnavailable, "the process is stopping"); };
  }

 private:
  void HandleRequest(const httplib::Request& request, httplib::Response& response) {
    const std::string& path = request.path;
    if ((request.method != "GET" && request.method != "HEAD") ||
        (path != "/metrics" && path != "/healthz" && path != "/readyz")) {
      response.status = 404;
      response.set_content("expected GET /metrics, /healthz or /readyz\n", "text/plain");
      return;
    }
    Result<ProcessSnapshot> snapshot = Collect();
    const Status status =
        snapshot.ok() && path == "/readyz" ? snapshot->readiness : snapshot.status();
    response.status = status.ok() ? kHttpOk : kHttpUnavailable;
    if (status.ok() && path == "/metrics") {
      snapshot->metrics.AddGauge("ready", "Whether /readyz succeeds", snapshot->readiness.ok());
      response.set_content(snapshot->metrics.FormatText(), "text/plain; version=0.0.4");
    } else {
      response.set_content(fmt::format("{}\n", status), "text/plain");
    }
  }

  Result<ProcessSnapshot> Collect() {
    const std::lock_guard lock(mutex_);
    return collect_();
  }

  std::mutex mutex_;
  Collector collect_;
  httplib::Server server_;
  std::thread acceptor_;
};

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::Start(const std::string& address,
                                                            Collector collect) {
  auto server = std::make_unique<HttpMetricsServer>(std::move(collect));
  CLEAT_RETURN_IF_ERROR(server->Listen(address));
  return server;
}

}  // namespace cleat
