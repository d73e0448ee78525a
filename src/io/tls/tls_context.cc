#include "io/tls/tls_context.h"

#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <cstdio>

#include "base/fork_guard.h"
#include "base/memory_reserve.h"
#include "io/tls/authority_trust.h"

namespace cleat {
namespace {

// The key log callback is OpenSSL's only interface to the secrets. `line` is "LABEL RANDOM SECRET".
void CaptureSecret(const SSL* ssl, const char* line) {
  const std::string_view text = line;
  const bool is_client = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& secrets = *static_cast<TrafficSecrets*>(SSL_get_app_data(ssl));
  TrafficSecret& secret = (is_client ? secrets.client : secrets.server).emplace();
  size_t size = 0;
  const char* digits = line + text.rfind(' ') + 1;
  CLEAT_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, digits, '\0') == 1 &&
              size == secret.size());
}

Status UseCredential(SSL_CTX* context, const TlsFiles& files) {
  CLEAT_ASSIGN_OR_RETURN(const auto chain, LoadCertificates(files.certificate));
  CLEAT_ASSIGN_OR_RETURN(const auto key, LoadPrivateKey(files.private_key));
  CLEAT_RETURN_IF_ERROR(
      GetCertificateInfo(*chain.front()).status().WithContext(files.certificate.string()));
  bool usable = SSL_CTX_use_certificate(context, chain.front().get()) == 1 &&
                SSL_CTX_use_PrivateKey(context, key.get()) == 1 &&
                SSL_CTX_check_private_key(context) == 1;
  for (size_t index = 1; usable && index < chain.size(); ++index) {
    usable = SSL_CTX_add1_chain_cert(context, chain[index].get()) == 1;
  }
  if (usable) return {};
  return TakeOpenSslError(StatusCode::kInvalidArgument,
                          fmt::format("use the certificate in {} with the private key in {}",
                                      files.certificate.string(), files.private_key.string()));
}

Result<OpenSslPtr<SSL_CTX>> CreateContext(const TlsFiles& files) {
  OpenSslPtr<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  // Some system configurations prefer P-384, which makes a handshake three times as expensive.
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set1_groups_list(context.get(), "X25519:P-256") != 1) {
    return TakeOpenSslError(StatusCode::kInvalidArgument, "configure TLS 1.3");
  }
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // A configured intermediate authority is a trust anchor, without its root's other descendants.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.get()), X509_V_FLAG_PARTIAL_CHAIN);
  // No resumption: every connection verifies a certificate against the current files.
  // Without tickets, OpenSSL also protects no record with the secrets that TlsStream takes over.
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context.get(), SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_keylog_callback(context.get(), CaptureSecret);
  CLEAT_ASSIGN_OR_RETURN(const auto authorities, LoadOwnAuthorities(files.authority));
  for (const OpenSslPtr<X509>& authority : authorities) {
    // Fills the certificate's extension cache now. Otherwise a handshake thread does, and publishes
    // it to the others through an atomic flag that ThreadSanitizer cannot see.
    X509_check_purpose(authority.get(), -1, 0);
    CLEAT_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) == 1);
  }
  CLEAT_RETURN_IF_ERROR(UseCredential(context.get(), files));
  return context;
}

// Only the program has this logger. In libcleat, spdlog's default one would write to the
// application's stdout, and fmt::print would throw if stderr cannot be written.
void LogWarning(const std::string& message) {
  if (const auto logger = spdlog::get("cleat")) return logger->warn(message);
  std::fputs(fmt::format("cleat: {}\n", message).c_str(), stderr);
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::Load(const TlsFiles& files) {
  CLEAT_RETURN_IF_ERROR(RecordCipher::CheckCpuSupport());
  std::shared_ptr<TlsContext> context(new TlsContext(files));
  CLEAT_RETURN_IF_ERROR(context->ReloadIfChanged());
  return context;
}

TlsContext::~TlsContext() {
  const ForkGuard fork_guard;
  context_.reset();
}

OpenSslPtr<SSL> TlsContext::CreateSsl(TrafficSecrets& secrets) {
  const std::lock_guard lock(mutex_);
  const Status status = ReloadIfChanged();
  if (std::exchange(reload_error_, status.message()) != status.message() && !status.ok()) {
    LogWarning(fmt::format("keeping the previous TLS credentials: {}", status));
  }
  OpenSslPtr<SSL> ssl;
  MemoryReserve::RetryAllocation([&] {
    ssl.reset(SSL_new(context_.get()));
    return ssl != nullptr && SSL_set_app_data(ssl.get(), &secrets) == 1;
  });
  return ssl;
}

OwnCredential TlsContext::ReadOwnCredential() {
  TrafficSecrets secrets;
  return DescribeOwnCredential(*CreateSsl(secrets));
}

Status TlsContext::ReloadIfChanged() {
  const TlsFileVersions versions = GetTlsFileVersions(files_);
  if (versions == versions_) return {};
  CLEAT_ASSIGN_OR_RETURN(context_, CreateContext(files_));
  versions_ = versions;
  return {};
}

}  // namespace cleat
