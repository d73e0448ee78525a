#pragma once

// Constants and integer encoding of the NBD protocol, from doc/proto.md of the NBD project.

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/check.h"

namespace cleat::nbd {

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

// The same bits in the server's handshake flags and in the client's flags.
inline constexpr uint16_t kFlagFixedNewstyle = 1 << 0;
inline constexpr uint16_t kFlagNoZeroes = 1 << 1;

// Transmission flags.
inline constexpr uint16_t kFlagHasFlags = 1 << 0;
inline constexpr uint16_t kFlagReadOnly = 1 << 1;
inline constexpr uint16_t kFlagSendFlush = 1 << 2;
inline constexpr uint16_t kFlagSendFua = 1 << 3;
inline constexpr uint16_t kFlagSendTrim = 1 << 5;
inline constexpr uint16_t kFlagSendWriteZeroes = 1 << 6;
inline constexpr uint16_t kFlagCanMultiConn = 1 << 8;
inline constexpr uint16_t kFlagSendFastZero = 1 << 11;

inline constexpr uint16_t kCommandFlagFua = 1 << 0;
inline constexpr uint16_t kCommandFlagNoHole = 1 << 1;
inline constexpr uint16_t kCommandFlagRequestOne = 1 << 3;
inline constexpr uint16_t kCommandFlagFastZero = 1 << 4;

inline constexpr uint16_t kChunkFlagDone = 1 << 0;

// The only metadata context, and its status flags. The server chooses the ID.
inline constexpr std::string_view kAllocationContextName = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr uint32_t kStateHole = 1 << 0;
inline constexpr uint32_t kStateZero = 1 << 1;

enum class OptionType : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kStartTls = 5,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class ReplyType : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = 0x80000001,
  kErrorPolicy = 0x80000002,
  kErrorInvalid = 0x80000003,
  kErrorTlsRequired = 0x80000005,
  kErrorUnknownExport = 0x80000006,
  kErrorShutdown = 0x80000007,
};

enum class InfoType : uint16_t { kExport = 0, kName = 1, kBlockSize = 3 };

enum class CommandType : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

// The type of a chunk of a structured reply.
enum class ChunkType : uint16_t { kNone = 0, kOffsetData = 1, kBlockStatus = 5, kError = 0x8001 };

enum class ErrorCode : uint32_t {
  kNone = 0,
  kNotPermitted = 1,
  kIo = 5,
  kInvalid = 22,
  kNoSpace = 28,
  kNotSupported = 95,
};

// Returns the big-endian encodings of integers and enumerators, concatenated.
template <typename... Fields>
std::string EncodeFields(Fields... fields) {
  std::string bytes;
  bytes.reserve((sizeof(Fields) + ...));
  const auto append = [&bytes](uint64_t value, size_t size) {
    while (size > 0) bytes.push_back(static_cast<char>(value >> (8 * --size)));
  };
  (append(static_cast<uint64_t>(fields), sizeof(Fields)), ...);
  return bytes;
}

// Removes a big-endian integer or enumerator from the front of `bytes`, which must hold one.
template <typename Field>
Field ConsumeField(std::string_view& bytes) {
  CLEAT_CHECK(bytes.size() >= sizeof(Field));
  uint64_t value = 0;
  for (const char byte : bytes.substr(0, sizeof(Field))) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  bytes.remove_prefix(sizeof(Field));
  // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): callers refuse unknown values.
  return static_cast<Field>(value);
}

}  // namespace cleat::nbd
