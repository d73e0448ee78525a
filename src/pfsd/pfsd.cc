#include <fcntl.h>
#include <pfsd_sdk.h>

#include <cstdio>
#include <cstring>

#include "base/cancellation_guard.h"
#include "pfsd/process_table.h"

namespace cleat::pfsd {
namespace {

using file_service::ClientFile;
using file_service::Operation;
using file_service::Reply;
using AttachmentPointer = std::shared_ptr<Attachment>;

constexpr int kWriteMountFlag = PFS_RDWR & ~PFS_RD;

struct DirectoryStream {
  std::vector<file_service::DirectoryEntry> entries;
  size_t next_index = 0;
  dirent current_entry{};
};

// Turns the Errno of `function` into 0, or into -1 and `errno`. Success leaves `errno` unchanged.
template <typename Function>
int ReportErrno(Function function) {
  const CancellationGuard cancellation_guard;
  const int previous_errno = errno;
  const Errno error = file_service::CatchOutOfMemory(function);
  errno = error == 0 ? previous_errno : file_service::ToPublicErrno(error);
  return error == 0 ? 0 : -1;
}

// Finds the mount of /VOLUME/PATH, and makes `path` the part within it.
Errno SplitPath(const char*& path, AttachmentPointer& attachment) {
  if (path == nullptr || *path != '/') return EINVAL;
  path += std::strspn(path, "/");
  const size_t name_length = std::strcspn(path, "/");
  attachment = FindMount({path, name_length});
  path = path[name_length] == '\0' ? "/" : path + name_length;
  return attachment ? 0 : ENODEV;
}

template <typename Function>
int RunOnPath(const char* path, Function function) {
  pthread_testcancel();
  return ReportErrno([&] {
    AttachmentPointer attachment;
    const Errno error = SplitPath(path, attachment);
    return error != 0 ? error : function(attachment, path);
  });
}

int RunPathOperation(Operation operation, const char* path, uint32_t mode = 0) {
  return RunOnPath(path, [&](const AttachmentPointer& attachment, const char* volume_path) {
    return attachment->RunPathOperation(operation, volume_path, mode);
  });
}

template <typename Function>
int RunOnMount(const char* volume_name, Function function) {
  return ReportErrno([&] {
    const AttachmentPointer attachment = volume_name == nullptr ? nullptr : FindMount(volume_name);
    return attachment ? function(*attachment) : ENODEV;
  });
}

// `function` returns a Reply, whose `value` is the result.
template <typename Function>
ssize_t RunOnDescriptor(int fd, Function function) {
  pthread_testcancel();  // As the POSIX namesakes, but only before the call has any effect.
  Reply reply;
  const int result = ReportErrno([&] {
    const std::shared_ptr<Descriptor> descriptor = FindDescriptor(fd);
    reply = descriptor ? function(*descriptor) : Reply{EBADF};
    return reply.error;
  });
  return result != 0 ? result : static_cast<ssize_t>(reply.value);
}

// `function` returns an Errno.
template <typename Function>
int RunOnFile(int fd, Function function) {
  return static_cast<int>(
      RunOnDescriptor(fd, [&](ClientFile& file) { return Reply{function(file)}; }));
}

// As in POSIX, a transfer may be short. This one ends at a page boundary.
size_t LimitTransferLength(uint64_t offset, size_t length) {
  constexpr uint64_t kLimit = file_service::kChannelDataBytes;
  return length <= kLimit ? length : kLimit - offset % kMiB;
}

Reply ReadAtOffset(ClientFile& file, void* data, size_t length, uint64_t offset) {
  if (data == nullptr && length > 0) return {EFAULT};
  return file.Read(offset, {static_cast<char*>(data), LimitTransferLength(offset, length)});
}

// Sets `offset` to the end of the written bytes.
Reply WriteAtOffset(ClientFile& file, const void* data, size_t length, uint64_t& offset) {
  if (data == nullptr && length > 0) return {EFAULT};
  length = LimitTransferLength(offset, length);
  const Reply reply = file.Write(offset, {static_cast<const char*>(data), length});
  if (reply.error == 0 && length > 0) offset = reply.value;
  return {reply.error, length};
}

Reply SetPosition(Descriptor& descriptor, off_t offset, int whence) {
  const auto lock = descriptor.LockPosition();
  struct stat attributes = {};
  if (whence == SEEK_END) {
    if (const Errno error = descriptor.Stat(attributes)) return {error};
  } else if (whence != SEEK_SET && whence != SEEK_CUR) {
    return {EINVAL};
  }
  const auto base =
      whence == SEEK_CUR ? static_cast<off_t>(descriptor.position) : attributes.st_size;
  if (__builtin_add_overflow(base, offset, &offset)) return {EOVERFLOW};
  if (offset < 0) return {EINVAL};
  descriptor.position = offset;
  return {.value = descriptor.position};
}

}  // namespace
}  // namespace cleat::pfsd

using namespace cleat::pfsd;

int pfsd_mount(const char* /*cluster*/, const char* volume, int /*host_id*/, int flags) {
  return ReportErrno([&] {
    if (volume == nullptr || *volume == '\0' || std::strchr(volume, '/') != nullptr) return EINVAL;
    const std::string socket_path = cleat::file_service::GetDefaultSocketPath(volume);
    const auto attachment = std::make_shared<Attachment>();
    Errno error = attachment->Attach(socket_path, /*is_writer=*/false);
    // Open files, and children that were forked earlier, keep the previous one.
    if (const AttachmentPointer previous = FindMount(volume); error == 0 && previous) {
      attachment->SharePromotion(*previous);
    }
    if (error == 0 && (flags & kWriteMountFlag) != 0) error = attachment->Promote();
    if (error == 0) {
      ExchangeMount(volume, attachment);
    } else {  // PolarDB does not report `errno`.
      std::fprintf(stderr, "libpfsd: cannot mount volume %s through %s: %s\n", volume,
                   socket_path.c_str(), cleat::file_service::DescribeErrno(error).c_str());
    }
    return error;
  });
}

int pfsd_remount(const char* /*cluster*/, const char* volume, int /*host_id*/, int flags) {
  return RunOnMount(volume, [&](Attachment& attachment) {
    return (flags & kWriteMountFlag) == 0 ? EINVAL : attachment.Promote();
  });
}

int pfsd_umount(const char* volume) {
  return RunOnMount(volume,
                    [&](Attachment&) { return ExchangeMount(volume, nullptr) ? 0 : ENODEV; });
}

int pfsd_umount_force(const char* volume) { return pfsd_umount(volume); }

int pfsd_mount_growfs(const char* volume) {
  struct statvfs usage = {};
  return RunOnMount(volume,
                    [&](Attachment& attachment) { return attachment.StatFileSystem(usage); });
}

int pfsd_open(const char* path, int flags, mode_t mode) {
  int fd = -1;
  RunOnPath(path, [&](const AttachmentPointer& attachment, const char* volume_path) {
    const auto descriptor = std::make_shared<Descriptor>(attachment);
    const Errno error = descriptor->Open(volume_path, flags, mode);
    if (error == 0) fd = AddDescriptor(descriptor);
    return error;
  });
  return fd;
}

int pfsd_creat(const char* path, mode_t mode) {
  return pfsd_open(path, O_WRONLY | O_CREAT | O_TRUNC, mode);
}

int pfsd_close(int fd) {
  return ReportErrno([&] { return RemoveDescriptor(fd) ? 0 : EBADF; });
}

ssize_t pfsd_read(int fd, void* data, size_t length) {
  return RunOnDescriptor(fd, [&](Descriptor& descriptor) {
    const auto lock = descriptor.LockPosition();
    const Reply reply = ReadAtOffset(descriptor, data, length, descriptor.position);
    descriptor.position += reply.value;
    return reply;
  });
}

ssize_t pfsd_write(int fd, const void* data, size_t length) {
  return RunOnDescriptor(fd, [&](Descriptor& descriptor) {
    const auto lock = descriptor.LockPosition();
    return WriteAtOffset(descriptor, data, length, descriptor.position);
  });
}

ssize_t pfsd_pread(int fd, void* data, size_t length, off_t offset) {
  return RunOnDescriptor(fd, [&](ClientFile& file) {
    return offset < 0 ? Reply{EINVAL} : ReadAtOffset(file, data, length, offset);
  });
}

ssize_t pfsd_pwrite(int fd, const void* data, size_t length, off_t offset) {
  return RunOnDescriptor(fd, [&](ClientFile& file) {
    uint64_t position = offset;
    return offset < 0 ? Reply{EINVAL} : WriteAtOffset(file, data, length, position);
  });
}

off_t pfsd_lseek(int fd, off_t offset, int whence) {
  return RunOnDescriptor(fd, [&](Descriptor& file) { return SetPosition(file, offset, whence); });
}

int pfsd_fsync(int fd) {
  return RunOnFile(fd, [](ClientFile& file) { return file.Sync(); });
}

int pfsd_fstat(int fd, struct stat* attributes) {
  return RunOnFile(fd, [&](ClientFile& file) {
    return attributes == nullptr ? EFAULT : file.Stat(*attributes);
  });
}

int pfsd_ftruncate(int fd, off_t length) {
  return RunOnFile(fd,
                   [&](ClientFile& file) { return length < 0 ? EINVAL : file.Truncate(length); });
}

int pfsd_fallocate(int fd, int mode, off_t offset, off_t length) {
  return RunOnFile(fd, [&](ClientFile& file) {
    if (offset < 0 || length < 0) return EINVAL;
    // That flag allows any contents, so it allows zeros.
    return file.Allocate(mode & ~FALLOC_FL_NO_HIDE_STALE,
                         {static_cast<uint64_t>(offset), static_cast<uint64_t>(length)});
  });
}

int pfsd_posix_fallocate(int fd, off_t offset, off_t length) {
  return pfsd_fallocate(fd, 0, offset, length) == 0 ? 0 : errno;
}

int pfsd_stat(const char* path, struct stat* attributes) {
  return RunOnPath(path, [&](const AttachmentPointer& attachment, const char* volume_path) {
    return attributes == nullptr ? EFAULT : attachment->StatPath(volume_path, *attributes);
  });
}

int pfsd_access(const char* path, int mode) {
  return RunPathOperation(Operation::kCheckAccess, path, mode);
}

int pfsd_chmod(const char* path, mode_t mode) {
  return RunPathOperation(Operation::kChangeMode, path, mode);
}

int pfsd_truncate(const char* path, off_t length) {
  return RunOnPath(path, [&](const AttachmentPointer& attachment, const char* volume_path) {
    ClientFile file(attachment);
    const Errno error = length < 0 ? EINVAL : file.Open(volume_path, O_WRONLY, 0);
    return error != 0 ? error : file.Truncate(length);
  });
}

int pfsd_unlink(const char* path) { return RunPathOperation(Operation::kRemoveFile, path); }

int pfsd_rename(const char* source_path, const char* target_path) {
  return RunOnPath(source_path, [&](const AttachmentPointer& attachment, const char* volume_path) {
    AttachmentPointer target_attachment;
    if (const Errno error = SplitPath(target_path, target_attachment)) return error;
    return target_attachment == attachment ? attachment->Rename(volume_path, target_path) : EXDEV;
  });
}

int pfsd_mkdir(const char* path, mode_t mode) {
  return RunPathOperation(Operation::kCreateDirectory, path, mode);
}

int pfsd_rmdir(const char* path) { return RunPathOperation(Operation::kRemoveDirectory, path); }

DIR* pfsd_opendir(const char* path) {
  DIR* result = nullptr;
  RunOnPath(path, [&](const AttachmentPointer& attachment, const char* volume_path) {
    auto stream = std::make_unique<DirectoryStream>();
    const Errno error = ListDirectory(attachment, volume_path, stream->entries);
    if (error == 0) result = reinterpret_cast<DIR*>(stream.release());
    return error;
  });
  return result;
}

dirent* pfsd_readdir(DIR* directory) {
  auto* stream = reinterpret_cast<DirectoryStream*>(directory);
  if (stream == nullptr) errno = EBADF;
  if (stream == nullptr || stream->next_index == stream->entries.size()) return nullptr;
  const auto& [header, name] = stream->entries[stream->next_index++];
  dirent& entry = stream->current_entry;
  entry = {.d_ino = header.inode_number,
           .d_off = static_cast<off_t>(stream->next_index),
           .d_reclen = sizeof(dirent),
           .d_type = static_cast<unsigned char>(IFTODT(header.mode))};
  name.copy(entry.d_name, sizeof(entry.d_name) - 1);
  return &entry;
}

int pfsd_closedir(DIR* directory) {
  const std::unique_ptr<DirectoryStream> stream(reinterpret_cast<DirectoryStream*>(directory));
  return ReportErrno([&] { return stream ? 0 : EBADF; });
}

unsigned long pfsd_meta_version_get() { return cleat::file_service::kProtocolVersion; }

const char* pfsd_build_version_get() { return "Cleat " CLEAT_VERSION; }
