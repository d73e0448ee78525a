#include "fuse/promotion_handler.h"

#include <unistd.h>

#include "fuse/promotion.h"

namespace cleat::cleatfs {

Task<Errno> PromotionHandler::HandleIoctl(fuse_req_t request, InodeNumber number,
                                          unsigned command) {
  if (command != kPromoteIoctl || number != kRootInode) co_return ENOTTY;
  Status status(StatusCode::kPermissionDenied, "that needs root, or the user who mounted it");
  if (const uid_t uid = fuse_req_ctx(request)->uid; uid == 0 || uid == geteuid()) {
    if (const Errno error =
            co_await context_.CancelIfKilled(request, WaitForPromotion(request, status))) {
      co_return error;
    }
  }
  PromotionReply reply = {.writer_epoch = context_.mount.GetWriterEpoch(),
                          .status_code = static_cast<uint64_t>(status.code())};
  status.message().copy(reply.message.data(), reply.message.size() - 1);
  fuse_reply_ioctl(request, /*result=*/0, &reply, sizeof(reply));
  co_return kReplied;
}

Task<Errno> PromotionHandler::WaitForPromotion(fuse_req_t request, Status& result) {
  const auto caller = std::make_shared<fuse_req_t>(request);
  const Promise<Status> promise;
  promotions_.Add(PromoteMount(caller, promise));
  result = co_await promise.GetTask();
  co_return 0;
}

Task<> PromotionHandler::PromoteMount(std::weak_ptr<fuse_req_t> caller, Promise<Status> result) {
  // A caller outside this PID namespace cannot be inspected, so any signal counts.
  const auto is_abandoned = [this, &caller] {
    const std::shared_ptr<fuse_req_t> request = caller.lock();
    if (!request || context_.notifier.IsStopped()) return true;
    const pid_t thread_id = GetThreadId(*request);
    return thread_id == 0 ? fuse_req_interrupted(*request) != 0 : IsThreadKilled(thread_id);
  };
  Status status = co_await context_.mount.Promote(is_abandoned);
  if (status.ok()) status = co_await writing_start_.Call();
  result.Set(std::move(status));
}

Task<Status> PromotionHandler::StartWriting() {
  if (context_.writer != nullptr) co_return Status();
  if (co_await context_.StartWriting([this] { files_.StartFenceMonitor(); }) != 0) {
    co_return Status(StatusCode::kIoError,
                     "the previous writer is fenced, but the kernel's size of an open file cannot "
                     "be updated; close the files on the mount, and repeat the promotion");
  }
  write_behind_request_ = writes_.RequestWriteBehind();
  co_return Status();
}

}  // namespace cleat::cleatfs
