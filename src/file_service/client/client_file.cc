#include "file_service/client/client_file.h"

#include <fcntl.h>

#include "base/buffer.h"

namespace cleat::file_service {

ClientFile::~ClientFile() {
  if (fork_generation_ == GetForkGeneration()) CloseHandle(handle_);
}

void ClientFile::CloseHandle(uint64_t handle) noexcept {
  // After a failure, the handle lasts as long as the session.
  CatchOutOfMemory([&] {
    return attachment_->CallDaemon({.operation = Operation::kClose, .handle = handle}).error;
  });
}

Errno ClientFile::Open(const char* path, int flags, uint32_t mode) {
  const Reply reply =
      attachment_->CallWithPaths({.operation = Operation::kOpen, .flags = flags, .mode = mode},
                                 {path}, ViewWritableBytes(capability_));
  if (reply.error != 0) return reply.error;
  handle_ = reply.value;
  fork_generation_ = GetForkGeneration();
  return 0;
}

Reply ClientFile::GetHandle() {
  if (fork_generation_ == GetForkGeneration()) return {.value = handle_};
  const Reply reply =
      attachment_->CallDaemon({.operation = Operation::kReopen}, ViewBytes(capability_));
  if (reply.error != 0) return reply;
  if (const auto lock = LockProcessState(); fork_generation_ != GetForkGeneration()) {
    handle_ = reply.value;
    fork_generation_ = GetForkGeneration();
    return reply;
  }
  CloseHandle(reply.value);  // Another thread was first.
  return {.value = handle_};
}

Reply ClientFile::CallWithHandle(Request request, std::string_view input, std::span<char> output) {
  const Reply handle = GetHandle();
  if (handle.error != 0) return handle;
  request.handle = handle.value;
  return attachment_->CallDaemon(request, input, output);
}

Reply ClientFile::Read(uint64_t offset, std::span<char> data) {
  return CallWithHandle({.operation = Operation::kRead, .range = {offset}}, {}, data);
}

Reply ClientFile::Write(uint64_t offset, std::string_view data) {
  return CallWithHandle({.operation = Operation::kWrite, .range = {offset}}, data);
}

Errno ClientFile::Stat(struct stat& attributes) {
  return CallWithHandle({.operation = Operation::kStatFile}, {}, ViewWritableBytes(attributes))
      .error;
}

Errno ClientFile::Truncate(uint64_t size_bytes) {
  return CallWithHandle({.operation = Operation::kTruncate, .range = {size_bytes}}).error;
}

Errno ClientFile::Allocate(int mode, ByteRange range) {
  const Request request{
      .operation = Operation::kAllocate, .mode = static_cast<uint32_t>(mode), .range = range};
  return CallWithHandle(request).error;
}

Errno ClientFile::ListEntries(std::vector<DirectoryEntry>& entries) {
  std::string output(kDirectoryListingBytes, '\0');
  while (true) {
    const std::string input = (entries.empty() ? "" : entries.back().name) + '\0';
    const Reply reply = CallWithHandle({.operation = Operation::kListDirectory}, input, output);
    if (reply.error != 0 || reply.value == 0) return reply.error;
    std::string_view bytes = std::string_view(output).substr(0, reply.value);
    while (const auto header = ConsumeStruct<DirectoryEntryHeader>(bytes)) {
      entries.push_back({*header, std::string(bytes.substr(0, header->name_bytes))});
      bytes.remove_prefix(entries.back().name.size());
    }
  }
}

Errno ListDirectory(std::shared_ptr<Attachment> attachment, const char* path,
                    std::vector<DirectoryEntry>& entries) {
  ClientFile directory(std::move(attachment));
  if (const Errno error = directory.Open(path, O_RDONLY | O_DIRECTORY, 0)) return error;
  return directory.ListEntries(entries);
}

}  // namespace cleat::file_service
