#include "fs/fuse/transfer_replier.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "fs/fuse/calling_thread.h"

namespace cleat::cleatfs {
namespace {

// close(2) cannot be killed, so it does not wait out an outage.
constexpr Duration kMaxCloseDelay = 1s;
constexpr Duration kThreadRetryInterval = 10ms;

}  // namespace

std::shared_ptr<TransferReplier::Descriptor> TransferReplier::GetDescriptor(uint64_t handle,
                                                                            uint64_t lock_owner) {
  std::shared_ptr<Descriptor>& descriptor = descriptors_[handle][lock_owner];
  if (!descriptor) descriptor = std::make_shared<Descriptor>();
  return descriptor;
}

TransferReplier::Transfer TransferReplier::StartTransfer(fuse_req_t request,
                                                         const fuse_file_info& file) {
  const std::shared_ptr<Descriptor> descriptor = GetDescriptor(file.fh, file.lock_owner);
  return {request, descriptor, descriptor->transfers->Acquire().TakeResult()};
}

Task<> TransferReplier::FinishTransfer(Transfer transfer, std::function<void()> send_reply) {
  const std::optional<pid_t> closing_thread_id = transfer.descriptor->closing_thread_id;
  const pid_t thread_id = fuse_req_ctx(transfer.request)->pid;
  if (!closing_thread_id || (closing_thread_id == thread_id && thread_id != 0)) {
    send_reply();
    co_return;
  }
  const auto send_in_thread = [send_reply, replying_thread_id = replying_thread_id_] {
    *replying_thread_id = gettid();
    send_reply();
    *replying_thread_id = 0;
  };
  while (true) {
    const Task<Errno> attempt = notifier_.RunInThread(send_in_thread);
    if (co_await attempt == 0) co_return;
    if (notifier_.IsStopped()) break;
    co_await Sleep(clock_, kThreadRetryInterval);
  }
  // The kernel fails the request when the connection ends.
  fuse_reply_none(transfer.request);
}

Task<> TransferReplier::PrepareClose(uint64_t handle, uint64_t lock_owner, pid_t thread_id) {
  const std::shared_ptr<Descriptor> descriptor = GetDescriptor(handle, lock_owner);
  descriptor->has_started_close = true;
  const auto transfers = std::exchange(descriptor->transfers, Descriptor().transfers);
  const Task<Semaphore::Permit> replies = transfers->Acquire(UINT64_MAX);
  const bool has_replied = co_await WaitWithTimeout(clock_, replies, kMaxCloseDelay);
  const bool is_only_closer = descriptor->closing_thread_id.value_or(thread_id) == thread_id;
  descriptor->closing_thread_id = has_replied && is_only_closer ? thread_id : 0;
}

Task<bool> TransferReplier::IsReplyBlocked(ProcReader& reader) {
  const SystemCall call = co_await WaitForSystemCall(reader, *replying_thread_id_);
  co_return call.number == SYS_writev;
}

}  // namespace cleat::cleatfs
