#pragma once

#include <absl/container/flat_hash_map.h>

#include "file_service/channel_setup.h"
#include "file_service/server/active_changes.h"
#include "file_service/server/path_operations.h"

namespace cleat::file_service {

// What the sessions of one daemon share.
struct ServiceState {
  cleatfs::Mount& mount;
  Executor& executor;
  ContentOperations contents{mount, executor};
  ActiveChanges active_changes;
  RandomId capability_key = GenerateRandomId();
  uint64_t last_handle = 0;
};

// The open files of one process, and the execution of its requests. Not thread-safe. Destroy its
// Tasks before it.
class Session {
 public:
  Session(ServiceState& service, UserIdentity user) : service_(service), user_(std::move(user)) {}

  // `request` is untrusted, and `shared_data`, which is its data, may change at any time (L1).
  // `is_serial` says that its channel has no other request in progress.
  // A promotion ends with `socket_fd`, which is the channel's.
  Task<Reply> ExecuteRequest(Request request, Buffer shared_data, bool is_serial = true,
                             int socket_fd = -1);

 private:
  Task<Reply> ExecuteMountRequest(Request request, Buffer shared_data);
  Task<Reply> ExecutePathChange(Request request, Buffer shared_data, int socket_fd);
  Task<Reply> ExecutePathRequest(Request request, Buffer shared_data);
  Task<Reply> ExecuteFileRequest(Request request, Buffer shared_data, bool is_serial,
                                 int socket_fd);
  Task<Reply> ChangeFile(Request request, const OpenedFile& file, Buffer shared_data,
                         bool is_serial, int socket_fd);
  Task<Errno> Promote(int socket_fd);
  // `shared_data` receives the FileCapability.
  Reply AddOpenFile(OpenResult result, const Buffer& shared_data);
  FileCapability MakeCapability(cleatfs::InodeNumber number, int64_t flags) const;
  // Null if `request` may change nothing.
  cleatfs::Writer* GetWriter(const Request& request) const {
    return request.is_read_only != 0 ? nullptr : mount_.GetWriter();
  }

  ServiceState& service_;
  cleatfs::Mount& mount_ = service_.mount;
  const UserIdentity user_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<OpenedFile>> open_files_;  // By handle.
};

}  // namespace cleat::file_service
