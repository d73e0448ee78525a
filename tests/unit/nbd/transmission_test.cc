#include "nbd/transmission.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "io/run_task.h"
#include "support/pending_volume.h"

namespace cleat::nbd {
namespace {

// One connection to a PendingVolume.
class TransmissionTest : public testing::Test {
 protected:
  struct Gateway {
    Gateway(IoThread& thread, UniqueFd fd)
        : stream(thread, std::move(fd)),
          connection_order(thread.GetRuntime().clock),
          transmission(thread.GetRuntime(), stream, volume, write_order, connection_order, {},
                       {.size_bytes = volume.GetSizeBytes()}, [](const Status&) {}) {}

    PendingVolume volume;
    SocketStream stream;
    WriteOrder write_order;
    ConnectionOrder connection_order;
    Transmission transmission;
    Task<Status> task = transmission.Run();
  };

  void SetUp() override {
    std::array<int, 2> fds{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, fds.data()), 0);
    client_fd_ = UniqueFd(fds[0]);
    thread_->RunAndWait([&] { gateway_.emplace(*thread_, UniqueFd(fds[1])); });
  }
  void TearDown() override {
    thread_->RunAndWait([this] { gateway_.reset(); });
  }

  // Returns the options with which the volume receives it.
  WriteOptions SendWrite(uint16_t flags) {
    const uint64_t index = write_count_++;
    const std::string request =
        EncodeFields(kRequestMagic, flags, CommandType::kWrite, index, index, uint32_t{1}, 'x');
    EXPECT_EQ(send(client_fd_.get(), request.data(), request.size(), 0), request.size());
    const auto& writes = gateway_->volume.writes;
    while (CallAndWait(*thread_, [&] { return writes.size(); }) == index) {
      std::this_thread::sleep_for(1ms);
    }
    return writes.back().options;
  }

  // Waits for the reply too.
  void CompleteWrite(uint64_t index) {
    thread_->RunAndWait([&] { gateway_->volume.writes[index].result.Set(Status()); });
    ExpectReply(index);
  }

  void SendRead(uint64_t cookie, uint32_t length) {
    const std::string request =
        EncodeFields(kRequestMagic, uint16_t{0}, CommandType::kRead, cookie, uint64_t{0}, length);
    EXPECT_EQ(send(client_fd_.get(), request.data(), request.size(), 0), request.size());
  }

  void ExpectReply(uint64_t cookie) {
    const std::string expected = EncodeFields(kSimpleReplyMagic, ErrorCode::kNone, cookie);
    pollfd entry{.fd = client_fd_.get(), .events = POLLIN};
    ASSERT_EQ(poll(&entry, 1, 60'000), 1);
    std::string reply(expected.size(), '\0');
    ASSERT_EQ(recv(client_fd_.get(), reply.data(), reply.size(), 0), reply.size());
    EXPECT_EQ(reply, expected);
  }

  std::unique_ptr<IoThread> thread_ = *IoThread::Start("gateway", {.polling = false});
  UniqueFd client_fd_;
  std::optional<Gateway> gateway_;
  uint64_t write_count_ = 0;
};

TEST_F(TransmissionTest, WriteIsSerialIfNoOtherWithItsFuaFlagIsInProgress) {
  EXPECT_TRUE(SendWrite(0).is_serial);
  EXPECT_FALSE(SendWrite(0).is_serial);
  EXPECT_TRUE(SendWrite(kCommandFlagFua).is_serial);
  CompleteWrite(2);
  EXPECT_TRUE(SendWrite(kCommandFlagFua).is_serial);
  EXPECT_FALSE(SendWrite(kCommandFlagFua).is_serial);
  CompleteWrite(0);
  CompleteWrite(1);
  EXPECT_TRUE(SendWrite(0).is_serial);
}

TEST_F(TransmissionTest, WritePassesBulkReadsAtTheirMemoryLimit) {
  for (uint64_t cookie = 100; cookie < 104; ++cookie) SendRead(cookie, kMaxRequestBytes);
  SendWrite(kCommandFlagFua);
  thread_->RunAndWait([&] {
    PendingVolume& volume = gateway_->volume;
    EXPECT_EQ(volume.reads.size(), Transmission::kMaxBulkReadBytes / kMaxRequestBytes);
    volume.reads[0].Set(Buffer::Allocate(kMaxRequestBytes));
    volume.writes[0].result.Set(Status());
  });
  ExpectReply(0);
  ExpectReply(100);
}

}  // namespace
}  // namespace cleat::nbd
