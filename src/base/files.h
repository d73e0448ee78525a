#pragma once

// Blocking access to small files, for start-up and command-line tools.

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"

namespace cleat {

// Fails with kTooLarge if the file has more than `max_bytes`.
Result<std::string> ReadWholeFile(const std::filesystem::path& path, uint64_t max_bytes);
enum class ExistingFile : uint8_t { kReplace, kKeep };

// Writes `path` atomically and durably. Only its owner can read the file.
Status WriteWholeFile(const std::filesystem::path& path, std::string_view contents,
                      ExistingFile existing_file = ExistingFile::kReplace);
// Renames the complete file `temporary_path` durably. With kKeep, fails with kAlreadyExists if
// `path` exists, even if it has just appeared.
Status PublishFile(const std::string& temporary_path, const std::filesystem::path& path,
                   ExistingFile existing_file);
// Makes the directory entry of `path` durable.
Status SyncParentDirectory(const std::filesystem::path& path);
// Creates `path` and its missing parents. If `path` is new, only its owner can enter it.
Status CreatePrivateDirectory(const std::filesystem::path& path);
// Returns false also if `path` cannot be examined.
bool FileExists(const std::filesystem::path& path);
// Raises the soft limit on file descriptors to the hard limit.
void RaiseDescriptorLimit();
// The value that it raises the limit to.
uint64_t GetMaxDescriptorCount();

}  // namespace cleat
