#include "io/tls/identity_uri.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <vector>

namespace cleat {
namespace {

constexpr std::string_view kPrefix = "cleat:v1";
constexpr size_t kMaxNameBytes = 255;
constexpr auto kRoleNames = std::to_array<std::string_view>(
    {"unrestricted", "administrator", "controller", "chunkserver", "writer", "reader"});

Status ValidateIdentity(const PeerIdentity& identity) {
  const bool per_volume = identity.role == Role::kWriter || identity.role == Role::kReader;
  if (identity.role == Role::kUnrestricted) {
    return {StatusCode::kInvalidArgument, "a certificate cannot have the role unrestricted"};
  }
  if (per_volume != static_cast<bool>(identity.volume)) {
    return {StatusCode::kInvalidArgument, "volume ID {} is invalid for the role {}",
            identity.volume, GetRoleName(identity.role)};
  }
  if (identity.name.size() > kMaxNameBytes) {
    return {StatusCode::kInvalidArgument, "the credential name has {} bytes; the limit is {}",
            identity.name.size(), kMaxNameBytes};
  }
  return {};
}

template <typename Integer>
std::optional<Integer> ParseInteger(std::string_view text, int base) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::string EncodePercent(std::string_view text) {
  std::string encoded;
  for (const char byte : text) {
    if (absl::ascii_isalnum(byte) || byte == '-' || byte == '.' || byte == '_') {
      encoded += byte;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(byte));
    }
  }
  return encoded;
}

std::optional<std::string> DecodePercent(std::string_view encoded) {
  std::string text;
  for (size_t index = 0; index < encoded.size(); ++index) {
    if (encoded[index] != '%') {
      text += encoded[index];
      continue;
    }
    const std::string_view digits = encoded.substr(index + 1, 2);
    const std::optional<uint8_t> byte = ParseInteger<uint8_t>(digits, 16);
    if (digits.size() != 2 || !byte) return std::nullopt;
    text += static_cast<char>(*byte);
    index += 2;
  }
  return text;
}

std::string EscapeForMessage(std::string_view text) { return absl::CHexEscape(std::string(text)); }

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<std::string> FormatIdentityUri(const PeerIdentity& identity) {
  CLEAT_RETURN_IF_ERROR(ValidateIdentity(identity));
  return fmt::format("{}/{}/{}/{}", kPrefix, GetRoleName(identity.role), identity.volume,
                     EncodePercent(identity.name));
}

Result<PeerIdentity> ParseIdentityUri(std::string_view uri) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(uri), '/');
  if (fields[0] != kPrefix) {
    return Status(StatusCode::kUnsupportedVersion, "identity URI \"{}\" does not start with {}/",
                  EscapeForMessage(uri), kPrefix);
  }
  const Status malformed(StatusCode::kInvalidArgument,
                         "identity URI \"{}\" is not {}/ROLE/VOLUME_ID/NAME", EscapeForMessage(uri),
                         kPrefix);
  if (fields.size() != 4) return malformed;
  const auto* role_name = std::ranges::find(kRoleNames, fields[1]);
  const std::optional<uint64_t> volume = ParseInteger<uint64_t>(fields[2], 10);
  const std::optional<std::string> name = DecodePercent(fields[3]);
  if (role_name == kRoleNames.end() || !volume || !name) return malformed;
  PeerIdentity identity = {.role = static_cast<Role>(role_name - kRoleNames.begin()),
                           .volume = {*volume},
                           .name = *name};
  CLEAT_RETURN_IF_ERROR(ValidateIdentity(identity));
  return identity;
}

std::string FormatIdUri(std::string_view scheme, uint64_t id) {
  return fmt::format("{}{:016x}", scheme, id);
}

Result<uint64_t> ParseIdUri(std::string_view scheme, std::string_view uri) {
  if (const auto id = ParseInteger<uint64_t>(uri.substr(scheme.size()), 16)) return *id;
  return Status(StatusCode::kInvalidArgument, "URI \"{}\" is not {}HEXADECIMAL_ID",
                EscapeForMessage(uri), scheme);
}

}  // namespace cleat
