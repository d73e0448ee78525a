#include "fuse/operations.h"

#include <sys/file.h>

#include <limits>

#include "fuse/request_dispatcher.h"

namespace cleat::cleatfs {
namespace {

// The protocol's maximum. At the limit, later calls pass a FUSE_RELEASE and its unlock.
constexpr unsigned kMaxBackgroundRequests = UINT16_MAX;

RequestDispatcher& GetDispatcher(fuse_req_t request) {
  return **static_cast<RequestDispatcher**>(fuse_req_userdata(request));
}

ByteRange MakeRange(off_t offset, uint64_t length) {
  return {static_cast<uint64_t>(offset), length};
}

// Clamps to the years 1678 to 2262.
int64_t ConvertToNanoseconds(const timespec& time) {
  constexpr int64_t kSecondNs = Duration(1s).count();
  constexpr int64_t kMaxSeconds = std::numeric_limits<int64_t>::max() / kSecondNs - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kSecondNs + time.tv_nsec;
}

AttributeChanges ConvertToChanges(const struct stat& values, int fields) {
  AttributeChanges changes;
  if (fields & FUSE_SET_ATTR_SIZE) changes.size_bytes = values.st_size;
  if (fields & FUSE_SET_ATTR_MODE) changes.permissions = values.st_mode;
  if (fields & FUSE_SET_ATTR_UID) changes.uid = values.st_uid;
  if (fields & FUSE_SET_ATTR_GID) changes.gid = values.st_gid;
  if (fields & FUSE_SET_ATTR_ATIME) changes.access_time_ns = ConvertToNanoseconds(values.st_atim);
  if (fields & FUSE_SET_ATTR_MTIME) {
    changes.modification_time_ns = ConvertToNanoseconds(values.st_mtim);
  }
  if (fields & FUSE_SET_ATTR_ATIME_NOW) changes.access_time_ns = GetWallTimeNs();
  if (fields & FUSE_SET_ATTR_MTIME_NOW) changes.modification_time_ns = GetWallTimeNs();
  return changes;
}

FileLock ConvertToLock(fuse_ino_t inode, const fuse_file_info& file, const struct flock& lock) {
  const ByteRange range = MakeRange(lock.l_start, lock.l_len);
  FileLock result = {.inode = inode,
                     .range = range.empty()
                                  ? ByteRange::FromBounds(range.offset, kWholeFileLockRange.end())
                                  : range,
                     .owner = file.lock_owner,
                     .handle = file.fh,
                     .process_id = lock.l_pid};
  if (lock.l_type == F_RDLCK) result.mode = LockMode::kShared;
  if (lock.l_type == F_WRLCK) result.mode = LockMode::kExclusive;
  return result;
}

void ConfigureConnection(fuse_conn_info* connection, bool is_writer) {
  // The kernel then truncates and clears set-user-ID bits through setattr.
  connection->want &= ~static_cast<unsigned>(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_HANDLE_KILLPRIV);
  // With this flag, the kernel asks for a reader's size before each read with O_DIRECT.
  if (is_writer) connection->want &= ~static_cast<unsigned>(FUSE_CAP_AUTO_INVAL_DATA);
  // The calling thread then waits for each request, and holds the inode's lock during a write.
  connection->want &= ~static_cast<unsigned>(FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO);
  connection->max_background = kMaxBackgroundRequests;
}

enum class Access : uint8_t { kRead, kWrite };

template <auto Method, Access RequiredAccess, typename... Arguments>
void Dispatch(fuse_req_t request, Arguments&&... arguments) {
  RequestDispatcher& dispatcher = GetDispatcher(request);
  if (RequiredAccess == Access::kWrite && dispatcher.GetContext().writer == nullptr) {
    fuse_reply_err(request, EROFS);
    return;
  }
  dispatcher.RunHandler(Method, request, std::forward<Arguments>(arguments)...);
}

// For a change of the data or size of the file `inode`, other than FUSE_WRITE.
template <auto Method, typename... Arguments>
void DispatchFileChange(fuse_req_t request, InodeNumber inode, Arguments&&... arguments) {
  if (GetDispatcher(request).GetContext().MayChangeFile(inode)) {
    Dispatch<Method, Access::kWrite>(request, std::forward<Arguments>(arguments)...);
  } else {
    Dispatch<&WriteHandler::RefuseChange, Access::kRead>(request, inode, /*is_write=*/false);
  }
}

void AddReadOperations(fuse_lowlevel_ops& operations) {
  using enum Access;
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Dispatch<&InodeHandler::LookUp, kRead>(request, EntryName{parent, name});
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t inode, uint64_t count) {
    GetDispatcher(request).GetContext().RecordForget(inode, count);
    fuse_reply_none(request);
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    Dispatch<&InodeHandler::GetAttributes, kRead>(request, inode, file != nullptr);
  };
  operations.getxattr = [](fuse_req_t request, fuse_ino_t inode, const char* name, size_t size) {
    Dispatch<&InodeHandler::GetExtendedAttribute, kRead>(request, inode, name, size);
  };
  operations.removexattr = [](fuse_req_t request, fuse_ino_t inode, const char* name) {
    Dispatch<&InodeHandler::RemoveExtendedAttribute, kRead>(request, inode, name);
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t inode) {
    Dispatch<&InodeHandler::ReadLink, kRead>(request, inode);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    Dispatch<&FileHandler::Open, kRead>(request, inode, *file);
  };
  operations.release = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    Dispatch<&FileHandler::Release, kRead>(request, inode, file->fh);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                       fuse_file_info* file) {
    Dispatch<&FileHandler::Read, kRead>(request, inode, MakeRange(offset, size), *file);
  };
  operations.poll = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                       fuse_pollhandle* notification) {
    fuse_pollhandle_destroy(notification);  // A regular file is always ready.
    Dispatch<&FileHandler::Poll, kRead>(request, inode, *file);
  };
  operations.lseek = [](fuse_req_t request, fuse_ino_t inode, off_t offset, int whence,
                        fuse_file_info*) {
    Dispatch<&FileHandler::Seek, kRead>(request, inode, offset, whence);
  };
  operations.opendir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    Dispatch<&DirectoryHandler::OpenDirectory, kRead>(request, *file);
  };
  operations.readdir = [](fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                          fuse_file_info* file) {
    Dispatch<&DirectoryHandler::ReadDirectory, kRead>(request, inode, file->fh, offset, size);
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    Dispatch<&DirectoryHandler::ReleaseDirectory, kRead>(request, file->fh);
  };
  operations.ioctl = [](fuse_req_t request, fuse_ino_t inode, unsigned command, void*,
                        fuse_file_info*, unsigned, const void*, size_t, size_t) {
    Dispatch<&PromotionHandler::HandleIoctl, kRead>(request, inode, command);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    Dispatch<&InodeHandler::GetUsage, kRead>(request);
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t inode, int is_data_only,
                        fuse_file_info* file) {
    Dispatch<&WriteHandler::Sync, kRead>(request, inode, file->fh,
                                         /*includes_times=*/is_data_only == 0);
  };
  operations.fsyncdir = [](fuse_req_t request, fuse_ino_t inode, int is_data_only,
                           fuse_file_info*) {
    Dispatch<&WriteHandler::Sync, kRead>(request, inode, /*handle=*/0,
                                         /*includes_times=*/is_data_only == 0);
  };
}

void AddNameOperations(fuse_lowlevel_ops& operations) {
  using enum Access;
  operations.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    Dispatch<&InodeHandler::Create, kWrite>(request, EntryName{parent, name}, mode, "", *file);
  };
  operations.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t) {
    Dispatch<&InodeHandler::Create, kWrite>(request, EntryName{parent, name}, mode, "",
                                            std::nullopt);
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    Dispatch<&InodeHandler::Create, kWrite>(request, EntryName{parent, name}, S_IFDIR | mode, "",
                                            std::nullopt);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    Dispatch<&InodeHandler::Create, kWrite>(request, EntryName{parent, name}, S_IFLNK | 0777,
                                            target, std::nullopt);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t inode, fuse_ino_t parent, const char* name) {
    Dispatch<&InodeHandler::Link, kWrite>(request, EntryName{parent, name}, inode);
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Dispatch<&InodeHandler::Remove, kWrite>(request, EntryName{parent, name}, false);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Dispatch<&InodeHandler::Remove, kWrite>(request, EntryName{parent, name}, true);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t parent, const char* name,
                         fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    Dispatch<&InodeHandler::Rename, kWrite>(request, EntryName{parent, name},
                                            EntryName{new_parent, new_name}, flags);
  };
}

void AddDataOperations(fuse_lowlevel_ops& operations) {
  operations.setattr = [](fuse_req_t request, fuse_ino_t inode, struct stat* values, int fields,
                          fuse_file_info*) {
    const AttributeChanges changes = ConvertToChanges(*values, fields);
    const bool has_explicit_time =
        (changes.access_time_ns && (fields & FUSE_SET_ATTR_ATIME_NOW) == 0) ||
        (changes.modification_time_ns && (fields & FUSE_SET_ATTR_MTIME_NOW) == 0);
    WriteDrainer& drainer = GetDispatcher(request).GetContext().write_drainer;
    if (drainer.RecordAttributeChange(GetThreadId(request), inode)) {
      fuse_reply_err(request, EROFS);
    } else if (changes.size_bytes) {
      DispatchFileChange<&InodeHandler::ChangeAttributes>(request, inode, inode, changes,
                                                          has_explicit_time);
    } else {
      Dispatch<&InodeHandler::ChangeAttributes, Access::kWrite>(request, inode, changes,
                                                                has_explicit_time);
    }
  };
  operations.write = [](fuse_req_t request, fuse_ino_t inode, const char* data, size_t size,
                        off_t offset, fuse_file_info* file) {
    Dispatch<&WriteHandler::Write, Access::kRead>(request, inode, offset,
                                                  Buffer::CopyFrom({data, size}), *file);
  };
  operations.copy_file_range = [](fuse_req_t request, fuse_ino_t source, off_t source_offset,
                                  fuse_file_info*, fuse_ino_t target, off_t target_offset,
                                  fuse_file_info* target_file, size_t length, int) {
    DispatchFileChange<&WriteHandler::CopyRange>(request, target, source,
                                                 MakeRange(source_offset, length), target,
                                                 target_offset, target_file->fh);
  };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t inode, int mode, off_t offset,
                            off_t length, fuse_file_info*) {
    DispatchFileChange<&WriteHandler::Allocate>(request, inode, inode, mode,
                                                MakeRange(offset, length));
  };
}

void AddLockOperations(fuse_lowlevel_ops& operations) {
  using enum Access;
  operations.getlk = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                        struct flock* lock) {
    Dispatch<&LockHandler::TestLock, kRead>(request, ConvertToLock(inode, *file, *lock));
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                        struct flock* lock, int may_wait) {
    Dispatch<&LockHandler::SetLock, kRead>(request, ConvertToLock(inode, *file, *lock),
                                           may_wait != 0);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file, int operation) {
    FileLock lock = ConvertToLock(inode, *file, {.l_type = F_UNLCK});
    lock.is_flock = true;
    if (operation & LOCK_SH) lock.mode = LockMode::kShared;
    if (operation & LOCK_EX) lock.mode = LockMode::kExclusive;
    Dispatch<&LockHandler::SetLock, kRead>(request, lock, (operation & LOCK_NB) == 0);
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    Dispatch<&WriteHandler::Flush, kRead>(request, inode, file->fh, file->lock_owner);
  };
}

}  // namespace

fuse_lowlevel_ops MakeOperations() {
  fuse_lowlevel_ops operations{.init = [](void* user_data, fuse_conn_info* connection) {
    RequestDispatcher& dispatcher = **static_cast<RequestDispatcher**>(user_data);
    ConfigureConnection(connection, dispatcher.GetContext().writer != nullptr);
  }};
  AddReadOperations(operations);
  AddNameOperations(operations);
  AddDataOperations(operations);
  AddLockOperations(operations);
  return operations;
}

fuse_lowlevel_ops MakeBackingFileOperations() {
  fuse_lowlevel_ops operations{};
  operations.init = [](void*, fuse_conn_info* connection) {
    ConfigureConnection(connection, /*is_writer=*/false);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info*) {
    GetDispatcher(request).GetHandler<FileHandler>().GetBackingFile().ReplyToBackingOpen(request);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset,
                       fuse_file_info* file) {
    const InodeNumber number =
        GetDispatcher(request).GetHandler<FileHandler>().GetBackingFile().FindInode(file->fh);
    Dispatch<&FileHandler::Read, Access::kRead>(request, number, MakeRange(offset, size), *file);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t, const char* data, size_t size, off_t offset,
                        fuse_file_info* file) {
    const InodeNumber number =
        GetDispatcher(request).GetHandler<FileHandler>().GetBackingFile().FindInode(file->fh);
    file->flags |= O_DSYNC;  // The request does not show whether fcntl(2) has set O_DIRECT.
    Dispatch<&WriteHandler::Write, Access::kRead>(request, number, offset,
                                                  Buffer::CopyFrom({data, size}), *file);
  };
  return operations;
}

}  // namespace cleat::cleatfs
