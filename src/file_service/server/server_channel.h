#pragma once

#include "base/task_group.h"
#include "file_service/server/session.h"
#include "io/io_thread.h"

namespace cleat::file_service {

// The daemon's end of one pair of rings. Not thread-safe.
class ServerChannel {
 public:
  // `busy_channel_count` counts the daemon's channels that have a request in progress.
  ServerChannel(IoThread& thread, Session& session, int socket_fd,
                std::shared_ptr<ChannelMemory> memory, uint32_t depth, int& busy_channel_count)
      : thread_(thread),
        session_(session),
        socket_fd_(socket_fd),
        memory_(std::move(memory)),
        depth_(depth),
        busy_channel_count_(busy_channel_count) {}

  // Serves until the socket is closed or shut down for reading, and finishes the requests that have
  // started (L2). Fails if the process has violated the protocol.
  Task<Status> ServeRequests();

 private:
  bool HasRequest() const { return memory_->rings.requests.entry_count != request_count_; }
  Task<> WaitForRequest(Instant poll_deadline);
  // Returns false if the socket has ended.
  bool ReceiveNotifications() const;
  Status StartRequests();
  Task<> RunRequest(Request request);

  IoThread& thread_;
  Runtime& runtime_ = thread_.GetRuntime();
  Session& session_;
  const int socket_fd_;
  const std::shared_ptr<ChannelMemory> memory_;
  const uint32_t depth_;
  int& busy_channel_count_;
  uint64_t request_count_ = 0;
  uint64_t reply_count_ = 0;
  uint64_t active_data_bytes_ = 0;
  Condition became_idle_;
  TaskGroup requests_;
};

}  // namespace cleat::file_service
