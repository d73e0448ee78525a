#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/units.h"

namespace cleat {

// A strict reader for one table of a TOML file. Read every known key, then call Finish, which
// reports the first error as "FILE:LINE: KEY: cause". The optional top-level key `version` must be
// 1. Copies and nested tables share the file's state. Not thread-safe.
class ConfigTable {
 public:
  static Result<ConfigTable> Load(const std::filesystem::path& path);
  // `path` names the text in errors and anchors its relative paths.
  static Result<ConfigTable> Parse(std::string_view text, const std::filesystem::path& path);

  // Each leaves `value` unchanged if `key` is absent or invalid.
  void Read(std::string_view key, bool& value) const;
  void Read(std::string_view key, uint32_t& value) const;
  void Read(std::string_view key, uint64_t& value) const;
  void Read(std::string_view key, double& value) const;
  void Read(std::string_view key, std::string& value) const;
  void Read(std::string_view key, std::vector<std::string>& value) const;
  void Read(std::string_view key, Duration& value) const;
  // The result is absolute. A relative path is relative to the file's directory.
  void Read(std::string_view key, std::filesystem::path& value) const;
  // Likewise. An empty string gives an empty path.
  void Read(std::string_view key, std::vector<std::filesystem::path>& value) const;
  void ReadSize(std::string_view key, uint64_t& bytes) const;

  template <typename T>
  void ReadRequired(std::string_view key, T& value) const {
    if (!Contains(key)) Reject(key, "this key is required");
    Read(key, value);
  }

  bool Contains(std::string_view key) const;
  // Returns [key], or an empty table if it is absent.
  ConfigTable GetTable(std::string_view key) const;
  // Returns the elements of [[key]].
  std::vector<ConfigTable> GetTables(std::string_view key) const;

  // Records an error about `key`.
  void Reject(std::string_view key, std::string_view cause) const;
  void RejectIfError(std::string_view key, const Status& status) const;

  // Fails if the file has a key that was never read, or if any error was recorded.
  Status Finish() const;

 private:
  struct Scope;

  explicit ConfigTable(std::shared_ptr<const Scope> scope) : scope_(std::move(scope)) {}

  std::shared_ptr<const Scope> scope_;
};

// Returns `text` as a TOML string literal.
std::string QuoteTomlString(std::string_view text);

}  // namespace cleat
