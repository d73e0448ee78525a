#include "base/parse.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

TEST(ParseTest, ParsesQuantitiesExactly) {
  EXPECT_EQ(*ParseSize("0"), 0);
  EXPECT_EQ(*ParseSize("512B"), 512);
  EXPECT_EQ(*ParseSize("16 KiB"), 16 * kKiB);
  EXPECT_EQ(*ParseSize("1.5TiB"), 1536 * kGiB);
  EXPECT_EQ(*ParseDuration("0.025ms"), 25us);
  EXPECT_EQ(*ParseDuration("7d"), 168h);
}

TEST(ParseTest, ShortSizeUnitsAreBinary) {
  EXPECT_EQ(*ParseSize("10GB"), 10 * kGiB);
  EXPECT_EQ(*ParseSize("20Gi"), 20 * kGiB);
  EXPECT_EQ(*ParseSize("1.5 MB"), 1536 * kKiB);
}

TEST(ParseTest, RejectsMalformedAndOverflowingQuantities) {
  for (const char* text :
       {"", "20", "GiB", "-1GiB", "20Gb", "20gib", "1e3B", ".5KiB", "1.KiB", "1.2.3KiB", "0.5B",
        "1KiB ", "8192PiB", "18446744073709551617B", "340282366920938463463374607431768211457B"}) {
    const Status status = ParseSize(text).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << text;
    EXPECT_NE(status.message().find(fmt::format("'{}'", text)), std::string_view::npos);
  }
  EXPECT_FALSE(ParseDuration("10").ok());
  EXPECT_FALSE(ParseDuration("200000d").ok());
}

TEST(ParseTest, FormatsWithTheLargestExactUnit) {
  EXPECT_EQ(FormatSize(40 * kTiB), "40TiB");
  EXPECT_EQ(FormatSize(kGiB + 1), "1073741825B");
  EXPECT_EQ(FormatDuration(90s), "90s");
  EXPECT_EQ(FormatDuration({}), "0");
  EXPECT_EQ(FormatApproximateSize(1536 * kMiB + 1), "1.5GiB");
}

TEST(ParseTest, ValidatesAddresses) {
  for (const char* address : {"host:1", "127.0.0.1:65535", "[::1]:7000"}) {
    EXPECT_TRUE(ValidateAddress(address).ok()) << address;
  }
  for (const char* address :
       {"", "host", "host:", ":1", "host:0", "host:65536", "host:1x", "::1:7", "http://host:1"}) {
    EXPECT_FALSE(ValidateAddress(address).ok()) << address;
  }
}

}  // namespace
}  // namespace cleat
