#include "io/tls/tls_file_cache.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "io/tls/openssl_support.h"

namespace cleat {
namespace {

std::array<int64_t, 3> GetFileVersion(const std::filesystem::path& path) {
  struct stat attributes = {};
  if (stat(path.c_str(), &attributes) != 0) return {-1, -1, -1};
  return {static_cast<int64_t>(attributes.st_ino), attributes.st_size,
          attributes.st_ctim.tv_sec * std::nano::den + attributes.st_ctim.tv_nsec};
}

// The files may change at any time, so the contents are encoded from what was checked.
Result<TlsFileContents> LoadTlsFiles(const TlsFiles& files) {
  CLEAT_ASSIGN_OR_RETURN(const auto authorities, LoadCertificates(files.authority));
  CLEAT_ASSIGN_OR_RETURN(const auto chain, LoadCertificates(files.certificate));
  CLEAT_ASSIGN_OR_RETURN(const auto key, LoadPrivateKey(files.private_key));
  if (X509_check_private_key(chain.front().get(), key.get()) != 1) {
    return TakeOpenSslError(StatusCode::kInvalidArgument,
                            fmt::format("{} is not the key of {}", files.private_key.string(),
                                        files.certificate.string()));
  }
  return TlsFileContents{FormatCertificates(authorities), FormatCertificates(chain),
                         FormatPrivateKey(*key)};
}

}  // namespace

TlsFileVersions GetTlsFileVersions(const TlsFiles& files) {
  return {GetFileVersion(files.authority), GetFileVersion(files.certificate),
          GetFileVersion(files.private_key)};
}

Result<const TlsFileContents*> TlsFileCache::GetContents() {
  const TlsFileVersions versions = GetTlsFileVersions(files_);
  if (contents_ && versions == versions_) return &*contents_;
  Result<TlsFileContents> loaded = LoadTlsFiles(files_);
  const Status status = loaded.status();
  const bool is_new_error = std::exchange(reload_error_, status.message()) != status.message();
  if (loaded.ok()) {
    contents_ = *std::move(loaded);
    versions_ = versions;
  } else if (contents_ && is_new_error) {
    spdlog::warn("keeping the previous TLS credentials: {}", status);
  }
  if (!contents_) return status;
  return &*contents_;
}

}  // namespace cleat
