#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "io/io_thread.h"
#include "io/tls/openssl_support.h"
#include "io/tls/record_cipher.h"
#include "io/tls/tls_file_cache.h"

namespace cleat {

// The first application traffic secrets of a connection. The destructor erases them.
struct TrafficSecrets {
  std::optional<TrafficSecret> client;
  std::optional<TrafficSecret> server;

  ~TrafficSecrets() { OPENSSL_cleanse(this, sizeof(*this)); }
};

// The mutual TLS 1.3 configuration for a set of files. Thread-safe.
class TlsContext {
 public:
  static Result<std::shared_ptr<TlsContext>> Load(const TlsFiles& files);
  ~TlsContext();

  // Reloads the files first if any has changed, which blocks. If the new files are unusable, it
  // logs the cause and keeps the previous configuration. The handshake fills in `secrets`.
  OpenSslPtr<SSL> CreateSsl(TrafficSecrets& secrets);
  // Reloads the files as CreateSsl does.
  OwnCredential ReadOwnCredential();

 private:
  explicit TlsContext(TlsFiles files) : files_(std::move(files)) {}
  Status ReloadIfChanged();

  const TlsFiles files_;
  std::mutex mutex_;
  TlsFileVersions versions_ = {};
  std::string reload_error_;  // The error of the last attempt.
  OpenSslPtr<SSL_CTX> context_;
};

}  // namespace cleat
