// `cleat files`.

#include <grp.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/daemon/daemon_process.h"
#include "cli/log_sink.h"
#include "cli/monitoring/volume_monitor.h"
#include "cli/pinned_volume_opener.h"
#include "client/client_thread.h"
#include "file_service/server/file_server.h"
#include "io/run_task.h"
#include "nbd/listening_socket.h"

namespace cleat {
namespace {

constexpr Duration kFileDaemonStopTimeout = 5s;

struct FileDaemonOptions {
  std::string volume_name;
  std::filesystem::path socket_path;
  std::string socket_group;
  std::string metrics_address;
  bool read_only = false;
  uint64_t cache_bytes = cleatfs::kDefaultCacheBytes;
};

Result<std::optional<gid_t>> FindSocketGroup(const std::string& name) {
  if (name.empty()) return std::nullopt;
  const group* entry = getgrnam(name.c_str());  // NOLINT(concurrency-mt-unsafe): before any thread.
  if (entry != nullptr) return entry->gr_gid;
  return Status(StatusCode::kNotFound, "--socket-group: there is no group {}", name);
}

Status ListenForProcesses(nbd::ListeningSocket& socket, std::optional<gid_t> gid) {
  CLEAT_RETURN_IF_ERROR(socket.Listen());
  const char* path = socket.GetAddress().c_str();
  if (gid && (lchown(path, geteuid(), *gid) != 0 || lchmod(path, 0660) != 0)) {
    return Status::FromErrno(errno, "cannot apply --socket-group to " + socket.GetAddress());
  }
  return {};
}

// Opens as a reader first, so that a volume without a valid file system keeps its writer.
Task<Result<std::unique_ptr<cleatfs::Mount>>> OpenServedMount(ClientThread& client,
                                                              PinnedVolumeOpener& opener,
                                                              const FileDaemonOptions& options) {
  const auto open_volume = std::bind_front(&PinnedVolumeOpener::OpenVolume, &opener);
  Clock& clock = client.GetIoThread().GetRuntime().clock;
  CLEAT_CO_ASSIGN_OR_RETURN(
      auto mount,
      co_await cleatfs::Mount::Open(open_volume, clock, AccessMode::kReader, options.cache_bytes));
  if (!options.read_only) CLEAT_CO_RETURN_IF_ERROR(co_await mount->Promote());
  co_return mount;
}

Task<Status> StopFileDaemon(Clock& clock, std::unique_ptr<file_service::FileServer> server,
                            std::unique_ptr<cleatfs::Mount> mount) {
  Task<> drain = server->DrainRequests();
  co_await WaitWithTimeout(clock, drain, kFileDaemonStopTimeout);
  drain = {};
  server.reset();
  co_return co_await mount->Close(kFileDaemonStopTimeout);
}

Status RunFileDaemon(const GlobalOptions& global, const FileDaemonOptions& options) {
  // Everything that can be checked precedes the open, which fences the present writer.
  CLEAT_ASSIGN_OR_RETURN(const std::optional<gid_t> gid, FindSocketGroup(options.socket_group));
  CLEAT_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(global.config));
  std::filesystem::path socket_path = options.socket_path;
  if (socket_path.empty()) socket_path = file_service::GetDefaultSocketPath(options.volume_name);
  CLEAT_ASSIGN_OR_RETURN(const auto socket, nbd::ListeningSocket::PrepareUnix(socket_path));
  CLEAT_RETURN_IF_ERROR(ListenForProcesses(*socket, gid));
  CLEAT_ASSIGN_OR_RETURN(const auto client, ClientThread::Start(config));
  IoThread& thread = client->GetIoThread();
  VolumeMonitor monitor(thread, {"files", options.volume_name, config.io.tls});
  CLEAT_RETURN_IF_ERROR(monitor.Start(options.metrics_address));
  PinnedVolumeOpener opener(client->GetClient(), monitor, options.volume_name);
  auto mount = RunTaskAndWait(thread, [&] { return OpenServedMount(*client, opener, options); });
  if (!mount.ok()) return mount.status().WithContext("volume " + options.volume_name);

  DaemonProcess process;
  StartLogThread();
  auto server = CallAndWait(thread, [&] {
    return std::make_unique<file_service::FileServer>(thread, **mount, socket->GetFd());
  });
  spdlog::info("serving the files of volume {} on {}", options.volume_name, socket->GetAddress());
  process.ReportReady();
  std::ignore = process.WaitForTermination();
  const Status status = RunTaskAndWait(thread, [&] {
    return StopFileDaemon(thread.GetRuntime().clock, std::move(server), *std::move(mount));
  });
  return status.WithContext("volume " + options.volume_name);
}

void DefineFilesCommand(Command cleat) {
  auto& options = cleat.MakeOptions<FileDaemonOptions>();
  const Command command = cleat.AddSubcommand(
      "files", "Serve a volume's files to libcleat and libpfsd, in the foreground", options,
      RunFileDaemon);
  command.AddOption("NAME", options.volume_name, "Volume name").Require();
  command.AddOption("--socket", options.socket_path,
                    "Listen here, not on NAME.sock in $CLEAT_SOCKET_DIRECTORY or /run/cleat");
  command.AddOption("--socket-group", options.socket_group,
                    "Also admit the members of this group, subject to file modes");
  command.AddOption("--read-only", options.read_only,
                    "Follow the writer, and do not fence it before a promotion");
  command.AddSizeOption("--cache-size", options.cache_bytes,
                        "Limit on the writer's cache of file data");
  VolumeMonitor::AddOption(command, options.metrics_address);
}

const CommandRegistration kFilesRegistration(DefineFilesCommand);

}  // namespace
}  // namespace cleat
