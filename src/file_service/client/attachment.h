#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <vector>

#include "file_service/client/client_channel.h"

namespace cleat::file_service {

template <typename T>
std::span<char> ViewWritableBytes(T& value) {
  return {reinterpret_cast<char*>(&value), sizeof(T)};
}

// Returns the Errno of `function`, or ENOMEM if an allocation in it has failed.
template <typename Function>
Errno CatchOutOfMemory(Function function) {
  try {
    return function();
  } catch (const std::bad_alloc&) {
    return ENOMEM;
  }
}

// The use of one daemon by a process and its children. Each blocking call borrows a channel.
// Thread-safe.
class Attachment {
 public:
  // Call once, and use no other method after a failure.
  Errno Attach(std::string socket_path, bool is_writer);
  Errno ConnectChannel(ClientChannel& channel, uint32_t depth);
  bool IsReadOnly() const { return !*is_writer_; }

  // Sends `input` as the request's data, and copies the data of a successful reply to `output`.
  Reply CallDaemon(Request request, std::string_view input = {}, std::span<char> output = {});
  Reply CallWithPaths(const Request& request, std::initializer_list<const char*> paths,
                      std::span<char> output = {});

  Errno Promote();
  // If both are read-only, were made by this process and use one daemon, a promotion of either then
  // applies to both. Call before another thread uses this one.
  void SharePromotion(const Attachment& other);
  Errno StatFileSystem(struct statvfs& usage);
  Errno StatPath(const char* path, struct stat& attributes);
  Errno Rename(const char* source_path, const char* target_path);
  // For an operation that has one path, at most a mode, and no result.
  Errno RunPathOperation(Operation operation, const char* path, uint32_t mode = 0);

 private:
  using Channels = std::vector<std::unique_ptr<ClientChannel>>;

  // Requires LockProcessState. In a new child, starts its session, and returns the channels of the
  // parent, to be destroyed after the unlock.
  Channels StartSessionIfForked();
  // Waits for another call's channel if none is idle, and no further one can be connected.
  Errno BorrowChannel(std::unique_ptr<ClientChannel>& channel);
  void ReturnChannel(std::unique_ptr<ClientChannel> channel);

  const uint64_t creator_fork_generation_ = GetForkGeneration();
  std::string socket_path_;
  RandomId daemon_id_{};
  std::shared_ptr<std::atomic<bool>> is_writer_;  // In memory that children share.
  std::atomic<uint32_t> return_count_ = 0;

  // Guarded by LockProcessState.
  uint64_t fork_generation_ = 0;
  RandomId session_id_{};
  Channels idle_channels_;    // Never closed, because the session ends with its last channel.
  size_t channel_count_ = 0;  // Idle or borrowed.
};

}  // namespace cleat::file_service
