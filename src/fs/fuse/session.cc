#include "fs/fuse/session.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include "base/parse.h"
#include "fs/fuse/request_handler.h"
#include "fs/fuse/syncfs_support.h"
#include "fs/reader.h"

namespace cleat::cleatfs {
namespace {

// Requests started before the loop gets a turn to send and receive.
constexpr int kMaxRequestBatch = 8;
// Longer than a failover.
constexpr Duration kUnmountTimeout = 30s;
// A mount that has nothing to sync does not wait out an outage.
constexpr Duration kOptionalWorkTimeout = 2s;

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
  statx(AT_FDCWD, directory.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &attributes);
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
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
                            RequestHandler** handler) {
  char* flags = nullptr;
  fuse_opt_add_opt(&flags, "subtype=cleat,default_permissions,noatime");
  fuse_opt_add_opt(&flags, options.read_only ? "ro" : "rw");
  if (options.allow_other) fuse_opt_add_opt(&flags, "allow_other");
  if (!device_path.empty()) fuse_opt_add_opt(&flags, "blkdev");
  const std::string& source = device_path.empty() ? options.source_name : device_path;
  fuse_opt_add_opt_escaped(&flags, ("fsname=" + source).c_str());
  fuse_args arguments{};
  for (const char* argument : {"cleat", "-o", static_cast<const char*>(flags)}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  const fuse_lowlevel_ops operations = RequestHandler::MakeOperations();
  fuse_session* session =
      fuse_session_new(&arguments, &operations, sizeof(operations), static_cast<void*>(handler));
  fuse_opt_free_args(&arguments);
  std::free(flags);
  return session;
}

}  // namespace

FuseSession::FuseSession(MountOptions options) : options_(std::move(options)) {}

FuseSession::~FuseSession() {
  if (session_ == nullptr) return;
  // The watchdog keeps the connection open, and an unmount may wait for a reply.
  if (watchdog_) watchdog_->Disconnect();
  backing_file_.reset();
  // After a lazy unmount, the directory may hold a successor.
  if (GetDeviceNumber(options_.directory) == device_number_ || CloseConnection(session_)) {
    fuse_session_unmount(session_);
  }
  fuse_session_destroy(session_);
}

Result<std::unique_ptr<FuseSession>> FuseSession::Mount(MountOptions options) {
  CLEAT_RETURN_IF_ERROR(CheckMountPoint(options.directory));
  // libfuse unmounts by this path, whatever a link in it refers to by then.
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::canonical(options.directory, error);
  if (error) return Status::FromErrno(error.value(), "cannot open " + options.directory.string());
  options.directory = directory;
  const bool needs_device = !options.read_only;
  auto session = std::make_unique<FuseSession>(std::move(options));
  if (needs_device) session->device_status_ = session->MountOnPlaceholderDevice();
  if (session->session_ == nullptr) CLEAT_RETURN_IF_ERROR(session->MountOnDevice(""));
  if (session->options_.read_only) return session;
  CLEAT_ASSIGN_OR_RETURN(session->watchdog_,
                         WatchdogProcess::Start(fuse_session_fd(session->session_)));
  return session;
}

// A successor may already have the directory and the device number, but it would answer.
Status FuseSession::CheckNotAborted() const {
  if (options_.read_only || !is_unmounted_ || GetDeviceNumber(options_.directory) != device_number_)
    return {};
  if (struct statfs usage = {};
      statfs(options_.directory.c_str(), &usage) == 0 || errno != ENOTCONN)
    return {};
  return {StatusCode::kIoError,
          "the mount on {} was aborted while in use, as by `umount -f`; end the processes that map "
          "its files, whose pages are neither written nor dropped",
          options_.directory.string()};
}

Status FuseSession::MountOnPlaceholderDevice() {
  CLEAT_ASSIGN_OR_RETURN(const PlaceholderDevice device,
                         CreatePlaceholderDevice("cleat-" + options_.source_name));
  return MountOnDevice(device.path).WithContext("type fuseblk");
}

Status FuseSession::MountOnDevice(const std::string& device_path) {
  fuse_session* session = CreateSession(options_, device_path, &handler_);
  if (session == nullptr || fuse_session_mount(session, options_.directory.c_str()) != 0) {
    if (session != nullptr) fuse_session_destroy(session);
    return {StatusCode::kIoError, "cannot mount on {}", options_.directory.string()};
  }
  CLEAT_CHECK(fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK) == 0);
  session_ = session;
  device_number_ = GetDeviceNumber(options_.directory);
  return {};
}

Task<Status> FuseSession::ServeVolume(IoThread& thread, Volume& volume, Callback<> report_ready,
                                      Promise<Status> stop) {
  if (options_.read_only) {
    CLEAT_CO_ASSIGN_OR_RETURN(const auto reader, co_await Reader::Open(volume));
    co_return co_await ServeFileSystem(thread, *reader, nullptr, std::move(report_ready), stop);
  }
  Clock& clock = thread.GetRuntime().clock;
  CLEAT_CO_ASSIGN_OR_RETURN(const auto writer, co_await Writer::Open(volume, clock));
  const Task<> space_check = writer->FindFullChunks();
  co_await WaitWithTimeout(clock, space_check, kOptionalWorkTimeout);
  Task<> trim = writer->TrimFreeSpace();
  const Status status =
      co_await ServeFileSystem(thread, *writer, writer.get(), std::move(report_ready), stop);
  writer->StopTrimPacing();
  // After an unmount, a successor may start at once, and its fence is no failure.
  if (!is_unmounted_) {
    const Task<Status> check = writer->CheckNotFenced();
    co_await WaitWithTimeout(clock, check,
                             std::min(kOptionalWorkTimeout, GetRemainingUnmountTime(clock)));
  }
  co_await WaitWithTimeout(clock, trim,
                           std::min(kOptionalWorkTimeout, GetRemainingUnmountTime(clock)));
  trim = {};
  const Task<Status> sync = writer->SyncAll();
  if (!co_await WaitWithTimeout(clock, sync, GetRemainingUnmountTime(clock))) {
    co_return Status(StatusCode::kTimeout, "unsynced writes were not durable after {}",
                     FormatDuration(kUnmountTimeout));
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await sync);
  // Only returns space, as the next mount would otherwise.
  const Task<Status> close = writer->Close();
  co_await WaitWithTimeout(clock, close, GetRemainingUnmountTime(clock));
  co_return status;
}

Task<Status> FuseSession::ServeFileSystem(IoThread& thread, FileSystem& file_system, Writer* writer,
                                          Callback<> report_ready, Promise<Status> stop) {
  RequestHandler handler(session_, thread, options_.directory, file_system, writer,
                         watchdog_.get());
  handler_ = &handler;
  const absl::Cleanup detach = [this] { handler_ = nullptr; };
  Task<> backing_receiver = ServeBackingFile(thread, stop);
  Task<> receiver = ReceiveRequests(thread, session_, stop);
  Task<> startup = ChooseWriteMode(thread, std::move(report_ready));
  const Task<> supervisor = SuperviseWatchdog(thread, stop);
  Status status = co_await stop.GetTask();
  startup = {};
  Clock& clock = thread.GetRuntime().clock;
  unmount_deadline_ = clock.Now() + kUnmountTimeout;
  // Makes the kernel write the changed pages of mappings.
  const Task<> write_back = handler.DropAllPages();
  if (!co_await WaitWithTimeout(clock, write_back, GetRemainingUnmountTime(clock)) && status.ok()) {
    status = Status(StatusCode::kTimeout, "mapped pages were not written after {}",
                    FormatDuration(kUnmountTimeout));
  }
  const Task<> notifications = handler.StopNotifications();
  co_await WaitWithTimeout(clock, notifications, GetRemainingUnmountTime(clock));
  receiver = {};
  backing_receiver = {};
  // `umount -f` does not abort the reads of the backing file, which the exit does.
  if (backing_file_ && is_unmounted_) co_return status;
  const Task<> idle = handler.WaitUntilIdle();
  co_await WaitWithTimeout(clock, idle, GetRemainingUnmountTime(clock));
  co_return status;
}

Duration FuseSession::GetRemainingUnmountTime(Clock& clock) const {
  return std::max(unmount_deadline_ - clock.Now(), Duration());
}

Task<> FuseSession::ServeBackingFile(IoThread& thread, Promise<Status> stop) {
  if (!options_.read_only) co_return;
  Result<std::unique_ptr<BackingFile>> backing_file = BackingFile::Create(
      session_, RequestHandler::MakeBackingFileOperations(), static_cast<void*>(&handler_));
  if (!backing_file.ok()) {
    spdlog::warn(
        "FUSE passthrough is unavailable ({}), so splicing and asynchronous reads without O_DIRECT "
        "can end at a file's earlier size; it needs root and Linux 6.12",
        backing_file.status().message());
    co_return;
  }
  backing_file_ = *std::move(backing_file);
  handler_->SetBackingFile(backing_file_.get());
  co_await ReceiveRequests(thread, backing_file_->GetSession(), stop);
}

Task<> FuseSession::ReceiveRequests(IoThread& thread, fuse_session* session, Promise<Status> stop) {
  ReceiveBuffer buffer;
  int result = 0;  // A request's size, 0 after an unmount, or a negated errno.
  do {
    co_await handler_->WaitForBufferSpace();
    co_await thread.WaitForDescriptor(fuse_session_fd(session), POLLIN);
    for (int index = 0; index < kMaxRequestBatch; ++index) {
      result = fuse_session_receive_buf(session, &buffer.value);
      if (result <= 0) break;
      handler_->StartRequest(session, buffer.value);
    }
  } while (result > 0 || result == -EAGAIN || result == -EINTR);
  is_unmounted_ |= result == 0;
  if (stop.IsSet()) co_return;
  stop.Set(result == 0 ? Status() : Status::FromErrno(-result, "cannot receive a FUSE request"));
}

Task<> FuseSession::SuperviseWatchdog(IoThread& thread, Promise<Status> stop) {
  if (!watchdog_) co_return;
  co_await handler_->ReceiveWatchdogReplies(thread);
  co_await handler_->DropAllPages();
  if (stop.IsSet()) co_return;
  stop.Set(Status(StatusCode::kIoError, "the mount's watchdog process has ended"));
}

Task<> FuseSession::ChooseWriteMode(IoThread& thread, Callback<> report_ready) {
  using enum RequestHandler::WriteMode;
  if (options_.ignore_syncfs) {
    handler_->SetWriteMode(device_status_.ok() ? kBehind : kBehindUntilClose);
  } else if (!options_.read_only) {
    Status status = device_status_;
    if (status.ok()) status = co_await RunSyncfs(thread, options_.directory);
    if (handler_->GetWriteMode() == kThrough) {
      spdlog::warn(
          "syncfs(2) does not reach this mount ({}), so every change waits until it is durable; "
          "--ignore-syncfs is faster if every program uses fsync",
          status.ok() ? "that needs Linux 6.18" : status.message());
    }
  }
  report_ready();
}

}  // namespace cleat::cleatfs
