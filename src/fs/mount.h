#pragma once

#include "base/synchronization.h"
#include "client/client.h"
#include "fs/reader_reporter.h"
#include "fs/writer.h"

namespace cleat::cleatfs {

inline constexpr uint64_t kDefaultCacheBytes = 256 * kMiB;
// Longer than the timeout of an open, whose error names the cause.
inline constexpr Duration kPromotionTimeout = kDefaultRequestTimeout + 5s;

// One node's use of a volume's file system, as a reader or as the writer. The FUSE adapter and the
// file library both serve one. Not thread-safe. Destroy its Tasks before it.
class Mount {
 public:
  using VolumeOpener = std::function<Task<Result<std::unique_ptr<Volume>>>(AccessMode)>;

  // `cache_bytes` bounds the file data that the mount caches as the writer.
  static Task<Result<std::unique_ptr<Mount>>> Open(VolumeOpener open_volume, Clock& clock,
                                                   AccessMode mode,
                                                   uint64_t cache_bytes = kDefaultCacheBytes);
  // Use Open.
  Mount(VolumeOpener open_volume, Clock& clock, uint64_t cache_bytes);
  Mount(const Mount&) = delete;
  ~Mount();

  // Null for a reader.
  Writer* GetWriter() const { return writer_.get(); }
  WriterEpoch GetWriterEpoch() const { return writer_ ? writer_volume_->GetWriterEpoch() : 0; }

  // As those of FileSystem. The metadata is valid until the caller suspends.
  const Metadata& GetMetadata() const { return GetFileSystem().GetMetadata(); }
  Task<Errno> ConfirmMetadata();
  Task<ReadResult> Read(InodeNumber number, ByteRange range);
  Task<Usage> GetUsage();
  // As ConfirmMetadata, for an answer that no write to a file changes. It ignores F3.
  Task<Errno> ConfirmDirectories();

  // An open file outlives its names (F2). On a reader, one that `is_read_write` also sees every
  // write that has returned on the writer (F3), or the open fails with EROFS. Fails with ESTALE if
  // the inode has been deleted. Call it after ConfirmMetadata.
  Task<Errno> OpenFile(InodeNumber number, bool is_read_write);
  void CloseFile(InodeNumber number, bool is_read_write);
  // As the Writer's. Those of a reader take effect at its promotion.
  void AddReference(InodeNumber number);
  void DropReferences(InodeNumber number, uint64_t count);

  // Makes a reader the writer, and fences the previous one (F4). After a failure it is still a
  // reader. The writer succeeds, unless it has been fenced.
  //
  // Until its open has succeeded, it ends after kPromotionTimeout, with its Task, or once the
  // polled `is_abandoned` returns true, so that it fences no later writer. It then always finishes.
  Task<Status> Promote(std::function<bool()> is_abandoned = [] { return false; });
  // Syncs, and returns the space of deleted files. No operation may be in progress, or follow.
  Task<Status> Close(Duration timeout);

 private:
  struct ReaderParts;

  FileSystem& GetFileSystem() const;
  Task<Status> OpenReader();
  Task<Status> OpenWriter();
  Task<> StartWriterTasks();
  Task<Status> StartPromotion(const std::function<bool()>& is_abandoned, Promise<Status> result);
  Task<> FinishPromotion(std::unique_ptr<Volume> volume, Semaphore::Permit lock,
                         Promise<Status> result);
  // Operations share the parts, because they may outlast a promotion.
  Task<Errno> RefreshReader(std::shared_ptr<ReaderParts> parts, bool needs_write_through);
  Task<ReadResult> ReadAsReader(std::shared_ptr<ReaderParts> parts, InodeNumber number,
                                ByteRange range);

  const VolumeOpener open_volume_;
  Clock& clock_;
  WriterOptions writer_options_;
  size_t read_write_file_count_ = 0;  // Of a reader.
  std::shared_ptr<ReaderParts> reader_parts_;
  std::unique_ptr<Volume> writer_volume_;
  std::unique_ptr<Writer> writer_;
  Task<> space_check_;
  Task<> trim_;
  Task<> reader_withdrawal_;
  Semaphore promotion_lock_{1};
  Task<> promotion_end_;
};

}  // namespace cleat::cleatfs
