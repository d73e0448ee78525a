#include "rpc/wire.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>

namespace cleat {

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
