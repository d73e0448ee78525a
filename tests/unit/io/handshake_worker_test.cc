#include "io/net/handshake_worker.h"

#include <sys/socket.h>

#include "unit/io/test_node.h"

namespace cleat {
namespace {

bool HasResponse(const UniqueFd& fd) {
  char byte = 0;
  return recv(fd.get(), &byte, 1, MSG_DONTWAIT | MSG_PEEK) == 1;
}

TEST(HandshakeWorkerTest, ServerOvertakesQueuedClients) {
  constexpr size_t kClientCount = 16;
  TestNode server({.limits = {.handshake_timeout = 1h}});
  const auto loop = *EventLoop::Start("worker", /*poll_time=*/{});
  std::optional<HandshakeWorker> worker;
  std::vector<UniqueFd> peers;
  Task<size_t> answered_count;
  const auto count_answers_with_last = [](Clock& clock,
                                          const std::vector<UniqueFd>& fds) -> Task<size_t> {
    while (!HasResponse(fds.back())) co_await Sleep(clock, 0ns);
    co_return std::ranges::count_if(fds, HasResponse);
  };
  loop->RunAndWait([&] {
    worker.emplace(*loop, std::vector{&dynamic_cast<UringThread&>(server.GetThread())});
    for (size_t index = 0; index <= kClientCount; ++index) {
      std::array<int, 2> fds{};
      CLEAT_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, fds.data()) == 0);
      peers.emplace_back(fds[0]);
      worker->Enqueue({UniqueFd(fds[1]), {}, {.is_server = index == kClientCount}, loop->Now()});
    }
    answered_count = count_answers_with_last(*loop, peers);
  });
  bool is_done = false;
  while (!is_done) loop->RunAndWait([&] { is_done = answered_count.IsDone(); });
  loop->Stop([&] { worker.reset(); });
  EXPECT_LE(answered_count.TakeResult(), 4);
}

}  // namespace
}  // namespace cleat
