#include "io/tls/tls_stream.h"

#include <openssl/ssl.h>

namespace cleat {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMaxContentBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kMaxRecordBytes = kMaxContentBytes + RecordCipher::kOverheadBytes;
// The handshake message KeyUpdate, with update_not_requested and with update_requested.
constexpr std::string_view kKeyUpdate = "\x18\0\0\1\0"sv;
constexpr std::string_view kKeyUpdateRequest = "\x18\0\0\1\1"sv;

void GrowScratch(std::string& scratch, size_t size) {
  if (scratch.size() < size) scratch.resize(size);
}

Status MakeClosedError() {
  return {StatusCode::kUnavailable, "the peer closed the TLS connection"};
}

}  // namespace

size_t TlsStream::GetRecordBytes(std::string_view bytes) {
  if (bytes.size() < RecordCipher::kHeaderBytes) return RecordCipher::kHeaderBytes;
  return RecordCipher::kHeaderBytes +
         (static_cast<uint8_t>(bytes[3]) << 8 | static_cast<uint8_t>(bytes[4]));
}

std::string_view TlsStream::Encrypt(std::string_view plaintext, std::string& scratch,
                                    size_t kept_bytes) {
  const size_t max_record_count = plaintext.size() / kMaxContentBytes + 1;
  GrowScratch(scratch,
              kept_bytes + plaintext.size() +
                  max_record_count * (2 * RecordCipher::kOverheadBytes + kKeyUpdate.size()));
  size_t size = kept_bytes;
  for (size_t offset = 0; offset < plaintext.size(); offset += kMaxContentBytes) {
    if (std::exchange(key_update_requested_, false) ||
        send_cipher_.GetSequenceNumber() >= max_records_per_key_) {
      size += send_cipher_.SealRecord(SSL3_RT_HANDSHAKE, kKeyUpdate, &scratch[size]);
      send_cipher_.UpdateKey();
    }
    size += send_cipher_.SealRecord(SSL3_RT_APPLICATION_DATA,
                                    plaintext.substr(offset, kMaxContentBytes), &scratch[size]);
  }
  return {scratch.data(), size};
}

std::string TlsStream::EncryptCloseNotify() {
  const std::string alert = {SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY};
  std::string record(alert.size() + RecordCipher::kOverheadBytes, '\0');
  send_cipher_.SealRecord(SSL3_RT_ALERT, alert, record.data());
  return record;
}

Result<std::string_view> TlsStream::Decrypt(std::string_view ciphertext, std::string& scratch) {
  GrowScratch(scratch, partial_record_.size() + ciphertext.size());
  size_t size = 0;
  while (!ciphertext.empty() && !closed_by_peer_) {
    CLEAT_ASSIGN_OR_RETURN(const std::string_view content,
                           DecryptRecord(ciphertext, std::span(scratch).subspan(size), scratch));
    size += content.size();
  }
  if (closed_by_peer_ && size == 0) return MakeClosedError();
  return std::string_view(scratch.data(), size);
}

Result<std::string_view> TlsStream::DecryptRecord(std::string_view& ciphertext,
                                                  std::span<char> destination,
                                                  std::string& scratch) {
  if (closed_by_peer_) return MakeClosedError();
  std::string_view record = ciphertext.substr(0, GetRecordBytes(ciphertext));
  if (partial_record_.empty() && record.size() == GetRecordBytes(record)) {
    ciphertext.remove_prefix(record.size());
  } else {
    const size_t known_bytes = GetRecordBytes(partial_record_);
    const std::string_view part = ciphertext.substr(0, known_bytes - partial_record_.size());
    ciphertext.remove_prefix(part.size());
    partial_record_.reserve(known_bytes);
    record = partial_record_.append(part);
  }
  const size_t record_bytes = GetRecordBytes(record);
  if (record.size() >= RecordCipher::kHeaderBytes &&
      (record_bytes < RecordCipher::kOverheadBytes || record_bytes > kMaxRecordBytes)) {
    return Status(StatusCode::kUnavailable, "a TLS record has {} bytes; expected {} to {}",
                  record_bytes, RecordCipher::kOverheadBytes, kMaxRecordBytes);
  }
  if (record.size() < record_bytes) return std::string_view();
  if (destination.empty() || destination.size() < record_bytes - RecordCipher::kOverheadBytes) {
    GrowScratch(scratch, record_bytes);
    destination = scratch;
  }
  CLEAT_ASSIGN_OR_RETURN(const size_t content_bytes, OpenRecord(record, destination.data()));
  std::string().swap(partial_record_);  // An idle connection holds no buffer.
  return std::string_view(destination.data(), content_bytes);
}

Result<size_t> TlsStream::OpenRecord(std::string_view record, char* output) {
  // The header is authenticated too, so its type and version need no check of their own.
  const std::optional<uint8_t> last_byte = receive_cipher_.OpenRecord(record, output);
  if (!last_byte) return Status(StatusCode::kUnavailable, "a TLS record failed authentication");
  // The inner plaintext is the content, the content type, and any number of zeros.
  std::string_view content(output, record.size() - RecordCipher::kOverheadBytes);
  uint8_t content_type = *last_byte;
  for (; content_type == 0 && !content.empty(); content.remove_suffix(1)) {
    content_type = static_cast<uint8_t>(content.back());
  }
  if (content_type == 0)
    return Status(StatusCode::kUnavailable, "a TLS record has no content type");
  if (content_type == SSL3_RT_APPLICATION_DATA) return content.size();
  CLEAT_RETURN_IF_ERROR(HandleControlMessage(content_type, content));
  return size_t{0};
}

Status TlsStream::HandleControlMessage(uint8_t content_type, std::string_view content) {
  if (content_type == SSL3_RT_HANDSHAKE &&
      (content == kKeyUpdate || content == kKeyUpdateRequest)) {
    receive_cipher_.UpdateKey();
    key_update_requested_ |= content == kKeyUpdateRequest;
    return {};
  }
  if (content_type != SSL3_RT_ALERT || content.size() != 2) {
    return {StatusCode::kUnavailable, "unexpected TLS message of content type {} with {} bytes",
            content_type, content.size()};
  }
  closed_by_peer_ = content[1] == SSL_AD_CLOSE_NOTIFY;
  if (closed_by_peer_) return {};  // The data before it is still delivered.
  // A client completes its handshake before the server has verified its certificate.
  return MakeAlertError(static_cast<uint8_t>(content[1]));
}

Status MakeAlertError(int description) {
  const bool transient = description == SSL_AD_CLOSE_NOTIFY || description == SSL_AD_INTERNAL_ERROR;
  return {transient ? StatusCode::kUnavailable : StatusCode::kPermissionDenied,
          "the peer rejected the TLS connection: {}", SSL_alert_desc_string_long(description)};
}

}  // namespace cleat
