// Parses arbitrary bytes as frames, in slices of arbitrary size. The messages that the parser
// returns must encode to exactly the bytes that it consumed for them.

#include <fuzzer/FuzzedDataProvider.h>

#include "io/net/frame.h"

namespace cleat {
namespace {

void ParseSlice(std::string_view bytes, FrameParser& parser, FrameQueue& messages, Status& status) {
  while (status.ok()) {
    if (parser.GetState() == FrameParser::State::kNeedsAllocation) {
      CLEAT_CHECK(parser.GetFrameBytes() <=
                  sizeof(FramePrefix) + kMaxMessageHeaderBytes + kMaxMessagePayloadBytes);
      parser.AllocateMessage();
    } else if (parser.GetState() == FrameParser::State::kComplete) {
      messages.Push(parser.TakeMessage(), Instant());
    } else if (bytes.empty()) {
      return;
    } else {
      status = parser.Consume(bytes);
    }
  }
}

void CheckStream(std::string_view stream, size_t slice_bytes) {
  uint64_t parsed_bytes = 0;
  FrameQueue messages(parsed_bytes);
  FrameParser parser;
  Status status;
  for (size_t offset = 0; offset < stream.size(); offset += slice_bytes) {
    ParseSlice(stream.substr(offset, slice_bytes), parser, messages, status);
  }
  CLEAT_CHECK(!status.ok() || stream.size() - parsed_bytes <
                                  std::max<uint64_t>(parser.GetFrameBytes(), sizeof(FramePrefix)));
  std::string slice(slice_bytes, '\0');
  while (!messages.IsEmpty()) {
    const size_t size = messages.Pop(slice, Instant());
    CLEAT_CHECK(stream.starts_with(std::string_view(slice.data(), size)));
    stream.remove_prefix(size);
  }
}

}  // namespace
}  // namespace cleat

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto slice_bytes = input.ConsumeIntegralInRange<size_t>(1, 256);
  cleat::CheckStream(input.ConsumeRemainingBytesAsString(), slice_bytes);
  return 0;
}
