#include "fuse/session.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <csignal>

#include "fuse/attribute_reload.h"
#include "fuse/operations.h"
#include "fuse/protocol_extensions.h"
#include "fuse/request_dispatcher.h"
#include "fuse/syncfs_support.h"
#include "guard/mount_table.h"

namespace cleat::cleatfs {
namespace {

// Requests started before the loop gets a turn to send and receive.
constexpr int kMaxRequestBatch = 8;
// Longer than a failover.
constexpr Duration kUnmountTimeout = 30s;
// A mount that has nothing to sync does not wait out an outage.
constexpr Duration kStopCheckInterval = 5ms;
constexpr Duration kOptionalWorkTimeout = 2s;
constexpr Duration kGuardCheckInterval = 1s;

// The buffer that libfuse allocates at the first receive.
struct ReceiveBuffer {
  ~ReceiveBuffer() { std::free(value.mem); }
  fuse_buf value{};
};

Status CheckMountPoint(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::directory_iterator first_entry(directory, error);
  if (error == std::errc::not_connected || error == std::errc::connection_aborted) {
    return {StatusCode::kUnavailable,
            "the process that served the mount on {} has ended; run `fusermount3 -uz` on it first",
            directory.string()};
  }
  if (error) return Status::FromErrno(error.value(), "cannot open " + directory.string());
  struct statx attributes = {};
  statx(AT_FDCWD, directory.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &attributes);
  if (struct statfs mounted = {}; (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 &&
                                  statfs(directory.c_str(), &mounted) == 0 &&
                                  mounted.f_type == FUSE_SUPER_MAGIC) {
    return {StatusCode::kAlreadyExists, "{} is already a FUSE mount point", directory.string()};
  }
  if (first_entry == std::filesystem::directory_iterator()) return {};
  return {StatusCode::kInvalidArgument, "the directory {} is not empty", directory.string()};
}

// Identifies the file system at `directory`, and sends it no request. Zero after an error.
dev_t GetDeviceNumber(const std::filesystem::path& directory) {
  struct statx attributes = {};
  statx(AT_FDCWD, directory.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, /*mask=*/0, &attributes);
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
}

bool IsInMountTable(dev_t device_number) {
  return guard::ListMounts("/proc/self").contains(device_number);
}

// As after an unmount.
bool HasConnectionEnded(fuse_session* session) {
  pollfd entry{.fd = fuse_session_fd(session)};
  return poll(&entry, 1, /*timeout=*/0) > 0 && (entry.revents & POLLERR) != 0;
}

// Replaces the session's descriptor with one that reports POLLERR. fuse_session_unmount then
// unmounts nothing, and only frees its copy of the path, which no other call does.
bool CloseConnection(fuse_session* session) {
  std::array<int, 2> pipe_fds{};
  if (pipe2(pipe_fds.data(), O_CLOEXEC) != 0) return false;
  const UniqueFd read_end(pipe_fds[0]);
  const UniqueFd write_end(pipe_fds[1]);
  return dup3(write_end.get(), fuse_session_fd(session), O_CLOEXEC) >= 0;
}

// libfuse prints the cause of a failure.
fuse_session* CreateSession(const MountOptions& options, const std::string& device_path,
                            RequestDispatcher** dispatcher) {
  char* flags = nullptr;
  // A reader refuses changes itself. With "ro", the kernel would also refuse to open for writing.
  fuse_opt_add_opt(&flags, "subtype=cleat,default_permissions,noatime,rw");
  if (options.allow_other) fuse_opt_add_opt(&flags, "allow_other");
  if (!device_path.empty()) fuse_opt_add_opt(&flags, "blkdev");
  const std::string& source = device_path.empty() ? options.source_name : device_path;
  fuse_opt_add_opt_escaped(&flags, ("fsname=" + source).c_str());
  fuse_args arguments{};
  for (const char* argument : {"cleat", "-o", static_cast<const char*>(flags)}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  const fuse_lowlevel_ops operations = MakeOperations();
  fuse_session* session =
      fuse_session_new(&arguments, &operations, sizeof(operations), static_cast<void*>(dispatcher));
  fuse_opt_free_args(&arguments);
  std::free(flags);
  return session;
}

}  // namespace

FuseSession::FuseSession(MountOptions options) : options_(std::move(options)) {}

FuseSession::~FuseSession() {
  if (session_ == nullptr) return;
  backing_file_.reset();
  // After a lazy unmount, the directory may hold a successor.
  if (IsMountedOnDirectory() || CloseConnection(session_)) {
    fuse_session_unmount(session_);
  }
  fuse_session_destroy(session_);
}

Result<std::unique_ptr<FuseSession>> FuseSession::Create(MountOptions options) {
  CLEAT_RETURN_IF_ERROR(CheckMountPoint(options.directory));
  if (!options.allow_unguarded && !guard::QueryClient().IsGuardActive()) {
    return Status(StatusCode::kUnavailable,
                  "Linux would answer some calls on this mount from stale state, because {}; set "
                  "allow_unguarded_mounts = true in the client configuration for disposable data",
                  guard::kInactiveGuardMessage);
  }
  // libfuse unmounts by this path, whatever a link in it refers to by then.
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::canonical(options.directory, error);
  if (error) return Status::FromErrno(error.value(), "cannot open " + options.directory.string());
  options.directory = directory;
  std::signal(SIGCHLD, SIG_DFL);  // Ignoring it would discard the exit status of a ChildProcess.
  const bool needs_device = !options.read_only;
  auto session = std::make_unique<FuseSession>(std::move(options));
  if (needs_device) session->device_status_ = session->MountOnPlaceholderDevice();
  if (session->session_ == nullptr) CLEAT_RETURN_IF_ERROR(session->MountOnDevice(""));
  return session;
}

// A lookup of the path after an unmount could make autofs start a writer, which fences another
// host. AT_NO_AUTOMOUNT does not prevent that if the directory has been removed, as with an
// indirect map.
bool FuseSession::IsMountedOnDirectory() const {
  if (was_in_mount_table_ && !IsInMountTable(device_number_)) return false;
  return GetDeviceNumber(options_.directory) == device_number_;
}

// A successor may already have the directory and the device number, but it would answer.
Status FuseSession::CheckNotAborted() const {
  if (options_.read_only || !is_unmounted_ || !IsMountedOnDirectory()) return {};
  if (struct statfs usage = {};
      statfs(options_.directory.c_str(), &usage) == 0 || errno != ENOTCONN)
    return {};
  return {StatusCode::kIoError, "the mount on {} was aborted while in use, as by `umount -f`",
          options_.directory.string()};
}

Status FuseSession::MountOnPlaceholderDevice() {
  // The end of a mount namespace unmounts, which with a device waits for replies. A killed process
  // leaves its namespace before it closes /dev/fuse, so this reference must delay that end.
  mount_namespace_ = UniqueFd(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  if (!mount_namespace_) return Status::FromErrno(errno, "cannot open /proc/self/ns/mnt");
  CLEAT_ASSIGN_OR_RETURN(const PlaceholderDevice device,
                         CreatePlaceholderDevice("cleat-" + options_.source_name));
  return MountOnDevice(device.path).WithContext("type fuseblk");
}

Status FuseSession::MountOnDevice(const std::string& device_path) {
  fuse_session* session = CreateSession(options_, device_path, &dispatcher_);
  if (session == nullptr || fuse_session_mount(session, options_.directory.c_str()) != 0) {
    if (session != nullptr) fuse_session_destroy(session);
    return {StatusCode::kIoError, "cannot mount on {}", options_.directory.string()};
  }
  CLEAT_CHECK(fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK) == 0);
  session_ = session;
  device_number_ = GetDeviceNumber(options_.directory);
  was_in_mount_table_ = IsInMountTable(device_number_);
  return {};
}

Task<Status> FuseSession::ServeVolume(IoThread& thread, Mount::VolumeOpener open_volume,
                                      Callback<> report_ready, Promise<Status> stop) {
  Clock& clock = thread.GetRuntime().clock;
  const AccessMode mode = options_.read_only ? AccessMode::kReader : AccessMode::kWriter;
  const Task<> guard_monitor = MonitorGuard(clock, stop);
  const auto open = Mount::Open(std::move(open_volume), clock, mode, options_.cache_bytes);
  // An open that outlived a stop request would fence the running writer, or a later one.
  for (const Task<> unmount = WaitForUnmount(clock);
       !co_await WaitWithTimeout(clock, open, kStopCheckInterval);) {
    if (stop.IsSet() || unmount.IsDone()) {
      co_return Status(StatusCode::kCancelled, "stopped before it was mounted");
    }
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto mount, co_await open);
  const Status status = co_await ServeFileSystem(thread, *mount, std::move(report_ready), stop);
  has_been_writer_ = mount->GetWriter() != nullptr;
  // After an unmount, a successor may start at once, and its fence is no failure.
  if (has_been_writer_ && !is_unmounted_) {
    const Task<Status> check = mount->GetWriter()->CheckNotFenced();
    co_await WaitWithTimeout(clock, check,
                             std::min(kOptionalWorkTimeout, GetRemainingUnmountTime(clock)));
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await mount->Close(GetRemainingUnmountTime(clock)));
  co_return status;
}

Task<Status> FuseSession::ServeFileSystem(IoThread& thread, Mount& mount, Callback<> report_ready,
                                          Promise<Status> stop) {
  RequestContext context(session_, thread, options_.directory, mount);
  if (options_.assume_no_io_uring) context.checker.TrustUnknownCallers();
  context.checker.SetDeviceNumber(device_number_);
  RequestDispatcher dispatcher(session_, context);
  dispatcher_ = &dispatcher;
  const absl::Cleanup detach = [this] { dispatcher_ = nullptr; };
  CLEAT_CO_RETURN_IF_ERROR(
      ProcessInitRequest(session_, /*enables_passthrough=*/options_.read_only));
  Task<> backing_receiver = ServeBackingFile(thread, stop);
  Task<> receiver = ReceiveRequests(thread, session_, stop);
  Task<> startup = ProbeKernel(thread, std::move(report_ready));
  const Status status = co_await stop.GetTask();
  if (std::exchange(startup, {}).IsRunning()) context.checker.SetIoUringSupport({});
  Clock& clock = thread.GetRuntime().clock;
  unmount_deadline_ = clock.Now() + kUnmountTimeout;
  const Task<> notifications = dispatcher.StopNotifications();
  co_await WaitWithTimeout(clock, notifications, GetRemainingUnmountTime(clock));
  receiver = {};
  backing_receiver = {};
  // `umount -f` does not abort the reads of the backing file, which the exit does.
  if (backing_file_ && is_unmounted_) co_return status;
  const Task<> idle = dispatcher.WaitUntilIdle();
  co_await WaitWithTimeout(clock, idle, GetRemainingUnmountTime(clock));
  co_return status;
}

Task<> FuseSession::MonitorGuard(Clock& clock, Promise<Status> stop) const {
  if (options_.allow_unguarded) co_return;
  while (guard_.IsGuardActive()) co_await Sleep(clock, kGuardCheckInterval);
  const Status status(StatusCode::kUnavailable, "the mount has stopped, because {}",
                      guard::kInactiveGuardMessage);
  if (!stop.IsSet()) stop.Set(status);
}

Task<> FuseSession::WaitForUnmount(Clock& clock) const {
  const UniqueFd table(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  pollfd table_change{.fd = table.get(), .events = POLLPRI};
  for (bool has_changed = true; !HasConnectionEnded(session_);
       has_changed = poll(&table_change, 1, /*timeout=*/0) > 0) {
    if (has_changed && was_in_mount_table_ && !IsInMountTable(device_number_)) co_return;
    co_await Sleep(clock, kStopCheckInterval);
  }
}

Duration FuseSession::GetRemainingUnmountTime(Clock& clock) const {
  return std::max(unmount_deadline_ - clock.Now(), Duration());
}

Task<> FuseSession::ServeBackingFile(IoThread& thread, Promise<Status> stop) {
  if (!options_.read_only) co_return;
  Result<std::unique_ptr<BackingFile>> backing_file =
      BackingFile::Create(session_, MakeBackingFileOperations(), static_cast<void*>(&dispatcher_));
  if (!backing_file.ok()) {
    spdlog::warn(
        "FUSE passthrough is unavailable ({}), so splicing and asynchronous reads without O_DIRECT "
        "can end at a file's earlier size; it needs root and Linux 6.12",
        backing_file.status().message());
    co_return;
  }
  backing_file_ = *std::move(backing_file);
  dispatcher_->GetHandler<FileHandler>().SetBackingFile(backing_file_.get());
  co_await ReceiveRequests(thread, backing_file_->GetSession(), stop);
}

Task<> FuseSession::ReceiveRequests(IoThread& thread, fuse_session* session, Promise<Status> stop) {
  ReceiveBuffer buffer;
  int result = 0;  // A request's size, 0 after an unmount, or a negated errno.
  do {
    co_await thread.WaitForDescriptor(fuse_session_fd(session), POLLIN);
    for (int index = 0; index < kMaxRequestBatch; ++index) {
      result = fuse_session_receive_buf(session, &buffer.value);
      if (result <= 0) break;
      dispatcher_->StartRequest(session, buffer.value);
    }
  } while (result > 0 || result == -EAGAIN || result == -EINTR);
  if (result == -ECONNABORTED) result = 0;  // The unmount has overlapped the receipt of a request.
  is_unmounted_ |= result == 0;
  if (stop.IsSet()) co_return;
  stop.Set(result == 0 ? Status() : Status::FromErrno(-result, "cannot receive a FUSE request"));
}

Task<> FuseSession::ProbeKernel(IoThread& thread, Callback<> report_ready) {
  const IoUringSupport support = co_await ProbeIoUring(thread, options_.directory);
  dispatcher_->GetContext().checker.SetIoUringSupport(support);
  if (!support.without_direct_flag || !support.with_direct_flag) {
    spdlog::info(
        "some io_uring calls will be refused; the kernel advances their offset without O_DIRECT: "
        "{}, with O_DIRECT: {}",
        support.without_direct_flag, support.with_direct_flag);
  }
  if (options_.read_only) co_await LookUpReloadDirectory(thread, options_.directory);
  auto& writes = dispatcher_->GetHandler<WriteHandler>();
  if (options_.ignore_syncfs) {
    writes.EnableWriteBehind();
  } else if (!options_.read_only) {
    Status status = device_status_;
    if (status.ok()) status = co_await RunSyncfs(thread, options_.directory);
    if (!writes.IsWriteBehind()) {
      spdlog::warn(
          "syncfs(2) does not reach this mount ({}), so every change waits until it is durable; "
          "--ignore-syncfs is faster if every program uses fsync",
          status.ok() ? "the kernel has sent no request" : status.message());
    }
  }
  co_await writes.RequestWriteBehind();
  report_ready();
}

}  // namespace cleat::cleatfs
