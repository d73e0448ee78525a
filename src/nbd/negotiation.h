#pragma once

#include <string>
#include <string_view>

#include "base/product_limits.h"
#include "base/status.h"
#include "nbd/protocol.h"

namespace cleat::nbd {

struct ExportInfo {
  std::string name;  // The empty name selects the export too.
  uint64_t size_bytes = 0;
  bool read_only = false;
  uint64_t max_payload_bytes = kMaxRequestBytes;
  // If not empty, why the export cannot be selected at present.
  std::string unavailability_cause;
  // The extensions that the client has asked for.
  bool has_structured_replies = false;
  bool has_block_status = false;
};

// The server side of the fixed newstyle handshake. It does no I/O.
class Negotiation {
 public:
  // An export name has at most 4,096 bytes, so no supported option comes near this.
  static constexpr size_t kMaxOptionBytes = 65536;

  enum class Action : uint8_t { kContinue, kStartTls, kStartTransmission, kClose };

  // Send `reply`, then take `action`.
  struct Step {
    Action action = Action::kContinue;
    std::string reply;
  };

  // With `requires_tls`, nothing about the export is revealed before Action::kStartTls.
  Negotiation(ExportInfo export_info, bool requires_tls)
      : export_(std::move(export_info)), requires_tls_(requires_tls) {}

  static std::string MakeGreeting();

  const ExportInfo& GetExport() const { return export_; }
  void SetExport(ExportInfo export_info) { export_ = std::move(export_info); }

  // The size of the next argument of Consume: from 1 to kMaxOptionBytes.
  size_t GetExpectedBytes() const { return expected_bytes_; }
  // After an error, close the connection without a reply.
  Result<Step> Consume(std::string_view bytes);

 private:
  enum class State : uint8_t { kClientFlags, kOptionHeader, kOptionData };

  Result<Step> HandleClientFlags(std::string_view bytes);
  Result<Step> HandleOptionHeader(std::string_view bytes);
  Result<Step> HandleOption(std::string_view data);
  Result<Step> HandleExportName(std::string_view name) const;
  Step HandleList(std::string_view data) const;
  Step HandleStartTls(std::string_view data);
  Step HandleInfoOrGo(std::string_view data) const;
  Step HandleStructuredReply(std::string_view data);
  Step HandleMetaContext(std::string_view data);

  void ExpectOptionHeader();
  bool IsTlsMissing() const { return requires_tls_ && !has_tls_; }
  bool IsExportName(std::string_view name) const { return name.empty() || name == export_.name; }
  std::string EncodeSizeAndFlags() const;
  std::string EncodeReply(ReplyType type, std::string_view data = {}) const;
  Step MakeErrorStep(ReplyType type, std::string_view message) const;
  Step MakeMalformedStep() const;
  Step MakeUnknownExportStep() const;

  ExportInfo export_;
  bool requires_tls_;
  bool has_tls_ = false;
  bool omits_padding_ = false;
  State state_ = State::kClientFlags;
  size_t expected_bytes_ = sizeof(uint32_t);
  OptionType option_{};
};

}  // namespace cleat::nbd
