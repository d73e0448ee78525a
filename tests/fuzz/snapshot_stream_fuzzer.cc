// Parses arbitrary sections, with correct checksums, as a snapshot stream. What the reader returns
// must satisfy the writer's invariants, and encode to exactly the bytes that it was read from.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/crc32c.h"
#include "base/product_limits.h"
#include "unit/backup/stream_codec.h"

namespace cleat::backup {
namespace {

constexpr size_t kRecordBytes = 24;

std::string BuildStream(FuzzedDataProvider& input) {
  std::string stream;
  uint32_t crc = 0;
  const auto append_section = [&](std::string_view section) {
    crc = ComputeCrc32c(section, crc);
    stream.append(section).append(ViewBytes(crc));
  };
  const auto mutate_bytes = [&](std::string& bytes) {
    while (input.ConsumeBool()) {
      const size_t index = input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
      bytes[index] = input.ConsumeIntegral<char>();
    }
  };
  std::string header = EncodeStream({{{"new", 2}, {"old", 1}, kMinVolumeBytes}});
  header.resize(header.size() - kRecordBytes - 2 * sizeof(crc));
  mutate_bytes(header);
  append_section(header);
  while (input.ConsumeBool()) {
    const std::array<uint64_t, 3> fields = {input.ConsumeIntegralInRange<uint64_t>(1, 3),
                                            input.ConsumeIntegral<uint8_t>(),
                                            input.ConsumeIntegral<uint8_t>()};
    std::string record(ViewBytes(fields));
    mutate_bytes(record);
    append_section(record);
    if (fields[0] == 1) append_section(std::string(fields[2], input.ConsumeIntegral<char>()));
  }
  mutate_bytes(stream);
  return stream;
}

void CheckStream(const std::string& stream) {
  StreamContents contents;
  const Status status = DecodeStream(stream, contents);
  if (contents.header == StreamHeader()) {
    CLEAT_CHECK(!status.ok());
    return;
  }
  std::string encoded = EncodeStream(contents);
  CLEAT_CHECK(status.ok() == (encoded == stream));
  encoded.resize(encoded.size() - kRecordBytes - sizeof(uint32_t));
  CLEAT_CHECK(stream.starts_with(encoded));
}

}  // namespace
}  // namespace cleat::backup

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  cleat::backup::CheckStream(cleat::backup::BuildStream(input));
  return 0;
}
