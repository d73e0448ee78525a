#pragma once

#include <map>
#include <set>

#include "file_service/server/server_channel.h"

namespace cleat::file_service {

// Serves a Mount to the processes that connect to a Unix socket. Loop thread only.
class FileServer {
 public:
  // `listening_fd` does not block, and outlives the server.
  FileServer(IoThread& thread, cleatfs::Mount& mount, int listening_fd);
  FileServer(const FileServer&) = delete;

  // Starts no further request, and completes when those in progress have their replies.
  Task<> DrainRequests();

 private:
  Task<> AcceptChannels(int listening_fd);
  Task<> ServeSocket(UniqueFd socket_fd);
  Task<Status> ServeChannel(int socket_fd);
  void LogWarning(const Status& status);

  IoThread& thread_;
  Clock& clock_ = thread_.GetRuntime().clock;
  ServiceState service_;
  const RandomId daemon_id_ = GenerateRandomId();
  std::map<RandomId, std::shared_ptr<Session>> sessions_;
  std::set<int> socket_fds_;
  int busy_channel_count_ = 0;
  Instant next_warning_time_;
  Condition socket_closed_;
  TaskGroup channels_;
  Task<> acceptor_;
};

}  // namespace cleat::file_service
