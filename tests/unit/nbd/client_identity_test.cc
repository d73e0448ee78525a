#include "nbd/client_identity.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include "io/net/socket.h"
#include "io/run_task.h"
#include "nbd/listening_socket.h"

namespace cleat::nbd {
namespace {

TEST(ClientIdentityTest, LocalTcpPeerIsItsProcessUnlessTheSearchTimesOut) {
  const auto listener = *ListeningSocket::PrepareTcp("127.0.0.1:0");
  ASSERT_TRUE(listener->Listen().ok());
  const SocketAddress address =
      ResolveAddress(listener->GetAddress(), NameLookup::kNumericOnly)->front();
  const UniqueFd client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(connect(client.get(), address.get(), address.length), 0);
  const auto thread = *IoThread::Start("identity", {.polling = false});
  RunTaskAndWait(*thread, [&] { return thread->WaitForDescriptor(listener->GetFd(), POLLIN); });
  const UniqueFd server(accept4(listener->GetFd(), nullptr, nullptr, SOCK_CLOEXEC));
  const auto identify_client = [&](Duration timeout) {
    return RunTaskAndWait(*thread, [&] {
      return IdentifyClient(thread->GetRuntime().clock, server.get(), "127.0.0.1", timeout);
    });
  };
  const ClientIdentity found = identify_client(1h);
  const ClientIdentity timed_out = identify_client(0ns);
  EXPECT_EQ(found.pid, getpid());
  EXPECT_EQ(timed_out.pid, 0);
  EXPECT_TRUE(timed_out.Matches(found));
}

}  // namespace
}  // namespace cleat::nbd
