#include "fuse/request_dispatcher.h"

#include <linux/fuse.h>
#include <unistd.h>

namespace cleat::cleatfs {

// libfuse 3.14 does not know FUSE_SYNCFS, and cannot delay its reply to FUSE_DESTROY.
void RequestDispatcher::StartRequest(fuse_session* session, const fuse_buf& request) {
  const auto& header = *static_cast<const fuse_in_header*>(request.mem);
  const std::string_view bytes(static_cast<const char*>(request.mem), header.len);
  if (const auto reply = probe_file_.AnswerRequest(bytes)) {
    SendRawReply(header.unique, /*error=*/0, *reply);
    return;
  }
  context_.size_notifier.RecordRequest(static_cast<pid_t>(header.pid));
  if (context_.writer == nullptr ||
      (header.opcode != FUSE_SYNCFS && header.opcode != FUSE_DESTROY)) {
    fuse_session_process_buf(session, &request);
    return;
  }
  if (header.opcode == FUSE_SYNCFS) writes_.EnableWriteBehind();
  requests_.Add(CountAsActive(SyncFileSystem(header.unique)));
}

Task<> RequestDispatcher::SyncFileSystem(uint64_t request_id) {
  const Status status = co_await context_.writer->SyncAll();
  SendRawReply(request_id, status.ok() ? 0 : EIO);
}

void RequestDispatcher::SendRawReply(uint64_t request_id, Errno error, std::string_view body) {
  const fuse_out_header header = {.len = static_cast<uint32_t>(sizeof(header) + body.size()),
                                  .error = -error,
                                  .unique = request_id};
  const std::string reply = std::string(ViewBytes(header)).append(body);
  // Fails only if the connection has ended.
  std::ignore = write(fuse_session_fd(session_), reply.data(), reply.size());
}

Task<> RequestDispatcher::StopNotifications() {
  co_await context_.notifier.StopNotifications();
  co_await context_.size_notifier.WaitForUpdates();
}

Task<> RequestDispatcher::WaitUntilIdle() {
  while (active_count_ > 0) co_await request_finished_.Wait();
}

Task<> RequestDispatcher::CountAsActive(Task<> request) {
  ++active_count_;
  co_await request;
  --active_count_;
  request_finished_.NotifyAll();
}

}  // namespace cleat::cleatfs
