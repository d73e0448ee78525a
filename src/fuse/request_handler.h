#pragma once

#include <fuse_lowlevel.h>

#include <unordered_map>

#include "fs/lock_table.h"
#include "fs/writer.h"
#include "fuse/backing_file.h"
#include "fuse/calling_thread.h"
#include "fuse/fence_monitor.h"
#include "fuse/protocol_extensions.h"
#include "fuse/size_notifier.h"
#include "fuse/transfer_checker.h"
#include "io/runtime.h"

namespace cleat::cleatfs {

inline constexpr ByteRange kWholeFileLockRange = {0, uint64_t{1} << 63};

// Zero if the caller is outside the PID namespace of the mount.
inline pid_t GetThreadId(fuse_req_t request) { return fuse_req_ctx(request)->pid; }

// Answers the kernel's requests from a FileSystem, asynchronously. Loop thread only.
class RequestHandler {
 public:
  // The session's user data is a RequestHandler**.
  static fuse_lowlevel_ops MakeOperations();
  static fuse_lowlevel_ops MakeBackingFileOperations();

  // `writer` is `file_system`, or null for a read-only mount. Destruction cancels the requests.
  RequestHandler(fuse_session* session, IoThread& thread, const std::filesystem::path& directory,
                 FileSystem& file_system, Writer* writer);

  // For a reader. Call before StartRequest.
  void SetBackingFile(BackingFile* backing_file) { backing_file_ = backing_file; }
  void SetIoUringSupport(IoUringSupport support) { checker_.SetIoUringSupport(support); }
  // `request` is as the kernel sent it to `session`, which is the mount's or its backing file's.
  void StartRequest(fuse_session* session, const fuse_buf& request);
  Task<> WaitUntilIdle();
  // Must complete before the last StartRequest.
  Task<> StopNotifications();

  // Lets a write without O_DSYNC or O_DIRECT return before it is durable. Unless the kernel passes
  // syncfs(2) on, that call then succeeds without effect. The first such request proves that it
  // does, and calls this.
  void EnableWriteBehind() { is_write_behind_ = true; }
  bool IsWriteBehind() const { return is_write_behind_; }

 private:
  // Identifies one open file or directory.
  using FileHandle = uint64_t;

  // A reply that carries no more than success.
  static constexpr Errno kReplyWithSuccess = 0;
  // The handler has sent the reply. Any other result is sent as the reply.
  static constexpr Errno kReplied = -1;
  // The kernel reports only the first signal of a request.
  static constexpr Duration kKillCheckInterval = 100ms;

  struct ListedEntry {
    std::string name;
    InodeNumber number = 0;
    uint32_t mode = 0;
  };

  // A directory that a reader's kernel has looked up.
  struct KnownDirectory {
    InodeNumber parent = 0;  // As of the last lookup.
    uint64_t lookup_count = 0;
  };

  struct OpenFile {
    int flags = 0;  // As of open(2).
    bool uses_direct_io = false;
    // The number of each process's last write since its last sync, by lock owner. A write without
    // an owner counts for every process.
    std::map<uint64_t, uint64_t> unsynced_writes;
  };

  enum class Access : uint8_t { kRead, kWrite };

  // Runs the handler `Method`. Its parameters copy what libfuse lends only for the callback.
  template <auto Method, Access RequiredAccess, typename... Arguments>
  static void Dispatch(fuse_req_t request, Arguments&&... arguments);
  Task<> CountAsActive(Task<> request);
  static Task<> ReplyWithResult(fuse_req_t request, Task<Errno> result);
  static void AddReadOperations(fuse_lowlevel_ops& operations);
  static void AddNameOperations(fuse_lowlevel_ops& operations);
  static void AddDataOperations(fuse_lowlevel_ops& operations);
  static void AddLockOperations(fuse_lowlevel_ops& operations);

  Task<Errno> LookUp(fuse_req_t request, EntryName entry);
  void Forget(InodeNumber number, uint64_t count);
  Task<Errno> GetAttributes(fuse_req_t request, InodeNumber number, bool has_handle);
  Task<Errno> ReadLink(fuse_req_t request, InodeNumber number);
  Task<Errno> OpenDirectory(fuse_req_t request, fuse_file_info file);
  Task<Errno> ReadDirectory(fuse_req_t request, InodeNumber number, FileHandle handle,
                            size_t first_index, size_t max_bytes);
  Task<Errno> ReleaseDirectory(fuse_req_t request, FileHandle handle);
  Task<Errno> GetUsage(fuse_req_t request);
  Task<> SyncFileSystem(uint64_t request_id);
  void SendRawReply(uint64_t request_id, Errno error, std::string_view body = {});

  // Also opens the new file if `file` is set.
  Task<Errno> Create(fuse_req_t request, EntryName entry, uint32_t mode, std::string target,
                     std::optional<fuse_file_info> file);
  Task<Errno> Link(fuse_req_t request, EntryName entry, InodeNumber number);
  Task<Errno> Remove(fuse_req_t request, const EntryName& entry, bool is_directory);
  Task<Errno> Rename(fuse_req_t request, const EntryName& source, const EntryName& target,
                     unsigned flags);
  Task<Errno> ChangeAttributes(fuse_req_t request, InodeNumber number, AttributeChanges changes);

  // Open files (request_handler_files.cc).
  Task<Errno> Open(fuse_req_t request, InodeNumber number, fuse_file_info file);
  Task<> ReplyToOpen(fuse_req_t request, InodeNumber number, fuse_file_info file);
  Task<Errno> Release(fuse_req_t request, InodeNumber number, FileHandle handle);
  Task<Errno> Read(fuse_req_t request, InodeNumber number, ByteRange range, fuse_file_info file);
  Task<ReadResult> ReadData(fuse_req_t request, Transfer read);
  Task<Errno> Poll(fuse_req_t request, InodeNumber number, fuse_file_info file);
  // `whence` is SEEK_DATA or SEEK_HOLE; the kernel handles the others.
  Task<Errno> Seek(fuse_req_t request, InodeNumber number, uint64_t offset, int whence);
  Task<Errno> Sync(fuse_req_t request, InodeNumber number, FileHandle handle, bool includes_times);
  Task<Errno> Write(fuse_req_t request, InodeNumber number, uint64_t offset, Buffer data,
                    fuse_file_info file);
  // Writes, and syncs as the flags of `file` require.
  Task<Errno> WriteData(fuse_req_t request, InodeNumber number, uint64_t offset, Buffer data,
                        fuse_file_info file);
  // May copy only a prefix of `range`.
  Task<Errno> CopyRange(fuse_req_t request, InodeNumber source, ByteRange range, InodeNumber target,
                        uint64_t target_offset, FileHandle target_handle);
  Task<Errno> Allocate(fuse_req_t request, InodeNumber number, int mode, ByteRange range);
  void PrepareOpenFile(InodeNumber number, fuse_file_info& file);
  static OpenExtensions ChooseOpenExtensions(const fuse_file_info& file);
  bool UsesPassthrough(int open_flags) const;
  void ReleaseHandle(InodeNumber number, FileHandle handle);
  Task<Errno> SyncInode(InodeNumber number, bool includes_times);
  // Returns the set-ID bits that the inode loses if the caller changes its contents or owner.
  uint32_t FindRevokedModeBits(fuse_req_t request, InodeNumber number) const;
  Task<Errno> ClearSetIdBits(fuse_req_t request, InodeNumber number);

  // Locks (request_handler_locks.cc).
  Task<Errno> TestLock(fuse_req_t request, FileLock lock);
  Task<Errno> SetLock(fuse_req_t request, FileLock lock, bool may_wait);
  Task<Errno> WaitForLock(fuse_req_t request, FileLock lock);
  // Each close(2) sends this, which releases the process's fcntl(2) locks.
  Task<Errno> Flush(fuse_req_t request, InodeNumber number, FileHandle handle, uint64_t lock_owner);

  // Returns the result of `task`, or cancels it and returns EINTR if the caller has been killed.
  // Other signals end no wait, as on a local file system. Not for the wait after a change of a size
  // or name, which the kernel would miss after an error.
  template <typename T>
  Task<T> CancelIfKilled(fuse_req_t request, Task<T> task) {
    while (!co_await WaitWithTimeout(clock_, task, kKillCheckInterval)) {
      if (fuse_req_interrupted(request) != 0 && IsThreadKilled(GetThreadId(request))) {
        co_return T{EINTR};
      }
    }
    co_return task.TakeResult();
  }

  // Must precede every answer from the metadata in memory.
  Task<Errno> Refresh(fuse_req_t request);
  // As Refresh, and fails with ESTALE if the inode has been deleted, or is a directory that has
  // moved since its last lookup.
  Task<Errno> RefreshInode(fuse_req_t request, InodeNumber number);
  // Returns the result of `change`, once it is durable. An unmount may reach the mount only after
  // its successor has fenced it, so only writes to an open file are ever unsynced.
  Task<Errno> FinishChange(InodeNumber number, Task<Errno> change);
  // Returns 0 if there is no such entry or directory. The inode of a reload may have been deleted.
  InodeNumber FindEntry(fuse_req_t request, const EntryName& entry) const;
  Errno ReplyWithEntry(fuse_req_t request, const EntryName& entry,
                       std::optional<fuse_file_info> file = std::nullopt);
  Errno ReplyWithAttributes(fuse_req_t request, InodeNumber number);
  // How long the kernel may keep a name or attributes that are sent now.
  Duration GetCacheTimeout() const;
  // Call after a reply with `timeout`, which the kernel counts from its arrival. If the reply was
  // delayed, makes the next use of the inode, and of the names in it, a request.
  void RevokeIfLate(InodeNumber number, Duration timeout);
  const Metadata& GetMetadata() const { return file_system_.GetMetadata(); }

  fuse_session* const session_;
  Executor& executor_;
  Clock& clock_;
  FileSystem& file_system_;
  Writer* const writer_;
  BackingFile* backing_file_ = nullptr;
  bool is_write_behind_ = false;
  InodeNumber synced_inode_ = 0;  // The last that was synced, until its next write.
  std::unordered_map<FileHandle, OpenFile> open_files_;
  std::unordered_map<FileHandle, std::vector<ListedEntry>> listings_;
  std::unordered_map<InodeNumber, KnownDirectory> known_directories_;
  FileHandle next_handle_ = 1;
  uint64_t write_count_ = 0;
  KernelNotifier notifier_;
  TransferChecker checker_{notifier_, clock_};
  SizeNotifier size_notifier_;  // For a reader. The next five are for a writer.
  CacheLease lease_;
  FenceMonitor fence_monitor_{notifier_, clock_, file_system_, lease_};
  LockTable locks_;
  std::list<FileLock> waiting_locks_;
  Condition locks_changed_;
  size_t active_count_ = 0;
  Condition request_finished_;
  TaskGroup requests_;
};

}  // namespace cleat::cleatfs
