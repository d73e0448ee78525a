// Converts libfuse's callbacks into calls of RequestHandler's handlers.

#include <poll.h>
#include <sys/file.h>

#include <limits>

#include "fuse/request_handler.h"

namespace cleat::cleatfs {
namespace {

// The protocol's maximum. At the limit, later calls pass a FUSE_RELEASE and its unlock.
constexpr unsigned kMaxBackgroundRequests = UINT16_MAX;

RequestHandler& GetHandler(fuse_req_t request) {
  return **static_cast<RequestHandler**>(fuse_req_userdata(request));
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

}  // namespace

template <auto Method, RequestHandler::Access RequiredAccess, typename... Arguments>
void RequestHandler::Dispatch(fuse_req_t request, Arguments&&... arguments) {
  RequestHandler& handler = GetHandler(request);
  if (RequiredAccess == Access::kWrite && handler.writer_ == nullptr) {
    fuse_reply_err(request, EROFS);
    return;
  }
  handler.requests_.Add(handler.CountAsActive(
      ReplyWithResult(request, (handler.*Method)(request, std::forward<Arguments>(arguments)...))));
}

fuse_lowlevel_ops RequestHandler::MakeOperations() {
  fuse_lowlevel_ops operations{.init = [](void* handler, fuse_conn_info* connection) {
    ConfigureConnection(connection, (*static_cast<RequestHandler**>(handler))->writer_ != nullptr);
  }};
  AddReadOperations(operations);
  AddNameOperations(operations);
  AddDataOperations(operations);
  AddLockOperations(operations);
  return operations;
}

fuse_lowlevel_ops RequestHandler::MakeBackingFileOperations() {
  fuse_lowlevel_ops operations{};
  operations.init = [](void*, fuse_conn_info* connection) {
    ConfigureConnection(connection, /*is_writer=*/false);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info*) {
    GetHandler(request).backing_file_->ReplyToBackingOpen(request);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset,
                       fuse_file_info* file) {
    const InodeNumber number = GetHandler(request).backing_file_->FindInode(file->fh);
    Dispatch<&RequestHandler::Read, Access::kRead>(request, number, MakeRange(offset, size), *file);
  };
  return operations;
}

void RequestHandler::AddReadOperations(fuse_lowlevel_ops& operations) {
  using enum Access;
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Dispatch<&RequestHandler::LookUp, kRead>(request, EntryName{parent, name});
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t inode, uint64_t count) {
    GetHandler(request).Forget(inode, count);
    fuse_reply_none(request);
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    Dispatch<&RequestHandler::GetAttributes, kRead>(request, inode, file != nullptr);
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t inode) {
    Dispatch<&RequestHandler::ReadLink, kRead>(request, inode);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    Dispatch<&RequestHandler::Open, kRead>(request, inode, *file);
  };
  operations.release = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    Dispatch<&RequestHandler::Release, kRead>(request, inode, file->fh);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                       fuse_file_info* file) {
    Dispatch<&RequestHandler::Read, kRead>(request, inode, MakeRange(offset, size), *file);
  };
  operations.poll = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                       fuse_pollhandle* notification) {
    fuse_pollhandle_destroy(notification);  // A regular file is always ready.
    Dispatch<&RequestHandler::Poll, kRead>(request, inode, *file);
  };
  operations.lseek = [](fuse_req_t request, fuse_ino_t inode, off_t offset, int whence,
                        fuse_file_info*) {
    Dispatch<&RequestHandler::Seek, kRead>(request, inode, offset, whence);
  };
  operations.opendir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    Dispatch<&RequestHandler::OpenDirectory, kRead>(request, *file);
  };
  operations.readdir = [](fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                          fuse_file_info* file) {
    Dispatch<&RequestHandler::ReadDirectory, kRead>(request, inode, file->fh, offset, size);
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    Dispatch<&RequestHandler::ReleaseDirectory, kRead>(request, file->fh);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    Dispatch<&RequestHandler::GetUsage, kRead>(request);
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t inode, int is_data_only,
                        fuse_file_info* file) {
    Dispatch<&RequestHandler::Sync, kRead>(request, inode, file->fh,
                                           /*includes_times=*/is_data_only == 0);
  };
  operations.fsyncdir = operations.fsync;
}

void RequestHandler::AddNameOperations(fuse_lowlevel_ops& operations) {
  using enum Access;
  operations.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    Dispatch<&RequestHandler::Create, kWrite>(request, EntryName{parent, name}, mode, "", *file);
  };
  operations.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t) {
    Dispatch<&RequestHandler::Create, kWrite>(request, EntryName{parent, name}, mode, "",
                                              std::nullopt);
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    Dispatch<&RequestHandler::Create, kWrite>(request, EntryName{parent, name}, S_IFDIR | mode, "",
                                              std::nullopt);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    Dispatch<&RequestHandler::Create, kWrite>(request, EntryName{parent, name}, S_IFLNK | 0777,
                                              target, std::nullopt);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t inode, fuse_ino_t parent, const char* name) {
    Dispatch<&RequestHandler::Link, kWrite>(request, EntryName{parent, name}, inode);
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Dispatch<&RequestHandler::Remove, kWrite>(request, EntryName{parent, name}, false);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Dispatch<&RequestHandler::Remove, kWrite>(request, EntryName{parent, name}, true);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t parent, const char* name,
                         fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    Dispatch<&RequestHandler::Rename, kWrite>(request, EntryName{parent, name},
                                              EntryName{new_parent, new_name}, flags);
  };
}

void RequestHandler::AddDataOperations(fuse_lowlevel_ops& operations) {
  using enum Access;
  operations.setattr = [](fuse_req_t request, fuse_ino_t inode, struct stat* values, int fields,
                          fuse_file_info*) {
    Dispatch<&RequestHandler::ChangeAttributes, kWrite>(request, inode,
                                                        ConvertToChanges(*values, fields));
  };
  operations.write = [](fuse_req_t request, fuse_ino_t inode, const char* data, size_t size,
                        off_t offset, fuse_file_info* file) {
    Dispatch<&RequestHandler::Write, kWrite>(request, inode, offset, Buffer::CopyFrom({data, size}),
                                             *file);
  };
  operations.copy_file_range = [](fuse_req_t request, fuse_ino_t source, off_t source_offset,
                                  fuse_file_info*, fuse_ino_t target, off_t target_offset,
                                  fuse_file_info* target_file, size_t length, int) {
    Dispatch<&RequestHandler::CopyRange, kWrite>(request, source, MakeRange(source_offset, length),
                                                 target, target_offset, target_file->fh);
  };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t inode, int mode, off_t offset,
                            off_t length, fuse_file_info*) {
    Dispatch<&RequestHandler::Allocate, kWrite>(request, inode, mode, MakeRange(offset, length));
  };
}

void RequestHandler::AddLockOperations(fuse_lowlevel_ops& operations) {
  using enum Access;
  operations.getlk = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                        struct flock* lock) {
    Dispatch<&RequestHandler::TestLock, kRead>(request, ConvertToLock(inode, *file, *lock));
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                        struct flock* lock, int may_wait) {
    Dispatch<&RequestHandler::SetLock, kRead>(request, ConvertToLock(inode, *file, *lock),
                                              may_wait != 0);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file, int operation) {
    FileLock lock = ConvertToLock(inode, *file, {.l_type = F_UNLCK});
    lock.is_flock = true;
    if (operation & LOCK_SH) lock.mode = LockMode::kShared;
    if (operation & LOCK_EX) lock.mode = LockMode::kExclusive;
    Dispatch<&RequestHandler::SetLock, kRead>(request, lock, (operation & LOCK_NB) == 0);
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    Dispatch<&RequestHandler::Flush, kRead>(request, inode, file->fh, file->lock_owner);
  };
}

}  // namespace cleat::cleatfs
