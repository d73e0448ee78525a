#include "base/config_table.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

struct Values {
  std::string name;
  uint32_t count = 7;
  Duration timeout{};
  std::filesystem::path path;
};

Status ReadValues(std::string_view text, Values& values) {
  CLEAT_ASSIGN_OR_RETURN(const ConfigTable file, ConfigTable::Parse(text, "/etc/a.toml"));
  file.ReadRequired("name", values.name);
  file.Read("path", values.path);
  file.GetTable("limits").Read("timeout", values.timeout);
  for (const ConfigTable& item : file.GetTables("items")) item.Read("count", values.count);
  return file.Finish();
}

std::string GetError(std::string_view text) {
  Values values;
  return std::string(ReadValues(text, values).message());
}

TEST(ConfigTableTest, ReadsAFileWithAByteOrderMarkAndCrlf) {
  Values values;
  ASSERT_TRUE(
      ReadValues("\xef\xbb\xbfname = 'n'\r\npath = 'x/y'\r\n[limits]\r\ntimeout = '2s'", values)
          .ok());
  EXPECT_EQ(values.name, "n");
  EXPECT_EQ(values.path, "/etc/x/y");
  EXPECT_EQ(values.timeout, 2s);
  EXPECT_EQ(values.count, 7);
}

TEST(ConfigTableTest, ErrorsNameFileLineAndKey) {
  EXPECT_EQ(GetError(""), "/etc/a.toml: name: this key is required");
  EXPECT_EQ(GetError("\nnmae = 'n'"), "/etc/a.toml:2: nmae: unknown key");
  EXPECT_EQ(GetError("name = 1"), "/etc/a.toml:1: name: expected a string");
  EXPECT_EQ(GetError("name = 'n'\nlimits = 1"), "/etc/a.toml:2: limits: expected a table");
  EXPECT_EQ(GetError("name = 'n'\n[limits]\nx = 1"), "/etc/a.toml:3: limits.x: unknown key");
  EXPECT_EQ(GetError("name = 'n'\n[[items]]\n[[items]]\nx = 1"),
            "/etc/a.toml:4: items.x: unknown key");
  EXPECT_EQ(GetError("name = 'n'\n[[items]]\ncount = 4294967296"),
            "/etc/a.toml:3: items.count: expected an integer from 0 to 4294967295");
  EXPECT_TRUE(GetError("name = 'n'\nlimits.timeout = '2'")
                  .starts_with("/etc/a.toml:2: limits.timeout: invalid duration '2'"));
  EXPECT_TRUE(GetError("\n\nname = ").starts_with("/etc/a.toml:3: invalid TOML"));
  EXPECT_TRUE(GetError("version = 2\nnew_key = 1").find("unsupported version 2") !=
              std::string::npos);
}

TEST(ConfigTableTest, DeeplyDottedKeyIsRefused) {
  std::string key = "a";
  for (int count = 0; count < 4096; ++count) key += ".a";
  EXPECT_EQ(GetError("name = 'n'\n" + key + " = 1"), "/etc/a.toml:2: a: unknown key");
  EXPECT_EQ(GetError(key + ".a = 1"), "/etc/a.toml: the file has more than 4096 dots");
}

TEST(ConfigTableTest, QuotedStringsRoundTrip) {
  const std::string text = "a\"b\\c\n\t\x7f é";
  Values values;
  ASSERT_TRUE(ReadValues("name = " + QuoteTomlString(text), values).ok());
  EXPECT_EQ(values.name, text);
}

}  // namespace
}  // namespace cleat
