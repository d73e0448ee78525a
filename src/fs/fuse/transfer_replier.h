#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "fs/fuse/kernel_notifier.h"
#include "fs/fuse/proc_reader.h"

namespace cleat::cleatfs {

// Sends the replies to reads and writes. A Linux AIO request has a reference to its file, which the
// kernel drops in the replying thread. If it is the last, that thread can wait for FUSE_RELEASE or
// FUSE_DESTROY, and cannot be killed. So close(2) keeps its reference until the replies are sent,
// and a reply that may still follow it is not sent by the loop. Loop thread only.
class TransferReplier {
  struct Descriptor;

 public:
  // A read or write that has no reply yet.
  struct Transfer {
    fuse_req_t request = nullptr;
    std::shared_ptr<const Descriptor> descriptor;
    Semaphore::Permit permit;
  };

  TransferReplier(KernelNotifier& notifier, Clock& clock) : notifier_(notifier), clock_(clock) {}

  Transfer StartTransfer(fuse_req_t request, const fuse_file_info& file);
  // May run `send_reply` on another thread.
  Task<> FinishTransfer(Transfer transfer, std::function<void()> send_reply);
  // Must precede the reply to FUSE_FLUSH.
  Task<> PrepareClose(uint64_t handle, uint64_t lock_owner, pid_t thread_id);
  void RecordRelease(uint64_t handle) { descriptors_.erase(handle); }
  // Whether `file.lock_owner` has called close(2) for that open file, which has a transfer.
  bool HasStartedClose(const fuse_file_info& file) const {
    return descriptors_.at(file.fh).at(file.lock_owner)->has_started_close;
  }
  // Whether the kernel has blocked the thread that sent a reply.
  Task<bool> IsReplyBlocked(ProcReader& reader);

 private:
  // One process's descriptors of an open file.
  struct Descriptor {
    // Each transfer since the last close holds one unit.
    std::unique_ptr<Semaphore> transfers = std::make_unique<Semaphore>(UINT64_MAX);
    bool has_started_close = false;
    // Set by a close. Only this thread's transfers cannot have started before it. 0 matches none.
    std::optional<pid_t> closing_thread_id;
  };

  std::shared_ptr<Descriptor> GetDescriptor(uint64_t handle, uint64_t lock_owner);

  KernelNotifier& notifier_;
  Clock& clock_;
  // By handle and lock owner.
  std::map<uint64_t, std::map<uint64_t, std::shared_ptr<Descriptor>>> descriptors_;
  // Shared with that thread, which may outlive this object.
  const std::shared_ptr<std::atomic<pid_t>> replying_thread_id_ =
      std::make_shared<std::atomic<pid_t>>(0);
};

}  // namespace cleat::cleatfs
