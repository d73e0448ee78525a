#include "file_service/client/attachment.h"

#include <sys/mman.h>

#include <cstring>
#include <filesystem>

namespace cleat::file_service {

Errno Attachment::Attach(std::string socket_path, bool is_writer) {
  // Later channels must not depend on the working directory.
  std::error_code path_error;
  socket_path_ = std::filesystem::absolute(std::move(socket_path), path_error);
  if (path_error) return path_error.value();
  using Flag = std::atomic<bool>;
  void* address =
      mmap(nullptr, sizeof(Flag), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return errno;
  is_writer_.reset(new (address) Flag(is_writer), [](Flag* flag) { munmap(flag, sizeof(Flag)); });
  const Errno error = CallDaemon({.operation = Operation::kCheckWriter}).error;
  return error == EROFS && !is_writer ? 0 : error;
}

Attachment::Channels Attachment::StartSessionIfForked() {
  if (std::exchange(fork_generation_, GetForkGeneration()) == GetForkGeneration()) return {};
  session_id_ = GenerateRandomId();
  channel_count_ = 0;
  return std::exchange(idle_channels_, {});
}

Errno Attachment::ConnectChannel(ClientChannel& channel, uint32_t depth) {
  Channels inherited_channels;
  AttachRequest request{.depth = depth};
  {
    const auto lock = LockProcessState();
    inherited_channels = StartSessionIfForked();
    request.session_id = session_id_;
  }
  RandomId daemon_id{};
  if (const Errno error = channel.Connect(socket_path_, request, daemon_id)) return error;
  if (daemon_id_ == RandomId()) daemon_id_ = daemon_id;     // Only in Attach.
  return daemon_id == daemon_id_ ? 0 : kDisconnectedError;  // L5
}

Errno Attachment::BorrowChannel(std::unique_ptr<ClientChannel>& channel) {
  for (Errno connect_error = 0;;) {
    const uint32_t return_count = return_count_;
    Channels inherited_channels;
    auto lock = LockProcessState();
    inherited_channels = StartSessionIfForked();
    if (!idle_channels_.empty()) {
      channel = std::move(idle_channels_.back());
      idle_channels_.pop_back();
      return 0;
    }
    if (connect_error != 0 && channel_count_ == 0) return connect_error;
    lock.unlock();
    if (connect_error != 0) {  // As after setuid or chroot, or without a free descriptor.
      return_count_.wait(return_count);
      continue;
    }
    auto new_channel = std::make_unique<ClientChannel>();
    connect_error = ConnectChannel(*new_channel, /*depth=*/1);
    if (connect_error != 0) continue;
    const auto count_lock = LockProcessState();
    idle_channels_.reserve(channel_count_ + 1);  // So that its return cannot fail.
    ++channel_count_;
    channel = std::move(new_channel);
    return 0;
  }
}

void Attachment::ReturnChannel(std::unique_ptr<ClientChannel> channel) {
  {
    const auto lock = LockProcessState();
    idle_channels_.push_back(std::move(channel));
  }
  ++return_count_;
  return_count_.notify_all();
}

Reply Attachment::CallDaemon(Request request, std::string_view input, std::span<char> output) {
  request.is_read_only = IsReadOnly();
  request.data_range = {0, std::max(input.size(), output.size())};
  if (request.data_range.length > kChannelDataBytes) return {EMSGSIZE};
  std::unique_ptr<ClientChannel> channel;
  if (const Errno error = BorrowChannel(channel)) return {error};
  std::ranges::copy(input, channel->GetData().data());
  channel->SendRequest(request);
  channel->WaitForReply(kNoTimeout);
  const Reply reply = channel->TakeReply().value_or(Reply{kDisconnectedError});
  if (reply.error == 0) {
    const bool has_length =
        request.operation == Operation::kRead || request.operation == Operation::kListDirectory;
    const size_t length = has_length ? std::min(reply.value, output.size()) : output.size();
    std::ranges::copy(channel->GetData().first(length), output.data());
  }
  ReturnChannel(std::move(channel));
  return reply;
}

Reply Attachment::CallWithPaths(const Request& request, std::initializer_list<const char*> paths,
                                std::span<char> output) {
  std::string input;
  for (const char* path : paths) {
    if (strnlen(path, kMaxPathBytes + 1) > kMaxPathBytes) return {ENAMETOOLONG};
    input.append(path).push_back('\0');
  }
  return CallDaemon(request, input, output);
}

Errno Attachment::Promote() {
  const Errno error = CallDaemon({.operation = Operation::kPromote}).error;
  if (error == 0) *is_writer_ = true;
  return error;
}

void Attachment::SharePromotion(const Attachment& other) {
  if (IsReadOnly() && other.IsReadOnly() && daemon_id_ == other.daemon_id_ &&
      creator_fork_generation_ == other.creator_fork_generation_) {
    is_writer_ = other.is_writer_;
  }
}

Errno Attachment::StatFileSystem(struct statvfs& usage) {
  return CallDaemon({.operation = Operation::kStatFileSystem}, {}, ViewWritableBytes(usage)).error;
}

Errno Attachment::StatPath(const char* path, struct stat& attributes) {
  const Request request{.operation = Operation::kStatPath};
  return CallWithPaths(request, {path}, ViewWritableBytes(attributes)).error;
}

Errno Attachment::Rename(const char* source_path, const char* target_path) {
  return CallWithPaths({.operation = Operation::kRename}, {source_path, target_path}).error;
}

Errno Attachment::RunPathOperation(Operation operation, const char* path, uint32_t mode) {
  return CallWithPaths({.operation = operation, .mode = mode}, {path}).error;
}

}  // namespace cleat::file_service
