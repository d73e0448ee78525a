#include "io/loop/fd_watcher.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>

namespace cleat {
namespace {

// Unlike IORING_OP_POLL_REMOVE, a cancellation also succeeds while a wake-up is pending.
void CancelPoll(EventLoop& loop, uint64_t operation) {
  loop.Submit([=](io_uring_sqe* entry) { io_uring_prep_cancel64(entry, operation, 0); }, nullptr);
}

}  // namespace

struct FdWatcher::State {
  EventLoop& loop;
  int fd;
  uint32_t events;
  Callback<void(uint32_t)> handler;
  uint64_t operation = 0;  // Zero once the watcher is destroyed.
};

FdWatcher::FdWatcher(EventLoop& loop, int fd, uint32_t events, Callback<void(uint32_t)> handler)
    : state_(std::make_shared<State>(loop, fd, events, std::move(handler))) {
  StartPoll(state_);
}

FdWatcher::~FdWatcher() { CancelPoll(state_->loop, std::exchange(state_->operation, 0)); }

void FdWatcher::StartPoll(const std::shared_ptr<State>& state) {
  state->operation = state->loop.Submit(
      [&](io_uring_sqe* entry) { io_uring_prep_poll_multishot(entry, state->fd, state->events); },
      [state](int32_t result, uint32_t flags) {
        if (state->operation == 0) return;
        // The kernel ends a multishot poll when the completion queue overflows.
        if ((flags & IORING_CQE_F_MORE) == 0) StartPoll(state);
        state->handler(result >= 0 ? result : POLLERR);
      });
}

Task<> PollOnce(EventLoop& loop, int fd, uint32_t events) {
  const Promise<> ready;
  const uint64_t operation =
      loop.Submit([=](io_uring_sqe* entry) { io_uring_prep_poll_add(entry, fd, events); },
                  [ready](int32_t, uint32_t) { ready.Set(); });
  const absl::Cleanup cancel = [&] {
    if (!ready.IsSet()) CancelPoll(loop, operation);
  };
  co_await ready.GetTask();
}

}  // namespace cleat
