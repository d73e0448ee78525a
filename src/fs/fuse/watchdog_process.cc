#include "fs/fuse/watchdog_process.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

namespace cleat::cleatfs {
namespace {

// The watchdog has its own session and blocks every signal, so that it outlives the mount when a
// terminal or systemd signals all processes.
Result<pid_t> SpawnWatchdog(const UniqueFd& socket, const UniqueFd& device) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket.get(), kWatchdogSocketFd);
  posix_spawn_file_actions_adddup2(&actions, device.get(), kWatchdogDeviceFd);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  std::array<std::string, 2> words = {"cleat", std::string(kPageWatchdogCommand)};
  const std::array<char*, 3> arguments = {words[0].data(), words[1].data()};
  pid_t process_id = 0;
  const int error =
      posix_spawn(&process_id, "/proc/self/exe", &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return Status::FromErrno(error, "cannot start the mount's watchdog");
  return process_id;
}

}  // namespace

Result<std::unique_ptr<WatchdogProcess>> WatchdogProcess::Start(int device_fd) {
  // With a clone, the kernel fails the requests that the mount has received when the mount exits.
  const UniqueFd device(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device || ioctl(device.get(), FUSE_DEV_IOC_CLONE, &device_fd) != 0) {
    return Status::FromErrno(errno, "cannot open /dev/fuse for the mount's watchdog");
  }
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return Status::FromErrno(errno, "cannot create a socket for the mount's watchdog");
  }
  UniqueFd socket(sockets[0]);
  CLEAT_ASSIGN_OR_RETURN(const pid_t process_id, SpawnWatchdog(UniqueFd(sockets[1]), device));
  auto process = std::make_unique<WatchdogProcess>(process_id, std::move(socket));
  if (char byte = 0; recv(process->GetSocket(), &byte, 1, 0) != 1) {
    return Status(StatusCode::kIoError, "the mount's watchdog exited at its start");
  }
  return process;
}

WatchdogProcess::~WatchdogProcess() {
  Disconnect();
  waitpid(process_id_, nullptr, 0);
}

bool WatchdogProcess::Send(const WatchdogMessage& message) const {
  return send(socket_.get(), &message, sizeof(message), MSG_NOSIGNAL) == sizeof(message);
}

}  // namespace cleat::cleatfs
