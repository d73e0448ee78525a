// A process whose shared memory has arbitrary contents.

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "file_service/client/client_file.h"
#include "file_test_support.h"

namespace cleat::file_service {
namespace {

class FileProtocolTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(attachment_->Attach(socket_path_, /*is_writer=*/true), 0);
    ASSERT_EQ(file_.Open("file", O_RDWR | O_CREAT, 0600), 0);
  }
  void TearDown() override { EXPECT_EQ(file_.Truncate(0), 0); }

  const std::string socket_path_ = api::GetTestVariable("WRITER_SOCKET");
  const std::shared_ptr<Attachment> attachment_ = std::make_shared<Attachment>();
  ClientFile file_{attachment_};
};

TEST_F(FileProtocolTest, InvalidRingClosesOnlyItsChannel) {
  for (const auto& [entry_count, data_range] : std::vector<std::pair<uint64_t, ByteRange>>{
           {2, {}}, {UINT64_MAX, {}}, {1, {kChannelDataBytes, 1}}, {1, {1, UINT64_MAX}}}) {
    const ProcessSocket socket;
    sockaddr_un address{.sun_family = AF_UNIX};
    socket_path_.copy(address.sun_path, sizeof(address.sun_path) - 1);
    ASSERT_EQ(connect(socket.GetFd(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
    const AttachRequest request{.depth = 1};
    ASSERT_EQ(send(socket.GetFd(), &request, sizeof(request), 0), sizeof(request));
    AttachReply reply;
    UniqueFd memory_fd;
    ASSERT_EQ(ReceiveAttachReply(socket.GetFd(), reply, memory_fd), 0);
    EXPECT_EQ(ftruncate(memory_fd.get(), 0), -1);
    const std::shared_ptr<ChannelMemory> memory = MapChannelMemory(memory_fd.get());
    memory->rings.requests.entries[0].data_range = data_range;
    memory->rings.requests.entry_count = entry_count;
    SendNotification(socket.GetFd());
    EXPECT_EQ(recv(socket.GetFd(), &reply, 1, 0), 0);
  }
}

TEST_F(FileProtocolTest, RefusesHandleOfOtherSessionAndUnsignedCapability) {
  Attachment other;
  ASSERT_EQ(other.Attach(socket_path_, /*is_writer=*/true), 0);
  const Request write{.operation = Operation::kWrite, .handle = file_.GetHandle().value};
  EXPECT_EQ(other.CallDaemon(write, "a").error, EBADF);
  FileCapability capability{.inode_number = 2, .flags = O_RDWR};
  const std::span<char> bytes = ViewWritableBytes(capability);
  EXPECT_EQ(other.CallDaemon({.operation = Operation::kReopen}, {bytes.data(), bytes.size()}).error,
            EBADF);
}

TEST_F(FileProtocolTest, AnswersArbitraryRequests) {
  std::mt19937_64 random(1);
  const auto draw_value = [&] {
    return std::array<uint64_t, 6>{0, 1, 66, 70'000, UINT64_MAX, random()}[random() % 6];
  };
  for (int index = 0; index < 3000; ++index) {
    const Request request{.operation = static_cast<Operation>(random() % 22),
                          .flags = static_cast<int32_t>(draw_value()),
                          .mode = static_cast<uint32_t>(draw_value()),
                          .handle = file_.GetHandle().value + random() % 3,
                          .range = {draw_value(), draw_value()}};
    if (request.operation == Operation::kClose) continue;
    std::string input(std::array<size_t, 4>{0, 3, 200, kDirectoryListingBytes}[random() % 4], '\0');
    for (char& byte : std::span(input).first(std::min<size_t>(input.size(), 12)))
      byte = "ab./"[random() % 5];
    ASSERT_THAT(attachment_->CallDaemon(request, input).error,
                testing::Not(testing::AnyOf(kDisconnectedError, EIO)));
  }
}

}  // namespace
}  // namespace cleat::file_service
