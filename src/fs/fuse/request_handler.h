#pragma once

#include <fuse_lowlevel.h>

#include <unordered_map>
#include <unordered_set>

#include "fs/fuse/backing_file.h"
#include "fs/fuse/calling_thread.h"
#include "fs/fuse/file_position_guard.h"
#include "fs/fuse/page_invalidator.h"
#include "fs/fuse/pending_writes.h"
#include "fs/fuse/size_notifier.h"
#include "fs/fuse/split_read_tracker.h"
#include "fs/fuse/submitter_tracker.h"
#include "fs/fuse/transfer_replier.h"
#include "fs/lock_table.h"
#include "fs/writer.h"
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

  // `writer` is `file_system`. It and `watchdog` are null for a read-only mount. Destruction
  // cancels the requests.
  RequestHandler(fuse_session* session, IoThread& thread, const std::filesystem::path& directory,
                 FileSystem& file_system, Writer* writer, const WatchdogProcess* watchdog);

  // For a reader. Call before StartRequest.
  void SetBackingFile(BackingFile* backing_file) { backing_file_ = backing_file; }
  // `request` is as the kernel sent it to `session`, which is the mount's or its backing file's.
  void StartRequest(fuse_session* session, const fuse_buf& request);
  // Waits while writes hold too much memory. They free it without further requests.
  Task<> WaitForBufferSpace() { co_await write_buffer_limit_.Acquire(0); }
  Task<> WaitUntilIdle();
  // Must run while a writer handles requests. Returns when the watchdog has ended.
  Task<> ReceiveWatchdogReplies(IoThread& thread) {
    return notifier_.ReceiveWatchdogReplies(thread);
  }
  Task<> DropAllPages() { return page_invalidator_.DropAllPages(); }
  // Must complete before the last StartRequest.
  Task<> StopNotifications();

  // Which changes return before they are durable.
  enum class WriteMode : uint8_t {
    kThrough,
    // Only writes to an open file, so that nothing is unsynced once an unmount is possible.
    kBehindUntilClose,
    // Requires FUSE_DESTROY, which delays an unmount. Unless the kernel passes syncfs(2) on, that
    // call succeeds without effect. The first such request proves that it does, and sets this.
    kBehind,
  };
  void SetWriteMode(WriteMode mode) { write_mode_ = mode; }
  WriteMode GetWriteMode() const { return write_mode_; }

 private:
  // Identifies one open file or directory.
  using FileHandle = uint64_t;

  // A reply that carries no more than success.
  static constexpr Errno kReplyWithSuccess = 0;
  // The handler has sent the reply. Any other result is sent as the reply.
  static constexpr Errno kReplied = -1;
  // The kernel reports only the first signal of a request.
  static constexpr Duration kKillCheckInterval = 100ms;
  static constexpr uint64_t kMaxBufferBytes = 1 * kGiB;  // Of reads, and of writes.
  // Limits the number of small writes, each of which searches the earlier ones.
  static constexpr uint64_t kMinWriteBufferBytes = kMaxBufferBytes / 8192;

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

  // The kernel truncates the file at the end of a failed asynchronous append.
  struct FailedAppend {
    pid_t thread_id = 0;
    uint64_t end_offset = 0;  // Of the last part so far.
    Errno error = 0;
    Instant time;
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
  Task<> SyncFileSystem(uint64_t request_id, bool is_unmount);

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
  Task<ReadResult> ReadData(fuse_req_t request, InodeNumber number, ByteRange range,
                            fuse_file_info file);
  // Reads after the writes that have been received.
  Task<ReadResult> ReadInOrder(InodeNumber number, ByteRange range);
  Task<Errno> Poll(fuse_req_t request, InodeNumber number, FileHandle handle);
  // `whence` is SEEK_DATA or SEEK_HOLE; the kernel handles the others.
  Task<Errno> Seek(fuse_req_t request, InodeNumber number, uint64_t offset, int whence);
  Task<Errno> Sync(fuse_req_t request, InodeNumber number, bool includes_times);
  Task<Errno> Write(fuse_req_t request, InodeNumber number, uint64_t offset, Buffer data,
                    fuse_file_info file);
  // All of Write but the reply.
  Task<Errno> WriteData(fuse_req_t request, InodeNumber number, uint64_t offset, Buffer data,
                        fuse_file_info file);
  // Updates the kernel's cache after a write, and syncs as `open_flags` require.
  Task<Errno> FinishWrite(fuse_req_t request, InodeNumber number, ByteRange range, int open_flags,
                          bool extends_file);
  // May copy only a prefix of `range`.
  Task<Errno> CopyRange(fuse_req_t request, InodeNumber source, ByteRange range, InodeNumber target,
                        uint64_t target_offset, FileHandle target_handle);
  Task<Errno> Allocate(fuse_req_t request, InodeNumber number, int mode, ByteRange range);
  void PrepareOpenFile(InodeNumber number, pid_t thread_id, fuse_file_info& file);
  bool IsSizeCheckedByKernel(int open_flags) const;
  void ReleaseHandle(InodeNumber number, FileHandle handle);
  // The kernel sends only a part of a page if the caller is killed meanwhile, or has many buffers.
  // Fails in the first case, and replaces `data` with the whole page in the second.
  Task<Errno> CompletePage(fuse_req_t request, InodeNumber number, uint64_t offset, Buffer& data,
                           fuse_file_info file);
  // For a write that starts past the end of its file. Fails if the gap may be the range of an
  // earlier part of the same call.
  Task<Errno> CheckGap(pid_t thread_id, InodeNumber number, ByteRange range);
  Task<Errno> SyncInode(InodeNumber number, bool includes_times);
  Task<Errno> ClearSetIdBits(InodeNumber number);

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

  Task<Errno> WaitUnlessKilled(fuse_req_t request, Task<> task);

  // Must precede every answer from the metadata in memory.
  Task<Errno> Refresh(fuse_req_t request);
  // As Refresh, and fails with ESTALE if the inode has been deleted, or is a directory that has
  // moved since its last lookup.
  Task<Errno> RefreshInode(fuse_req_t request, InodeNumber number);
  // Returns the result of `change`. Except with WriteMode::kBehind, first syncs the inode that it
  // changed.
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
  WriteMode write_mode_ = WriteMode::kThrough;
  InodeNumber synced_inode_ = 0;  // The last that was synced, until its next write.
  std::unordered_set<InodeNumber> cached_inodes_;   // Those opened with the kernel's page cache.
  std::unordered_map<FileHandle, int> open_flags_;  // As of open(2).
  std::unordered_map<FileHandle, std::vector<ListedEntry>> listings_;
  std::unordered_map<InodeNumber, KnownDirectory> known_directories_;
  std::unordered_map<InodeNumber, FailedAppend> failed_appends_;
  FileHandle next_handle_ = 1;
  KernelNotifier notifier_;
  TransferReplier replier_{notifier_, clock_};
  ProcReader proc_reader_{executor_, clock_};
  SubmitterTracker submitters_{proc_reader_, replier_};
  FilePositionGuard position_guard_{proc_reader_, file_system_};
  SplitReadTracker split_reads_{proc_reader_};
  PendingWrites pending_writes_;
  SizeNotifier size_notifier_;  // For a reader. The next five are for a writer.
  CacheLease lease_;
  PageInvalidator page_invalidator_;
  LockTable locks_;
  std::list<FileLock> waiting_locks_;
  Condition locks_changed_;
  Semaphore read_buffer_limit_{kMaxBufferBytes};
  Semaphore write_buffer_limit_{kMaxBufferBytes};
  size_t active_count_ = 0;
  Condition request_finished_;
  TaskGroup requests_;
};

}  // namespace cleat::cleatfs
