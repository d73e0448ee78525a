#include "io/tls/record_cipher.h"

#define NO_COMPAT_IMB_API_053  // The deprecated names collide with OpenSSL's.
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <string>
#include <utility>

#include "base/check.h"
#include "base/fork_guard.h"
#include "base/memory_reserve.h"

namespace cleat {
namespace {

// The table of AES-GCM functions for this CPU, or null if it lacks the instructions. They keep no
// state in it, so threads share it. OpenSSL 3.0's AES-GCM does not use VAES, and takes five times
// as long (journal/tls-cost.md).
IMB_MGR* GetCipherManager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    CLEAT_CHECK(created != nullptr);
    IMB_ARCH architecture = IMB_ARCH_NONE;
    init_mb_mgr_auto(created, &architecture);
    if (architecture <= IMB_ARCH_NOAESNI) free_mb_mgr(std::exchange(created, nullptr));
    return created;
  }();
  return manager;
}

// HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
template <size_t kSize>
std::array<uint8_t, kSize> ExpandLabel(const TrafficSecret& secret, const std::string& label) {
  const std::string full_label = "tls13 " + label;
  const std::string info =
      std::string{0, kSize, static_cast<char>(full_label.size())} + full_label + '\0';
  std::array<uint8_t, kSize> output = {};
  size_t size = kSize;
  const ForkGuard fork_guard;
  MemoryReserve::RetryAllocation([&] {
    EVP_PKEY_CTX* context = EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr);
    const bool is_derived =
        context != nullptr && EVP_PKEY_derive_init(context) == 1 &&
        EVP_PKEY_CTX_set_hkdf_mode(context, EVP_KDF_HKDF_MODE_EXPAND_ONLY) == 1 &&
        EVP_PKEY_CTX_set_hkdf_md(context, EVP_sha256()) == 1 &&
        EVP_PKEY_CTX_set1_hkdf_key(context, secret.data(), static_cast<int>(secret.size())) == 1 &&
        EVP_PKEY_CTX_add1_hkdf_info(context, reinterpret_cast<const uint8_t*>(info.data()),
                                    static_cast<int>(info.size())) == 1 &&
        EVP_PKEY_derive(context, output.data(), &size) == 1;
    EVP_PKEY_CTX_free(context);
    return is_derived;
  });
  return output;
}

}  // namespace

Status RecordCipher::CheckCpuSupport() {
  if (GetCipherManager() != nullptr) return {};
  return {StatusCode::kIoError,
          "TLS needs a CPU with the AES-NI, PCLMULQDQ and SSE4.2 instructions; in a virtual "
          "machine, select a CPU model that has them"};
}

RecordCipher::RecordCipher(const TrafficSecret& secret)
    : secret_(secret), expanded_key_(std::make_unique<gcm_key_data>()) {
  DeriveKey();
}

RecordCipher::~RecordCipher() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
  OPENSSL_cleanse(expanded_key_.get(), sizeof(gcm_key_data));
}

size_t RecordCipher::SealRecord(uint8_t content_type, std::string_view content, char* output) {
  CLEAT_CHECK(content.size() <= SSL3_RT_MAX_PLAIN_LENGTH);
  const size_t body_bytes = content.size() + 1 + kTagBytes;
  auto* header = reinterpret_cast<uint8_t*>(output);
  uint8_t* body = header + kHeaderBytes;
  header[0] = SSL3_RT_APPLICATION_DATA;
  header[1] = TLS1_2_VERSION_MAJOR;
  header[2] = TLS1_2_VERSION_MINOR;
  header[3] = body_bytes >> 8;
  header[4] = body_bytes & 0xff;

  IMB_MGR* manager = GetCipherManager();
  const gcm_key_data* key = expanded_key_.get();
  gcm_context_data context;
  IMB_AES128_GCM_INIT(manager, key, &context, TakeNonce().data(), header, kHeaderBytes);
  IMB_AES128_GCM_ENC_UPDATE(manager, key, &context, body,
                            reinterpret_cast<const uint8_t*>(content.data()), content.size());
  IMB_AES128_GCM_ENC_UPDATE(manager, key, &context, body + content.size(), &content_type, 1);
  IMB_AES128_GCM_ENC_FINALIZE(manager, key, &context, body + content.size() + 1, kTagBytes);
  return kHeaderBytes + body_bytes;
}

std::optional<uint8_t> RecordCipher::OpenRecord(std::string_view record, char* output) {
  CLEAT_CHECK(record.size() >= kOverheadBytes);
  const size_t output_bytes = record.size() - kOverheadBytes;
  const auto* header = reinterpret_cast<const uint8_t*>(record.data());
  const uint8_t* body = header + kHeaderBytes;
  uint8_t last_byte = 0;
  std::array<uint8_t, kTagBytes> tag = {};

  IMB_MGR* manager = GetCipherManager();
  const gcm_key_data* key = expanded_key_.get();
  gcm_context_data context;
  IMB_AES128_GCM_INIT(manager, key, &context, TakeNonce().data(), header, kHeaderBytes);
  IMB_AES128_GCM_DEC_UPDATE(manager, key, &context, reinterpret_cast<uint8_t*>(output), body,
                            output_bytes);
  IMB_AES128_GCM_DEC_UPDATE(manager, key, &context, &last_byte, body + output_bytes, 1);
  IMB_AES128_GCM_DEC_FINALIZE(manager, key, &context, tag.data(), kTagBytes);
  if (CRYPTO_memcmp(tag.data(), body + output_bytes + 1, kTagBytes) != 0) return std::nullopt;
  return last_byte;
}

void RecordCipher::UpdateKey() {
  secret_ = ExpandLabel<sizeof(secret_)>(secret_, "traffic upd");
  DeriveKey();
}

void RecordCipher::DeriveKey() {
  auto key = ExpandLabel<IMB_KEY_128_BYTES>(secret_, "key");
  IMB_AES128_GCM_PRE(GetCipherManager(), key.data(), expanded_key_.get());
  OPENSSL_cleanse(key.data(), key.size());
  iv_ = ExpandLabel<sizeof(iv_)>(secret_, "iv");
  sequence_number_ = 0;
}

RecordCipher::Nonce RecordCipher::TakeNonce() {
  Nonce nonce = iv_;
  for (size_t index = 0; index < sizeof(sequence_number_); ++index) {
    nonce[nonce.size() - 1 - index] ^= (sequence_number_ >> (8 * index)) & 0xff;
  }
  ++sequence_number_;
  return nonce;
}

}  // namespace cleat
