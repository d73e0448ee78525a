#include "base/parse.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <span>

namespace cleat {
namespace {

struct Unit {
  std::string_view name;
  uint64_t multiplier;
};

struct Quantity {
  std::string_view name;
  std::string_view example;
  std::span<const Unit> units;  // Ascending. The first has multiplier 1.
};

constexpr auto kSizeUnits = std::to_array<Unit>(
    {{"B", 1}, {"KiB", kKiB}, {"MiB", kMiB}, {"GiB", kGiB}, {"TiB", kTiB}, {"PiB", 1024 * kTiB}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", 1us / 1ns},
                                                     {"ms", 1ms / 1ns},
                                                     {"s", 1s / 1ns},
                                                     {"m", 1min / 1ns},
                                                     {"h", 1h / 1ns},
                                                     {"d", 24h / 1ns}});
constexpr Quantity kSize{"size", "16KiB", kSizeUnits};
constexpr Quantity kDuration{"duration", "10s", kDurationUnits};

// With at most this many digits, the product with any multiplier fits in 128 bits.
constexpr size_t kMaxDigitCount = 22;

Status MakeSyntaxError(const Quantity& quantity, std::string_view text) {
  std::string unit_names;
  for (const Unit& unit : quantity.units) {
    unit_names += fmt::format("{}{}", unit_names.empty() ? "" : ", ", unit.name);
  }
  return {StatusCode::kInvalidArgument,
          "invalid {} '{}': expected a number and a unit ({}), such as {}",
          quantity.name,
          text,
          unit_names,
          quantity.example};
}

// PostgreSQL writes GiB as GB, and Kubernetes as Gi.
bool IsNameOfUnit(std::string_view name, const Unit& unit) {
  return name == unit.name || (unit.name.ends_with("iB") && name.size() == 2 &&
                               name[0] == unit.name[0] && (name[1] == 'B' || name[1] == 'i'));
}

Result<uint64_t> ParseQuantity(const Quantity& quantity, std::string_view text) {
  if (text == "0") return uint64_t{0};
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  std::string_view unit_name = text.substr(number.size());
  if (unit_name.starts_with(' ')) unit_name.remove_prefix(1);
  const auto unit = std::ranges::find_if(
      quantity.units, [unit_name](const Unit& known) { return IsNameOfUnit(unit_name, known); });
  if (unit == quantity.units.end() || number.empty() || number.starts_with('.') ||
      number.ends_with('.') || std::ranges::count(number, '.') > 1) {
    return MakeSyntaxError(quantity, text);
  }

  unsigned __int128 numerator = 0;
  unsigned __int128 denominator = 1;
  const size_t point_index = number.find('.');
  for (size_t index = 0; index < std::min(number.size(), kMaxDigitCount); ++index) {
    if (index == point_index) continue;
    numerator = numerator * 10 + (number[index] - '0');
    if (index > point_index) denominator *= 10;
  }
  numerator *= unit->multiplier;
  if (number.size() > kMaxDigitCount ||
      numerator / denominator > std::numeric_limits<int64_t>::max()) {
    return Status(StatusCode::kInvalidArgument, "{} '{}' is too large", quantity.name, text);
  }
  if (numerator % denominator != 0) {
    return Status(StatusCode::kInvalidArgument, "{} '{}' is not a multiple of 1{}", quantity.name,
                  text, quantity.units.front().name);
  }
  return static_cast<uint64_t>(numerator / denominator);
}

std::string FormatQuantity(const Quantity& quantity, uint64_t value) {
  if (value == 0) return "0";
  const Unit* largest = &quantity.units.front();
  for (const Unit& unit : quantity.units) {
    if (value % unit.multiplier == 0) largest = &unit;
  }
  return fmt::format("{}{}", value / largest->multiplier, largest->name);
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) { return ParseQuantity(kSize, text); }

Result<Duration> ParseDuration(std::string_view text) {
  CLEAT_ASSIGN_OR_RETURN(const uint64_t duration_ns, ParseQuantity(kDuration, text));
  return Duration(duration_ns);
}

std::string FormatSize(uint64_t bytes) { return FormatQuantity(kSize, bytes); }

std::string FormatDuration(Duration duration) {
  return FormatQuantity(kDuration, static_cast<uint64_t>(duration.count()));
}

std::string FormatApproximateSize(uint64_t bytes) {
  const Unit* largest = &kSizeUnits.front();
  for (const Unit& unit : kSizeUnits) {
    if (bytes >= unit.multiplier) largest = &unit;
  }
  return fmt::format("{:.{}f}{}",
                     static_cast<double>(bytes) / static_cast<double>(largest->multiplier),
                     bytes % largest->multiplier == 0 ? 0 : 1, largest->name);
}

Result<uint64_t> ParseHexadecimalId(std::string_view text) {
  uint64_t id = 0;
  const char* end = std::from_chars(text.begin(), text.end(), id, 16).ptr;
  if (text.size() != 16 || end != text.end()) {
    return Status(StatusCode::kInvalidArgument, "'{}' is not 16 hexadecimal digits", text);
  }
  if (id == 0) return Status(StatusCode::kInvalidArgument, "an ID cannot be zero");
  return id;
}

std::string FormatHexadecimalId(uint64_t id) { return fmt::format("{:016x}", id); }

Status ValidateAddress(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index != std::string_view::npos && colon_index > 0) {
    const std::string_view host = address.substr(0, colon_index);
    const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
    const char* end = address.data() + address.size();
    uint16_t port = 0;
    const auto parsed = std::from_chars(address.data() + colon_index + 1, end, port);
    if (parsed.ec == std::errc() && parsed.ptr == end && port != 0 &&
        host.find_first_of(is_bracketed ? "/ " : "/ :") == std::string_view::npos) {
      return {};
    }
  }
  return {StatusCode::kInvalidArgument,
          "invalid address '{}': expected HOST:PORT with a port from 1 to 65535", address};
}

}  // namespace cleat
