#pragma once

#include <cstdint>
#include <memory>

#include "io/loop/event_loop.h"

namespace cleat {

// Edge-triggered readiness of a file descriptor, through a multishot poll. Events that are already
// pending at construction are reported too. Loop thread only.
class FdWatcher {
 public:
  // `handler` receives poll(2) event bits, and may destroy the watcher.
  FdWatcher(EventLoop& loop, int fd, uint32_t events, Callback<void(uint32_t)> handler);
  FdWatcher(const FdWatcher&) = delete;
  ~FdWatcher();

 private:
  struct State;

  static void StartPoll(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

// Completes when `fd` has one of the poll(2) `events`, an error or a hang-up. Level-triggered.
Task<> PollOnce(EventLoop& loop, int fd, uint32_t events);

}  // namespace cleat
