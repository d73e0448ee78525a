#include "fs/fuse/backing_file.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>

#include "fs/fuse/kernel_notifier.h"

namespace cleat::cleatfs {
namespace {

// From version 7.40 of the protocol, which libfuse 3.14 and the headers of Linux 6.1 lack.
constexpr uint32_t kPassthroughInitFlag = 1U << 5;  // In fuse_init_out::flags2.
constexpr uint32_t kPassthroughOpenFlag = 1U << 7;
constexpr size_t kMaxStackDepthOffset = offsetof(fuse_init_out, flags2) + sizeof(uint32_t);
struct BackingMap {
  int32_t fd = 0;
  uint32_t flags = 0;
  uint64_t padding = 0;
};
struct PassthroughOpenReply {
  uint64_t handle = 0;
  uint32_t flags = kPassthroughOpenFlag;
  int32_t backing_id = 0;
};
constexpr auto kBackingOpenIoctl = _IOW(FUSE_DEV_IOC_MAGIC, 1, BackingMap);

thread_local bool is_processing_init = false;

ssize_t ReadRequest(int device_fd, void* buffer, size_t size_bytes, void* /*user_data*/) {
  return read(device_fd, buffer, size_bytes);
}

// Adds passthrough to libfuse's reply to FUSE_INIT. A kernel without it ignores that.
ssize_t WriteReply(int device_fd, iovec* parts, int part_count, void* /*user_data*/) {
  if (is_processing_init && part_count == 2 && parts[1].iov_len == sizeof(fuse_init_out)) {
    constexpr uint32_t kMaxStackDepth = 1;
    auto& reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    reply.flags |= FUSE_INIT_EXT;
    reply.flags2 |= kPassthroughInitFlag;
    std::memcpy(static_cast<char*>(parts[1].iov_base) + kMaxStackDepthOffset, &kMaxStackDepth,
                sizeof(kMaxStackDepth));
  }
  return writev(device_fd, parts, part_count);
}

// The kernel queues FUSE_INIT during the mount.
Status ProcessInitRequest(fuse_session* session) {
  fuse_buf request{};
  const int result = fuse_session_receive_buf(session, &request);
  if (result > 0) fuse_session_process_buf(session, &request);
  std::free(request.mem);
  return result > 0 ? Status() : Status(StatusCode::kIoError, "cannot receive FUSE_INIT");
}

}  // namespace

Result<std::unique_ptr<BackingFile>> BackingFile::Create(fuse_session* mount_session,
                                                         const fuse_lowlevel_ops& operations,
                                                         void* user_data) {
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "cleat");
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof(operations), user_data);
  fuse_opt_free_args(&arguments);
  if (session == nullptr) return Status(StatusCode::kIoError, "cannot create a FUSE session");
  auto backing_file = std::make_unique<BackingFile>(session);
  CLEAT_ASSIGN_OR_RETURN(const UniqueFd file, backing_file->MountFile());
  CLEAT_RETURN_IF_ERROR(ProcessInitRequest(session));
  CLEAT_RETURN_IF_ERROR(backing_file->SetFileSize(file));
  CLEAT_RETURN_IF_ERROR(backing_file->RegisterFile(mount_session, file));
  return backing_file;
}

// Sends no request that this thread waits for, as open(2) would.
Result<UniqueFd> BackingFile::MountFile() {
  const UniqueFd context(fsopen("fuse", FSOPEN_CLOEXEC));
  if (!context) return Status::FromErrno(errno, "fsopen");
  UniqueFd device(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device) return Status::FromErrno(errno, "cannot open /dev/fuse");
  const std::string device_fd = std::to_string(device.Release());
  // With such a path, libfuse only takes ownership of the descriptor.
  CLEAT_CHECK(fuse_session_mount(session_, ("/dev/fd/" + device_fd).c_str()) == 0);
  const std::map<std::string, std::string> options = {{"fd", device_fd},
                                                      {"rootmode", fmt::format("{:o}", S_IFREG)},
                                                      {"user_id", std::to_string(getuid())},
                                                      {"group_id", std::to_string(getgid())}};
  for (const auto& [key, value] : options) {
    if (fsconfig(context.get(), FSCONFIG_SET_STRING, key.c_str(), value.c_str(), 0) != 0) {
      return Status::FromErrno(errno, "cannot set the mount option " + key);
    }
  }
  if (fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return Status::FromErrno(errno, "fsconfig");
  }
  UniqueFd file(fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY));
  if (!file) return Status::FromErrno(errno, "fsmount");
  return file;
}

// No reply has attributes or loads a page, so none lowers the size again.
Status BackingFile::SetFileSize(const UniqueFd& file) {
  constexpr uint64_t kSizeBytes = 2 * kMaxFileBytes;
  SendSizeNotification(fuse_session_fd(session_), FUSE_ROOT_ID, kSizeBytes);
  struct statx attributes = {};
  statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &attributes);
  if (attributes.stx_size == kSizeBytes) return {};
  return {StatusCode::kIoError, "the backing file has {} bytes instead of {}",
          uint64_t{attributes.stx_size}, kSizeBytes};
}

Status BackingFile::RegisterFile(fuse_session* mount_session, const UniqueFd& file) {
  const int device_fd = fuse_session_fd(mount_session);
  const fuse_custom_io io = {.writev = WriteReply, .read = ReadRequest};
  CLEAT_CHECK(fuse_session_custom_io(mount_session, &io, device_fd) == 0);
  is_processing_init = true;
  const Status status = ProcessInitRequest(mount_session);
  is_processing_init = false;
  CLEAT_RETURN_IF_ERROR(status);
  const BackingMap map = {.fd = file.get()};
  backing_id_ = ioctl(device_fd, kBackingOpenIoctl, &map);
  return backing_id_ > 0 ? Status() : Status::FromErrno(errno, "FUSE_DEV_IOC_BACKING_OPEN");
}

Task<int> BackingFile::ReplyToOpen(fuse_req_t request, InodeNumber number, uint64_t handle) {
  // Only the thread ID links the two opens, and all callers outside the PID namespace share 0.
  while (!opening_handles_.try_emplace(fuse_req_ctx(request)->pid, handle).second) {
    co_await open_finished_.Wait();
  }
  inodes_[handle] = number;
  const PassthroughOpenReply reply = {.handle = handle, .backing_id = backing_id_};
  co_return fuse_reply_buf(request, reinterpret_cast<const char*>(&reply), sizeof(reply));
}

void BackingFile::ReplyToBackingOpen(fuse_req_t request) {
  const auto opening = opening_handles_.extract(fuse_req_ctx(request)->pid);
  if (opening.empty()) {
    fuse_reply_err(request, ENXIO);
    return;
  }
  const fuse_file_info file = {.direct_io = 1, .keep_cache = 1, .fh = opening.mapped()};
  fuse_reply_open(request, &file);
  open_finished_.NotifyAll();
}

InodeNumber BackingFile::FindInode(uint64_t handle) const {
  const auto inode = inodes_.find(handle);
  return inode == inodes_.end() ? 0 : inode->second;
}

// A caller that is killed between its two opens releases the first.
void BackingFile::RecordRelease(uint64_t handle) {
  inodes_.erase(handle);
  std::erase_if(opening_handles_, [handle](const auto& entry) { return entry.second == handle; });
  open_finished_.NotifyAll();
}

}  // namespace cleat::cleatfs
