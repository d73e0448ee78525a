#include "fuse/backing_file.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "fuse/kernel_notifier.h"

namespace cleat::cleatfs {
namespace {

// From version 7.40 of the protocol, which libfuse 3.14 and the headers of Linux 6.1 lack.
struct BackingMap {
  int32_t fd = 0;
  uint32_t flags = 0;
  uint64_t padding = 0;
};
constexpr auto kBackingOpenIoctl = _IOW(FUSE_DEV_IOC_MAGIC, 1, BackingMap);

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
  CLEAT_RETURN_IF_ERROR(ProcessInitRequest(session, /*enables_passthrough=*/false));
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
  UniqueFd file(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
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
  const BackingMap map = {.fd = file.get()};
  backing_id_ = ioctl(fuse_session_fd(mount_session), kBackingOpenIoctl, &map);
  return backing_id_ > 0 ? Status() : Status::FromErrno(errno, "FUSE_DEV_IOC_BACKING_OPEN");
}

Task<int> BackingFile::ReplyToOpen(fuse_req_t request, InodeNumber number, fuse_file_info file,
                                   OpenExtensions extensions) {
  // Only the thread ID links the two opens, and all callers outside the PID namespace share 0.
  while (!opening_handles_.try_emplace(fuse_req_ctx(request)->pid, file.fh).second) {
    co_await open_finished_.Wait();
  }
  inodes_[file.fh] = number;
  extensions.backing_id = backing_id_;
  co_return SendOpenReply(request, /*entry=*/nullptr, file, extensions);
}

void BackingFile::ReplyToBackingOpen(fuse_req_t request) {
  const auto opening = opening_handles_.extract(fuse_req_ctx(request)->pid);
  if (opening.empty()) {
    fuse_reply_err(request, ENXIO);
    return;
  }
  const fuse_file_info file = {.direct_io = 1, .keep_cache = 1, .fh = opening.mapped()};
  SendOpenReply(request, /*entry=*/nullptr, file, {.has_parallel_writes = true});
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
