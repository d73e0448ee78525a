#include "nbd/negotiation.h"

#include <optional>

#include "base/buffer.h"
#include "base/product_limits.h"

namespace cleat::nbd {
namespace {

constexpr size_t kOptionHeaderBytes = 16;
constexpr size_t kExportNamePaddingBytes = 124;
constexpr uint16_t kHandshakeFlags = kFlagFixedNewstyle | kFlagNoZeroes;

// Removes a string and its preceding length from the front of `bytes`.
std::optional<std::string_view> ConsumeString(std::string_view& bytes) {
  if (bytes.size() < sizeof(uint32_t)) return std::nullopt;
  const size_t length = ConsumeField<uint32_t>(bytes);
  if (bytes.size() < length) return std::nullopt;
  return std::exchange(bytes, bytes.substr(length)).substr(0, length);
}

}  // namespace

std::string Negotiation::MakeGreeting() {
  return EncodeFields(kGreetingMagic, kOptionMagic, kHandshakeFlags);
}

Result<Negotiation::Step> Negotiation::Consume(std::string_view bytes) {
  CLEAT_CHECK(bytes.size() == expected_bytes_);
  if (state_ == State::kClientFlags) return HandleClientFlags(bytes);
  return state_ == State::kOptionHeader ? HandleOptionHeader(bytes) : HandleOption(bytes);
}

Result<Negotiation::Step> Negotiation::HandleClientFlags(std::string_view bytes) {
  const auto flags = ConsumeField<uint32_t>(bytes);
  if ((flags & ~uint32_t{kHandshakeFlags}) != 0) {
    return Status(StatusCode::kInvalidArgument, "unknown client flags {:#x}", flags);
  }
  if (requires_tls_ && (flags & kFlagFixedNewstyle) == 0) {
    return Status(StatusCode::kPermissionDenied, "TLS requires NBD_FLAG_C_FIXED_NEWSTYLE");
  }
  omits_padding_ = (flags & kFlagNoZeroes) != 0;
  ExpectOptionHeader();
  return Step();
}

Result<Negotiation::Step> Negotiation::HandleOptionHeader(std::string_view bytes) {
  if (const auto magic = ConsumeField<uint64_t>(bytes); magic != kOptionMagic) {
    return Status(StatusCode::kInvalidArgument, "wrong option magic {:#x}", magic);
  }
  option_ = ConsumeField<OptionType>(bytes);
  const auto length = ConsumeField<uint32_t>(bytes);
  if (length > kMaxOptionBytes) {
    return Status(StatusCode::kTooLarge, "option length {} exceeds {}", length, kMaxOptionBytes);
  }
  if (length == 0) return HandleOption({});
  state_ = State::kOptionData;
  expected_bytes_ = length;
  return Step();
}

Result<Negotiation::Step> Negotiation::HandleOption(std::string_view data) {
  ExpectOptionHeader();
  if (option_ == OptionType::kAbort) return Step{Action::kClose, EncodeReply(ReplyType::kAck)};
  if (option_ == OptionType::kStartTls) return HandleStartTls(data);
  if (option_ == OptionType::kExportName) return HandleExportName(data);
  if (IsTlsMissing()) return MakeErrorStep(ReplyType::kErrorTlsRequired, "TLS is required");
  if (option_ == OptionType::kList) return HandleList(data);
  if (option_ == OptionType::kInfo || option_ == OptionType::kGo) return HandleInfoOrGo(data);
  if (option_ == OptionType::kStructuredReply) return HandleStructuredReply(data);
  if (option_ == OptionType::kListMetaContext || option_ == OptionType::kSetMetaContext) {
    return HandleMetaContext(data);
  }
  return MakeErrorStep(ReplyType::kErrorUnsupported, "the option is not supported");
}

// This option has no error reply.
Result<Negotiation::Step> Negotiation::HandleExportName(std::string_view name) const {
  if (IsTlsMissing()) return Status(StatusCode::kPermissionDenied, "the client did not start TLS");
  if (!IsExportName(name)) return Status(StatusCode::kNotFound, "unknown export name");
  if (!export_.unavailability_cause.empty()) {
    return Status(StatusCode::kUnavailable, "{}", export_.unavailability_cause);
  }
  std::string reply = EncodeSizeAndFlags();
  if (!omits_padding_) reply.append(kExportNamePaddingBytes, '\0');
  return Step{Action::kStartTransmission, std::move(reply)};
}

Negotiation::Step Negotiation::HandleList(std::string_view data) const {
  if (!data.empty()) return MakeErrorStep(ReplyType::kErrorInvalid, "NBD_OPT_LIST has no data");
  const std::string entry = EncodeFields(static_cast<uint32_t>(export_.name.size())) + export_.name;
  return {.reply = EncodeReply(ReplyType::kServer, entry) + EncodeReply(ReplyType::kAck)};
}

Negotiation::Step Negotiation::HandleStartTls(std::string_view data) {
  if (!requires_tls_) return MakeErrorStep(ReplyType::kErrorPolicy, "TLS is not configured");
  if (has_tls_) return MakeErrorStep(ReplyType::kErrorInvalid, "TLS is already started");
  if (!data.empty()) return MakeErrorStep(ReplyType::kErrorInvalid, "NBD_OPT_STARTTLS has no data");
  has_tls_ = true;
  return {Action::kStartTls, EncodeReply(ReplyType::kAck)};
}

// A server may send information that was not requested, so the request list is only validated.
Negotiation::Step Negotiation::HandleInfoOrGo(std::string_view data) const {
  const std::optional<std::string_view> name = ConsumeString(data);
  if (!name || data.size() < sizeof(uint16_t)) return MakeMalformedStep();
  const size_t request_count = ConsumeField<uint16_t>(data);
  if (data.size() != request_count * sizeof(InfoType)) return MakeMalformedStep();
  if (!IsExportName(*name)) return MakeUnknownExportStep();
  if (!export_.unavailability_cause.empty()) {
    return MakeErrorStep(ReplyType::kErrorShutdown, export_.unavailability_cause);
  }
  const std::string block_sizes =
      EncodeFields(InfoType::kBlockSize, /*minimum*/ uint32_t{1},
                   /*preferred*/ uint32_t{kBlockBytes},
                   /*maximum*/ static_cast<uint32_t>(export_.max_payload_bytes));
  return {option_ == OptionType::kGo ? Action::kStartTransmission : Action::kContinue,
          EncodeReply(ReplyType::kInfo, EncodeFields(InfoType::kExport) + EncodeSizeAndFlags()) +
              EncodeReply(ReplyType::kInfo, EncodeFields(InfoType::kName) + export_.name) +
              EncodeReply(ReplyType::kInfo, block_sizes) + EncodeReply(ReplyType::kAck)};
}

Negotiation::Step Negotiation::HandleStructuredReply(std::string_view data) {
  if (!data.empty()) {
    return MakeErrorStep(ReplyType::kErrorInvalid, "NBD_OPT_STRUCTURED_REPLY has no data");
  }
  export_.has_structured_replies = true;
  return {.reply = EncodeReply(ReplyType::kAck)};
}

Negotiation::Step Negotiation::HandleMetaContext(std::string_view data) {
  const bool is_list = option_ == OptionType::kListMetaContext;
  if (!is_list) export_.has_block_status = false;  // Also if the option fails.
  if (!is_list && !export_.has_structured_replies) {
    return MakeErrorStep(ReplyType::kErrorInvalid, "NBD_OPT_STRUCTURED_REPLY must come first");
  }
  const std::optional<std::string_view> name = ConsumeString(data);
  if (!name || data.size() < sizeof(uint32_t)) return MakeMalformedStep();
  const auto query_count = ConsumeField<uint32_t>(data);
  bool is_matched = is_list && query_count == 0;
  for (uint32_t index = 0; index < query_count; ++index) {
    const std::optional<std::string_view> query = ConsumeString(data);
    if (!query) return MakeMalformedStep();
    is_matched |= query == kAllocationContextName || (is_list && query == "base:");
  }
  if (!data.empty()) return MakeMalformedStep();
  if (!IsExportName(*name)) return MakeUnknownExportStep();
  if (!is_matched) return {.reply = EncodeReply(ReplyType::kAck)};
  export_.has_block_status |= !is_list;
  const std::string context =
      EncodeFields(is_list ? 0 : kAllocationContextId).append(kAllocationContextName);
  return {.reply = EncodeReply(ReplyType::kMetaContext, context) + EncodeReply(ReplyType::kAck)};
}

void Negotiation::ExpectOptionHeader() {
  state_ = State::kOptionHeader;
  expected_bytes_ = kOptionHeaderBytes;
}

std::string Negotiation::EncodeSizeAndFlags() const {
  constexpr uint16_t kCommonFlags =
      kFlagHasFlags | kFlagSendFlush | kFlagSendFua | kFlagCanMultiConn;
  constexpr uint16_t kWritableFlags = kFlagSendTrim | kFlagSendWriteZeroes | kFlagSendFastZero;
  const uint16_t flags = kCommonFlags | (export_.read_only ? kFlagReadOnly : kWritableFlags);
  return EncodeFields(export_.size_bytes, flags);
}

std::string Negotiation::EncodeReply(ReplyType type, std::string_view data) const {
  return EncodeFields(kOptionReplyMagic, option_, type, static_cast<uint32_t>(data.size()))
      .append(data);
}

Negotiation::Step Negotiation::MakeErrorStep(ReplyType type, std::string_view message) const {
  return {.reply = EncodeReply(type, message)};
}

Negotiation::Step Negotiation::MakeMalformedStep() const {
  return MakeErrorStep(ReplyType::kErrorInvalid, "the option's lengths are inconsistent");
}

Negotiation::Step Negotiation::MakeUnknownExportStep() const {
  return MakeErrorStep(ReplyType::kErrorUnknownExport,
                       fmt::format("the only export is \"{}\"", export_.name));
}

}  // namespace cleat::nbd
