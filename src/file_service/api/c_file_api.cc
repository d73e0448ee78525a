#include <cleat/cleat_file.h>

#include "base/cancellation_guard.h"
#include "base/status.h"
#include "client/api/c_api_support.h"
#include "file_service/client/file_queue.h"

struct cleat_filesystem {
  std::shared_ptr<cleat::file_service::Attachment> attachment;
};

struct cleat_file : cleat::file_service::ClientFile {
  using ClientFile::ClientFile;
  std::string path;  // For error messages.
};

struct cleat_file_queue : cleat::file_service::FileQueue {
  using FileQueue::FileQueue;
};

namespace cleat::file_service {
namespace {

static_assert(CLEAT_MAX_FILE_QUEUE_DEPTH == kMaxChannelDepth);

cleat_status ConvertToStatus(Errno error) {
  switch (error) {
    case 0:
      return CLEAT_OK;
    case ENOENT:
    case ESTALE:
      return CLEAT_NOT_FOUND;
    case EEXIST:
      return CLEAT_ALREADY_EXISTS;
    case EFBIG:
      return CLEAT_OUT_OF_RANGE;
    case EMSGSIZE:
      return CLEAT_TOO_LARGE;
    case EROFS:
      return CLEAT_READ_ONLY;
    case kFencedError:
      return CLEAT_FENCED;
    case kDisconnectedError:
      return CLEAT_DISCONNECTED;
    case ETIMEDOUT:
      return CLEAT_TIMEOUT;
    case ENOSPC:
      return CLEAT_NO_SPACE;
    case EACCES:
    case EPERM:
      return CLEAT_PERMISSION_DENIED;
    case EAGAIN:
      return CLEAT_BUSY;
    case EPROTONOSUPPORT:
      return CLEAT_UNSUPPORTED_VERSION;
    case EBADF:
    case EXDEV:
    case EINVAL:
    case EISDIR:
    case ENOTDIR:
    case ENOTEMPTY:
    case ENAMETOOLONG:
    case ELOOP:
    case EOPNOTSUPP:
      return CLEAT_INVALID_ARGUMENT;
    default:
      return CLEAT_SYSTEM_ERROR;
  }
}

struct RequiredParameter {
  const char* name;
  const void* pointer;
};

RequiredParameter RequireData(const void* data, size_t length) {
  return {"data", length == 0 ? "" : data};
}

const char* GetPath(const cleat_file* file) { return file == nullptr ? "" : file->path.c_str(); }

// Runs `function`, which returns an Errno, unless one of `parameters` is null.
template <typename Function>
cleat_status RunCall(const char* action, const char* path,
                     std::initializer_list<RequiredParameter> parameters, Function function) {
  const CancellationGuard cancellation_guard;
  const auto* missing = std::ranges::find(parameters, nullptr, &RequiredParameter::pointer);
  const Errno error = missing == parameters.end() ? CatchOutOfMemory(function) : EINVAL;
  if (error == 0) return CLEAT_OK;
  CatchOutOfMemory([&] {
    SetErrorMessage(missing != parameters.end()
                        ? fmt::format("parameter `{}` is NULL", missing->name)
                        : fmt::format("cannot {} {}: {}", action,
                                      std::string_view(path, strnlen(path, kMaxPathBytes)),
                                      DescribeErrno(error)));
    return 0;
  });
  errno = ToPublicErrno(error);
  return ConvertToStatus(error);
}

// As RunCall. `function` receives an empty std::unique_ptr, which becomes `*output` on success.
template <typename Handle, typename Function>
cleat_status CreateHandle(const char* action, const char* path,
                          std::initializer_list<RequiredParameter> parameters, Handle** output,
                          Function function) {
  if (output != nullptr) *output = nullptr;
  return RunCall(action, path, parameters, [&] {
    std::unique_ptr<Handle> handle;
    const Errno error = function(handle);
    if (error == 0) *output = handle.release();
    return error;
  });
}

template <typename Handle>
void DeleteHandle(Handle* handle) {
  const CancellationGuard cancellation_guard;
  delete handle;
}

cleat_status RunPathCall(const char* action, cleat_filesystem* filesystem, Operation operation,
                         const char* path, uint32_t mode = 0) {
  return RunCall(action, path, {{"filesystem", filesystem}, {"path", path}},
                 [&] { return filesystem->attachment->RunPathOperation(operation, path, mode); });
}

}  // namespace
}  // namespace cleat::file_service

using namespace cleat::file_service;

cleat_status cleat_attach_filesystem(const char* socket_path, cleat_open_mode mode,
                                     cleat_filesystem** filesystem) {
  const auto attach = [&](std::unique_ptr<cleat_filesystem>& handle) {
    handle = std::make_unique<cleat_filesystem>(std::make_shared<Attachment>());
    return handle->attachment->Attach(socket_path, mode == CLEAT_OPEN_WRITER);
  };
  return CreateHandle(
      "attach to", socket_path,
      {{"socket_path", socket_path}, {"filesystem", static_cast<void*>(filesystem)}}, filesystem,
      attach);
}

void cleat_detach_filesystem(cleat_filesystem* filesystem) { DeleteHandle(filesystem); }

cleat_status cleat_promote_filesystem(cleat_filesystem* filesystem) {
  return RunCall("promote", "the file system", {{"filesystem", filesystem}},
                 [&] { return filesystem->attachment->Promote(); });
}

cleat_status cleat_stat_filesystem(cleat_filesystem* filesystem, struct statvfs* usage) {
  return RunCall("stat", "the file system", {{"filesystem", filesystem}, {"usage", usage}},
                 [&] { return filesystem->attachment->StatFileSystem(*usage); });
}

cleat_status cleat_stat_path(cleat_filesystem* filesystem, const char* path,
                             struct stat* attributes) {
  return RunCall("stat", path,
                 {{"filesystem", filesystem}, {"path", path}, {"attributes", attributes}},
                 [&] { return filesystem->attachment->StatPath(path, *attributes); });
}

cleat_status cleat_change_mode(cleat_filesystem* filesystem, const char* path, uint32_t mode) {
  return RunPathCall("change the mode of", filesystem, Operation::kChangeMode, path, mode);
}

cleat_status cleat_rename_path(cleat_filesystem* filesystem, const char* source_path,
                               const char* target_path) {
  return RunCall(
      "rename", source_path,
      {{"filesystem", filesystem}, {"source_path", source_path}, {"target_path", target_path}},
      [&] { return filesystem->attachment->Rename(source_path, target_path); });
}

cleat_status cleat_remove_file(cleat_filesystem* filesystem, const char* path) {
  return RunPathCall("remove", filesystem, Operation::kRemoveFile, path);
}

cleat_status cleat_create_directory(cleat_filesystem* filesystem, const char* path, uint32_t mode) {
  return RunPathCall("create directory", filesystem, Operation::kCreateDirectory, path, mode);
}

cleat_status cleat_remove_directory(cleat_filesystem* filesystem, const char* path) {
  return RunPathCall("remove directory", filesystem, Operation::kRemoveDirectory, path);
}

cleat_status cleat_list_directory(cleat_filesystem* filesystem, const char* path,
                                  void (*visit_entry)(void*, const char*, uint32_t),
                                  void* user_data) {
  std::vector<DirectoryEntry> entries;
  const cleat_status status =
      RunCall("list", path,
              {{"filesystem", filesystem},
               {"path", path},
               {"visit_entry", reinterpret_cast<const void*>(visit_entry)}},
              [&] { return ListDirectory(filesystem->attachment, path, entries); });
  if (status != CLEAT_OK) return status;
  for (const auto& [header, name] : entries) visit_entry(user_data, name.c_str(), header.mode);
  return CLEAT_OK;
}

cleat_status cleat_open_file(cleat_filesystem* filesystem, const char* path, int flags,
                             uint32_t mode, cleat_file** file) {
  const auto open_file = [&](std::unique_ptr<cleat_file>& handle) {
    handle = std::make_unique<cleat_file>(filesystem->attachment);
    const Errno error = handle->Open(path, flags, mode);
    if (error == 0) handle->path = path;
    return error;
  };
  return CreateHandle(
      "open", path,
      {{"filesystem", filesystem}, {"path", path}, {"file", static_cast<void*>(file)}}, file,
      open_file);
}

void cleat_close_file(cleat_file* file) { DeleteHandle(file); }

cleat_status cleat_stat_file(cleat_file* file, struct stat* attributes) {
  return RunCall("stat", GetPath(file), {{"file", file}, {"attributes", attributes}},
                 [&] { return file->Stat(*attributes); });
}

cleat_status cleat_read_file(cleat_file* file, uint64_t offset, void* data, size_t length,
                             size_t* read_length) {
  const auto read_file = [&] {
    const Reply reply = file->Read(offset, {static_cast<char*>(data), length});
    *read_length = reply.value;
    return reply.error;
  };
  return RunCall("read", GetPath(file),
                 {{"file", file}, RequireData(data, length), {"read_length", read_length}},
                 read_file);
}

cleat_status cleat_write_file(cleat_file* file, uint64_t offset, const void* data, size_t length) {
  return RunCall("write", GetPath(file), {{"file", file}, RequireData(data, length)}, [&] {
    return file->Write(offset, {static_cast<const char*>(data), length}).error;
  });
}

cleat_status cleat_sync_file(cleat_file* file) {
  return RunCall("sync", GetPath(file), {{"file", file}}, [&] { return file->Sync(); });
}

cleat_status cleat_truncate_file(cleat_file* file, uint64_t size_bytes) {
  return RunCall("truncate", GetPath(file), {{"file", file}},
                 [&] { return file->Truncate(size_bytes); });
}

cleat_status cleat_allocate_file(cleat_file* file, int mode, uint64_t offset, uint64_t length) {
  return RunCall("allocate", GetPath(file), {{"file", file}},
                 [&] { return file->Allocate(mode, {offset, length}); });
}

cleat_status cleat_create_file_queue(cleat_filesystem* filesystem, size_t depth,
                                     cleat_file_queue** queue) {
  const auto create_queue = [&](std::unique_ptr<cleat_file_queue>& handle) {
    handle = std::make_unique<cleat_file_queue>(filesystem->attachment);
    return handle->Connect(depth);
  };
  return CreateHandle("create", "a queue (`depth` is 1 to 1024)",
                      {{"filesystem", filesystem}, {"queue", static_cast<void*>(queue)}}, queue,
                      create_queue);
}

void cleat_destroy_file_queue(cleat_file_queue* queue) { DeleteHandle(queue); }

int cleat_get_file_queue_fd(cleat_file_queue* queue) {
  const cleat::CancellationGuard cancellation_guard;
  return queue == nullptr ? -1 : queue->GetDescriptor();
}

size_t cleat_poll_file_queue(cleat_file_queue* queue, cleat_file_completion* completions,
                             size_t capacity, int64_t timeout_us) {
  if (queue == nullptr || completions == nullptr || capacity == 0) return 0;
  const cleat::CancellationGuard cancellation_guard;
  size_t count = 0;
  const auto store_completion = [&](void* user_data, Errno error, size_t length) {
    completions[count++] = {user_data, length, ConvertToStatus(error), ToPublicErrno(error)};
  };
  CatchOutOfMemory([&] {
    queue->Poll(capacity, cleat::ToDuration(timeout_us), store_completion);
    return 0;
  });
  return count;
}

cleat_status cleat_submit_file_read(cleat_file* file, cleat_file_queue* queue, uint64_t offset,
                                    void* data, size_t length, void* user_data) {
  const FileQueue::Transfer read{Operation::kRead, {offset, length}, nullptr, data, user_data};
  return RunCall("read", GetPath(file),
                 {{"file", file}, {"queue", queue}, RequireData(data, length)},
                 [&] { return queue->Submit(*file, read); });
}

cleat_status cleat_submit_file_write(cleat_file* file, cleat_file_queue* queue, uint64_t offset,
                                     const void* data, size_t length, void* user_data) {
  const FileQueue::Transfer write{Operation::kWrite, {offset, length}, data, nullptr, user_data};
  return RunCall("write", GetPath(file),
                 {{"file", file}, {"queue", queue}, RequireData(data, length)},
                 [&] { return queue->Submit(*file, write); });
}
