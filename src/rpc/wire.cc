#include "rpc/wire.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "base/product_limits.h"

namespace cleat {
namespace {

using google::protobuf::internal::WireFormatLite;

// A request has up to about 16 for each chunk of the largest volume.
constexpr size_t kMaxClientValueCount = 32 * kMaxVolumeBytes / kChunkBytes;

// Subtracts the fields at all depths, and the bytes of packed ones, from `remaining_count`. Returns
// false if that does not suffice, or if `bytes` are malformed or have a group.
bool ConsumeValues(const google::protobuf::Descriptor& type, std::string_view bytes,
                   size_t& remaining_count) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  while (const uint32_t tag = input.ReadTag()) {
    const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
    if (remaining_count-- == 0 || wire_type == WireFormatLite::WIRETYPE_START_GROUP) return false;
    if (wire_type != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      if (!WireFormatLite::SkipField(&input, tag)) return false;
      continue;
    }
    int length = 0;
    if (!input.ReadVarintSizeAsInt(&length)) return false;
    const std::string_view value = bytes.substr(input.CurrentPosition(), length);
    if (!input.Skip(length)) return false;
    const auto* field = type.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
    if (field == nullptr) continue;
    if (field->is_packable()) {
      if (value.size() > remaining_count) return false;
      remaining_count -= value.size();
    } else if (field->message_type() != nullptr) {
      if (!ConsumeValues(*field->message_type(), value, remaining_count)) return false;
    }
  }
  return input.ConsumedEntireMessage();
}

}  // namespace

Status CheckValueCount(const PeerIdentity& sender, const google::protobuf::Descriptor& type,
                       const Message& message) {
  const std::string_view body = message.header.view().substr(sizeof(Envelope));
  size_t remaining_count = kMaxClientValueCount;
  if ((sender.role != Role::kWriter && sender.role != Role::kReader) ||
      body.size() <= remaining_count || ConsumeValues(type, body, remaining_count)) {
    return {};
  }
  return {StatusCode::kTooLarge, "the {} is malformed, or has over {} values", type.name(),
          kMaxClientValueCount};
}

Buffer AllocateHeader(const Envelope& envelope, size_t body_bytes) {
  Buffer header = Buffer::Allocate(sizeof(Envelope) + body_bytes);
  std::ranges::copy(ViewBytes(envelope), header.data());
  return header;
}

Buffer EncodeHeader(const Envelope& envelope, std::string_view body, std::string_view trailer) {
  Buffer header = AllocateHeader(envelope, body.size() + trailer.size());
  std::ranges::copy(trailer, std::ranges::copy(body, header.data() + sizeof(Envelope)).out);
  return header;
}

Buffer EncodeHeader(const Envelope& envelope, const google::protobuf::MessageLite& body) {
  const size_t body_bytes = body.ByteSizeLong();
  Buffer header = AllocateHeader(envelope, body_bytes);
  google::protobuf::io::ArrayOutputStream array(header.data() + sizeof(Envelope),
                                                static_cast<int>(body_bytes));
  google::protobuf::io::CodedOutputStream output(&array);
  output.SetSerializationDeterministic(true);
  body.SerializeWithCachedSizes(&output);
  output.Trim();
  return header;
}

}  // namespace cleat
