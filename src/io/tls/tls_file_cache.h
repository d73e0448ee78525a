#pragma once

#include <array>
#include <optional>
#include <string>

#include "io/io_thread.h"

namespace cleat {

// Inode, size and change time of each of the three files.
using TlsFileVersions = std::array<std::array<int64_t, 3>, 3>;
TlsFileVersions GetTlsFileVersions(const TlsFiles& files);

// The contents of TlsFiles, in PEM format.
struct TlsFileContents {
  std::string authority;
  std::string certificate;
  std::string private_key;
};

// Keeps the last usable contents of the files, for a TLS client that Cleat does not implement.
// Not thread-safe.
class TlsFileCache {
 public:
  explicit TlsFileCache(TlsFiles files) : files_(std::move(files)) {}

  // Reads the files again if any has changed, which blocks. If they are unusable, it logs the cause
  // and returns the previous contents, or fails if there are none.
  Result<const TlsFileContents*> GetContents();

 private:
  const TlsFiles files_;
  TlsFileVersions versions_ = {};
  std::optional<TlsFileContents> contents_;
  std::string reload_error_;  // The error of the last attempt.
};

}  // namespace cleat
