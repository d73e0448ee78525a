#pragma once

// What a process and the file daemon exchange. README.md has the rules.

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>

#include "base/byte_range.h"
#include "base/product_limits.h"

namespace cleat::file_service {

inline constexpr uint32_t kProtocolVersion = 1;
inline constexpr uint32_t kMaxChannelDepth = 1024;
inline constexpr uint64_t kChannelDataBytes = kMaxRequestBytes;
inline constexpr size_t kMaxPathBytes = 4095;
inline constexpr size_t kDirectoryListingBytes = 32 * kKiB;

// An errno value, or 0 for success.
using Errno = int;
inline constexpr Errno kFencedError = EKEYREVOKED;
inline constexpr Errno kDisconnectedError = ENOTCONN;

// Applications get EIO from a fenced writer, as they do from a mount.
inline Errno ToPublicErrno(Errno error) { return error == kFencedError ? EIO : error; }

using RandomId = std::array<uint64_t, 2>;

// The first message on the socket of a channel.
struct AttachRequest {
  uint32_t version = kProtocolVersion;
  uint32_t depth = 0;
  RandomId session_id{};  // A secret of the process. Its channels share their open files.
};

// Carries the descriptor of the ChannelMemory, unless it has an error.
struct AttachReply {
  uint32_t version = kProtocolVersion;
  Errno error = 0;
  RandomId daemon_id{};
};

// The comments name the arguments, and after an arrow the results. Paths are at the start of the
// request's data, each followed by a null byte. A result other than `value` replaces them.
enum class Operation : uint32_t {  // NOLINT(performance-enum-size)
  kCheckWriter,
  kPromote,
  kStatFileSystem,  // -> struct statvfs
  kReopen,          // FileCapability -> value: the handle
  // The following ones have a path.
  kStatPath,         // path -> struct stat
  kCheckAccess,      // path, mode
  kChangeMode,       // path, mode
  kRename,           // two paths
  kRemoveFile,       // path
  kCreateDirectory,  // path, mode
  kRemoveDirectory,  // path
  kOpen,             // path, flags, mode -> value: the handle; FileCapability
  // The following ones have a handle.
  kClose,
  kSync,
  kStatFile,  // -> struct stat
  kRead,      // range.offset -> value: the length; the bytes
  kWrite,     // range.offset, the bytes -> value: their end offset
  kTruncate,  // range.offset
  kAllocate,  // range, mode
  // An empty name lists the directory at one instant. Each further call returns the next part.
  kListDirectory,  // the preceding name, as a path -> value: a length; DirectoryEntryHeaders
};

struct Request {
  uint64_t tag = 0;
  Operation operation = Operation::kCheckWriter;
  uint32_t is_read_only = 0;  // The process has attached as a reader.
  int32_t flags = 0;
  uint32_t mode = 0;
  uint64_t handle = 0;
  ByteRange range;
  ByteRange data_range;  // In ChannelMemory::data.
};

struct Reply {
  Errno error = 0;
  uint64_t value = 0;
  uint64_t tag = 0;
};

// Lets a child open the file that its parent has open.
struct FileCapability {
  uint64_t inode_number = 0;
  int64_t flags = 0;
  std::array<unsigned char, 32> signature{};
};

// The name follows.
struct DirectoryEntryHeader {
  uint64_t inode_number = 0;
  uint32_t mode = 0;
  uint32_t name_bytes = 0;
};

// One producer and one consumer. Entry N is at index N % depth.
template <typename Entry>
struct Ring {
  // Returns whether the producer must send a byte on the socket.
  bool PublishEntry(uint64_t& private_count, uint32_t depth, const Entry& entry) {
    entries[private_count % depth] = entry;
    entry_count = ++private_count;
    return needs_notification != 0 && needs_notification.exchange(0) != 0;
  }

  alignas(64) std::atomic<uint64_t> entry_count = 0;
  std::atomic<uint32_t> needs_notification = 0;  // Set by the consumer, and at first by the daemon.
  alignas(64) std::array<Entry, kMaxChannelDepth> entries;
};

struct ChannelRings {
  Ring<Request> requests;
  Ring<Reply> replies;
  // Whether so few of the daemon's channels await a reply that each may poll for it.
  std::atomic<uint32_t> allows_polling = 0;
};

struct ChannelMemory {
  ChannelRings rings;
  alignas(4096) std::array<char, kChannelDataBytes> data;
};

}  // namespace cleat::file_service
