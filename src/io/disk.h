#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/callback.h"
#include "base/status.h"
#include "base/task.h"

namespace cleat {

// The unit that a crash leaves either wholly old or wholly new.
inline constexpr size_t kSectorBytes = 512;

enum class Durability : uint8_t {
  kUnsynced,           // Durable only after a later Sync.
  kUnsyncedOverwrite,  // The same, with a hint that the range is no hole.
  // The same, for a write that freeing space depends on. Like kDurable, it has priority when a
  // copy-on-write file system is full.
  kUnsyncedMetadata,
  // Durable on completion (RWF_DSYNC), but only over blocks that were written and synced before.
  // ext4 before Linux 6.1.64 does not sync the new size of a file that such a write extends.
  kDurable,
  kDurableBackground,  // The same, with a hint that no commit waits for it.
};

constexpr bool IsDurable(Durability durability) { return durability >= Durability::kDurable; }

// Processes the buffer of one read or write, possibly on another thread. It must own all that it
// uses, since dropping the operation's Task does not stop it. The File's thread destroys it.
using BufferProcessor = Callback<void(const Buffer&)>;

// A file opened for direct I/O. Offsets, lengths and memory addresses are multiples of kBlockBytes.
// Operations run concurrently and complete in any order. Dropping a Task, or destroying the File,
// does not stop an operation. Not thread-safe.
class File {
 public:
  virtual ~File() = default;

  // The result has `range.length` bytes and is aligned. Holes and bytes past the end are zeros.
  virtual Task<Result<Buffer>> Read(ByteRange range) = 0;
  // Writes the concatenation of `buffers`, extending the file if needed.
  virtual Task<Status> Write(uint64_t offset, std::vector<Buffer> buffers,
                             Durability durability) = 0;
  // As Read. `inspect` has run once if the result is a success.
  virtual Task<Result<Buffer>> ReadAndInspect(ByteRange range, BufferProcessor inspect);
  // As Write, and requires IsDurable(durability). `fill` runs once before it, whatever the result.
  virtual Task<Status> FillAndWrite(uint64_t offset, Buffer buffer, Durability durability,
                                    BufferProcessor fill);
  // Makes durable every change that completed before the call.
  virtual Task<Status> Sync() = 0;
  // Reserves space for `range`, extending the file if needed, so that writes to it cannot fail
  // with kNoSpace. Existing contents are unchanged.
  virtual Task<Status> Allocate(ByteRange range) = 0;
  // Frees the space of `range`, which then reads as zeros.
  virtual Task<Status> PunchHole(ByteRange range) = 0;
  virtual Task<Result<uint64_t>> GetSize() = 0;
};

enum class OpenMode : uint8_t {
  kExisting,  // kNotFound if the file is absent.
  kCreate,    // Creates the file if it is absent, private to its owner.
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

struct FileAttributes {
  uint64_t id = 0;  // Not zero. A rename or a restart keeps it, and a copy of the file has another.
  uint64_t size_bytes = 0;
  uint64_t allocated_bytes = UINT64_MAX;  // If the file system reports it.
};

// One flat directory. Creations, renames and removals are durable only after SyncDirectory.
// Not thread-safe.
class Disk {
 public:
  virtual ~Disk() = default;

  // Fails with kUnavailable for lack of descriptors or memory.
  virtual Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) = 0;
  virtual Task<Status> Remove(std::string name) = 0;
  // Atomically replaces any file of `new_name`.
  virtual Task<Status> Rename(std::string name, std::string new_name) = 0;
  virtual Task<Status> SyncDirectory() = 0;
  // Regular files only, sorted. May block: for start-up.
  virtual Task<Result<std::vector<std::string>>> ListFiles() = 0;
  // Fails with kNotFound if the file is absent. May block, unless the file is open.
  virtual Result<FileAttributes> GetAttributes(const std::string& name) = 0;
  virtual Result<DiskSpace> GetSpace() = 0;
  // Creates a sparse file of `file_bytes` that leaves no trace, even after a crash. Returns the
  // name of the resource whose lack prevents that, such as "inodes", or else an empty string.
  virtual Task<std::string> FindExhaustedResource(uint64_t file_bytes) = 0;
};

}  // namespace cleat
