#include "fs/fuse/session.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/vfs.h>

#include "fs/fuse/request_handler.h"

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

}  // namespace

FuseSession::FuseSession() : handler_(std::make_unique<RequestHandler>()) {}

FuseSession::~FuseSession() {
  if (session_ == nullptr) return;
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

Result<std::unique_ptr<FuseSession>> FuseSession::Mount(const MountOptions& options) {
  CLEAT_RETURN_IF_ERROR(CheckMountPoint(options.directory));
  char* flags = nullptr;
  fuse_opt_add_opt(&flags, "subtype=cleat,default_permissions,noatime");
  fuse_opt_add_opt(&flags, options.read_only ? "ro" : "rw");
  if (options.allow_other) fuse_opt_add_opt(&flags, "allow_other");
  fuse_opt_add_opt_escaped(&flags, ("fsname=" + options.source_name).c_str());
  fuse_args arguments{};
  for (const char* argument : {"cleat", "-o", static_cast<const char*>(flags)}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  auto session = std::make_unique<FuseSession>();
  const fuse_lowlevel_ops operations = RequestHandler::MakeOperations();
  session->session_ =
      fuse_session_new(&arguments, &operations, sizeof(operations), session->handler_.get());
  fuse_opt_free_args(&arguments);
  std::free(flags);
  // libfuse prints the cause. Given a relative path, it would unmount by that path too.
  const std::filesystem::path directory = std::filesystem::absolute(options.directory);
  if (session->session_ == nullptr ||
      fuse_session_mount(session->session_, directory.c_str()) != 0) {
    return Status(StatusCode::kIoError, "cannot mount on {}", directory.string());
  }
  CLEAT_CHECK(fcntl(fuse_session_fd(session->session_), F_SETFL, O_NONBLOCK) == 0);
  return session;
}

Task<Status> FuseSession::Serve(IoThread& thread, FileSystem& file_system, Writer* writer) {
  handler_->Attach(session_, file_system, writer);
  ReceiveBuffer buffer;
  while (true) {
    co_await handler_->WaitForActiveCountAtMost(kMaxActiveRequests - kMaxRequestBatch);
    co_await thread.WaitForDescriptor(fuse_session_fd(session_), POLLIN);
    for (int index = 0; index < kMaxRequestBatch; ++index) {
      const int result = fuse_session_receive_buf(session_, &buffer.value);
      if (result == -EAGAIN || result == -EINTR) break;
      if (result < 0) co_return Status::FromErrno(-result, "cannot receive a FUSE request");
      if (result == 0) co_return Status();
      fuse_session_process_buf(session_, &buffer.value);
    }
  }
}

Task<> FuseSession::Drain(Clock& clock, Duration timeout) {
  const Task<> idle = handler_->WaitForActiveCountAtMost(0);
  co_await WaitWithTimeout(clock, idle, timeout);
  handler_->CancelRequests();
}

}  // namespace cleat::cleatfs
