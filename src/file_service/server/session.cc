#include "file_service/server/session.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <spdlog/spdlog.h>

#include "fs/stat.h"

namespace cleat::file_service {
namespace {

constexpr size_t kMaxOpenFilesPerSession = 65536;

template <typename T>
Errno StoreResult(const T& result, const Buffer& shared_data) {
  if (shared_data.size() < sizeof(T)) return EINVAL;
  std::memcpy(shared_data.data(), &result, sizeof(T));
  return 0;
}

bool ChangesContents(const Request& request) {
  using enum Operation;
  return request.operation == kWrite || request.operation == kTruncate ||
         request.operation == kAllocate;
}

// For a request with a path.
bool ChangesByPath(const Request& request) {
  using enum Operation;
  if (request.operation == kOpen) return (request.flags & (O_CREAT | O_TRUNC)) != 0;
  return request.operation != kStatPath && request.operation != kCheckAccess;
}

// Removes one null-terminated string from the front of `shared_bytes`.
std::optional<std::string> ConsumePath(std::string_view& shared_bytes) {
  const size_t length = shared_bytes.substr(0, kMaxPathBytes + 1).find('\0');
  if (length == std::string_view::npos) return std::nullopt;
  std::string path(shared_bytes.substr(0, length));
  shared_bytes.remove_prefix(length + 1);
  if (path.find('\0') != std::string::npos)
    return std::nullopt;  // It has changed since the search.
  return path;
}

std::list<std::string> EncodeListing(const cleatfs::Metadata& metadata,
                                     const cleatfs::Inode& directory) {
  std::list<std::string> pages;
  for (const auto& [name, number] : directory.entries) {
    const DirectoryEntryHeader header{number, metadata.GetInode(number).attributes.mode,
                                      static_cast<uint32_t>(name.size())};
    if (pages.empty() ||
        pages.back().size() + sizeof(header) + name.size() > kDirectoryListingBytes) {
      pages.emplace_back();
    }
    pages.back().append(ViewBytes(header)).append(name);
  }
  return pages;
}

Reply ListEntries(const cleatfs::Metadata& metadata, OpenedFile& file, const Buffer& shared_data) {
  const cleatfs::Inode& directory = metadata.GetInode(file.number);
  if (!directory.IsDirectory()) return {ENOTDIR};
  std::string_view shared_bytes = shared_data.view();
  const std::optional<std::string> preceding_name = ConsumePath(shared_bytes);
  if (!preceding_name || shared_data.size() != kDirectoryListingBytes) return {EINVAL};
  if (preceding_name->empty()) file.listing_pages = EncodeListing(metadata, directory);
  if (file.listing_pages.empty()) return {};
  const std::string page = std::move(file.listing_pages.front());
  file.listing_pages.pop_front();
  std::ranges::copy(page, shared_data.data());
  return {.value = page.size()};
}

}  // namespace

Task<Reply> Session::ExecuteRequest(Request request, Buffer shared_data, bool is_serial,
                                    int socket_fd) {
  Reply reply;
  if (ChangesContents(request)) {
    reply = co_await service_.active_changes.TrackChange(
        socket_fd, ExecuteFileRequest(request, std::move(shared_data), is_serial, socket_fd));
  } else if (request.operation >= Operation::kClose) {
    reply = co_await ExecuteFileRequest(request, std::move(shared_data), is_serial, socket_fd);
  } else if (request.operation >= Operation::kStatPath) {
    const bool is_writer = mount_.GetWriter() != nullptr;
    const Task<Reply> execution =
        ChangesByPath(request) && GetWriter(request) != nullptr
            ? ExecutePathChange(request, std::move(shared_data), socket_fd)
            : ExecutePathRequest(request, std::move(shared_data));
    reply = co_await execution;
    // Later requests would pass one that waited for the lease before it took effect (L3).
    if (is_writer) {
      if (const Errno error = co_await mount_.ConfirmMetadata()) reply = {error};
    }
  } else if (request.operation == Operation::kPromote) {
    reply = {co_await Promote(socket_fd)};
  } else {
    reply = co_await ExecuteMountRequest(request, std::move(shared_data));
  }
  if (reply.error == 0) co_return reply;
  if (cleatfs::Writer* writer = mount_.GetWriter(); writer != nullptr && reply.error == EIO) {
    if ((co_await writer->CheckNotFenced()).code() == StatusCode::kFenced) co_return {kFencedError};
  }
  co_return {reply.error};
}

Task<Reply> Session::ExecuteMountRequest(Request request, Buffer shared_data) {
  // An attachment must work while F3 holds back other calls.
  if (const Errno error = co_await mount_.ConfirmDirectories()) co_return {error};
  switch (request.operation) {
    case Operation::kCheckWriter:
      co_return {mount_.GetWriter() == nullptr ? EROFS : 0};
    case Operation::kStatFileSystem:
      co_return {StoreResult(MakeStatvfs(co_await mount_.GetUsage()), shared_data)};
    case Operation::kReopen: {
      std::string_view shared_bytes = shared_data.view();
      const auto capability = ConsumeStruct<FileCapability>(shared_bytes);
      if (!capability) co_return {EINVAL};
      const FileCapability expected = MakeCapability(capability->inode_number, capability->flags);
      if (CRYPTO_memcmp(&expected, &*capability, sizeof(expected)) != 0) co_return {EBADF};
      co_return AddOpenFile(
          co_await OpenInode(mount_, expected.inode_number, static_cast<int>(expected.flags)),
          shared_data);
    }
    default:
      co_return {ENOSYS};
  }
}

Task<Errno> Session::Promote(int socket_fd) {
  const Status status = co_await mount_.Promote([socket_fd] { return HasSocketEnded(socket_fd); });
  if (status.ok()) co_return 0;
  spdlog::error("cannot promote for user {}: {}", user_.uid, status);
  if (status.code() == StatusCode::kPermissionDenied) co_return EACCES;
  co_return status.code() == StatusCode::kTimeout ? ETIMEDOUT : EIO;
}

// The change may publish any file, so it must not take effect before a dead process's (L3).
Task<Reply> Session::ExecutePathChange(Request request, Buffer shared_data, int socket_fd) {
  ActiveChanges& changes = service_.active_changes;
  // Its position would delay the requests of all files, so it takes that afterwards. Requests that
  // were issued after its own process had died may have passed it by then.
  if (const Task<> wait = changes.WaitForEndedChannels(socket_fd); wait.IsRunning()) {
    co_await wait;
    if (HasSocketEnded(socket_fd)) co_return {kDisconnectedError};
  }
  co_return co_await changes.TrackChange(socket_fd,
                                         ExecutePathRequest(request, std::move(shared_data)));
}

Task<Reply> Session::ExecutePathRequest(Request request, Buffer shared_data) {
  std::string_view shared_bytes = shared_data.view();
  const std::optional<std::string> path = ConsumePath(shared_bytes);
  if (!path) co_return {EINVAL};
  cleatfs::Writer* const writer = GetWriter(request);
  ContentOperations::PendingChange pending_change;
  if (mount_.GetWriter() != nullptr) {
    pending_change = service_.contents.RegisterChange(kAnyInode);
    co_await pending_change->WaitForEarlierChanges();
  } else if (const Errno error = co_await mount_.ConfirmMetadata()) {
    co_return {error};
  }
  PathOperations paths(mount_, writer, service_.contents, user_, std::move(pending_change));
  switch (request.operation) {
    case Operation::kStatPath: {
      struct stat attributes = {};
      const Errno error = co_await paths.StatPath(*path, attributes);
      co_return {error != 0 ? error : StoreResult(attributes, shared_data)};
    }
    case Operation::kCheckAccess:
      co_return {paths.CheckAccess(*path, request.mode)};
    case Operation::kChangeMode:
      co_return {co_await paths.ChangeMode(*path, request.mode)};
    case Operation::kRename: {
      const std::optional<std::string> target_path = ConsumePath(shared_bytes);
      if (!target_path) co_return {EINVAL};
      co_return {co_await paths.Rename(*path, *target_path)};
    }
    case Operation::kRemoveFile:
    case Operation::kRemoveDirectory:
      co_return {co_await paths.Remove(*path, request.operation == Operation::kRemoveDirectory)};
    case Operation::kCreateDirectory:
      co_return {co_await paths.CreateDirectory(*path, request.mode)};
    case Operation::kOpen:
      // Before a truncation, and again after it.
      if (open_files_.size() >= kMaxOpenFilesPerSession) co_return {EMFILE};
      co_return AddOpenFile(co_await paths.Open(*path, request.flags, request.mode), shared_data);
    default:
      co_return {ENOSYS};
  }
}

Reply Session::AddOpenFile(OpenResult result, const Buffer& shared_data) {
  if (result.error != 0) return {result.error};
  if (open_files_.size() >= kMaxOpenFilesPerSession) return {EMFILE};
  const FileCapability capability = MakeCapability(result.file->number, result.file->flags);
  if (const Errno error = StoreResult(capability, shared_data)) return {error};
  open_files_[++service_.last_handle] = std::move(result.file);
  return {.value = service_.last_handle};
}

FileCapability Session::MakeCapability(cleatfs::InodeNumber number, int64_t flags) const {
  FileCapability capability{number, flags};
  CLEAT_CHECK(HMAC(EVP_sha256(), service_.capability_key.data(), sizeof(RandomId),
                   reinterpret_cast<const unsigned char*>(&capability),
                   offsetof(FileCapability, signature), capability.signature.data(), nullptr));
  return capability;
}

Task<Reply> Session::ExecuteFileRequest(Request request, Buffer shared_data, bool is_serial,
                                        int socket_fd) {
  if (request.operation > Operation::kListDirectory) co_return {ENOSYS};
  const auto entry = open_files_.find(request.handle);
  if (entry == open_files_.end()) co_return {EBADF};
  const std::shared_ptr<OpenedFile> file = entry->second;
  switch (request.operation) {
    case Operation::kClose:
      open_files_.erase(entry);
      co_return {};
    case Operation::kRead:
      if ((file->flags & O_ACCMODE) == O_WRONLY) co_return {EBADF};
      if (const auto* inode = mount_.GetMetadata().FindInode(file->number);
          inode != nullptr && inode->IsDirectory()) {
        co_return {EISDIR};
      }
      co_return co_await service_.contents.Read(file->number, request.range.offset,
                                                std::move(shared_data));
    case Operation::kSync:
      if (mount_.GetWriter() == nullptr) co_return {};
      co_await service_.contents.WaitForChanges(file->number);
      if (const Errno error = co_await mount_.GetWriter()->SyncWithTimes(file->number)) {
        co_return {error};
      }
      co_return {co_await mount_.ConfirmMetadata()};  // A fenced writer may have sent nothing.
    case Operation::kStatFile:
    case Operation::kListDirectory: {
      co_await service_.contents.WaitForChanges(file->number);
      if (const Errno error = co_await mount_.ConfirmMetadata()) co_return {error};
      const cleatfs::Metadata& metadata = mount_.GetMetadata();
      if (metadata.FindInode(file->number) == nullptr) co_return {ESTALE};
      if (request.operation == Operation::kListDirectory) {
        co_return ListEntries(metadata, *file, shared_data);
      }
      co_return {StoreResult(MakeStat(metadata, file->number), shared_data)};
    }
    default:
      co_return co_await ChangeFile(request, *file, std::move(shared_data), is_serial, socket_fd);
  }
}

Task<Reply> Session::ChangeFile(Request request, const OpenedFile& file, Buffer shared_data,
                                bool is_serial, int socket_fd) {
  if ((file.flags & O_ACCMODE) == O_RDONLY) co_return {EBADF};
  if (GetWriter(request) == nullptr) co_return {EROFS};
  ContentOperations& contents = service_.contents;
  // The change may publish any file, so it must not take effect before a dead process's (L3).
  Task<> prerequisite = service_.active_changes.WaitForEndedChannels(socket_fd);
  if (request.operation == Operation::kTruncate) {
    co_return {co_await contents.Truncate(file.number, request.range.offset,
                                          contents.RegisterChange(file.number),
                                          std::move(prerequisite))};
  }
  if (request.operation == Operation::kAllocate) {
    co_return {co_await contents.Allocate(file.number, request.mode, request.range,
                                          std::move(prerequisite))};
  }
  CLEAT_CHECK(request.operation == Operation::kWrite);
  std::optional<uint64_t> offset;
  if ((file.flags & O_APPEND) == 0) offset = request.range.offset;
  co_return co_await contents.Write(file.number, offset, std::move(shared_data), is_serial,
                                    std::move(prerequisite));
}

}  // namespace cleat::file_service
