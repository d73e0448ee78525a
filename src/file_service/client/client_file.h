#pragma once

#include "file_service/client/attachment.h"

namespace cleat::file_service {

struct DirectoryEntry {
  DirectoryEntryHeader header;
  std::string name;
};

// An open file or directory. A child opens it again at its first use. Thread-safe.
class ClientFile {
 public:
  explicit ClientFile(std::shared_ptr<Attachment> attachment)
      : attachment_(std::move(attachment)) {}
  ClientFile(const ClientFile&) = delete;
  ~ClientFile();

  // Call once, and use no other method after a failure.
  Errno Open(const char* path, int flags, uint32_t mode);
  const Attachment& GetAttachment() const { return *attachment_; }
  // The `value` is this process's handle.
  Reply GetHandle();

  // See Operation for the results.
  Reply Read(uint64_t offset, std::span<char> data);
  Reply Write(uint64_t offset, std::string_view data);
  Errno Stat(struct stat& attributes);
  Errno Sync() { return CallWithHandle({.operation = Operation::kSync}).error; }
  Errno Truncate(uint64_t size_bytes);
  Errno Allocate(int mode, ByteRange range);
  Errno ListEntries(std::vector<DirectoryEntry>& entries);

 private:
  Reply CallWithHandle(Request request, std::string_view input = {}, std::span<char> output = {});
  void CloseHandle(uint64_t handle) noexcept;

  const std::shared_ptr<Attachment> attachment_;
  FileCapability capability_;
  uint64_t handle_ = 0;
  std::atomic<uint64_t> fork_generation_ = 0;  // That of `handle_`.
};

Errno ListDirectory(std::shared_ptr<Attachment> attachment, const char* path,
                    std::vector<DirectoryEntry>& entries);

}  // namespace cleat::file_service
