#include "io/net/checksum_stream.h"

#include <algorithm>

#include "base/buffer.h"
#include "base/crc32c.h"
#include "base/tuning.h"

namespace cleat {
namespace {

// Not kCorruptData, which is final for a request: a new connection repairs this.
Status MakeDamageError() {
  return {StatusCode::kUnavailable, "a received record does not match its checksum"};
}

}  // namespace

void ChecksumStream::SealRecord(std::span<char> record) {
  const std::span<char> data = record.subspan(sizeof(RecordHeader));
  const auto data_bytes = static_cast<uint32_t>(data.size());
  send_crc_ = ComputeCrc32c({data.data(), data.size()}, send_crc_);
  const RecordHeader header = {data_bytes, ~data_bytes, send_crc_};
  std::ranges::copy(ViewBytes(header), record.begin());
}

Result<std::string_view> ChecksumStream::VerifyRecords(std::string_view bytes,
                                                       std::string& scratch) {
  std::string joined = std::exchange(partial_record_, {});
  if (!joined.empty()) bytes = joined.append(bytes);
  scratch.clear();
  for (std::string_view rest = bytes; const auto header = ConsumeStruct<RecordHeader>(rest);) {
    if (header->data_bytes != ~header->inverted_data_bytes ||
        header->data_bytes > kSocketSliceBytes) {
      return MakeDamageError();
    }
    if (rest.size() < header->data_bytes) break;
    const std::string_view data = rest.substr(0, header->data_bytes);
    receive_crc_ = ComputeCrc32c(data, receive_crc_);
    if (receive_crc_ != header->crc) return MakeDamageError();
    scratch += data;
    rest.remove_prefix(data.size());
    bytes = rest;
  }
  // A record that arrives in many parts is not copied for each.
  partial_record_ =
      bytes.size() == joined.size() && !joined.empty() ? std::move(joined) : std::string(bytes);
  return std::string_view(scratch);
}

}  // namespace cleat
