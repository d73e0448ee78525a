#include "cli/daemon/daemon_process.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <csignal>
#include <cstring>

#include "base/files.h"
#include "cli/log_sink.h"
#include "io/tls/credentials.h"
#include "io/tls/identity_uri.h"
#include "io/unique_fd.h"

namespace cleat {
namespace {

// Tells the main thread to look at the DaemonProcess's state.
constexpr int kWakeSignal = SIGUSR1;
constexpr std::string_view kReadyNotification = "READY=1\nSTATUS=";

sigset_t GetHandledSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGUSR2, kWakeSignal}) sigaddset(&signals, signal);
  return signals;
}

// The protocol of sd_notify(3).
void SendNotification(std::string_view message) {
  const char* name = std::getenv("NOTIFY_SOCKET");
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = name == nullptr ? 0 : std::strlen(name);
  if (length == 0 || length >= sizeof(address.sun_path)) return;
  std::memcpy(address.sun_path, name, length);
  if (name[0] == '@') address.sun_path[0] = '\0';
  const UniqueFd socket_fd(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // The receiver may have stopped waiting, so a failure is no error.
  sendto(socket_fd.get(), message.data(), message.size(), 0,
         reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

}  // namespace

DaemonProcess::DaemonProcess() {
  const sigset_t signals = GetHandledSignals();
  CLEAT_CHECK(pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
  std::signal(SIGXFSZ, SIG_IGN);  // A write past RLIMIT_FSIZE then fails like any other.
  std::signal(SIGHUP, SIG_IGN);   // A database must outlive the terminal that started its storage.
  umask(S_IRWXG | S_IRWXO);
  RaiseDescriptorLimit();
}

DaemonProcess::~DaemonProcess() { DrainLog(); }

void DaemonProcess::ReportReady() {
  const std::lock_guard lock(mutex_);
  pending_notification_ = kReadyNotification;
  pthread_kill(main_thread_, kWakeSignal);
}

void DaemonProcess::ReportWaiting(std::string_view reason) {
  const std::lock_guard lock(mutex_);
  pending_notification_ = fmt::format("STATUS={}", reason);
  pthread_kill(main_thread_, kWakeSignal);
}

void DaemonProcess::ReportFatalError(const Status& status) {
  const std::lock_guard lock(mutex_);
  if (fatal_error_.ok()) fatal_error_ = status;
  pthread_kill(main_thread_, kWakeSignal);
}

Status DaemonProcess::WaitForTermination(const std::function<void()>& reload_injection) {
  const sigset_t signals = GetHandledSignals();
  for (;;) {
    int signal = 0;
    CLEAT_CHECK(sigwait(&signals, &signal) == 0);
    if (signal == SIGUSR2) {
      if (reload_injection) reload_injection();
      continue;
    }
    if (signal != kWakeSignal) {
      spdlog::info("stopping on SIG{}", sigabbrev_np(signal));
      return {};
    }
    std::string notification;
    {
      const std::lock_guard lock(mutex_);
      CLEAT_RETURN_IF_ERROR(fatal_error_);
      notification = std::exchange(pending_notification_, {});
    }
    if (notification == kReadyNotification) spdlog::info("ready");
    if (!notification.empty()) SendNotification(notification);
  }
}

Status CheckOwnCredential(const IoOptions& io, Role role, const std::string& name) {
  if (!io.tls) {
    spdlog::warn("plaintext mode: connections are neither authenticated nor encrypted");
    return {};
  }
  CLEAT_ASSIGN_OR_RETURN(const CertificateInfo info, ReadCertificate(io.tls->certificate));
  if (info.identity.role == role && (role != Role::kChunkserver || info.identity.name == name)) {
    return {};
  }
  return {StatusCode::kInvalidArgument,
          "{} is a credential for {} '{}', not for {} '{}'",
          io.tls->certificate.string(),
          GetRoleName(info.identity.role),
          info.identity.name,
          GetRoleName(role),
          name};
}

}  // namespace cleat
