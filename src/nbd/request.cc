#include "nbd/request.h"

#include "base/product_limits.h"

namespace cleat::nbd {
namespace {

// Returns a structured reply of one chunk, whose payload is `fields` and `data_bytes` more.
std::string EncodeChunk(const Request& request, ChunkType type, std::string_view fields = {},
                        uint64_t data_bytes = 0) {
  return EncodeFields(kStructuredReplyMagic, kChunkFlagDone, type, request.cookie,
                      static_cast<uint32_t>(fields.size() + data_bytes))
      .append(fields);
}

}  // namespace

Result<Request> ParseRequest(std::string_view header) {
  if (const auto magic = ConsumeField<uint32_t>(header); magic != kRequestMagic) {
    return Status(StatusCode::kInvalidArgument, "wrong request magic {:#x}", magic);
  }
  return Request{.flags = ConsumeField<uint16_t>(header),
                 .type = ConsumeField<CommandType>(header),
                 .cookie = ConsumeField<uint64_t>(header),
                 .range = {ConsumeField<uint64_t>(header), ConsumeField<uint32_t>(header)}};
}

ErrorCode ValidateRequest(const Request& request, const ExportInfo& export_info) {
  constexpr uint16_t kZeroFlags = kCommandFlagNoHole | kCommandFlagFastZero;
  const CommandType type = request.type;
  const bool has_payload = type == CommandType::kRead || type == CommandType::kWrite;
  const bool stores_data = type == CommandType::kWrite || type == CommandType::kWriteZeroes;
  const bool modifies = stores_data || type == CommandType::kTrim;
  const uint16_t valid_flags = kCommandFlagFua |
                               (type == CommandType::kWriteZeroes ? kZeroFlags : 0) |
                               (type == CommandType::kBlockStatus ? kCommandFlagRequestOne : 0);

  if ((request.flags & ~valid_flags) != 0) return ErrorCode::kInvalid;
  if (type == CommandType::kFlush) return ErrorCode::kNone;
  const bool is_valid_block_status =
      type == CommandType::kBlockStatus && export_info.has_block_status && !request.range.empty();
  if (!modifies && type != CommandType::kRead && !is_valid_block_status) return ErrorCode::kInvalid;
  if (modifies && export_info.read_only) return ErrorCode::kNotPermitted;
  if (has_payload && request.range.length > kMaxRequestBytes) return ErrorCode::kInvalid;
  if (!request.range.FitsWithin(export_info.size_bytes)) {
    return stores_data ? ErrorCode::kNoSpace : ErrorCode::kInvalid;
  }
  // Zeros without a hole are written like any other data, which is not fast.
  return (request.flags & kZeroFlags) == kZeroFlags ? ErrorCode::kNotSupported : ErrorCode::kNone;
}

ErrorCode ToErrorCode(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return ErrorCode::kNone;
    case StatusCode::kFenced:
    case StatusCode::kReadOnly:
    case StatusCode::kPermissionDenied:
      return ErrorCode::kNotPermitted;
    case StatusCode::kNoSpace:
      return ErrorCode::kNoSpace;
    case StatusCode::kInvalidArgument:
    case StatusCode::kOutOfRange:
    case StatusCode::kTooLarge:
      return ErrorCode::kInvalid;
    default:
      return ErrorCode::kIo;
  }
}

std::string EncodeReplyHeader(const Request& request, ErrorCode error,
                              const ExportInfo& export_info, bool has_fixed_prefix) {
  const bool has_result =
      request.type == CommandType::kRead || request.type == CommandType::kBlockStatus;
  if (!(has_result || has_fixed_prefix) || !export_info.has_structured_replies) {
    return EncodeFields(kSimpleReplyMagic, error, request.cookie);
  }
  if (error != ErrorCode::kNone) {
    return EncodeChunk(request, ChunkType::kError,
                       EncodeFields(error, /*message length*/ uint16_t{0}));
  }
  if (!has_result || request.range.empty()) return EncodeChunk(request, ChunkType::kNone);
  return EncodeChunk(request, ChunkType::kOffsetData, EncodeFields(request.range.offset),
                     request.range.length);
}

std::string GetReplyPrefix(const ExportInfo& export_info) {
  return EncodeFields(export_info.has_structured_replies ? kStructuredReplyMagic
                                                         : kSimpleReplyMagic);
}

// A reply may describe less than the requested range.
std::string EncodeBlockStatusReply(const Request& request, LeadingRun run) {
  return EncodeChunk(request, ChunkType::kBlockStatus,
                     EncodeFields(kAllocationContextId, static_cast<uint32_t>(run.length),
                                  run.is_hole ? kStateHole | kStateZero : 0));
}

}  // namespace cleat::nbd
