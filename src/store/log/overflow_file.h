#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "io/disk.h"
#include "replication/record.h"

namespace cleat {

inline constexpr std::string_view kOverflowFileSuffix = ".overflow";

// An immutable file of records that an epoch start needs and the log has no room for. The log
// cannot wait for room: what fills it may be records of other chunks that are also waiting to
// start. The file is removed once all its records are released. Not thread-safe.
class OverflowFile {
 public:
  struct Entry {
    RecordHeader header;
    uint64_t payload_offset = 0;
  };

  // Durable on success. kNoSpace and kUnavailable may be retried; any other error is a failed disk.
  static Task<Result<std::shared_ptr<OverflowFile>>> Create(Disk& disk, std::string name,
                                                            std::vector<Record> records);
  // Makes the file durable. A torn, damaged or unreadable file has no entries. Fails with
  // kUnsupportedVersion.
  static Task<Result<std::shared_ptr<OverflowFile>>> Open(Disk& disk, std::string name);

  // `contents` is the whole file.
  OverflowFile(Disk& disk, std::string name, std::string_view contents);

  const std::vector<Entry>& GetEntries() const { return entries_; }
  // `range` is relative to the file. Fails with kCorruptData, with kIoError, or with kConflict
  // after the last Release. The caller keeps the object alive.
  Task<Result<Buffer>> Read(ByteRange range);
  // Reads the whole file. Fails as Read.
  Task<Status> Verify();
  // Call once for each entry.
  void Release();

 private:
  Disk& disk_;
  std::string name_;
  std::vector<Entry> entries_;
  std::vector<uint32_t> block_crcs_;
  size_t released_count_ = 0;
};

}  // namespace cleat
