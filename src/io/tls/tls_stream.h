#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/tls/record_cipher.h"

namespace cleat {

// The TLS 1.3 record layer of a connection whose handshake OpenSSL has completed: the division of
// work that kernel TLS uses. It does no I/O. Not thread-safe.
class TlsStream {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records for each AES-GCM key.
  static constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 23;

  // Neither secret may have protected a record yet.
  TlsStream(const TrafficSecret& send_secret, const TrafficSecret& receive_secret,
            uint64_t max_records_per_key = kMaxRecordsPerKey)
      : send_cipher_(send_secret),
        receive_cipher_(receive_secret),
        max_records_per_key_(max_records_per_key) {}

  // Returns the records for `plaintext`, as a view of `scratch`, which grows as needed. They
  // follow the first `kept_bytes` of `scratch`, which the view includes.
  std::string_view Encrypt(std::string_view plaintext, std::string& scratch, size_t kept_bytes = 0);
  // Returns the record that ends this direction of the session.
  std::string EncryptCloseNotify();
  // Returns the authenticated plaintext of the records that `ciphertext` completes, as a view of
  // `scratch`, and keeps any partial record. After an error the stream must not be used.
  Result<std::string_view> Decrypt(std::string_view ciphertext, std::string& scratch);
  // As Decrypt, for the first record, which it removes from `ciphertext`. The result is a view of
  // the start of `destination` if the record fits there, and empty if the record is partial.
  Result<std::string_view> DecryptRecord(std::string_view& ciphertext, std::span<char> destination,
                                         std::string& scratch);

  // Returns the size of the record that starts with `bytes`, or of its header if that is partial.
  static size_t GetRecordBytes(std::string_view bytes);

 private:
  // Returns the size of the application data that it wrote to `output`.
  Result<size_t> OpenRecord(std::string_view record, char* output);
  Status HandleControlMessage(uint8_t content_type, std::string_view content);

  RecordCipher send_cipher_;
  RecordCipher receive_cipher_;
  const uint64_t max_records_per_key_;
  bool key_update_requested_ = false;
  bool closed_by_peer_ = false;
  std::string partial_record_;
};

// Returns the error for a received TLS alert: kPermissionDenied unless a retry may succeed.
Status MakeAlertError(int description);

}  // namespace cleat
