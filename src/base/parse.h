#pragma once

// Conversions between text and quantities with units, for flags, configuration files and reports.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/units.h"

namespace cleat {

// Parses "16KiB" or "1.5TiB". The units are B, KiB, MiB, GiB, TiB and PiB; only "0" needs none.
// "GB" and "Gi" also mean GiB, and likewise for the others.
Result<uint64_t> ParseSize(std::string_view text);
// Parses "50us" or "1.5s". The units are ns, us, ms, s, m, h and d; only "0" needs none.
Result<Duration> ParseDuration(std::string_view text);

// Exact, so parsing the result returns the argument. `duration` is not negative.
std::string FormatSize(uint64_t bytes);
std::string FormatDuration(Duration duration);
// Rounded to one decimal place, as in "1.5GiB".
std::string FormatApproximateSize(uint64_t bytes);

// Cluster and credential IDs are nonzero, and have exactly 16 hexadecimal digits, so that a
// truncated one is refused.
Result<uint64_t> ParseHexadecimalId(std::string_view text);
std::string FormatHexadecimalId(uint64_t id);

// Checks that `address` is HOST:PORT or [IPV6]:PORT, with a port from 1 to 65535.
Status ValidateAddress(std::string_view address);

}  // namespace cleat
