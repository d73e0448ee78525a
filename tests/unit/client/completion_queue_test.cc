#include "client/api/completion_queue.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <thread>

namespace cleat {
namespace {

bool IsReadable(int fd) {
  pollfd entry{.fd = fd, .events = POLLIN};
  return poll(&entry, 1, 0) == 1;
}

TEST(CompletionQueueTest, DescriptorIsReadableWhileQueueIsNotEmpty) {
  CompletionQueue queue(2, UniqueFd(eventfd(0, EFD_NONBLOCK)));
  for (RequestId id = 1; id <= 2; ++id) {
    ASSERT_TRUE(queue.Reserve().ok());
    queue.Push({.request_id = id});
  }
  EXPECT_EQ(queue.Reserve().code(), StatusCode::kUnavailable);
  const int fd = queue.GetDescriptor();
  std::vector<Completion> completions;
  for (RequestId id = 1; id <= 2; ++id) {
    EXPECT_TRUE(IsReadable(fd));
    queue.Pop(1, 0ns, completions);
    EXPECT_EQ(completions.back().request_id, id);
  }
  EXPECT_FALSE(IsReadable(fd));
  queue.Pop(1, 1ms, completions);
  EXPECT_EQ(completions.size(), 2);
  EXPECT_TRUE(queue.Reserve().ok());
}

TEST(CompletionQueueTest, ReadBufferIsCopiedByPopAndFreedByTheNextPush) {
  CompletionQueue queue(1, UniqueFd());
  auto memory = std::make_shared<char>('x');
  const std::weak_ptr<char> observer = memory;
  char destination = 0;
  std::vector<Completion> completions;
  ASSERT_TRUE(queue.Reserve().ok());
  queue.Push({.data = Buffer(std::move(memory), 1), .read_destination = &destination});
  queue.Pop(1, 0ns, completions);
  EXPECT_EQ(destination, 'x');
  EXPECT_FALSE(observer.expired());
  ASSERT_TRUE(queue.Reserve().ok());
  queue.Push({});
  EXPECT_TRUE(observer.expired());
}

TEST(CompletionQueueTest, WaitingConsumersReceiveEachCompletionOnce) {
  constexpr uint64_t kConsumerCount = 4;
  constexpr uint64_t kTotalCount = 20000;
  CompletionQueue queue(kTotalCount, UniqueFd());
  std::atomic<uint64_t> id_sum = 0;
  std::vector<std::jthread> consumers;
  consumers.reserve(kConsumerCount);
  for (uint64_t index = 0; index < kConsumerCount; ++index) {
    consumers.emplace_back([&] {
      std::vector<Completion> completions;
      while (completions.size() < kTotalCount / kConsumerCount) queue.Pop(1, 1h, completions);
      for (const Completion& completion : completions) id_sum += completion.request_id;
    });
  }
  for (RequestId id = 1; id <= kTotalCount; ++id) {
    ASSERT_TRUE(queue.Reserve().ok());
    queue.Push({.request_id = id});
  }
  consumers.clear();
  EXPECT_EQ(id_sum, kTotalCount * (kTotalCount + 1) / 2);
}

}  // namespace
}  // namespace cleat
