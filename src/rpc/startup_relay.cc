#include "rpc/startup_relay.h"

#include <openssl/evp.h>

#include <array>
#include <memory>

#include "base/check.h"

namespace cleat {
namespace {

// A sealed header is the nonce, the AES-256-GCM ciphertext and the tag.
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// Encrypts or decrypts `sealed` in place. Returns false if the tag is wrong.
bool ApplyCipher(std::string_view key, std::string& sealed, bool is_encrypting) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  auto* const text = reinterpret_cast<unsigned char*>(sealed.data()) + kNonceBytes;
  const auto text_bytes = static_cast<int>(sealed.size() - kNonceBytes - kTagBytes);
  unsigned char* const tag = text + text_bytes;
  int output_bytes = 0;
  return cipher &&
         EVP_CipherInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr, GetBytes(key),
                           GetBytes(sealed), is_encrypting ? 1 : 0) == 1 &&
         EVP_CipherUpdate(cipher.get(), text, &output_bytes, text, text_bytes) == 1 &&
         (is_encrypting ||
          EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(cipher.get(), tag, &output_bytes) == 1 &&
         (!is_encrypting ||
          EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag) == 1);
}

}  // namespace

std::string SealHeader(std::string_view key, std::string_view header, std::mt19937_64& random) {
  const std::array<uint64_t, 2> nonce = {random(), random()};
  std::string sealed(ViewArrayBytes<uint64_t>(nonce).substr(0, kNonceBytes));
  sealed.append(header).append(kTagBytes, '\0');
  CLEAT_CHECK(key.size() == kRelayKeyBytes && ApplyCipher(key, sealed, /*is_encrypting=*/true));
  return sealed;
}

std::optional<Buffer> UnsealHeader(std::string_view key, std::string_view sealed,
                                   MessageKind kind) {
  std::string bytes(sealed);
  if (key.size() != kRelayKeyBytes || bytes.size() < kNonceBytes + sizeof(Envelope) + kTagBytes ||
      !ApplyCipher(key, bytes, /*is_encrypting=*/false)) {
    return std::nullopt;
  }
  const auto header =
      std::string_view(bytes).substr(kNonceBytes, bytes.size() - kNonceBytes - kTagBytes);
  std::string_view unread = header;
  if (ConsumeStruct<Envelope>(unread)->kind != kind) return std::nullopt;
  return Buffer::CopyFrom(header);
}

}  // namespace cleat
