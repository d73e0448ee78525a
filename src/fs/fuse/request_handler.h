#pragma once

#include <fuse_lowlevel.h>

#include <unordered_map>
#include <unordered_set>

#include "fs/writer.h"

namespace cleat::cleatfs {

// Answers the kernel's requests from a FileSystem, asynchronously. Locks are left to the kernel.
// Loop thread only.
class RequestHandler {
 public:
  // The session's user data is the RequestHandler.
  static fuse_lowlevel_ops MakeOperations();

  // Precedes the first request. `writer` is `file_system`, or null for a read-only mount.
  void Attach(fuse_session* session, FileSystem& file_system, Writer* writer);
  Task<> WaitForActiveCountAtMost(size_t count);
  void CancelRequests() { requests_.CancelAll(); }

 private:
  // A reply that carries no more than success.
  static constexpr Errno kReplyWithSuccess = 0;
  // The handler has sent the reply. Any other result is sent as the reply.
  static constexpr Errno kReplied = -1;

  struct ListedEntry {
    std::string name;
    InodeNumber number = 0;
    uint32_t mode = 0;
  };

  enum class Access : uint8_t { kRead, kWrite };

  // Runs the handler `Method`. Its parameters copy what libfuse lends only for the callback.
  template <auto Method, Access RequiredAccess, typename... Arguments>
  static void Dispatch(fuse_req_t request, Arguments&&... arguments);
  Task<> ReplyWithResult(fuse_req_t request, Task<Errno> result);
  static void AddReadOperations(fuse_lowlevel_ops& operations);
  static void AddNameOperations(fuse_lowlevel_ops& operations);
  static void AddDataOperations(fuse_lowlevel_ops& operations);

  Task<Errno> LookUp(fuse_req_t request, EntryName entry);
  void Forget(InodeNumber number, uint64_t count);
  Task<Errno> GetAttributes(fuse_req_t request, InodeNumber number);
  Task<Errno> ReadLink(fuse_req_t request, InodeNumber number);
  Task<Errno> Open(fuse_req_t request, InodeNumber number, fuse_file_info file);
  Task<Errno> Release(fuse_req_t request, InodeNumber number);
  Task<Errno> Read(fuse_req_t request, InodeNumber number, ByteRange range);
  // `whence` is SEEK_DATA or SEEK_HOLE; the kernel handles the others.
  Task<Errno> Seek(fuse_req_t request, InodeNumber number, uint64_t offset, int whence);
  Task<Errno> OpenDirectory(fuse_req_t request, fuse_file_info file);
  Task<Errno> ReadDirectory(fuse_req_t request, InodeNumber number, uint64_t handle,
                            size_t first_index, size_t max_bytes);
  Task<Errno> ReleaseDirectory(fuse_req_t request, uint64_t handle);
  Task<Errno> GetUsage(fuse_req_t request);
  Task<Errno> Sync(fuse_req_t request, InodeNumber number);

  // Also opens the new file if `file` is set.
  Task<Errno> Create(fuse_req_t request, EntryName entry, uint32_t mode, std::string target,
                     std::optional<fuse_file_info> file);
  Task<Errno> Link(fuse_req_t request, EntryName entry, InodeNumber number);
  Task<Errno> Remove(fuse_req_t request, EntryName entry, bool is_directory);
  Task<Errno> Rename(fuse_req_t request, EntryName source, EntryName target, unsigned flags);
  Task<Errno> ChangeAttributes(fuse_req_t request, InodeNumber number, AttributeChanges changes);
  Task<Errno> Write(fuse_req_t request, InodeNumber number, uint64_t offset, Buffer data,
                    int open_flags);
  Task<Errno> Allocate(fuse_req_t request, InodeNumber number, int mode, ByteRange range);

  Errno ReplyWithEntry(fuse_req_t request, const EntryName& entry,
                       std::optional<fuse_file_info> file = std::nullopt);
  Task<Errno> ClearSetIdBits(InodeNumber number);
  void PrepareOpenFile(InodeNumber number, fuse_file_info& file);
  double GetCacheTimeoutSeconds() const;
  const Metadata& GetMetadata() const { return file_system_->GetMetadata(); }

  fuse_session* session_ = nullptr;
  FileSystem* file_system_ = nullptr;
  Writer* writer_ = nullptr;
  std::unordered_set<InodeNumber> cached_inodes_;  // Those opened with the kernel's page cache.
  std::unordered_map<uint64_t, std::vector<ListedEntry>> listings_;  // By directory handle.
  uint64_t next_handle_ = 1;
  size_t active_count_ = 0;
  Condition request_finished_;
  TaskGroup requests_;
};

}  // namespace cleat::cleatfs
