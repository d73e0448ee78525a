#pragma once

// A file that root has written must stay readable for its user. Only root may change an owner, so a
// failure to do so is no error.

#include <sys/stat.h>

#include <filesystem>
#include <optional>

namespace cleat {

// Gives `path` to the owner of its directory.
void InheritDirectoryOwner(const std::filesystem::path& path);

// At its destruction, gives `path` to the owner that it had at the construction, if it existed.
class FileOwnerGuard {
 public:
  explicit FileOwnerGuard(std::filesystem::path path);
  FileOwnerGuard(const FileOwnerGuard&) = delete;
  FileOwnerGuard& operator=(const FileOwnerGuard&) = delete;
  ~FileOwnerGuard();

 private:
  std::filesystem::path path_;
  std::optional<struct stat> attributes_;
};

}  // namespace cleat
