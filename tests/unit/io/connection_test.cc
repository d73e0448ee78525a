#include "io/net/connection.h"

#include <sys/socket.h>

#include "unit/io/io_test_support.h"

namespace cleat {
namespace {

class BulkOwner final : public Connection::Owner {
 public:
  WorkClass GetWorkClass() const override { return WorkClass::kReplication; }
  void HandleMessage(Message /*message*/) override {}
  void HandleFailure(const Status& /*reason*/) override { has_failed = true; }
  bool PollReceiveWindow(WorkClass /*work_class*/) override { return is_receiving; }
  void HandleSendProgress() override { ++send_slice_count; }

  bool is_receiving = true;
  bool has_failed = false;
  int send_slice_count = 0;
};

// The connection has filled its socket with the start of a bulk frame.
class ConnectionTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> fds = {};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, fds.data()), 0);
    peer_ = UniqueFd(fds[1]);
    thread_->RunAndWait([&] {
      resources_.emplace(loop_, TransportLimits{});
      queue_.Push({Buffer(), MakeRandomBuffer(kBulkTurnBytes, 1)}, {});
      connection_ = Connection::Start(*resources_,
                                      {.socket = {.fd = UniqueFd(fds[0])},
                                       .pause_threshold_bytes = UINT64_MAX,
                                       .parser = FrameParser()},
                                      owner_, queue_);
    });
    ASSERT_TRUE(WaitForSlice());
    ASSERT_TRUE(WaitUntil(*thread_, [&] { return connection_->GetUnsentBytes() > 0; }));
  }

  void TearDown() override {
    thread_->RunAndWait([&] {
      connection_->Close();
      connection_.reset();
    });
    thread_.reset();  // Destroys the pending slices, which refer to `resources_`.
  }

  // Returns whether another slice of the connection's class and volume has run.
  bool WaitForSlice() {
    const auto has_run = std::make_shared<bool>();
    thread_->RunAndWait([&] {
      loop_.GetSlices().PushBack(WorkClass::kReplication, [has_run] { *has_run = true; });
    });
    return WaitUntil(*thread_, [&] { return *has_run; });
  }

  std::unique_ptr<IoThread> thread_ = StartThread();
  EventLoop& loop_ = dynamic_cast<EventLoop&>(thread_->GetRuntime().executor);
  UniqueFd peer_;
  BulkOwner owner_;
  uint64_t queued_bytes_ = 0;
  FrameQueue queue_{queued_bytes_};
  std::optional<ConnectionResources> resources_;
  std::shared_ptr<Connection> connection_;
};

TEST_F(ConnectionTest, SendErrorWithinABulkFrameFailsTheConnection) {
  peer_ = {};
  EXPECT_TRUE(WaitUntil(*thread_, [&] { return owner_.has_failed; }));
}

TEST_F(ConnectionTest, FailedSendIsNotRepeatedWhileReceivingIsPaused) {
  const int initial_count = CallAndWait(*thread_, [&] {
    owner_.is_receiving = false;
    return owner_.send_slice_count;
  });
  peer_ = {};
  for (int round = 0; round < 10; ++round) ASSERT_TRUE(WaitForSlice());
  EXPECT_LE(CallAndWait(*thread_, [&] { return owner_.send_slice_count; }), initial_count + 2);
  thread_->RunAndWait([&] {
    owner_.is_receiving = true;
    connection_->ResumeReceive();
  });
  EXPECT_TRUE(WaitUntil(*thread_, [&] { return owner_.has_failed; }));
}

}  // namespace
}  // namespace cleat
