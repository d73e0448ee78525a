// `cleat mkfs`, `cleat mount`, `cleat promote` and `cleat fsck`.

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/parse.h"
#include "cli/admin_session.h"
#include "cli/daemon/daemon_process.h"
#include "cli/log_sink.h"
#include "cli/monitoring/volume_monitor.h"
#include "cli/pinned_volume_opener.h"
#include "cli/report.h"
#include "client/allocated_blocks.h"
#include "client/client_thread.h"
#include "fs/journal_reader.h"
#include "fs/maintenance.h"
#include "fuse/promotion.h"
#include "fuse/session.h"
#include "io/unique_fd.h"
#include "rpc/admin_methods.h"

namespace cleat {
namespace {

struct FileSystemOptions {
  std::string volume_name;
  std::string metrics_address;
  bool force = false;
  bool detaches = false;
  uint32_t caller_pid = 0;
  cleatfs::MountOptions mount;
};

Result<std::unique_ptr<ClientThread>> StartClient(const GlobalOptions& global) {
  CLEAT_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(global.config));
  return ClientThread::Start(config);
}

// Opens the volume, and returns the result of the Task that `start(volume)` returns.
template <typename Start>
auto RunOnVolume(ClientThread& client, const std::string& name, AccessMode mode, Start start,
                 OpenCondition condition = {})
    -> decltype(start(std::declval<Volume&>()).TakeResult()) {
  CLEAT_ASSIGN_OR_RETURN(auto volume,
                         client.OpenVolume(name, mode, kDefaultRequestTimeout, condition));
  auto result = RunTaskAndWait(client.GetIoThread(), [&] { return start(*volume); });
  client.GetIoThread().RunAndWait([&] { volume.reset(); });
  if (!result.ok()) return GetStatus(result).WithContext("volume " + name);
  return result;
}

// Fences no writer. Returns the ID of the volume that it has read.
Result<VolumeId> CheckSuperblock(ClientThread& client, const std::string& name) {
  VolumeId id;
  CLEAT_RETURN_IF_ERROR(RunOnVolume(client, name, AccessMode::kReader, [&id](Volume& volume) {
    id = volume.GetId();
    return cleatfs::ReadSuperblock(volume, kDefaultRequestTimeout);
  }));
  return id;
}

// A clone has data before its first writer, and its record does not say that it is one.
Status CheckHasNoData(ClientThread& client, const proto::VolumeSummary& summary) {
  const std::string& name = summary.name();
  if (summary.writer_epoch() == 0) {
    const auto search = [&](Volume& volume) {
      return HasAllocatedBlocks(client.GetIoThread().GetRuntime().clock, volume);
    };
    CLEAT_ASSIGN_OR_RETURN(const bool has_data,
                           RunOnVolume(client, name, AccessMode::kReader, search,
                                       {.volume_id = {summary.volume_id()}}));
    if (!has_data) return {};
  }
  const char* const other_reason =
      summary.writer_epoch() == 0 ? "holds data" : "has been opened for writing and may hold data";
  return {StatusCode::kAlreadyExists, "volume {} {}; --force erases it and fences its writer", name,
          CheckSuperblock(client, name).ok() ? "holds a file system" : other_reason};
}

Status RunMkfs(const GlobalOptions& global, const FileSystemOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const auto client, StartClient(global));
  proto::GetVolumeRequest request;
  request.set_name(options.volume_name);
  CLEAT_ASSIGN_OR_RETURN(const proto::VolumeInfo info, CallController(global, kGetVolume, request));
  OpenCondition condition{.volume_id = {info.volume().volume_id()}};
  if (!options.force) {
    CLEAT_RETURN_IF_ERROR(CheckHasNoData(*client, info.volume()));
    condition.writer_epoch = 0;
  }
  const cleatfs::FormatOptions format{GenerateRequestToken(), geteuid(), getegid()};
  const auto format_volume = [&](Volume& volume) { return FormatVolume(volume, format); };
  CLEAT_RETURN_IF_ERROR(
      RunOnVolume(*client, options.volume_name, AccessMode::kWriter, format_volume, condition));
  PrintReport(global, {{"name", options.volume_name}, {"format_version", cleatfs::kFormatVersion}},
              {{"Created a file system in volume " + options.volume_name}});
  return {};
}

Status RunFsck(const GlobalOptions& global, const FileSystemOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const auto client, StartClient(global));
  CLEAT_ASSIGN_OR_RETURN(
      const cleatfs::CheckReport report,
      RunOnVolume(*client, options.volume_name, AccessMode::kReader, cleatfs::CheckVolume));
  PrintReport(
      global,
      {{"name", options.volume_name},
       {"directory_count", report.directory_count},
       {"file_count", report.file_count},
       {"orphan_count", report.orphan_count},
       {"extent_count", report.extent_count},
       {"allocated_bytes", report.allocated_bytes},
       {"free_bytes", report.free_bytes},
       {"metadata_bytes", report.metadata_bytes},
       {"max_metadata_bytes", report.max_metadata_bytes}},
      {{fmt::format("Volume {} is consistent: {} directories, {} files, {} allocated, {} free",
                    options.volume_name, report.directory_count, report.file_count,
                    FormatApproximateSize(report.allocated_bytes),
                    FormatApproximateSize(report.free_bytes))}});
  return {};
}

Task<Status> WakeProcessAfter(DaemonProcess& process, Task<Status> task) {
  const Status status = co_await task;
  process.ReportFatalError(Status(StatusCode::kCancelled));
  co_return status;
}

// Until then, the signal that cancels mount(8) ends this process too, and autofs admits its calls.
void DetachFromCaller() {
  constexpr std::string_view kLine = "ready\n";
  setsid();
  std::ignore = write(STDOUT_FILENO, kLine.data(), kLine.size());
}

// A signal to mount(8) alone does not reach this process.
Task<> TerminateWithCaller(IoThread& thread, pid_t caller_pid) {
  const UniqueFd caller(static_cast<int>(syscall(SYS_pidfd_open, caller_pid, 0)));
  if (!caller && errno != ESRCH) co_return;
  if (caller) co_await thread.WaitForDescriptor(caller.get(), POLLIN);
  kill(getpid(), SIGTERM);
}

Status RunMount(const GlobalOptions& global, const FileSystemOptions& options) {
  // Everything that can be checked precedes the open, which fences the present writer.
  CLEAT_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(global.config));
  CLEAT_ASSIGN_OR_RETURN(const auto client, ClientThread::Start(config));
  IoThread& thread = client->GetIoThread();
  Task<> caller_watch;
  const absl::Cleanup end_watch = [&] { thread.RunAndWait([&] { caller_watch = {}; }); };
  if (const auto pid = static_cast<pid_t>(options.caller_pid); pid != 0) {
    thread.RunAndWait([&] { caller_watch = TerminateWithCaller(thread, pid); });
  }
  CLEAT_ASSIGN_OR_RETURN(const VolumeId id, CheckSuperblock(*client, options.volume_name));
  VolumeMonitor monitor(client->GetIoThread(), {"mount", options.volume_name, config.io.tls});
  CLEAT_RETURN_IF_ERROR(monitor.Start(options.metrics_address));
  cleatfs::MountOptions mount = options.mount;
  mount.source_name = options.volume_name;
  mount.allow_unguarded = config.allow_unguarded_mounts;
  mount.allow_other |= geteuid() == 0;
  DaemonProcess process;
  StartLogThread();
  CLEAT_ASSIGN_OR_RETURN(const auto session, cleatfs::FuseSession::Create(mount));
  PinnedVolumeOpener opener(client->GetClient(), monitor, options.volume_name, id);
  const auto open_volume = std::bind_front(&PinnedVolumeOpener::OpenVolume, &opener);
  spdlog::info("mounting volume {} on {}", options.volume_name, mount.directory.string());

  const Promise<Status> stop;
  Task<Status> running = CallAndWait(thread, [&] {
    const auto report_ready = [&] {
      caller_watch = {};
      if (options.detaches) DetachFromCaller();
      process.ReportReady();
    };
    return WakeProcessAfter(process, session->ServeVolume(thread, open_volume, report_ready, stop));
  });
  std::ignore = process.WaitForTermination();
  const Status status = RunTaskAndWait(thread, [&] {
    if (!stop.IsSet()) stop.Set(Status());
    return std::move(running);
  });
  return (status.ok() ? session->CheckNotAborted() : status)
      .WithContext("volume " + options.volume_name);
}

Status RunPromote(const GlobalOptions& global, const FileSystemOptions& options) {
  const std::filesystem::path& directory = options.mount.directory;
  CLEAT_ASSIGN_OR_RETURN(const uint64_t writer_epoch, cleatfs::RequestPromotion(directory));
  PrintReport(global, {{"writer_epoch", writer_epoch}},
              {{fmt::format("The mount on {} is the writer, with epoch {}", directory.string(),
                            writer_epoch)}});
  return {};
}

void DefineFileSystemCommands(Command cleat) {
  auto& options = cleat.MakeOptions<FileSystemOptions>();
  const Command mkfs =
      cleat.AddSubcommand("mkfs", "Create a file system in a volume", options, RunMkfs);
  const Command mount = cleat.AddSubcommand(
      "mount", "Mount a volume's file system, in the foreground", options, RunMount);
  const Command fsck =
      cleat.AddSubcommand("fsck", "Check a volume's file system, mounted or not", options, RunFsck);
  for (const Command& command : {mkfs, mount, fsck}) {
    command.AddOption("NAME", options.volume_name, "Volume name").Require();
  }
  cleat
      .AddSubcommand("promote", "Make a read-only mount the writer, and fence the previous one",
                     options, RunPromote)
      .AddOption("DIRECTORY", options.mount.directory, "The mount point")
      .Require();
  mkfs.AddOption("--force", options.force,
                 "Erase a volume that may hold data, and fence its writer");
  mount.AddOption("DIRECTORY", options.mount.directory, "An empty directory").Require();
  mount.AddOption("--read-only", options.mount.read_only, "Follow the writer, and do not fence it");
  mount.AddSizeOption("--cache-size", options.mount.cache_bytes,
                      "Memory for the writer's cache and read-ahead; 0 turns both off");
  VolumeMonitor::AddOption(mount, options.metrics_address);
  mount.AddOption("--allow-other", options.mount.allow_other,
                  "Admit other users, subject to file modes (always on for root)");
  mount.AddOption("--detach", options.detaches,
                  "For mount.cleat: once ready, start a new session and print `ready`");
  mount.AddOption("--caller-pid", options.caller_pid,
                  "For mount.cleat: stop if this process ends before the mount is ready");
  mount.AddOption("--ignore-syncfs", options.mount.ignore_syncfs,
                  "Always write behind; sync and syncfs may then skip open files");
  mount.AddOption("--assume-no-io-uring", options.mount.assume_no_io_uring,
                  "Trust that callers which the mount cannot inspect do not use io_uring");
}

const CommandRegistration kFileSystemRegistration(DefineFileSystemCommands);

}  // namespace
}  // namespace cleat
