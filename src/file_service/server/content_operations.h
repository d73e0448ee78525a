#pragma once

#include "file_service/protocol.h"
#include "file_service/server/change_order.h"
#include "fs/mount.h"
#include "io/executor.h"

namespace cleat::file_service {

// The operations of all sessions on the contents of open files. Changes need a Mount that is the
// writer, and complete when they are durable. A change takes its position at once, and has no
// effect while `prerequisite` runs, which must not wait for a later request. `shared_data` may
// change at any time (L1). Not thread-safe.
class ContentOperations {
 public:
  ContentOperations(cleatfs::Mount& mount, Executor& executor)
      : mount_(mount), executor_(executor) {}

  using PendingChange = std::unique_ptr<ChangeOrder::PendingChange>;

  // Later requests on the inode wait while the result exists.
  PendingChange RegisterChange(cleatfs::InodeNumber number) {
    return std::make_unique<ChangeOrder::PendingChange>(order_, number, kWholeFileRange);
  }

  Task<Reply> Read(cleatfs::InodeNumber number, uint64_t offset, Buffer shared_data);
  // Appends if there is no `offset`. `is_serial` is as in WriteOptions.
  Task<Reply> Write(cleatfs::InodeNumber number, std::optional<uint64_t> offset, Buffer shared_data,
                    bool is_serial, Task<> prerequisite);
  Task<Errno> Truncate(cleatfs::InodeNumber number, uint64_t size_bytes, PendingChange change,
                       Task<> prerequisite = {});
  Task<Errno> Allocate(cleatfs::InodeNumber number, uint32_t mode, ByteRange range,
                       Task<> prerequisite);
  // Completes when the metadata reflects the earlier changes of the file.
  Task<> WaitForChanges(cleatfs::InodeNumber number) {
    return order_.WaitForChanges(number, kWholeFileRange);
  }

 private:
  // Returns nothing if the size has changed so that the parts give no end that the file has had.
  Task<std::optional<Reply>> ReadParts(cleatfs::InodeNumber number, ByteRange range,
                                       char* destination);
  // Zero if the inode has been deleted.
  uint64_t GetSizeBytes(cleatfs::InodeNumber number) const;
  Task<Errno> RunChange(cleatfs::InodeNumber number, PendingChange change, Task<> prerequisite,
                        Callback<Task<Errno>()> start_change);
  Task<> CopyInSlices(std::string_view source, char* destination);

  cleatfs::Mount& mount_;
  Executor& executor_;
  ChangeOrder order_;
};

}  // namespace cleat::file_service
