#include "fs/fuse/session.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>

#include "fs/fuse/request_handler.h"
#include "fs/fuse/syncfs_support.h"

namespace cleat::cleatfs {
namespace {

// Further requests wait in the kernel. Each may hold 1 MiB.
constexpr size_t kMaxActiveRequests = 1024;
// Requests started before the loop gets a turn to send and receive.
constexpr int kMaxRequestBatch = 8;

// The buffer that libfuse allocates at the first receive.
struct ReceiveBuffer {
  ~ReceiveBuffer() { std::free(value.mem); }
  fuse_buf value{};
};

Status CheckMountPoint(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::directory_iterator first_entry(directory, error);
  if (error == std::errc::not_connected) {
    return {StatusCode::kUnavailable,
            "the process that served the mount on {} has ended; run `fusermount3 -uz` on it first",
            directory.string()};
  }
  if (error) return Status::FromErrno(error.value(), "cannot open " + directory.string());
  if (struct statfs mounted = {};
      statfs(directory.c_str(), &mounted) == 0 && mounted.f_type == FUSE_SUPER_MAGIC) {
    return {StatusCode::kAlreadyExists, "{} is already in a FUSE mount", directory.string()};
  }
  if (first_entry == std::filesystem::directory_iterator()) return {};
  return {StatusCode::kInvalidArgument, "the directory {} is not empty", directory.string()};
}

// libfuse prints the cause of a failure.
fuse_session* CreateSession(const MountOptions& options, const std::string& device_path,
                            RequestHandler& handler) {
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
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof(operations), &handler);
  fuse_opt_free_args(&arguments);
  std::free(flags);
  return session;
}

}  // namespace

FuseSession::FuseSession(MountOptions options)
    : options_(std::move(options)), handler_(std::make_unique<RequestHandler>()) {}

FuseSession::~FuseSession() {
  if (session_ == nullptr) return;
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

Result<std::unique_ptr<FuseSession>> FuseSession::Mount(MountOptions options) {
  CLEAT_RETURN_IF_ERROR(CheckMountPoint(options.directory));
  // Given a relative path, libfuse would unmount by that path too.
  options.directory = std::filesystem::absolute(options.directory);
  auto session = std::make_unique<FuseSession>(std::move(options));
  if (!session->options_.read_only) session->device_status_ = session->MountOnPlaceholderDevice();
  if (session->session_ == nullptr) CLEAT_RETURN_IF_ERROR(session->MountOnDevice(""));
  return session;
}

Status FuseSession::MountOnPlaceholderDevice() {
  CLEAT_ASSIGN_OR_RETURN(const PlaceholderDevice device,
                         CreatePlaceholderDevice("cleat-" + options_.source_name));
  return MountOnDevice(device.path).WithContext("type fuseblk");
}

Status FuseSession::MountOnDevice(const std::string& device_path) {
  fuse_session* session = CreateSession(options_, device_path, *handler_);
  if (session == nullptr || fuse_session_mount(session, options_.directory.c_str()) != 0) {
    if (session != nullptr) fuse_session_destroy(session);
    return {StatusCode::kIoError, "cannot mount on {}", options_.directory.string()};
  }
  CLEAT_CHECK(fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK) == 0);
  session_ = session;
  return {};
}

Task<> FuseSession::ChooseWriteMode(IoThread& thread) {
  if (options_.ignore_syncfs) handler_->EnableWriteBehind();
  if (options_.read_only || options_.ignore_syncfs) co_return;
  Status status = device_status_;
  if (status.ok()) status = co_await RunSyncfs(thread, options_.directory);
  if (handler_->IsWriteBehind()) co_return;
  spdlog::warn(
      "syncfs(2) does not reach this mount ({}), so every change waits until it is durable; "
      "--ignore-syncfs is faster if every program uses fsync",
      status.ok() ? "that needs Linux 6.18" : status.message());
}

Task<Status> FuseSession::Serve(IoThread& thread, FileSystem& file_system, Writer* writer) {
  handler_->Attach(session_, thread.GetRuntime(), file_system, writer);
  ReceiveBuffer buffer;
  while (true) {
    co_await handler_->WaitForActiveCountAtMost(kMaxActiveRequests - kMaxRequestBatch);
    co_await thread.WaitForDescriptor(fuse_session_fd(session_), POLLIN);
    for (int index = 0; index < kMaxRequestBatch; ++index) {
      const int result = fuse_session_receive_buf(session_, &buffer.value);
      if (result == -EAGAIN || result == -EINTR) break;
      if (result < 0) co_return Status::FromErrno(-result, "cannot receive a FUSE request");
      if (result == 0) co_return Status();
      handler_->StartRequest(buffer.value);
    }
  }
}

Task<> FuseSession::Drain(Clock& clock, Duration timeout) {
  const Task<> idle = handler_->WaitForActiveCountAtMost(0);
  co_await WaitWithTimeout(clock, idle, timeout);
  handler_->CancelRequests();
}

}  // namespace cleat::cleatfs
