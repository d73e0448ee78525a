// Decrypts a mixture of authentic records with arbitrary contents and of arbitrary bytes, in slices
// of arbitrary size. Only authentic application data may be returned, in order.

#include <fuzzer/FuzzedDataProvider.h>
#include <openssl/ssl.h>

#include "io/tls/tls_stream.h"

namespace cleat {
namespace {

using namespace std::string_view_literals;

constexpr TrafficSecret kSendSecret = {1};
constexpr TrafficSecret kReceiveSecret = {2};

struct TestStream {
  std::string records;
  std::string application_data;
  bool is_valid = true;
};

TestStream GenerateStream(FuzzedDataProvider& input) {
  TestStream stream;
  RecordCipher cipher(kReceiveSecret);
  while (input.remaining_bytes() > 0) {
    const auto type =
        input.ConsumeIntegralInRange<uint8_t>(SSL3_RT_ALERT - 1, SSL3_RT_APPLICATION_DATA + 1);
    const std::string content = input.ConsumeRandomLengthString(SSL3_RT_MAX_PLAIN_LENGTH);
    std::string record(content.size() + RecordCipher::kOverheadBytes, '\0');
    if (type > SSL3_RT_APPLICATION_DATA) {
      record = content;
    } else {
      cipher.SealRecord(type, content, record.data());
    }
    stream.records += record;
    if (type == SSL3_RT_APPLICATION_DATA) {
      stream.application_data += content;
    } else if (type == SSL3_RT_HANDSHAKE && content == "\x18\0\0\1\0"sv) {
      cipher.UpdateKey();
    } else {
      stream.is_valid = false;
    }
  }
  return stream;
}

void CheckStream(const TestStream& expected, size_t slice_bytes) {
  TlsStream stream(kSendSecret, kReceiveSecret);
  std::string decrypted;
  for (size_t offset = 0; offset < expected.records.size(); offset += slice_bytes) {
    std::string scratch;
    const auto plaintext = stream.Decrypt(expected.records.substr(offset, slice_bytes), scratch);
    if (!plaintext.ok()) break;
    decrypted += *plaintext;
  }
  CLEAT_CHECK(expected.application_data.starts_with(decrypted));
  CLEAT_CHECK(!expected.is_valid || decrypted == expected.application_data);
}

}  // namespace
}  // namespace cleat

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto slice_bytes = input.ConsumeIntegralInRange<size_t>(1, 256);
  cleat::CheckStream(cleat::GenerateStream(input), slice_bytes);
  return 0;
}
