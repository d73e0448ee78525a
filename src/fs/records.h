#pragma once

// The payload of a journal entry: a sequence of records, each a RecordHeader and a body.

#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/units.h"

namespace cleat::cleatfs {

// Never reused.
using InodeNumber = uint64_t;

inline constexpr InodeNumber kRootInode = 1;
inline constexpr size_t kMaxNameBytes = 255;
inline constexpr uint64_t kMaxFileBytes = 1024 * kTiB;

// Nanoseconds since 1970, as in Attributes.
inline int64_t GetWallTimeNs() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

struct Attributes {
  uint64_t size_bytes = 0;
  // A read that spans a change of this is repeated. The root has the write-through epoch here (F3).
  uint64_t truncation_count = 0;
  int64_t access_time_ns = 0;
  int64_t modification_time_ns = 0;
  int64_t change_time_ns = 0;
  uint32_t mode = 0;  // As st_mode.
  uint32_t uid = 0;
  uint32_t gid = 0;
  // Of the root. Counts the changes of the write-through epoch. Release 0.2.0 preserves both.
  uint32_t write_mode_change_count = 0;
};

// Bytes of a file that are contiguous in the volume.
struct Extent {
  uint64_t file_offset = 0;
  ByteRange volume_range;

  ByteRange GetFileRange() const { return {file_offset, volume_range.length}; }
  bool operator==(const Extent&) const = default;
};

// The comments give the body.
enum class RecordType : uint32_t {
  kPutInode = 1,             // Attributes, then the target of a new symbolic link.
  kDeleteInode = 2,          // Empty.
  kAddEntry = 3,             // The child's InodeNumber, then its name.
  kRemoveEntry = 4,          // The name.
  kMapExtent = 5,            // Extent.
  kUnmapTail = 6,            // The first file offset to unmap, as uint64_t.
  kReserveInodeNumbers = 7,  // Empty. Numbers below the header's `inode` are used.
};

struct RecordHeader {
  RecordType type = RecordType::kPutInode;
  uint32_t body_bytes = 0;
  InodeNumber inode = 0;
};

inline constexpr uint64_t kInodeRecordBytes = sizeof(RecordHeader) + sizeof(Attributes);
inline constexpr uint64_t kEntryRecordBytes = sizeof(RecordHeader) + sizeof(InodeNumber);
inline constexpr uint64_t kExtentRecordBytes = sizeof(RecordHeader) + sizeof(Extent);

// Encodes records that take effect together.
class Transaction {
 public:
  void PutInode(InodeNumber inode, const Attributes& attributes, std::string_view target = {}) {
    AddRecord(RecordType::kPutInode, inode, ViewBytes(attributes), target);
  }
  void DeleteInode(InodeNumber inode) { AddRecord(RecordType::kDeleteInode, inode); }
  void AddEntry(InodeNumber directory, std::string_view name, InodeNumber child) {
    AddRecord(RecordType::kAddEntry, directory, ViewBytes(child), name);
  }
  void RemoveEntry(InodeNumber directory, std::string_view name) {
    AddRecord(RecordType::kRemoveEntry, directory, name);
  }
  void MapExtent(InodeNumber inode, const Extent& extent) {
    AddRecord(RecordType::kMapExtent, inode, ViewBytes(extent));
  }
  void UnmapTail(InodeNumber inode, uint64_t file_offset) {
    AddRecord(RecordType::kUnmapTail, inode, ViewBytes(file_offset));
  }
  void ReserveInodeNumbers(InodeNumber end) { AddRecord(RecordType::kReserveInodeNumbers, end); }

  std::string_view GetBytes() const { return bytes_; }

  void AddRecord(RecordType type, InodeNumber inode, std::string_view body = {},
                 std::string_view text = {}) {
    const RecordHeader header{type, static_cast<uint32_t>(body.size() + text.size()), inode};
    bytes_.append(ViewBytes(header)).append(body).append(text);
  }

 private:
  std::string bytes_;
};

}  // namespace cleat::cleatfs
