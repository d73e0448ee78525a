#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "base/status.h"

struct gcm_key_data;  // NOLINT(readability-identifier-naming): intel-ipsec-mb's name.

namespace cleat {

// An application traffic secret of TLS_AES_128_GCM_SHA256.
using TrafficSecret = std::array<uint8_t, 32>;

// One direction of TLS 1.3 record protection (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3): the key,
// the IV and the sequence number. Not thread-safe.
class RecordCipher {
 public:
  static constexpr size_t kHeaderBytes = 5;
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kOverheadBytes = kHeaderBytes + 1 + kTagBytes;

  // Must succeed before an object is created.
  static Status CheckCpuSupport();

  explicit RecordCipher(const TrafficSecret& secret);
  RecordCipher(const RecordCipher&) = delete;
  ~RecordCipher();

  // Writes one record, of `content.size() + kOverheadBytes` bytes, to `output`. Returns that size.
  size_t SealRecord(uint8_t content_type, std::string_view content, char* output);
  // Writes the first `record.size() - kOverheadBytes` bytes of the inner plaintext to `output`, and
  // returns its last byte. Returns nothing if the record is not authentic, and then `output` must
  // not be used.
  [[nodiscard]] std::optional<uint8_t> OpenRecord(std::string_view record, char* output);
  // Changes to the next generation of the secret.
  void UpdateKey();
  // The number of records under the current key.
  uint64_t GetSequenceNumber() const { return sequence_number_; }

 private:
  using Nonce = std::array<uint8_t, 12>;

  void DeriveKey();
  Nonce TakeNonce();

  TrafficSecret secret_;
  Nonce iv_ = {};
  uint64_t sequence_number_ = 0;
  std::unique_ptr<gcm_key_data> expanded_key_;
};

}  // namespace cleat
