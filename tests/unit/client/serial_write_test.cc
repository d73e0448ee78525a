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
    const RequestId id = volume->GetNextRequestId();
    const Buffer page = Buffer::CopyFrom(std::string(16 * kKiB, 'p'));
    std::ignore = volume->Write(id * page.size(), page, kNoTimeout, options);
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
