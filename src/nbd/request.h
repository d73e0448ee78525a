#pragma once

// The messages of the transmission phase. No I/O.

#include <string_view>

#include "base/byte_range.h"
#include "base/status.h"
#include "nbd/negotiation.h"

namespace cleat::nbd {

inline constexpr size_t kRequestHeaderBytes = 28;

struct Request {
  uint16_t flags = 0;
  CommandType type{};
  uint64_t cookie = 0;
  ByteRange range;
};

// `header` has kRequestHeaderBytes. After an error the connection must be closed, because the
// position of the next request is unknown.
Result<Request> ParseRequest(std::string_view header);

// Returns the error with which to answer `request` instead of executing it.
ErrorCode ValidateRequest(const Request& request, const ExportInfo& export_info);

ErrorCode ToErrorCode(StatusCode code);

// Returns the reply to `request`, up to the data of a successful read.
// If `has_fixed_prefix`, it begins with GetReplyPrefix whatever the request.
std::string EncodeReplyHeader(const Request& request, ErrorCode error,
                              const ExportInfo& export_info, bool has_fixed_prefix = false);
// The first bytes of a reply, which can be sent before the request is known.
std::string GetReplyPrefix(const ExportInfo& export_info);
std::string EncodeBlockStatusReply(const Request& request, LeadingRun run);

}  // namespace cleat::nbd
