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
  // A sequential burst has only one such write.
  EXPECT_EQ(SendWrite({kGiB + 2048, 512}), WorkClass::kForeground);
  EXPECT_EQ(SendWrite({kGiB + 2560, 512}), WorkClass::kBacklog);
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
