#pragma once

#include "fuse/backing_file.h"
#include "fuse/fence_monitor.h"
#include "fuse/request_context.h"

namespace cleat::cleatfs {

enum class PassthroughMode : uint8_t {
  kNone,
  kNominal,  // The open names the backing file, as all of an inode's must if one does.
  kFull,     // Reads and writes go to the backing file.
};

struct OpenFile {
  InodeNumber number = 0;
  int flags = 0;  // As of open(2).
  bool uses_direct_io = false;
  PassthroughMode passthrough_mode = PassthroughMode::kNone;
  // The number of each process's last write since its last sync, by lock owner. A write without
  // an owner counts for every process.
  std::map<uint64_t, uint64_t> unsynced_writes;
};

// Opens, reads and releases files. Loop thread only. journal/filesystem-kernel-cache.md has the
// kernel behavior that it relies on.
class FileHandler {
 public:
  explicit FileHandler(RequestContext& context);

  // For a reader. Call before the first request.
  void SetBackingFile(BackingFile* backing_file) { backing_file_ = backing_file; }
  BackingFile& GetBackingFile() const { return *backing_file_; }
  // Call as soon as the context has a writer.
  void StartFenceMonitor();
  OpenFile& GetOpenFile(FileHandle handle) { return open_files_.at(handle); }
  // Whether the inode has an open file that does so once fcntl(2) has cleared its O_DIRECT.
  bool MayWriteThroughPageCache(InodeNumber number) const;

  Task<Errno> Open(fuse_req_t request, InodeNumber number, fuse_file_info file);
  // Opens a new file, and returns as fuse_reply_create does.
  int ReplyToCreate(fuse_req_t request, const fuse_entry_param& entry, fuse_file_info file);
  Task<Errno> Release(fuse_req_t request, InodeNumber number, FileHandle handle);
  Task<Errno> Read(fuse_req_t request, InodeNumber number, ByteRange range, fuse_file_info file);
  Task<Errno> Poll(fuse_req_t request, InodeNumber number, fuse_file_info file);
  // `whence` is SEEK_DATA or SEEK_HOLE; the kernel handles the others.
  Task<Errno> Seek(fuse_req_t request, InodeNumber number, uint64_t offset, int whence);

 private:
  void PrepareOpenFile(InodeNumber number, fuse_file_info& file);
  Errno CheckOpen(InodeNumber number, int open_flags) const;
  PassthroughMode ChoosePassthroughMode(InodeNumber number, int open_flags) const;
  Task<> ReplyToOpen(fuse_req_t request, InodeNumber number, fuse_file_info file);
  void ReleaseHandle(InodeNumber number, FileHandle handle);
  Task<ReadResult> ReadData(fuse_req_t request, Transfer read);

  RequestContext& context_;
  BackingFile* backing_file_ = nullptr;
  std::unique_ptr<FenceMonitor> fence_monitor_;  // Null for a reader.
  std::unordered_map<FileHandle, OpenFile> open_files_;
  std::multiset<InodeNumber> passthrough_inodes_;  // Of the open files with either mode.
  FileHandle next_handle_ = 1;
  TaskGroup open_replies_;
};

}  // namespace cleat::cleatfs
