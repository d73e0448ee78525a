#include "cli/dev/node_launcher.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/files.h"
#include "base/parse.h"
#include "cli/dev/ports.h"
#include "cli/report.h"

namespace cleat {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kPortReleaseTimeout = 2s;
constexpr Duration kEtcdBootstrapTimeout = 1s;
constexpr Duration kTerminationTimeout = 10s;
constexpr Duration kKillTimeout = 30s;
constexpr uint64_t kMaxQuotedLogBytes = 1500;
constexpr std::string_view kStatusPrefix = "STATUS=";  // See DaemonProcess::ReportWaiting.

uint64_t GetFileSize(const std::filesystem::path& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  return error ? 0 : size;
}

template <typename Predicate>
void PollUntil(Predicate is_done, Duration timeout) {
  const auto deadline = SteadyClock::now() + timeout;
  while (!is_done() && SteadyClock::now() < deadline) std::this_thread::sleep_for(5ms);
}

// Returns whether all of `processes` exited in time.
bool SignalAndWait(const std::vector<NodeProcess>& processes, int signal, Duration timeout) {
  for (const NodeProcess& process : processes) {
    process.SendSignal(signal);
    process.SendSignal(SIGCONT);  // It may be paused.
  }
  const auto deadline = SteadyClock::now() + timeout;
  return std::ranges::all_of(processes, [&](const NodeProcess& process) {
    return process.WaitForExit(deadline - SteadyClock::now());
  });
}

}  // namespace

Result<NodeLauncher> NodeLauncher::Create(const DevCluster& cluster) {
  NodeLauncher launcher(cluster);
  launcher.socket_ = UniqueFd(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const int fd = launcher.socket_.get();
  const int enabled = 1;
  sockaddr_un address{.sun_family = AF_UNIX};
  socklen_t length = sizeof(address);
  // Binding without a name selects an unused abstract one; see unix(7).
  if (fd < 0 || setsockopt(fd, SOL_SOCKET, SO_PASSCRED, &enabled, sizeof(enabled)) != 0 ||
      bind(fd, reinterpret_cast<sockaddr*>(&address), sizeof(sa_family_t)) != 0 ||
      getsockname(fd, reinterpret_cast<sockaddr*>(&address), &length) != 0) {
    return Status::FromErrno(errno, "cannot create the notification socket");
  }
  launcher.socket_name_ = fmt::format("@{}", &address.sun_path[1]);
  return launcher;
}

Status NodeLauncher::StartNode(const DevNode& node) {
  // The kernel closes a dead process's io_uring, and the sockets that it holds, asynchronously. If
  // the port stays in use, the node reports that.
  PollUntil([&] { return ArePortsFree(node.port, cluster_->GetDiskCount(node)); },
            kPortReleaseTimeout);
  const uint64_t log_offset = GetFileSize(cluster_->GetLogPath(node));
  Result<NodeProcess> process = NodeProcess::Start(*cluster_, node, socket_name_);
  CLEAT_RETURN_IF_ERROR(process.status().WithContext(node.name));
  const pid_t pid = process->GetPid();
  started_[pid] = {node, *std::move(process), log_offset};
  // A new etcd member listens, then queries its peers, and answers only after that. Members that
  // start together each wait 2 s for the others' answers. The log is created after the queries.
  if (node.role == NodeRole::kEtcd) {
    PollUntil([&] { return FileExists(cluster_->GetDataDirectory(node) / "member/wal"); },
              kEtcdBootstrapTimeout);
  }
  ReceiveNotifications({});
  return {};
}

Status NodeLauncher::WaitUntilReady(Duration timeout) {
  const auto is_waiting = [](const auto& entry) {
    return !entry.second.is_ready && !entry.second.needs_operator;
  };
  ProgressPrinter progress;
  for (auto deadline = SteadyClock::now() + timeout;;) {
    const auto waiting = std::ranges::find_if(started_, is_waiting);
    if (waiting == started_.end()) return {};
    if (SteadyClock::now() >= deadline) {
      return {StatusCode::kTimeout, "{} is not ready after {}; {}", waiting->second.node.name,
              FormatDuration(timeout), QuoteLog(waiting->second)};
    }
    progress.Update(
        fmt::format("waiting for {} nodes", std::ranges::count_if(started_, is_waiting)));
    if (ReceiveNotifications(kPollInterval)) deadline = SteadyClock::now() + timeout;
    CLEAT_RETURN_IF_ERROR(CheckProcesses());
  }
}

bool NodeLauncher::AreAllReady() const {
  return std::ranges::all_of(started_, [](const auto& entry) { return entry.second.is_ready; });
}

Status NodeLauncher::CheckProcesses() const {
  for (const auto& [pid, started] : started_) {
    if (started.process.IsRunning()) continue;
    return {StatusCode::kUnavailable, "{} exited; {}", started.node.name, QuoteLog(started)};
  }
  return {};
}

bool NodeLauncher::ReceiveNotifications(Duration timeout) {
  pollfd entry{.fd = socket_.get(), .events = POLLIN};
  poll(&entry, 1, static_cast<int>(timeout / 1ms));
  for (bool has_progress = false;;) {
    std::array<char, 512> text{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
    iovec buffer{text.data(), text.size() - 1};
    msghdr message{.msg_iov = &buffer,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    if (recvmsg(socket_.get(), &message, 0) < 0) return has_progress;
    ucred sender{};
    std::memcpy(&sender, CMSG_DATA(reinterpret_cast<cmsghdr*>(control.data())), sizeof(sender));
    const auto started = started_.find(sender.pid);
    if (started == started_.end()) continue;
    if (std::strstr(text.data(), "READY=1") != nullptr) {
      has_progress = started->second.is_ready = true;
    } else if (const std::string_view line = text.data(); line.starts_with(kStatusPrefix)) {
      fmt::print(stderr, "{}\n", line.substr(kStatusPrefix.size()));
      started->second.needs_operator = true;
    }
  }
}

std::string NodeLauncher::QuoteLog(const StartedNode& started) const {
  const std::filesystem::path path = cluster_->GetLogPath(started.node);
  const uint64_t size = GetFileSize(path);
  const uint64_t offset = std::max(started.log_offset, size - std::min(size, kMaxQuotedLogBytes));
  std::ifstream log(path);
  log.seekg(static_cast<std::streamoff>(offset));
  std::ostringstream text;
  text << log.rdbuf();
  return fmt::format("{} ends with:\n{}", path.string(), text.str());
}

Status StopNodes(const DevCluster& cluster, const std::vector<DevNode>& nodes) {
  // Controllers stop first, so that they do not move primaries among chunkservers that are
  // stopping.
  for (const NodeRole role : {NodeRole::kController, NodeRole::kChunkserver, NodeRole::kEtcd}) {
    std::vector<NodeProcess> processes;
    for (const DevNode& node : nodes) {
      if (node.role == role) processes.push_back(NodeProcess::Find(cluster, node));
    }
    // On SIGTERM, an etcd leader waits seconds to hand over to members that are also stopping. All
    // that etcd has acknowledged is in its write-ahead log.
    if (role != NodeRole::kEtcd && SignalAndWait(processes, SIGTERM, kTerminationTimeout)) continue;
    if (!SignalAndWait(processes, SIGKILL, kKillTimeout)) {
      return {StatusCode::kTimeout, "a {} process is still running {} after SIGKILL",
              GetNodeRoleName(role), FormatDuration(kKillTimeout)};
    }
  }
  return {};
}

}  // namespace cleat
