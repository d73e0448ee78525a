#include <gmock/gmock.h>

#include "client/api/shared_volume.h"
#include "io/run_task.h"
#include "support/pending_volume.h"
#include "unit/client/fake_cluster.h"

namespace cleat {
namespace {

class SerialWriteTest : public FakeClusterTest {
 protected:
  // Returns the class in which the primary receives a write of one page.
  WorkClass SendPage(WriteOptions options) {
    return SendWrite({volume->GetNextRequestId() * 16 * kKiB, 16 * kKiB}, options);
  }
  WorkClass SendWrite(ByteRange range, WriteOptions options = {}) {
    const RequestId id = volume->GetNextRequestId();
    const Buffer data = Buffer::CopyFrom(std::string(range.length, 'p'));
    std::ignore = volume->Write(range.offset, data, kNoTimeout, options);
    DeliverMessages();
    return GetWorkClass(id);
  }
  WorkClass GetWorkClass(RequestId id) const {
    return GetLatestCopy(id).responder.GetChannel()->GetWorkClass();
  }
};

TEST_F(SerialWriteTest, IsForegroundWorkBesideABurstAndWithinABudget) {
  OpenVolume();
  for (const bool is_serial : {false, true}) {
    for (int count = 0; count < 16; ++count) {
      EXPECT_EQ(SendPage({.is_serial = is_serial}), WorkClass::kForeground);
    }
    EXPECT_EQ(SendPage({.is_serial = is_serial}), WorkClass::kBacklog);
  }
}

TEST_F(SerialWriteTest, UnmarkedLogIsForegroundWorkBesideABurst) {
  OpenVolume();
  for (int count = 0; count < 16; ++count) SendPage({});
  const auto complete_write = [this](ByteRange range) {
    const WorkClass work_class = SendWrite(range);
    Answer(volume->GetNextRequestId() - 1);
    DeliverMessages();
    return work_class;
  };
  EXPECT_EQ(complete_write({kGiB, 1024}), WorkClass::kBacklog);
  EXPECT_EQ(complete_write({kGiB + 512, 1024}), WorkClass::kForeground);
  for (uint64_t index = 0; index < 40; ++index) {
    EXPECT_EQ(complete_write({2 * kGiB + index * kMiB, 16 * kKiB}), WorkClass::kBacklog);
  }
  EXPECT_EQ(complete_write({kGiB + 1536, 512}), WorkClass::kForeground);
  EXPECT_EQ(complete_write({kGiB, 1024}), WorkClass::kForeground);
  EXPECT_EQ(complete_write({kGiB + 1024, 1024}), WorkClass::kForeground);
  // A sequential burst has only one such write.
  EXPECT_EQ(SendWrite({kGiB + 2048, 512}), WorkClass::kForeground);
  EXPECT_EQ(SendWrite({kGiB + 2560, 512}), WorkClass::kBacklog);
}

TEST_F(SerialWriteTest, BurstYieldsToCommitsUnlessTheBacklogIsSlow) {
  OpenVolume();
  const auto count_foreground_pages = [this](bool has_commit, Duration latency) {
    const RequestId first_id = volume->GetNextRequestId();
    if (has_commit) SendWrite({0, 512}, {.is_serial = true});
    for (int count = 0; count < 16; ++count) {
      std::ignore = Write({volume->GetNextRequestId() * kMiB, 16 * kKiB});
    }
    simulation.RunFor(latency);
    int page_count = has_commit ? -1 : 0;
    for (RequestId id = first_id; id < volume->GetNextRequestId(); ++id) {
      if (GetWorkClass(id) == WorkClass::kForeground) ++page_count;
      GetLatestCopy(id).Answer({});
    }
    DeliverMessages();
    return page_count;
  };
  EXPECT_EQ(count_foreground_pages(/*has_commit=*/false, 1ms), 16);
  EXPECT_EQ(count_foreground_pages(/*has_commit=*/true, 1ms), 4);
  EXPECT_EQ(count_foreground_pages(/*has_commit=*/true, kTargetQueueDelay), 4);
  EXPECT_EQ(count_foreground_pages(/*has_commit=*/true, 1ms), 16);
}

TEST_F(SerialWriteTest, DiscardsBeyondTheBudgetAreBacklogWorkWithoutAWindow) {
  OpenVolume();
  for (uint64_t index = 0; index < 200; ++index) std::ignore = volume->Discard({index, 1});
  EXPECT_EQ(TakeReceivedIds().size(), 200);
  EXPECT_EQ(GetWorkClass(32), WorkClass::kForeground);
  EXPECT_EQ(GetWorkClass(33), WorkClass::kBacklog);
}

TEST(SharedVolumeTest, WriteIsSerialIfItsQueueHasNoOtherRequest) {
  const std::shared_ptr<ClientThread> thread =
      *ClientThread::Start({.controllers = {"127.0.0.1:1"}});
  auto owner = std::make_unique<PendingVolume>();
  const PendingVolume& pending = *owner;
  SharedVolume volume(thread, std::move(owner), kNoTimeout);
  const auto page_queue = std::make_shared<CompletionQueue>(2, UniqueFd());
  const auto log_queue = std::make_shared<CompletionQueue>(2, UniqueFd());
  for (const auto& queue : {page_queue, page_queue, log_queue}) {
    ASSERT_TRUE(volume.Submit({Operation::Type::kWrite, {0, 1}, "x"}, queue).ok());
  }
  std::vector<bool> flags;
  thread->GetIoThread().RunAndWait([&] {
    for (const auto& write : pending.writes) flags.push_back(write.options.is_serial);
  });
  EXPECT_THAT(flags, testing::ElementsAre(true, false, true));
}

}  // namespace
}  // namespace cleat
