#include "io/net/frame.h"

#include "unit/io/io_test_support.h"

namespace cleat {
namespace {

TEST(FrameTest, MessagesSurviveEverySliceSize) {
  std::vector<Message> messages;
  for (const size_t header_bytes : {0, 1, 9}) {
    for (const size_t payload_bytes : {0, 1, 33}) {
      messages.push_back({MakeRandomBuffer(header_bytes, 1), MakeRandomBuffer(payload_bytes, 2)});
    }
  }
  for (size_t slice_bytes = 1; slice_bytes < 256; ++slice_bytes) {
    uint64_t total_bytes = 0;
    FrameQueue queue(total_bytes);
    for (const Message& message : messages) queue.Push(message, Instant());
    FrameParser parser;
    std::vector<char> slice(slice_bytes);
    std::string_view bytes;
    for (const Message& expected : messages) {
      while (parser.GetState() != FrameParser::State::kComplete) {
        if (bytes.empty()) bytes = {slice.data(), queue.Pop(slice, Instant())};
        ASSERT_FALSE(bytes.empty());
        ASSERT_THAT(parser.Consume(bytes), IsOk());
        if (parser.GetState() == FrameParser::State::kNeedsAllocation) parser.AllocateMessage();
      }
      const Message actual = parser.TakeMessage();
      EXPECT_EQ(actual.header.view(), expected.header.view());
      EXPECT_EQ(actual.payload.view(), expected.payload.view());
    }
    EXPECT_TRUE(queue.IsEmpty() && bytes.empty());
    EXPECT_EQ(total_bytes, 0);
  }
}

TEST(FrameTest, FramesThatAreDueTogetherWaitForTheLastOne) {
  uint64_t total_bytes = 0;
  FrameQueue queue(total_bytes);
  const Instant start(1h);
  for (const Duration offset : {0us, 2us, 20us}) queue.Push({}, start + offset);
  std::array<char, 3 * sizeof(FramePrefix)> output = {};
  EXPECT_EQ(queue.Pop(output, start + 1us), 0);
  EXPECT_EQ(queue.Pop(output, start + 2us), 2 * sizeof(FramePrefix));
  EXPECT_EQ(queue.GetNextDueTime(), start + 20us);
}

TEST(FrameTest, QueueHasAnUrgentFrameUntilItsLastByteIsPopped) {
  uint64_t total_bytes = 0;
  FrameQueue earlier(total_bytes);
  FrameQueue queue(total_bytes);
  earlier.Push({.is_urgent = true}, Instant());
  queue.Push({}, Instant());
  EXPECT_FALSE(queue.HasUrgentFrame());
  queue.Prepend(earlier);
  EXPECT_FALSE(earlier.HasUrgentFrame());
  std::array<char, sizeof(FramePrefix) / 2> output = {};
  queue.Pop(output, Instant());
  EXPECT_TRUE(queue.HasUrgentFrame());
  queue.Pop(output, Instant());
  EXPECT_FALSE(queue.HasUrgentFrame());
}

TEST(FrameTest, LargePayloadIsPoppedWithoutCopy) {
  uint64_t total_bytes = 0;
  FrameQueue queue(total_bytes);
  const Buffer payload = MakeRandomBuffer(9, 1);
  for (const size_t size : {8, 9, 8}) queue.Push({.payload = payload.Slice(0, size)}, Instant());
  std::vector<char> output(100);
  EXPECT_TRUE(queue.PopPayload(100).empty());
  EXPECT_EQ(queue.Pop(output, Instant(), 8), 2 * sizeof(FramePrefix) + 8);
  EXPECT_EQ(queue.PopPayload(4).data(), payload.data());
  EXPECT_EQ(queue.PopPayload(100).view(), payload.view().substr(4));
  EXPECT_EQ(queue.Pop(output, Instant(), 8), sizeof(FramePrefix) + 8);
  EXPECT_EQ(total_bytes, 0);
}

TEST(FrameTest, ParserAcceptsTheLimitsAndNothingLarger) {
  const auto parse_prefix = [](uint32_t header_bytes, uint32_t payload_bytes) {
    const FramePrefix prefix = {header_bytes, payload_bytes};
    std::string_view bytes = ViewBytes(prefix);
    return FrameParser().Consume(bytes);
  };
  EXPECT_THAT(parse_prefix(kMaxMessageHeaderBytes, kMaxMessagePayloadBytes), IsOk());
  EXPECT_THAT(parse_prefix(kMaxMessageHeaderBytes + 1, 0),
              HasError(StatusCode::kTooLarge, "16777217 header bytes"));
  EXPECT_THAT(parse_prefix(0, kMaxMessagePayloadBytes + 1),
              HasError(StatusCode::kTooLarge, "34603009 payload bytes"));
}

TEST(FrameTest, QueueHoldsEachFrameUntilItsOwnDueTime) {
  uint64_t total_bytes = 0;
  FrameQueue queue(total_bytes);
  for (const Duration due_time : {10ms, 10ms, 11ms}) queue.Push({}, Instant(due_time));
  std::vector<char> output(100);
  EXPECT_EQ(queue.Pop(output, Instant(9ms)), 0);
  EXPECT_EQ(queue.Pop(output, Instant(10ms)), 2 * sizeof(FramePrefix));
  EXPECT_EQ(total_bytes, sizeof(FramePrefix));
  queue.Clear();
  EXPECT_EQ(total_bytes, 0);
}

}  // namespace
}  // namespace cleat
